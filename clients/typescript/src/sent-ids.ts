import { createHash } from "node:crypto";

const MAX_ID_COUNT = 100_000;
const FILTER_BYTES = 1 << 22;
const FILTER_HASH_COUNT = 3;

/**
 * The IDs that a client must not call refused: those that are recorded or were sent elsewhere, and
 * those that it has sent without a proof of absence. The oldest move to a Bloom filter, whose false
 * positives turn "refused" into "unknown", never the reverse.
 */
export class SentIds {
  /** The latest expiry of the requests that carried each ID, or "unrefusable". */
  private readonly states = new Map<string, bigint | "unrefusable">();
  private filter: Uint8Array | undefined;

  constructor(private readonly maxIdCount = MAX_ID_COUNT) {}

  hasId(id: string): boolean {
    const { filter } = this;
    return (
      this.states.has(id) ||
      (filter !== undefined &&
        listFilterBits(id).every((bit) => (filter[bit >> 3]! >> (bit & 7)) & 1))
    );
  }

  /** Returns the chain time after which no request of this client can record `id`, or 0. */
  getExpiryMillis(id: string): bigint {
    const state = this.states.get(id);
    return typeof state === "bigint" ? state : 0n;
  }

  markSent(id: string, expiryMillis: bigint): void {
    // The expiry of an ID in the filter is lost, and `hasId` stays true for it.
    if (this.states.get(id) !== "unrefusable" && expiryMillis > this.getExpiryMillis(id)) {
      this.setState(id, expiryMillis);
    }
  }

  /** Notes an ID that is recorded, or that another client may have sent with any expiry. */
  markUnrefusable(id: string): void {
    this.setState(id, "unrefusable");
  }

  /** Applies a proof that no request that expires before `beforeMillis` records `id`. */
  markAbsent(id: string, beforeMillis: bigint): void {
    if (this.states.get(id) !== "unrefusable" && this.getExpiryMillis(id) < beforeMillis) {
      this.states.delete(id);
    }
  }

  private setState(id: string, state: bigint | "unrefusable"): void {
    this.states.set(id, state);
    if (this.states.size > this.maxIdCount) {
      const filter = (this.filter ??= new Uint8Array(FILTER_BYTES));
      // A Map finds its oldest key in time linear in the deleted ones, so a tenth leaves at once.
      for (const oldestId of [...this.states.keys()].slice(0, Math.ceil(this.maxIdCount / 10))) {
        listFilterBits(oldestId).forEach((bit) => (filter[bit >> 3]! |= 1 << (bit & 7)));
        this.states.delete(oldestId);
      }
    }
  }
}

function listFilterBits(id: string): number[] {
  const hash = createHash("sha256").update(id).digest();
  return Array.from(
    { length: FILTER_HASH_COUNT },
    (_, index) => hash.readUInt32BE(4 * index) % (8 * FILTER_BYTES),
  );
}
