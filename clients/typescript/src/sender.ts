import type { Cluster } from "./cluster.js";
import { requireValid } from "./codec.js";
import type { SigningContext } from "./crypto.js";
import type { LookupQueue } from "./lookup.js";
import type { OpenSubmissions } from "./open-submissions.js";
import type { SentIds } from "./sent-ids.js";
import type { Session } from "./session.js";
import type { ItemState, Submission } from "./submission.js";
import { awaitWithTimeout, createTimeout } from "./timing.js";
import {
  isPlain,
  listKeys,
  MAX_TRANSFER_COUNT,
  signRequest,
  type BankKey,
  type Item,
} from "./transfer.js";

const ATTEMPT_TIMEOUT_MILLIS = 3_000;
const MIN_RETRY_DELAY_MILLIS = 100;
const MAX_RETRY_DELAY_MILLIS = 1_000;
const REQUEST_LIFETIME_MILLIS = 30_000n;
const UNBOUNDED_EXPIRY_MILLIS = 1n << 64n;
/** At either limit, submissions wait unsigned, and then share requests. */
const MAX_OPEN_REQUEST_COUNT = 32;
const MAX_OPEN_TRANSFER_COUNT = 8_192;

const REFUSED_ELSEWHERE_DETAIL =
  "another call was refused this ID, so this call stopped sending it";
const NOT_MIGRATED_DETAIL =
  "NOT_MIGRATED: alternateId, detailsHash and cancellations need 'kestrel bank migrate'";

interface QueuedTransfer {
  submission: Submission;
  state: ItemState;
  item: Item;
}

/**
 * Sends the submissions of one client. They share one queue, one window of open requests and one
 * retry delay, so the cost of a failure does not grow with the number of open calls.
 */
export class Sender {
  private readonly queue = new Set<Submission>();
  private readonly inFlightIds = new Set<string>();
  private openRequestCount = 0;
  private isRunning = false;
  private isConfirmed = false;
  private voterIndex: number;
  /** The last failure, until a request succeeds or no call is open. */
  private failureDetail: string | undefined;
  private retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
  private retryDelay: Promise<void> | undefined;
  private endRetryDelay = () => {};

  constructor(
    private readonly context: SigningContext,
    private readonly key: BankKey,
    private readonly cluster: Cluster,
    private readonly sentIds: SentIds,
    private readonly openSubmissions: OpenSubmissions,
    private readonly lookups: LookupQueue,
  ) {
    this.voterIndex = key.bankId;
  }

  /** Queues `submission`, which has begun to need the receipts of `ids`. */
  addSubmission(submission: Submission, ids: Iterable<string>): void {
    this.queue.add(submission);
    if (this.failureDetail !== undefined) {
      submission.detail = this.failureDetail;
      this.lookups.addIds(ids);
    }
    void this.drainQueue();
  }

  removeSubmission(submission: Submission): void {
    this.queue.delete(submission);
    if (this.openSubmissions.isEmpty()) {
      this.clearFailure();
      this.endRetryDelay();
    }
  }

  private async drainQueue(): Promise<void> {
    if (this.isRunning) {
      return;
    }
    this.isRunning = true;
    for (await this.retryDelay; this.canStartRequest(); await this.retryDelay) {
      const { voterIndex } = this;
      try {
        await this.startRequest(voterIndex);
      } catch (error) {
        this.handleFailure(error, voterIndex);
        this.queue.forEach(({ pendingIds }) => this.lookups.addIds(pendingIds));
      }
    }
    this.isRunning = false;
  }

  private canStartRequest(): boolean {
    return (
      this.queue.size > 0 &&
      this.openRequestCount < MAX_OPEN_REQUEST_COUNT &&
      this.inFlightIds.size < MAX_OPEN_TRANSFER_COUNT
    );
  }

  /** In a cluster that is short of CPU, an early resend only adds load. */
  private getAttemptTimeoutMillis(): number {
    return ATTEMPT_TIMEOUT_MILLIS + 2 * this.cluster.getExtraDelayMillis();
  }

  /** Returns once the next request has left, without waiting for its receipts. */
  private async startRequest(voterIndex: number): Promise<void> {
    if (!this.isConfirmed || !this.cluster.hasConnectedQuorum() || this.needsMigration()) {
      await this.cluster.confirmConfiguration(
        createTimeout(this.getAttemptTimeoutMillis() - MIN_RETRY_DELAY_MILLIS),
      );
      this.isConfirmed = true;
    }
    const { sessions, chainTimeMillis } = this.cluster.requireWritable();
    const { clusterId } = this.cluster.getConfiguration();
    const expiryMillis = chainTimeMillis + REQUEST_LIFETIME_MILLIS;
    const isBankMigrated = this.cluster.isBankMigrated();
    const batch = this.takeBatch(isBankMigrated);
    const homeGeneration = this.cluster.getHomeGeneration();
    // No home can prove that the requests for a moved bank's other homes have expired.
    const savedExpiryMillis = homeGeneration === 0 ? expiryMillis : UNBOUNDED_EXPIRY_MILLIS;
    const unsentIds = new Set(batch.flatMap(({ item }) => listKeys(item)));
    try {
      const sendable = batch.length === 0 ? [] : await this.saveBatch(batch, savedExpiryMillis);
      if (sendable.length > 0) {
        const items = sendable.map(({ item }) => item);
        const target = { clusterId, expiryMillis, isBankMigrated, homeGeneration };
        const request = signRequest(this.context, this.key, target, items);
        const ids = items.flatMap(listKeys);
        ids.forEach((id) => unsentIds.delete(id));
        void this.runRequest(sessions[voterIndex % sessions.length]!, voterIndex, request, ids);
      }
    } finally {
      this.releaseIds(unsentIds);
    }
  }

