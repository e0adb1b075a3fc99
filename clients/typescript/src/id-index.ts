import { randomUUID } from "node:crypto";
import { mkdirSync, readdirSync, rmSync } from "node:fs";
import { rename, rm, writeFile, type FileHandle } from "node:fs/promises";
import { join } from "node:path";
import {
  addMark,
  BLOCK_BYTES,
  formatRecord,
  mergeMarks,
  parseRecord,
  readBytes,
  RECORD_DIGITS,
  useFile,
  type IdLog,
  type IdRecord,
} from "./id-log.js";

const RECORD_BYTES = RECORD_DIGITS / 2;
const PAGE_BYTES = 1024 * RECORD_BYTES;

/** The blocks of the log from `start` to below `end`: a power of two of them, aligned. */
interface Run {
  start: number;
  end: number;
}

/**
 * Finds the marks of keys exactly, in bounded memory. Each file is a run: the sorted, binary
 * records of some full blocks of the log. A run depends on those blocks alone, so any process may
 * write it, and a missing one is rebuilt.
 */
export class IdIndex {
  private readonly directory: string;
  /** The lengths of the runs that this process is writing. */
  private readonly busyLengths = new Set<number>();

  constructor(private readonly log: IdLog) {
    this.directory = join(`${log.path}.index`, log.logId);
    // A log that was restored from a backup is shorter than its index.
    for (const { name, end } of this.listFiles()) {
      if (end * BLOCK_BYTES > log.getSize()) {
        rmSync(join(this.directory, name), { force: true });
      }
    }
  }

  /** Returns the merged marks that `keys` have in the first `logSize` bytes, the whole log. */
  async findMarks(keys: Set<string>): Promise<{ marks: Map<string, string>; logSize: number }> {
    const marks = new Map<string, string>();
    const sortedKeys = [...keys].sort();
    const runs = this.listRuns();
    try {
      await Promise.all(
        runs.map((run) =>
          useFile(this.getPath(run), "r", async (file) =>
            searchRun(file, 0, (await file.stat()).size, sortedKeys, marks),
          ),
        ),
      );
    } catch (error) {
      // A merge has replaced the run.
      if ((error as NodeJS.ErrnoException).code === "ENOENT") {
        return this.findMarks(keys);
      }
      throw error;
    }
    const logSize = this.log.getSize();
    await this.log.scanRecords((runs.at(-1)?.end ?? 0) * BLOCK_BYTES, logSize, (record) => {
      if (keys.has(record.key)) {
        addMark(marks, record);
      }
    });
    return { marks, logSize };
  }

  /**
   * Indexes each full block, and merges runs of equal length. Concurrent calls write runs of
   * different lengths, so a long merge leaves no growing part of the log to scan.
   */
  async updateRuns(signal: AbortSignal): Promise<void> {
    for (let task; !signal.aborted && (task = this.findNextTask(signal));) {
      this.busyLengths.add(task.length);
      try {
        await task.writeRun();
      } finally {
        this.busyLengths.delete(task.length);
      }
      await this.deleteCoveredFiles(this.listRuns());
    }
  }

  private findNextTask(
    signal: AbortSignal,
  ): { length: number; writeRun: () => Promise<void> } | undefined {
    const runs = this.listRuns();
    const end = runs.at(-1)?.end ?? 0;
    if (!this.busyLengths.has(1) && (end + 1) * BLOCK_BYTES <= this.log.getSize()) {
      return { length: 1, writeRun: () => this.indexBlock(end, signal) };
    }
    const merges = runs.flatMap((left, index) => {
      const [right, length] = [runs[index + 1], 2 * (left.end - left.start)];
      return left.start % length === 0 && right?.end === left.start + length
        ? [{ length, writeRun: () => this.mergeRuns(left, right, signal) }]
        : [];
    });
    return merges.findLast(({ length }) => !this.busyLengths.has(length));
  }

  private async indexBlock(start: number, signal: AbortSignal): Promise<void> {
    // A run must not outlast its block in a power loss.
    await this.log.syncFile();
    const marks = new Map<string, string>();
    await this.log.scanRecords(start * BLOCK_BYTES, (start + 1) * BLOCK_BYTES, (record) =>
      addMark(marks, record),
    );
    const records = [...marks].map(([key, mark]) => formatRecord({ key, mark })).sort();
    await this.writeRun({ start, end: start + 1 }, records.join(""), signal);
  }

  private mergeRuns(left: Run, right: Run, signal: AbortSignal): Promise<void> {
    const merged = { start: left.start, end: right.end };
    return useFile(this.getPath(left), "r", (leftFile) =>
      useFile(this.getPath(right), "r", (rightFile) =>
        this.writeRun(merged, mergeRecords(leftFile, rightFile), signal),
      ),
    );
  }

