import { AddedIds } from "./added-ids.js";
import { Cluster } from "./cluster.js";
import type { Configuration } from "./configuration.js";
import { SigningContext } from "./crypto.js";
import type { Genesis } from "./genesis.js";
import { LookupQueue } from "./lookup.js";
import { OpenSubmissions } from "./open-submissions.js";
import { ResendIndex } from "./resend-index.js";
import { Sender } from "./sender.js";
import { SentIds } from "./sent-ids.js";
import { Submission, type Outcome } from "./submission.js";
import { awaitWithTimeout } from "./timing.js";
import {
  createItem,
  Kind,
  listKeys,
  MAX_TRANSFER_COUNT,
  NO_CONTENT,
  type BankKey,
  type Item,
  type PaymentKeys,
  type Transfer,
} from "./transfer.js";

const KEY_POLICIES = ["uetr_and_tx_id", "uetr_only"] as const;
type KeyPolicy = (typeof KEY_POLICIES)[number];

export interface BankClientOptions extends BankKey {
  genesis: Genesis;
  /** The bank's home region. */
  region: string;
  /** API addresses of any region, as from `parseBootstrapList`, for when the voters that the client knows are all gone. */
  seedAddresses?: string[];
  /** An earlier result of `getConfiguration`, which saves verifying the epochs before it. */
  trustedConfiguration?: Configuration;
  /**
   * Keeps the sent IDs across restarts. Processes of one machine may share it. The default is a file
   * per network and bank in `$XDG_STATE_HOME/kestrel`, or else in `~/.local/state/kestrel`.
   */
  stateFile?: string;
  /** "uetr_only" for a bank that migrated with that policy: `alternateId` is then not recorded. */
  keyPolicy?: KeyPolicy;
  /** Written by `kestrel bank migrate`. A bank that joined before 0.4.0 needs it for `alternateId`. */
  resendIndexFile?: string;
  /** Required with a recovered network's genesis. It confirms that the application has undone the receipts from these positions on. */
  firstVoidPositions?: bigint[];
}

const CLOSED_DETAIL = "CONNECTION_CLOSED: the application closed the client";

/** Submits one bank's transfers, and trusts no single replica. */
export class BankClient {
  private readonly cluster: Cluster;
  private readonly sentIds: SentIds;
  private readonly addedIds: AddedIds;
  private readonly openSubmissions: OpenSubmissions;
  private readonly sender: Sender;
  private readonly keyPolicy: KeyPolicy;
  private readonly resendIndex: ResendIndex;
  private readonly calls = new Map<Submission, Promise<Outcome[]>>();
  /** How long after its timeout a call waits for the state file, before it says "unknown". */
  private stateTimeoutMillis = 1_000;
  private isClosed = false;

  constructor(options: BankClientOptions) {
    const { genesis, region, bankId, seedAddresses = [], trustedConfiguration } = options;
    const configuration = trustedConfiguration ?? genesis.regions.get(region);
    if (configuration === undefined) {
      throw new RangeError(
        `region="${region}", expected one of ${[...genesis.regions.keys()].join(", ")}`,
      );
    }
    this.keyPolicy = options.keyPolicy ?? "uetr_and_tx_id";
    if (!KEY_POLICIES.includes(this.keyPolicy)) {
      throw new RangeError(`keyPolicy="${this.keyPolicy}", expected ${KEY_POLICIES.join(" or ")}`);
    }
    const { networkId, recovery } = genesis;
    if (recovery && options.firstVoidPositions?.join() !== recovery.firstVoidPositions.join()) {
      throw new RangeError(
        `firstVoidPositions=${options.firstVoidPositions?.join()}, expected ${recovery.firstVoidPositions.join()}: ` +
          "each recovery has voided the receipts before it from its position on",
      );
    }
    this.resendIndex = new ResendIndex(options.resendIndexFile, networkId, bankId);
    const { clusterId } = configuration;
    const context = new SigningContext(networkId);
    this.cluster = new Cluster(context, options, seedAddresses, configuration, [
      ...genesis.regions.values(),
    ]);
    this.sentIds = new SentIds(
      { networkId: recovery?.firstNetworkId ?? networkId, bankId, clusterId },
      options.stateFile,
    );
    this.addedIds = new AddedIds(
      `${this.sentIds.getPath()}.added-ids`,
      bankId,
      recovery?.firstVoidPositions ?? [],
    );
    this.openSubmissions = new OpenSubmissions(clusterId, this.sentIds, (submission, ids) =>
      this.sender.addSubmission(submission, ids),
    );
    const lookups = new LookupQueue(bankId, this.cluster, this.sentIds, this.openSubmissions);
    this.sender = new Sender(
      context,
      options,
      this.cluster,
      this.sentIds,
      this.openSubmissions,
      lookups,
    );
  }

