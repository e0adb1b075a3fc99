import { hash } from "node:crypto";
import { homedir } from "node:os";
import { join } from "node:path";
import { Batcher } from "./batcher.js";
import { IdIndex } from "./id-index.js";
import {
  addMark,
  BLOCK_BYTES,
  encodeSentMark,
  findExpiryMillis,
  IdLog,
  KEY_DIGITS,
  REFUSAL_MARK,
  UNREFUSABLE_MARK,
  type IdRecord,
} from "./id-log.js";
import { awaitWithTimeout } from "./timing.js";

/** The limit of each collection in memory. An overflow never turns "unknown" into "refused". */
const MAX_ID_COUNT = 100_000;

export interface IdScope {
  networkId: Buffer;
  bankId: number;
  /** The cluster whose chain time the expiries and absences use. */
  clusterId: number;
}

/** An ID to send, and the size that the log had when its submission began. */
export interface SendIntent {
  id: string;
  logOffset: number;
}

/** The latest expiry of the requests that carried an ID, unless no absence can make it refused. */
export type SentState = bigint | "unrefusable";

/**
 * The IDs that a client must not call refused: those that are recorded or were sent elsewhere, and
 * those that any process of its state file has sent without a proof of absence.
 *
 * A sender and a refuser each append their mark, and then read the log. So at least one sees the
 * other's mark, and yields.
 */
export class SentIds {
  private readonly log: IdLog;
  private readonly index: IdIndex;
  private readonly keyPrefix: string;
  /** The chain time before which each ID is proved absent. A restart needs a new proof. */
  private readonly absences = new Map<string, bigint>();
  /** Unrefusable IDs whose marks are not durable. */
  private readonly unsavedIds = new Set<string>();
  private hasLostIds = false;
  private readonly writes = new Batcher((records: IdRecord[]) => this.writeRecords(records));
  private readonly refusals = new Batcher((ids: string[]) => this.decideRefusals(ids));
  private readonly closure = new AbortController();
  /** The last refusal of each key in a range of the log, so that a long queue reads it once. */
  private scanned = { start: 0, end: 0, refusalOffsets: new Map<string, number>() };
  private indexing = Promise.resolve();
  private indexedBlockCount = 0;

  constructor(
    private readonly scope: IdScope,
    stateFile: string | undefined,
  ) {
    this.keyPrefix = `${scope.networkId.toString("hex")}-bank-${scope.bankId}`;
    try {
      this.log = new IdLog(stateFile ?? getDefaultPath(this.keyPrefix));
      this.index = new IdIndex(this.log, () => {
        this.indexedBlockCount = 0;
        this.startIndexing();
      });
    } catch (cause) {
      throw new Error(
        `STATE_NOT_SAVED: the state file cannot be opened (${String(cause)}); repair it, or set ` +
          "stateFile to a writable path",
        { cause },
      );
    }
  }

  getPath(): string {
    return this.log.path;
  }

  /** Returns the `logOffset` of a submission that begins now. */
  getLogOffset(): number {
    try {
      return this.log.getSize();
    } catch {
      // A lower offset is safe, and `markSent` reports the error.
      return 0;
    }
  }

  /**
   * Makes the IDs durable. Returns the intents whose ID was refused after their `logOffset`, which
   * must not be sent. One call may be open at a time.
   */
  async markSent<T extends SendIntent>(intents: T[], expiryMillis: bigint): Promise<T[]> {
    const mark = encodeSentMark(this.scope.clusterId, expiryMillis);
    const records = intents.map(({ id }) => ({ key: this.computeKey(id), mark }));
    await this.writes.addItems(records);
    await this.scanRefusals(Math.min(...intents.map(({ logOffset }) => logOffset)));
    return intents.filter(
      ({ logOffset }, index) =>
        (this.scanned.refusalOffsets.get(records[index]!.key) ?? -1) >= logOffset,
    );
  }

  /** Notes IDs that are recorded, or that another client may have sent with any expiry. */
  async markUnrefusable(ids: string[]): Promise<void> {
    if (ids.length === 0) {
      return;
    }
    ids.forEach((id) => this.unsavedIds.add(id));
    try {
      await this.writes.addItems(
        ids.map((id) => ({ key: this.computeKey(id), mark: UNREFUSABLE_MARK })),
      );
      ids.forEach((id) => this.unsavedIds.delete(id));
    } catch (error) {
      if (this.unsavedIds.size > MAX_ID_COUNT) {
        this.hasLostIds = true;
        this.unsavedIds.clear();
      }
      throw error;
    }
  }

  /** Applies a proof that no request that expires before `beforeMillis` records `id`. */
  markAbsent(id: string, beforeMillis: bigint): void {
    if (beforeMillis > (this.absences.get(id) ?? 1n)) {
      this.absences.set(id, beforeMillis);
    }
    if (this.absences.size > MAX_ID_COUNT) {
      // A Map finds its oldest key in time linear in the deleted ones, so a tenth leaves at once.
      [...this.absences.keys()]
        .slice(0, MAX_ID_COUNT / 10)
        .forEach((oldestId) => this.absences.delete(oldestId));
    }
  }