  /** The voters report a migration only when they are asked again. */
  private needsMigration(): boolean {
    return (
      !this.cluster.isBankMigrated() &&
      [...this.queue].some(({ states }) => states.some(({ item }) => !isPlain(item)))
    );
  }

  /** Takes whole submissions from the queue. An ID that is in flight waits for its request. */
  private takeBatch(isBankMigrated: boolean): QueuedTransfer[] {
    const batch: QueuedTransfer[] = [];
    for (const submission of this.queue) {
      const states = submission.listSendable();
      if (batch.length + states.length > MAX_TRANSFER_COUNT) {
        break;
      }
      this.queue.delete(submission);
      this.openSubmissions.addIds(submission, submission.startHistoryCheck());
      this.startLookups(
        submission,
        states.filter(({ lookupKeys }) => lookupKeys),
      );
      for (const state of states.filter(({ lookupKeys }) => !lookupKeys)) {
        const ids = listKeys(state.next);
        if (!isBankMigrated && !isPlain(state.next)) {
          submission.stopItem(state, NOT_MIGRATED_DETAIL);
        } else if (!ids.some((id) => this.inFlightIds.has(id))) {
          ids.forEach((id) => this.inFlightIds.add(id));
          batch.push({ submission, state, item: state.next });
        }
      }
    }
    return batch;
  }

  /** Looks up the keys that `states` need, and queues the submission again in case that fails. */
  private startLookups(submission: Submission, states: ItemState[]): void {
    if (states.length > 0) {
      this.lookups.addIds(states.flatMap(({ lookupKeys }) => lookupKeys!));
      const retryLookups = () => submission.isActive() && this.addSubmission(submission, []);
      setTimeout(retryLookups, MAX_RETRY_DELAY_MILLIS).unref();
    }
  }

  /** Makes the IDs durable, and returns the transfers that may still be sent after that. */
  private async saveBatch(
    batch: QueuedTransfer[],
    expiryMillis: bigint,
  ): Promise<QueuedTransfer[]> {
    const intents = batch.flatMap(({ submission, state, item }) =>
      listKeys(item).map((id) => ({ id, submission, state, logOffset: submission.logOffset })),
    );
    for (const { submission, state } of await this.sentIds.markSent(intents, expiryMillis)) {
      submission.stopItem(state, REFUSED_ELSEWHERE_DETAIL);
    }
    intents.forEach(({ id }) => this.openSubmissions.setDurableExpiry(id, expiryMillis));
    return batch.filter(({ submission, state }) => submission.maySend(state));
  }

  private async runRequest(
    session: Session,
    voterIndex: number,
    request: Buffer,
    ids: string[],
  ): Promise<void> {
    const signal = createTimeout(this.getAttemptTimeoutMillis());
    const unansweredIds = new Set(ids);
    this.openRequestCount++;
    try {
      for await (const frame of session.startCall({ submit: { request } }, signal)) {
        requireValid(frame.receipts !== undefined, "the answer has no receipt");
        const entries = await this.cluster.verifyEntries(session, frame.receipts, signal);
        const receipts = entries.filter(({ id }) => unansweredIds.delete(id));
        requireValid(receipts.length > 0, "the answer has no receipt of an unanswered ID");
        await this.openSubmissions.deliverReceipts(receipts);
        if (unansweredIds.size === 0) {
          break;
        }
      }
      this.clearFailure();
    } catch (error) {
      for (const id of unansweredIds) {
        this.openSubmissions.listWaiting(id).forEach((waiting) => (waiting.detail = String(error)));
      }
      this.handleFailure(error, voterIndex);
      this.lookups.addIds(unansweredIds);
    }
    this.openRequestCount--;
    this.releaseIds(ids);
    void this.drainQueue();
  }

  private releaseIds(ids: Iterable<string>): void {
    for (const id of ids) {
      this.inFlightIds.delete(id);
      for (const submission of this.openSubmissions.listSubmissions(id)) {
        if (submission.isActive()) {
          this.queue.add(submission);
        }
      }
    }
  }

  private handleFailure(error: unknown, voterIndex: number): void {
    // Concurrent failures of one voter count once, and so cannot cycle back to it.
    if (voterIndex !== this.voterIndex) {
      return;
    }
    this.voterIndex++;
    this.isConfirmed = false;
    if (!this.openSubmissions.isEmpty()) {
      const detail = (this.failureDetail = String(error));
      this.queue.forEach((submission) => (submission.detail = detail));
      this.retryDelay = awaitWithTimeout(
        new Promise<void>((resolve) => (this.endRetryDelay = resolve)),
        this.retryDelayMillis * (0.5 + Math.random()),
      );
      this.retryDelayMillis = Math.min(2 * this.retryDelayMillis, MAX_RETRY_DELAY_MILLIS);
    }
  }

  private clearFailure(): void {
    this.failureDetail = undefined;
    this.retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
  }
}
