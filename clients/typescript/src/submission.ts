import type { TransferEntry } from "./entry.js";
import { listRecordableKeys, needsResendCheck, resolveItemWithHistory } from "./history.js";
import type { Checkpoint, ProvenRange } from "./receipt.js";
import type { ResendIndex } from "./resend-index.js";
import { resolveItem } from "./resolution.js";
import { listKeys, MAX_TRANSFER_COUNT, type Item } from "./transfer.js";

/** A payment's first entry, verified. With "conflict" it has a key of the call, but other content. */
export interface Recorded {
  status: "saved" | "conflict";
  position: bigint;
  /** 0 if the money moved; otherwise a result code of docs/result-codes.md. */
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
  /** One of the keys that the entry records. */
  id: string;
  checkpoint: Checkpoint;
  range: ProvenRange;
}

/** The progress of one item of a call. */
export interface ItemState {
  readonly item: Item;
  /** What to send for the entries that are missing: `item`, or `item` under the keys that it led to. */
  next: Item;
  /** The keys that must be looked up before `next` is sent. */
  lookupKeys?: string[];
  outcome?: Outcome;
  /** Why it is no longer sent. */
  stopReason?: string;
}

const UNUSABLE_DETAIL =
  "ID_UNUSABLE: a claim of an earlier release holds this ID, so nothing is ever paid under it";

function describeAmbiguity({ id, range, resultCode }: Receipt): string {
  return (
    `ID_AMBIGUOUS: alternateId names a payment without a UETR, at position=${range.firstPosition} ` +
    `with resultCode=${resultCode}; for that payment, pass only id=${id}; for another, omit alternateId`
  );
}

/** The items of one call, and the receipts that they have so far. */
export class Submission {
  readonly states: ItemState[];
  /** Every key whose receipt the call has needed, with the items that depend on it. */
  readonly statesById = new Map<string, Set<ItemState>>();
  /** Those of these keys that have no receipt. */
  readonly pendingIds = new Set<string>();
  /** The IDs that f + 1 voters have called absent during this call. */
  readonly absentIds = new Set<string>();
  /** Why transfers are still pending. */
  detail = "DEADLINE_EXCEEDED: the call had no receipt within its timeout";
  /** On the clock of `performance.now`. */
  readonly startMillis = performance.now();
  private readonly receipts = new Map<string, Receipt>();
  private readonly sendableStates: Set<ItemState>;
  private hasCheckedHistory = false;
  private resolveCompletion!: () => void;
  /** Resolves at `stopSending`. */
  readonly completion = new Promise<void>((resolve) => (this.resolveCompletion = resolve));

  constructor(
    items: Item[],
    /** On the clock of `performance.now`. */
    private deadlineMillis: number,
    /** The size of the state file when the call began. */
    readonly logOffset: number,
    private readonly mayHaveHistory: () => boolean,
    private readonly resendIndex: ResendIndex,
  ) {
    this.states = items.map((item) => ({ item, next: item }));
    this.sendableStates = new Set(this.states);
    this.states.forEach((state) => this.addKeys(state));
    const keyCount = items.flatMap(listKeys).length;
    if (this.statesById.size !== keyCount || items.length > MAX_TRANSFER_COUNT) {
      throw new RangeError(
        `transferCount=${items.length} with ${this.statesById.size} distinct IDs of ${keyCount}, ` +
          `expected at most ${MAX_TRANSFER_COUNT} transfers with distinct IDs`,
      );
    }
  }

  isActive(): boolean {
    return this.sendableStates.size > 0 && performance.now() < this.deadlineMillis;
  }

  listSendable(): ItemState[] {
    return this.isActive() ? [...this.sendableStates] : [];
  }

  maySend(state: ItemState): boolean {
    return this.sendableStates.has(state) && this.isActive();
  }

  /** Stops sending one item. A receipt may still give it an outcome. */
  stopItem(state: ItemState, reason?: string): void {
    state.stopReason = reason;
    this.sendableStates.delete(state);
    if (this.sendableStates.size === 0) {
      this.stopSending();
    }
  }

  stopSending(): void {
    this.deadlineMillis = -Infinity;
    this.resolveCompletion();
  }

  /** Makes each item wait for its look-ups in the bank's history, and returns the further keys. */
  startHistoryCheck(): string[] {
    if (this.hasCheckedHistory || !this.mayHaveHistory()) {
      return [];
    }
    this.hasCheckedHistory = true;
    return this.states.flatMap((state) => this.advanceItem(state));
  }

  /** Returns the keys that a refusal of `item` covers. */
  listRefusalKeys(item: Item): string[] {
    return listRecordableKeys(item, this.receipts);
  }

  isLookingUp(id: string): boolean {
    return [...this.statesById.get(id)!].some(({ lookupKeys }) => lookupKeys);
  }

  /** Returns whether `id` is looked up only for items that have no entry under their own ID. */
  isCheckingHistory(id: string): boolean {
    return [...this.statesById.get(id)!].every(({ item }) => !this.receipts.has(item.id));
  }

  /** Returns the further keys whose receipts the call now needs. */
  addReceipt(receipt: Receipt): string[] {
    this.pendingIds.delete(receipt.id);
    this.receipts.set(receipt.id, receipt);
    return [...this.statesById.get(receipt.id)!].flatMap((state) => this.advanceItem(state));
  }

  /** Notes that f + 1 voters call `id` absent, and returns the further keys. */
  addAbsence(id: string): string[] {
    this.absentIds.add(id);
    const states = [...this.statesById.get(id)!].filter(({ lookupKeys }) => lookupKeys);
    return states.flatMap((state) => this.advanceItem(state));
  }

  private advanceItem(state: ItemState): string[] {
    if (state.outcome) {
      return [];
    }
    const resolve =
      this.hasCheckedHistory || this.mayHaveHistory() ? resolveItemWithHistory : resolveItem;
    const resolution = resolve(state.item, this.receipts, this.absentIds);
    state.lookupKeys = resolution.status === "look up" ? resolution.keys : undefined;
    const refusal =
      resolution.status === "send" &&
      this.mayHaveHistory() &&
      needsResendCheck(state.item, this.receipts) &&
      this.resendIndex.findRefusal(state.item);
    if (refusal) {
      this.stopItem(state, refusal);
      return [];
    }
    if (resolution.status === "send" || resolution.status === "look up") {
      state.next = resolution.status === "send" ? resolution.next : state.next;
      return this.addKeys(state);
    }
    if (resolution.status === "unusable") {
      state.outcome = { status: "refused", detail: UNUSABLE_DETAIL };
    } else if (resolution.status === "ambiguous") {
      this.stopItem(state, describeAmbiguity(resolution.entry));
      return [];
    } else {
      const { resultCode, checkpoint, range } = resolution.entry;
      const position = range.firstPosition;
      state.outcome = { status: resolution.status, position, resultCode, checkpoint, range };
    }
    this.stopItem(state);
    return [];
  }

  private addKeys(state: ItemState): string[] {
    const keys = state.lookupKeys ?? listKeys(state.next);
    const newKeys = keys.filter((key) => !this.statesById.has(key));
    for (const key of newKeys) {
      this.statesById.set(key, new Set());
      this.pendingIds.add(key);
    }
    keys.forEach((key) => this.statesById.get(key)!.add(state));
    return newKeys;
  }
}