  /** Returns the state of each of `ids` that may be recorded. */
  async findStates(ids: string[]): Promise<Map<string, SentState>> {
    const idsByKey = this.mapByKey(ids);
    const { marks } = await this.index.findMarks(new Set(idsByKey.keys()));
    return new Map(
      [...idsByKey].flatMap(([key, id]) => {
        const state = this.findState(id, marks.get(key));
        return state === undefined ? [] : [[id, state]];
      }),
    );
  }

  /** Returns a set with those of `ids` that no submission that began before this call can record. */
  refuseIds(ids: string[]): Promise<Set<string>> {
    return this.refusals.addItems(ids);
  }

  /** Stops the indexing after at most `timeoutMillis`. All other methods keep working. */
  async close(timeoutMillis: number): Promise<void> {
    await awaitWithTimeout(this.indexing, timeoutMillis);
    this.closure.abort();
  }

  private async scanRefusals(start: number): Promise<void> {
    if (start < this.scanned.start || start >= this.scanned.end) {
      this.scanned = { start, end: start, refusalOffsets: new Map() };
    }
    const { refusalOffsets } = this.scanned;
    if (refusalOffsets.size > MAX_ID_COUNT) {
      refusalOffsets.forEach((offset, key) => offset < start && refusalOffsets.delete(key));
      this.scanned.start = start;
    }
    const end = this.log.getSize();
    await this.log.scanRecords(this.scanned.end, end, ({ key, mark }, offset) => {
      if (mark === REFUSAL_MARK) {
        refusalOffsets.set(key, offset);
      }
    });
    this.scanned.end = end;
  }

  private async decideRefusals(ids: string[]): Promise<Set<string>> {
    const { log, index } = this;
    if (log.hasLostRecords) {
      throw new Error(
        `stateFile="${log.path}" was removed or shortened, so any ID may have been sent; ` +
          `remove it and "${log.extentPath}", and pass earlier IDs to resubmitTransfers`,
      );
    }
    const idsByKey = this.mapByKey(ids);
    const { marks, logSize } = await index.findMarks(new Set(idsByKey.keys()));
    const isRefusable = ([key, id]: [string, string]) =>
      this.findState(id, marks.get(key)) === undefined;
    const candidates = [...idsByKey].filter(isRefusable);
    const records = candidates.map(([key]) => ({ key, mark: REFUSAL_MARK }));
    if (records.length > 0) {
      // These marks address running processes only, so they need no sync.
      await log.appendRecords(records, { isDurable: false });
      await log.scanRecords(logSize, log.getSize(), (record) => {
        if (idsByKey.has(record.key)) {
          addMark(marks, record);
        }
      });
      this.startIndexing();
    }
    // The mark precedes the sending of any ID that the scans may have missed.
    if (log.ownerFile.hasOverlap()) {
      throw new Error(
        `two machines wrote stateFile="${log.path}" concurrently, so any ID may have been sent; ` +
          `remove it, "${log.extentPath}" and "${log.ownerFile.overlapPath}", and pass earlier IDs to resubmitTransfers`,
      );
    }
    return new Set(candidates.filter(isRefusable).map(([, id]) => id));
  }

  private findState(id: string, mark: string | undefined): SentState | undefined {
    if (this.hasLostIds || this.unsavedIds.has(id)) {
      return "unrefusable";
    }
    if (mark === undefined) {
      return undefined;
    }
    const state = findExpiryMillis(mark, this.scope.clusterId) ?? "unrefusable";
    return state !== "unrefusable" && state < (this.absences.get(id) ?? 0n) ? undefined : state;
  }

  private async writeRecords(records: IdRecord[]): Promise<void> {
    try {
      await this.log.appendRecords(records, { isDurable: true });
    } catch (error) {
      throw new Error(`STATE_NOT_SAVED: stateFile="${this.log.path}": ${String(error)}`);
    }
    this.startIndexing();
  }

  private startIndexing(): void {
    const blockCount = Math.floor(this.getLogOffset() / BLOCK_BYTES);
    if (blockCount > this.indexedBlockCount) {
      this.indexedBlockCount = blockCount;
      // After an error, searches read the log, and the next block starts another attempt.
      const update = this.index.updateRuns(this.closure.signal).catch(() => {});
      this.indexing = this.indexing.then(() => update);
    }
  }

  private mapByKey(ids: string[]): Map<string, string> {
    return new Map(ids.map((id) => [this.computeKey(id), id]));
  }

  private computeKey(id: string): string {
    return hash("sha256", `${this.keyPrefix}-${id}`).slice(0, KEY_DIGITS);
  }
}

function getDefaultPath(name: string): string {
  const stateHome = process.env.XDG_STATE_HOME || join(homedir(), ".local", "state");
  return join(stateHome, "kestrel", `${name}.sent-ids`);
}
