import { Cluster } from "./cluster.js";
import type { Configuration } from "./configuration.js";
import { SigningContext } from "./crypto.js";
import type { Genesis } from "./genesis.js";
import { LookupQueue } from "./lookup.js";
import { OpenSubmissions } from "./open-submissions.js";
import { Sender } from "./sender.js";
import { SentIds } from "./sent-ids.js";
import { Submission, type Outcome } from "./submission.js";
import { awaitWithTimeout } from "./timing.js";
import type { BankKey, Transfer } from "./transfer.js";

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
}

const CLOSED_DETAIL = "CONNECTION_CLOSED: the application closed the client";
const CANCELLED_DETAIL = "another call was refused this ID, so this call stopped sending it";

/** Submits one bank's transfers, and trusts no single replica. */
export class BankClient {
  private readonly cluster: Cluster;
  private readonly sentIds: SentIds;
  private readonly openSubmissions: OpenSubmissions;
  private readonly sender: Sender;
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
    const { networkId } = genesis;
    const { clusterId } = configuration;
    const context = new SigningContext(networkId);
    this.cluster = new Cluster(context, options, seedAddresses, configuration);
    this.sentIds = new SentIds({ networkId, bankId, clusterId }, options.stateFile);
    this.openSubmissions = new OpenSubmissions(clusterId, this.sentIds);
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
  submitTransfers(transfers: Transfer[], timeoutMillis = 30_000): Promise<Outcome[]> {
    return this.runCall(transfers, timeoutMillis, false);
  }

  /** Like `submitTransfers`, for IDs that another client may have sent. It never says "refused". */
  resubmitTransfers(transfers: Transfer[], timeoutMillis = 30_000): Promise<Outcome[]> {
    return this.runCall(transfers, timeoutMillis, true);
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
    transfers: Transfer[],
    timeoutMillis: number,
    isResubmission: boolean,
  ): Promise<Outcome[]> {
    const deadlineMillis = performance.now() + timeoutMillis;
    const submission = new Submission(transfers, deadlineMillis, this.sentIds.getLogOffset());
    const outcomes = this.awaitOutcomes(submission, timeoutMillis, isResubmission);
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
      ? this.sentIds.markUnrefusable(submission.ids).catch(reportError)
      : undefined;
    if (this.isClosed) {
      submission.detail = CLOSED_DETAIL;
    } else if (submission.isActive()) {
      this.openSubmissions.addSubmission(submission);
      this.sender.addSubmission(submission);
      await awaitWithTimeout(submission.completion, timeoutMillis);
      submission.stopSending();
      this.openSubmissions.removeSubmission(submission);
      this.sender.removeSubmission(submission);
    }
    const decision: Promise<Set<string> | void> =
      marking ?? this.refusePendingIds(submission).catch(reportError);
    const refusedIds = await awaitWithTimeout(decision, this.stateTimeoutMillis);
    return submission.ids.map(
      (id) =>
        submission.recorded.get(id) ?? {
          status: refusedIds?.has(id) && !this.openSubmissions.hasId(id) ? "refused" : "unknown",
          detail: submission.cancelledIds.has(id) ? CANCELLED_DETAIL : submission.detail,
        },
    );
  }

  private async refusePendingIds({ pending, absentIds }: Submission): Promise<Set<string>> {
    // The home of a suspended bank is healthy, so it can tell whether another client paid the ID.
    const needsAbsence = pending.size > 0 && this.cluster.isBankSuspended();
    const ids = [...pending.keys()].filter(
      (id) => !this.openSubmissions.hasId(id) && (!needsAbsence || absentIds.has(id)),
    );
    return ids.length === 0 ? new Set() : this.sentIds.refuseIds(ids);
  }
}
