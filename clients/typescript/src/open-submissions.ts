import { ByteReader } from "./codec.js";
import { readEntryHeader } from "./entry.js";
import type { SentIds } from "./sent-ids.js";
import type { Receipt, Submission } from "./submission.js";

interface OpenId {
  submissions: Set<Submission>;
  /** An expiry that the state file has for the ID, or -1. */
  expiryMillis: bigint;
}

/** The calls that await receipts, by transfer ID. One receipt serves all calls of its ID. */
export class OpenSubmissions {
  private readonly openIds = new Map<string, OpenId>();

  constructor(
    private readonly clusterId: number,
    private readonly sentIds: SentIds,
    /** Takes a call that has a further step, with the keys that it adds. */
    private readonly onNextStep: (submission: Submission, ids: string[]) => void,
  ) {}

  isEmpty(): boolean {
    return this.openIds.size === 0;
  }

  hasId(id: string): boolean {
    return this.openIds.has(id);
  }

  listSubmissions(id: string): Submission[] {
    return [...(this.openIds.get(id)?.submissions ?? [])];
  }

  /** Returns the calls that lack a receipt for `id`. */
  listWaiting(id: string): Submission[] {
    return this.listSubmissions(id).filter(({ pendingIds }) => pendingIds.has(id));
  }

  addIds(submission: Submission, ids: Iterable<string>): void {
    for (const id of ids) {
      const openId = this.openIds.get(id) ?? { submissions: new Set(), expiryMillis: -1n };
      openId.submissions.add(submission);
      this.openIds.set(id, openId);
    }
  }

  removeSubmission(submission: Submission): void {
    for (const id of submission.statesById.keys()) {
      const { submissions } = this.openIds.get(id)!;
      submissions.delete(submission);
      if (submissions.size === 0) {
        this.openIds.delete(id);
      }
    }
  }

  setDurableExpiry(id: string, expiryMillis: bigint): void {
    const openId = this.openIds.get(id);
    if (openId) {
      openId.expiryMillis = expiryMillis;
    }
  }

  /** Delivers an absence to the calls for which it is recent enough. */
  deliverAbsence(id: string, isCovered: (submission: Submission) => boolean): void {
    for (const submission of this.listWaiting(id).filter(isCovered)) {
      this.advanceSubmission(submission, id, () => submission.addAbsence(id));
    }
  }

  /** Runs `update`, which decides `id`, and reports the next step that follows from it. */
  private advanceSubmission(submission: Submission, id: string, update: () => string[]): void {
    const wasLookingUp = submission.isLookingUp(id);
    const newIds = update();
    this.addIds(submission, newIds);
    if (newIds.length > 0 || (wasLookingUp && submission.isActive())) {
      this.onNextStep(submission, newIds);
    }
  }

  /** Delivers each receipt once the state file prevents a later refusal of its ID. */
  async deliverReceipts(receipts: Receipt[]): Promise<void> {
    const deliverReceipt = (receipt: Receipt) =>
      this.listWaiting(receipt.id).forEach((submission) =>
        this.advanceSubmission(submission, receipt.id, () => submission.addReceipt(receipt)),
      );
    receipts.filter((receipt) => this.isWithinDurableExpiry(receipt)).forEach(deliverReceipt);
    const unmarked = receipts.filter(({ id }) => this.listWaiting(id).length > 0);
    const setDetails = (cause: string) => {
      for (const { id, range } of unmarked) {
        for (const submission of this.listWaiting(id)) {
          submission.detail = `id=${id} is recorded at position=${range.firstPosition}; ${cause}`;
        }
      }
    };
    setDetails("STATE_NOT_SAVED: the write to the state file has not finished");
    await this.sentIds.markUnrefusable(unmarked.map(({ id }) => id)).then(
      () => unmarked.forEach(deliverReceipt),
      (error) => setDetails(String(error)),
    );
  }

  /** No correct voter signs an absence beyond the time of the ID's entry. */
  private isWithinDurableExpiry({ id, range }: Receipt): boolean {
    const { clusterId, timestampMillis } = readEntryHeader(new ByteReader(range.entries[0]!));
    const expiryMillis = this.openIds.get(id)?.expiryMillis ?? -1n;
    return clusterId === this.clusterId && timestampMillis <= expiryMillis;
  }
}
