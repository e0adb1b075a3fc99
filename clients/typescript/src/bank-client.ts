import { once, setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "./cluster.js";
import { requireValid } from "./codec.js";
import type { Configuration } from "./configuration.js";
import { SigningContext } from "./crypto.js";
import type { Genesis } from "./genesis.js";
import { lookUpTransfers } from "./lookup.js";
import { SentIds } from "./sent-ids.js";
import { Submission, type Outcome } from "./submission.js";
import { signRequest, type BankKey, type Transfer } from "./transfer.js";

export interface BankClientOptions extends BankKey {
  genesis: Genesis;
  /** The bank's home region. */
  region: string;
  /** API addresses of any region, as from `parseBootstrapList`, for when the voters that the client knows are all gone. */
  seedAddresses?: string[];
  /** An earlier result of `getConfiguration`, which saves verifying the epochs before it. */
  trustedConfiguration?: Configuration;
}

const ATTEMPT_TIMEOUT_MILLIS = 3_000;
const LOOKUP_TIMEOUT_MILLIS = 1_000;
const MIN_RETRY_DELAY_MILLIS = 100;
const MAX_RETRY_DELAY_MILLIS = 1_000;
const REQUEST_LIFETIME_MILLIS = 30_000n;

/** Submits one bank's transfers, and trusts no single replica. */
export class BankClient {
  private readonly context: SigningContext;
  private readonly cluster: Cluster;
  private readonly openSubmissions = new Set<Submission>();
  private readonly sentIds = new SentIds();
  /** The confirmation in progress, which concurrent submissions share. */
  private confirmation: Promise<void> | undefined;
  private isConfirmed = false;
  private isClosed = false;
  private voterIndex: number;

  constructor(private readonly options: BankClientOptions) {
    const { genesis, region, seedAddresses = [], trustedConfiguration } = options;
    const configuration = trustedConfiguration ?? genesis.regions.get(region);
    if (configuration === undefined) {
      throw new RangeError(
        `region="${region}", expected one of ${[...genesis.regions.keys()].join(", ")}`,
      );
    }
    this.context = new SigningContext(genesis.networkId);
    this.cluster = new Cluster(this.context, options, seedAddresses, configuration);
    this.voterIndex = options.bankId;
  }

  /** Returns the newest verified configuration of the home region. */
  getConfiguration(): Configuration {
    return this.cluster.getConfiguration();
  }

  /** Submits `transfers` under one signature, trying one voter after another until the timeout. */
  async submitTransfers(transfers: Transfer[], timeoutMillis = 30_000): Promise<Outcome[]> {
    const submission = new Submission(this.options.bankId, transfers);
    this.openSubmissions.add(submission);
    const detail = await this.retrySubmission(submission, performance.now() + timeoutMillis);
    this.openSubmissions.delete(submission);
    submission.recorded.forEach((_, id) => this.sentIds.markUnrefusable(id));
    return submission.ids.map(
      (id) =>
        submission.recorded.get(id) ?? {
          status: this.mayBeRecorded(id) ? "unknown" : "refused",
          detail,
        },
    );
  }

  /** Like `submitTransfers`, for IDs that another process may have sent. It never says "refused". */
  async resubmitTransfers(transfers: Transfer[], timeoutMillis?: number): Promise<Outcome[]> {
    new Submission(this.options.bankId, transfers).ids.forEach((id) =>
      this.sentIds.markUnrefusable(id),
    );
    return this.submitTransfers(transfers, timeoutMillis);
  }

  close(): Promise<void> {
    this.isClosed = true;
    this.cluster.close();
    return Promise.resolve();
  }

  private mayBeRecorded(id: string): boolean {
    return (
      this.sentIds.hasId(id) ||
      [...this.openSubmissions].some(({ pending, recorded }) => pending.has(id) || recorded.has(id))
    );
  }

  /** Returns the reason why transfers are still pending. */
  private async retrySubmission(submission: Submission, deadline: number): Promise<string> {
    let detail = this.isClosed ? "CONNECTION_CLOSED: the application closed the client" : "";
    let delayMillis = MIN_RETRY_DELAY_MILLIS;
    const limitToDeadline = (millis: number) =>
      Math.max(0, Math.ceil(Math.min(millis, deadline - performance.now())));
    const mayRetry = () =>
      submission.pending.size > 0 && performance.now() < deadline && !this.isClosed;
    while (mayRetry()) {
      const { voterIndex } = this;
      try {
        await this.attemptSubmission(
          submission,
          voterIndex,
          createTimeout(limitToDeadline(ATTEMPT_TIMEOUT_MILLIS)),
        );
      } catch (error) {
        // An attempt that the deadline cuts short says less than the failure before it.
        detail = detail !== "" && performance.now() >= deadline - 1 ? detail : String(error);
        this.isConfirmed = false;
        // Concurrent failures of one voter advance by one, and so cannot cycle back to it.
        this.voterIndex = Math.max(this.voterIndex, voterIndex + 1);
        await lookUpTransfers(
          this.cluster,
          submission,
          this.sentIds,
          createTimeout(limitToDeadline(LOOKUP_TIMEOUT_MILLIS)),
        );
        if (mayRetry()) {
          await sleep(limitToDeadline(delayMillis * (0.5 + Math.random())));
          delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS);
        }
      }
    }
    return detail;
  }

  private async attemptSubmission(
    submission: Submission,
    voterIndex: number,
    signal: AbortSignal,
  ): Promise<void> {
    if (!this.isConfirmed || !this.cluster.hasConnectedQuorum()) {
      this.confirmation ??= this.cluster
        .confirmConfiguration(createTimeout(ATTEMPT_TIMEOUT_MILLIS - MIN_RETRY_DELAY_MILLIS))
        .finally(() => (this.confirmation = undefined));
      await Promise.race([this.confirmation, once(signal, "abort")]);
      signal.throwIfAborted();
      this.isConfirmed = true;
    }
    const { sessions, chainTimeMillis } = this.cluster.requireWritable();
    const session = sessions[voterIndex % sessions.length]!;
    const { clusterId } = this.getConfiguration();
    const expiryMillis = chainTimeMillis + REQUEST_LIFETIME_MILLIS;
    const request = signRequest(this.context, this.options, { clusterId, expiryMillis }, [
      ...submission.pending.values(),
    ]);
    submission.pending.forEach((_, id) => this.sentIds.markSent(id, expiryMillis));
    for await (const { receipts } of session.startCall({ submit: { request } }, signal)) {
      requireValid(receipts !== undefined, "the answer has no receipt");
      submission.addReceipts(await this.cluster.verifyEntries(session, receipts, signal));
      if (submission.pending.size === 0) {
        return;
      }
    }
  }
}

/** Returns a signal to which one call per voter may listen. */
function createTimeout(timeoutMillis: number): AbortSignal {
  const signal = AbortSignal.timeout(timeoutMillis);
  setMaxListeners(0, signal);
  return signal;
}
