import type { Checkpoint, ProvenRange } from "./receipt.js";
import {
  encodeTransfer,
  getTransferId,
  MAX_TRANSFER_COUNT,
  type Transfer,
  type TransferEntry,
} from "./transfer.js";

/** A verified entry. With "conflict" it is that of another transfer with the same ID. */
export interface Recorded {
  status: "saved" | "conflict";
  position: bigint;
  /** 0 if the money moved; otherwise a result code of docs/ledger.md. */
  resultCode: number;
  checkpoint: Checkpoint;
  /** Holds this entry alone. */
  range: ProvenRange;
}

/**
 * "refused" means that no submission of the ID by this client so far will be recorded. After
 * "unknown", submit the same ID again.
 */
export interface Unrecorded {
  status: "refused" | "unknown";
  detail: string;
}

export type Outcome = Recorded | Unrecorded;

/** A verified range of one entry, and that entry's fields. */
export interface Receipt extends TransferEntry {
  id: string;
  checkpoint: Checkpoint;
  range: ProvenRange;
}

/** The transfers of one call, and the receipts that they have so far. */
export class Submission {
  readonly ids: string[];
  /** The encoded transfers without a receipt, by ID. */
  readonly pending: Map<string, Buffer>;
  readonly recorded = new Map<string, Recorded>();
  /** The pending IDs that were refused to another caller after this call began. */
  readonly cancelledIds = new Set<string>();
  /** The IDs that f + 1 voters have called absent during this call. */
  readonly absentIds = new Set<string>();
  /** Why transfers are still pending. */
  detail = "DEADLINE_EXCEEDED: the call had no receipt within its timeout";
  private resolveCompletion!: () => void;
  /** Resolves at `stopSending`. */
  readonly completion = new Promise<void>((resolve) => (this.resolveCompletion = resolve));

  constructor(
    transfers: Transfer[],
    /** On the clock of `performance.now`. */
    private deadlineMillis: number,
    /** The size of the state file when the call began. */
    readonly logOffset: number,
  ) {
    this.pending = new Map(
      transfers.map(encodeTransfer).map((bytes) => [getTransferId(bytes), bytes]),
    );
    this.ids = [...this.pending.keys()];
    if (this.ids.length !== transfers.length || transfers.length > MAX_TRANSFER_COUNT) {
      throw new RangeError(
        `transferCount=${transfers.length} with ${this.ids.length} distinct IDs, ` +
          `expected at most ${MAX_TRANSFER_COUNT} transfers with distinct IDs`,
      );
    }
  }

  isActive(): boolean {
    return this.pending.size > 0 && performance.now() < this.deadlineMillis;
  }

  maySend(id: string): boolean {
    return this.pending.has(id) && !this.cancelledIds.has(id) && this.isActive();
  }

  cancelId(id: string): void {
    if (this.pending.has(id)) {
      this.cancelledIds.add(id);
      this.stopIfComplete();
    }
  }

  stopSending(): void {
    this.deadlineMillis = -Infinity;
    this.resolveCompletion();
  }

  addReceipt({ id, transfer, resultCode, checkpoint, range }: Receipt): void {
    const submitted = this.pending.get(id);
    if (submitted !== undefined) {
      const status = submitted.equals(transfer) ? "saved" : "conflict";
      this.recorded.set(id, {
        status,
        position: range.firstPosition,
        resultCode,
        checkpoint,
        range,
      });
      this.pending.delete(id);
      this.cancelledIds.delete(id);
    }
    this.stopIfComplete();
  }

  private stopIfComplete(): void {
    if (this.pending.size === this.cancelledIds.size) {
      this.stopSending();
    }
  }
}