  private async writeRun(
    run: Run,
    digits: string | AsyncIterable<string>,
    signal: AbortSignal,
  ): Promise<void> {
    const temporaryPath = `${this.getPath(run)}.${randomUUID()}.tmp`;
    try {
      await useFile(temporaryPath, "wx", async (file) => {
        await writeFile(file, digits, { encoding: "hex", signal });
        await file.sync();
      });
      await rename(temporaryPath, this.getPath(run));
    } finally {
      await rm(temporaryPath, { force: true });
    }
  }

  private async deleteCoveredFiles(runs: Run[]): Promise<void> {
    for (const { name, start, end } of this.listFiles()) {
      const path = join(this.directory, name);
      if (runs.some((run) => run.start <= start && end <= run.end && this.getPath(run) !== path)) {
        await rm(path, { force: true });
      }
    }
  }

  /** Returns the longest runs that cover a prefix of the log. */
  private listRuns(): Run[] {
    const runs: Run[] = [];
    for (const file of this.listFiles().sort((a, b) => a.start - b.start || b.end - a.end)) {
      if (!file.name.endsWith(".tmp") && file.start === (runs.at(-1)?.end ?? 0)) {
        runs.push(file);
      }
    }
    return runs;
  }

  private listFiles(): (Run & { name: string })[] {
    mkdirSync(this.directory, { recursive: true });
    return readdirSync(this.directory).flatMap((name) => {
      const match = /^(\d+)-(\d+)(\..+\.tmp)?$/.exec(name);
      return match ? [{ name, start: Number(match[1]), end: Number(match[2]) }] : [];
    });
  }

  private getPath({ start, end }: Run): string {
    return join(this.directory, `${start}-${end}`);
  }
}

function readRecord(page: Buffer, offset: number): IdRecord {
  return parseRecord(page.toString("hex", offset, offset + RECORD_BYTES));
}

/** A binary search by pages, whose reads all `keys` share. */
async function searchRun(
  file: FileHandle,
  start: number,
  end: number,
  keys: string[],
  marks: Map<string, string>,
): Promise<void> {
  if (keys.length === 0 || start === end) {
    return;
  }
  const pageStart = start + Math.floor((end - start) / PAGE_BYTES / 2) * PAGE_BYTES;
  const page = await readBytes(file, pageStart, Math.min(end, pageStart + PAGE_BYTES));
  const firstKey = readRecord(page, 0).key;
  const lastKey = readRecord(page, page.length - RECORD_BYTES).key;
  for (const key of keys.filter((key) => firstKey <= key && key <= lastKey)) {
    // A key is a hash, so it matches only at the start of its own record.
    const offset = page.indexOf(key, 0, "hex");
    if (offset >= 0) {
      addMark(marks, readRecord(page, offset));
    }
  }
  const lowerKeys = keys.filter((key) => key < firstKey);
  const higherKeys = keys.filter((key) => key > lastKey);
  await searchRun(file, start, pageStart, lowerKeys, marks);
  await searchRun(file, pageStart + page.length, end, higherKeys, marks);
}

/** Yields the hexadecimal records of two runs, in order. */
async function* mergeRecords(leftFile: FileHandle, rightFile: FileHandle): AsyncGenerator<string> {
  const openCursor = async (file: FileHandle) => {
    const { size } = await file.stat();
    /** In descending order. */
    const records: IdRecord[] = [];
    let position = 0;
    const needsPage = () => records.length === 0 && position < size;
    const readPage = async () => {
      const page = await readBytes(file, position, Math.min(size, position + PAGE_BYTES));
      position += page.length;
      for (let offset = page.length - RECORD_BYTES; offset >= 0; offset -= RECORD_BYTES) {
        records.push(readRecord(page, offset));
      }
    };
    return { records, needsPage, readPage };
  };
  const cursors = [await openCursor(leftFile), await openCursor(rightFile)] as const;
  const [{ records: left }, { records: right }] = cursors;
  for (let digits = ""; ;) {
    const emptyCursor = cursors.find((cursor) => cursor.needsPage());
    const [leftKey, rightKey] = [left.at(-1)?.key, right.at(-1)?.key];
    if (emptyCursor) {
      yield digits;
      digits = "";
      await emptyCursor.readPage();
    } else if (leftKey !== rightKey) {
      const isLeftLower = rightKey === undefined || (leftKey !== undefined && leftKey < rightKey);
      digits += formatRecord((isLeftLower ? left : right).pop()!);
    } else if (leftKey !== undefined) {
      digits += leftKey + mergeMarks(left.pop()!.mark, right.pop()!.mark);
    } else {
      yield digits;
      return;
    }
  }
}