  /** Returns the newest verified configuration of the home region. */
  getConfiguration(): Configuration {
    return this.cluster.getConfiguration();
  }

  /** Submits `transfers` under one signature, trying one voter after another until the timeout. */
  async submitTransfers(transfers: Transfer[], timeoutMillis = 30_000): Promise<Outcome[]> {
    return this.runCall(createPayments(transfers), timeoutMillis, false);
  }

  /** Like `submitTransfers`, for IDs that another client may have sent. It never says "refused". */
  async resubmitTransfers(transfers: Transfer[], timeoutMillis = 30_000): Promise<Outcome[]> {
    return this.runCall(createPayments(transfers), timeoutMillis, true);
  }

  /**
   * Records all `keys` of a payment as cancelled, so that no client can pay it, or returns the entry
   * that it has already. After "refused" or "unknown" it is not cancelled.
   */
  async cancelTransfer(
    { id, alternateId, confirmNew }: PaymentKeys,
    timeoutMillis = 30_000,
  ): Promise<Outcome> {
    const item = createItem({ id, alternateId, confirmNew, ...NO_CONTENT }, Kind.Cancellation);
    return (await this.runCall([item], timeoutMillis, false))[0]!;
  }

  /**
   * Records again each ID that a resend with this state file added to a payment that a recovery has
   * kept. Until then, a client with another state file may pay under that ID. After an error, repeat it.
   */
  async restoreAddedIds(timeoutMillis = 30_000): Promise<void> {
    const detail = await this.submitLinks(this.addedIds.listKeptLinks(), () => timeoutMillis);
    if (detail !== undefined) {
      throw new Error(detail);
    }
  }

  /** Ends the open calls, and returns once they have their outcomes. */
  async close(): Promise<void> {
    this.isClosed = true;
    for (const submission of this.calls.keys()) {
      submission.detail = CLOSED_DETAIL;
      submission.stopSending();
    }
    await Promise.allSettled([...this.calls.values(), this.sentIds.close(this.stateTimeoutMillis)]);
    this.cluster.close();
  }

  private async runCall(
    items: Item[],
    timeoutMillis: number,
    isResubmission: boolean,
  ): Promise<Outcome[]> {
    const keyedItems = this.keyPolicy === "uetr_only" ? items.map(omitTxId) : items;
    const links = keyedItems.flatMap((item) => this.addedIds.listLinks(item));
    const laterLinks = keyedItems.map((item) => this.addedIds.listRepeatedLinks(item));
    if (links.length === 0 && laterLinks.flat().length === 0) {
      return this.runSubmission(keyedItems, timeoutMillis, isResubmission);
    }
    const deadlineMillis = performance.now() + timeoutMillis;
    const getRemainingMillis = () => Math.max(0, deadlineMillis - performance.now());
    const detail = await this.submitLinks(links, getRemainingMillis);
    if (detail !== undefined) {
      return items.map(() => ({ status: "unknown", detail }));
    }
    const outcomes = await this.runSubmission(keyedItems, getRemainingMillis(), isResubmission);
    // A payment is saved whether or not its other IDs are recorded again.
    const savedLinks = laterLinks.filter((_, index) => outcomes[index]!.status === "saved");
    await this.submitLinks(savedLinks.flat(), getRemainingMillis);
    return outcomes;
  }

