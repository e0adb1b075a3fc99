import { setTimeout as sleep } from "node:timers/promises";
import type { Cluster } from "./cluster.js";
import { requireValid } from "./codec.js";
import { getFaultTolerance, getQuorumSize } from "./configuration.js";
import { Domain } from "./crypto.js";
import type { OpenSubmissions } from "./open-submissions.js";
import { ProgressPoll } from "./progress-poll.js";
import type { SentIds, SentState } from "./sent-ids.js";
import type { Session } from "./session.js";
import type { Submission } from "./submission.js";
import { awaitWithTimeout, createTimeout } from "./timing.js";
import { ID_BYTES, MAX_TRANSFER_COUNT } from "./transfer.js";

const LOOKUP_TIMEOUT_MILLIS = 5_000;
/** IDs that arrive within this time share a look-up. */
const LINGER_MILLIS = 20;
/** How long the next look-up waits for the voters beyond a quorum. Later answers still count. */
const STRAGGLER_TIMEOUT_MILLIS = 100;
/** Every chain has reached this time, so a voter that signs no absence before it holds the ID. */
const EARLIEST_MILLIS = 1n;

/** Looks up the pending IDs of all calls of a client, one batch at a time. */
export class LookupQueue {
  private readonly queuedIds = new Set<string>();
  private isRunning = false;
  /** The latest poll that a quorum has answered. */
  private poll: ProgressPoll | undefined;

  constructor(
    private readonly bankId: number,
    private readonly cluster: Cluster,
    private readonly sentIds: SentIds,
    private readonly openSubmissions: OpenSubmissions,
  ) {}

  addIds(ids: Iterable<string>): void {
    for (const id of ids) {
      this.queuedIds.add(id);
    }
    if (!this.isRunning) {
      void this.drainQueue();
    }
  }

  private async drainQueue(): Promise<void> {
    this.isRunning = true;
    while (this.queuedIds.size > 0) {
      await sleep(LINGER_MILLIS);
      const ids = this.takeBatch();
      if (ids.length > 0 && this.cluster.listVoterStatuses().length > 0) {
        await this.lookUpBatch(ids);
      }
    }
    this.isRunning = false;
  }

  private takeBatch(): string[] {
    const ids: string[] = [];
    for (const id of this.queuedIds) {
      this.queuedIds.delete(id);
      if (this.isPending(id) && ids.push(id) === MAX_TRANSFER_COUNT) {
        break;
      }
    }
    return ids;
  }

  private isPending(id: string): boolean {
    return this.openSubmissions.listWaiting(id).length > 0;
  }

  /** Returns whether an absence at the size of `poll` rules out what `submission` needs of `id`. */
  private isCovered(poll: ProgressPoll | undefined, submission: Submission, id: string): boolean {
    return (
      poll !== undefined &&
      (poll.startMillis >= submission.startMillis ||
        (poll.includesMigration &&
          submission.isCheckingHistory(id) &&
          !this.cluster.isBankSuspended()))
    );
  }

  /** Replaces the poll if a call depends on an absence that it does not cover. */
  private async refreshPoll(ids: string[]): Promise<void> {
    const isSuspended = this.cluster.isBankSuspended();
    const needsPoll = (id: string) =>
      this.openSubmissions
        .listWaiting(id)
        .some(
          (submission) =>
            (isSuspended || submission.isLookingUp(id)) &&
            !this.isCovered(this.poll, submission, id),
        );
    if (ids.some(needsPoll)) {
      const poll = new ProgressPoll(this.cluster);
      await this.awaitVoters(poll.answers);
      this.poll = poll.findMinSize() === undefined ? this.poll : poll;
    }
  }

  private async awaitVoters(answers: Promise<void>[]): Promise<void> {
    const allAnswers = Promise.allSettled(answers);
    await Promise.race([
      allAnswers,
      awaitFulfilled(answers, getQuorumSize(this.cluster.getConfiguration())),
    ]);
    await awaitWithTimeout(allAnswers, STRAGGLER_TIMEOUT_MILLIS);
  }

  private async lookUpBatch(ids: string[]): Promise<void> {
    await this.refreshPoll(ids);
    // A refusal reads the state file itself, and reports its errors.
    const states = await this.sentIds.findStates(ids).catch(() => new Map<string, SentState>());
    const chainTimeMillis = this.cluster.getChainTimeMillis();
    const expiredIds = new Set<string>();
    let beforeMillis = EARLIEST_MILLIS;
    for (const [id, state] of states) {
      if (state !== "unrefusable" && state < chainTimeMillis) {
        expiredIds.add(id);
        beforeMillis = state < beforeMillis ? beforeMillis : state + 1n;
      }
    }
    const otherIds = ids.filter((id) => !expiredIds.has(id));
    const unsentIds = ids.filter((id) => !states.has(id));
    await Promise.all([
      this.lookUpTransfers([...expiredIds], beforeMillis, []),
      this.lookUpTransfers(otherIds, EARLIEST_MILLIS, unsentIds),
    ]);
  }

