import type { Checkpoint, ProvenRange } from "./receipt.js";
import {
  decodeTransferEntry,
  encodeTransfer,
  getTransferId,
  MAX_TRANSFER_COUNT,
  type Transfer,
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
 * "refused" means that nothing that this client has sent with the ID will be recorded. After
 * "unknown", submit the same ID again.
 */
export interface Unrecorded {
  status: "refused" | "unknown";
  detail: string;
}

export type Outcome = Recorded | Unrecorded;

/** The transfers of one call, and the receipts that they have so far. */
export class Submission {
  readonly ids: string[];
  /** The encoded transfers without a receipt, by ID. */
  readonly pending: Map<string, Buffer>;
  readonly recorded = new Map<string, Recorded>();

  constructor(
    readonly bankId: number,
    transfers: Transfer[],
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

  /** Matches verified receipts of one entry each with the pending transfers. */
  addReceipts(receipts: { checkpoint: Checkpoint; range: ProvenRange }[]): void {
    for (const { checkpoint, range } of receipts) {
      const { bankId, transfer, resultCode } = decodeTransferEntry(range.entries[0]!);
      const id = getTransferId(transfer);
      const submitted = this.pending.get(id);
      if (bankId === this.bankId && submitted !== undefined) {
        const status = submitted.equals(transfer) ? "saved" : "conflict";
        this.recorded.set(id, {
          status,
          position: range.firstPosition,
          resultCode,
          checkpoint,
          range,
        });
        this.pending.delete(id);
      }
    }
  }
}