  /** Returns why one of `links` has no receipt, if there is such a link. */
  private async submitLinks(
    links: Item[],
    getTimeoutMillis: () => number,
  ): Promise<string | undefined> {
    for (const page of splitLinks(links)) {
      for (const outcome of await this.runSubmission(page, getTimeoutMillis(), true)) {
        if ("detail" in outcome) {
          return `an ID was not linked to its payment from before the recovery: ${outcome.detail}`;
        }
      }
    }
    return undefined;
  }

  private async runSubmission(
    items: Item[],
    timeoutMillis: number,
    isResubmission: boolean,
  ): Promise<Outcome[]> {
    const deadlineMillis = performance.now() + timeoutMillis;
    const submission = new Submission(
      items,
      deadlineMillis,
      this.sentIds.getLogOffset(),
      () => this.cluster.mayHaveHistory(),
      this.resendIndex,
    );
    const outcomes = this.awaitOutcomes(submission, timeoutMillis, isResubmission).then(
      async (results) => {
        // A payment is saved whether or not its link can be logged.
        const recording = this.addedIds
          .recordLinks(items, results)
          .catch((error: unknown) =>
            process.emitWarning(`an added ID was not logged: ${String(error)}`),
          );
        await awaitWithTimeout(recording, this.stateTimeoutMillis);
        return results;
      },
    );
    this.calls.set(submission, outcomes);
    return outcomes.finally(() => this.calls.delete(submission));
  }

  private async awaitOutcomes(
    submission: Submission,
    timeoutMillis: number,
    isResubmission: boolean,
  ): Promise<Outcome[]> {
    const reportError = (error: unknown) => void (submission.detail += `; ${String(error)}`);
    const marking = isResubmission
      ? this.sentIds.markUnrefusable([...submission.pendingIds]).catch(reportError)
      : undefined;
    if (this.isClosed) {
      submission.detail = CLOSED_DETAIL;
    } else if (submission.isActive()) {
      this.openSubmissions.addIds(submission, submission.pendingIds);
      this.sender.addSubmission(submission, submission.pendingIds);
      await awaitWithTimeout(submission.completion, timeoutMillis);
      submission.stopSending();
      this.openSubmissions.removeSubmission(submission);
      this.sender.removeSubmission(submission);
    }
    const decision: Promise<Set<string> | void> =
      marking ?? this.refusePendingIds(submission).catch(reportError);
    const refusedIds = await awaitWithTimeout(decision, this.stateTimeoutMillis);
    const isRefused = (id: string) => refusedIds?.has(id) && !this.openSubmissions.hasId(id);
    return submission.states.map(
      ({ item, outcome, stopReason }) =>
        outcome ?? {
          status: submission.listRefusalKeys(item).every(isRefused) ? "refused" : "unknown",
          detail: stopReason ?? submission.detail,
        },
    );
  }

  private async refusePendingIds(submission: Submission): Promise<Set<string>> {
    const { pendingIds, absentIds, states } = submission;
    if (states.every(({ outcome }) => outcome)) {
      // A refusal that is written after its timeout would stop the next submission of its ID.
      return new Set();
    }
    // The home of a suspended bank is healthy, so it can tell whether another client paid the ID.
    const needsAbsence = pendingIds.size > 0 && this.cluster.isBankSuspended();
    const ids = [...pendingIds].filter(
      (id) => !this.openSubmissions.hasId(id) && (!needsAbsence || absentIds.has(id)),
    );
    return ids.length === 0 ? new Set() : this.sentIds.refuseIds(ids);
  }
}

/** A submission's keys must be distinct, and the links of one payment share its ID. */
function splitLinks(links: Item[]): Item[][] {
  const pages: Item[][] = [];
  const keys = new Set<string>();
  for (const link of links) {
    if (
      pages.length === 0 ||
      pages.at(-1)!.length === MAX_TRANSFER_COUNT ||
      listKeys(link).some((key) => keys.has(key))
    ) {
      pages.push([]);
      keys.clear();
    }
    listKeys(link).forEach((key) => keys.add(key));
    pages.at(-1)!.push(link);
  }
  return pages;
}

function omitTxId(item: Item): Item {
  return { ...item, alternateId: undefined, reusedTxIdKey: item.alternateId };
}

function createPayments(transfers: Transfer[]): Item[] {
  return transfers.map((transfer) => createItem(transfer));
}