  /** Asks every connected voter for a receipt of each ID, or else to sign its absence. */
  private async lookUpTransfers(
    ids: string[],
    beforeMillis: bigint,
    unsentIds: string[],
  ): Promise<void> {
    if (ids.length === 0) {
      return;
    }
    const { bankId, cluster, poll } = this;
    const minSize = String(poll?.findMinSize() ?? 0n);
    const signal = createTimeout(LOOKUP_TIMEOUT_MILLIS);
    const transferIds = ids.map((id) => Buffer.from(id, "hex"));
    /** By epoch and ID: each epoch may have f liars of its own. */
    const signers = new Map<string, Set<number>>();
    /** How many voters hold each ID in a batch that has not executed. */
    const holderCounts = new Map<string, number>();
    const addHolder = (id: string) => {
      holderCounts.set(id, (holderCounts.get(id) ?? 0) + 1);
      return holderCounts.get(id) === getFaultTolerance(cluster.getConfiguration()) + 1;
    };

    const askVoter = async (session: Session) => {
      const { transferStatuses } = await session.makeCall(
        {
          minSize,
          findTransfers: { bankId, transferIds, absentBeforeMillis: String(beforeMillis) },
        },
        signal,
      );
      requireValid(transferStatuses !== undefined, "the answer has no transfer statuses");
      const { recorded, absence } = transferStatuses;
      const pendingIds = ids.filter((id) => this.isPending(id));
      if (recorded?.ranges.length && pendingIds.length > 0) {
        const receipts = await cluster.verifyEntries(session, recorded, signal);
        const hasProgress = receipts.some(({ id }) => this.isPending(id));
        await this.openSubmissions.deliverReceipts(receipts);
        if (hasProgress) {
          // The answer may have ended at its size limit.
          this.addIds(pendingIds);
        }
      }
      const absentIds = new Set(
        absence.length > 0 ? this.addAbsence(absence, beforeMillis, signers, poll) : [],
      );
      await this.sentIds.markUnrefusable(
        unsentIds.filter((id) => !absentIds.has(id) && this.isPending(id) && addHolder(id)),
      );
    };

    const answers = cluster.listVoterStatuses().map(({ session }) => askVoter(session));
    await this.awaitVoters(answers);
    // A liar may have stated a size that no ledger has, while a correct voter's answer was lost.
    const faultTolerance = getFaultTolerance(cluster.getConfiguration());
    void Promise.allSettled(answers).then((results) => {
      const answerCount = results.filter(({ status }) => status === "fulfilled").length;
      if (answerCount <= faultTolerance && this.poll === poll) {
        this.poll = undefined;
      }
    });
  }

  /** Counts one voter's signed statement in `signers`, and returns its IDs. */
  private addAbsence(
    statement: Buffer,
    beforeMillis: bigint,
    signers: Map<string, Set<number>>,
    poll: ProgressPoll | undefined,
  ): string[] {
    const configuration = this.cluster.getConfiguration();
    const { fields, voterIndex } = this.cluster.verifyStatement(
      statement,
      Domain.AbsenceStatement,
      (reader) => ({
        bankId: reader.readU32(),
        beforeMillis: reader.readU64(),
        ids: reader.readList(() => reader.readRaw(ID_BYTES).toString("hex")),
      }),
    );
    requireValid(
      fields.bankId === this.bankId &&
        fields.beforeMillis === beforeMillis &&
        configuration.voters[voterIndex]?.complete === true,
      `the absence is not that of bankId=${this.bankId} and beforeMillis=${beforeMillis} by a complete voter`,
    );
    for (const id of fields.ids) {
      const key = `${configuration.epoch}/${id}`;
      signers.set(key, (signers.get(key) ?? new Set<number>()).add(voterIndex));
      if (signers.get(key)!.size > getFaultTolerance(configuration)) {
        this.sentIds.markAbsent(id, beforeMillis);
        this.openSubmissions.deliverAbsence(id, (submission) =>
          this.isCovered(poll, submission, id),
        );
      }
    }
    return fields.ids;
  }
}

/** Resolves once `count` of `promises` are fulfilled, which may be never. */
function awaitFulfilled(promises: Promise<unknown>[], count: number): Promise<void> {
  return new Promise((resolve) => {
    for (const promise of promises) {
      promise.then(() => --count === 0 && resolve()).catch(() => {});
    }
  });
}
