import { randomUUID } from "node:crypto";
import { mkdirSync, readdirSync, rmSync } from "node:fs";
import { rename, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { addMark, BLOCK_BYTES, formatRecord, useFile, type IdLog } from "./id-log.js";
import { DamagedRunError, encodePages, mergeRecords, searchRun, useRun } from "./id-run.js";

/** The blocks of the log from `start` to below `end`: a power of two of them, aligned. */
interface Run {
  start: number;
  end: number;
}

/**
 * Finds the marks of keys exactly, in bounded memory. Each file is a run: the sorted, binary
 * records of some full blocks of the log. A run depends on those blocks alone, so any process may
 * write it, and a missing or damaged one is rebuilt.
 */
export class IdIndex {
  private readonly directory: string;
  /** The lengths of the runs that this process is writing. */
  private readonly busyLengths = new Set<number>();

  constructor(
    private readonly log: IdLog,
    private readonly requestRebuild: () => void,
  ) {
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
        runs.map((run) => useRun(this.getPath(run), (file) => searchRun(file, sortedKeys, marks))),
      );
    } catch (error) {
      if (error instanceof DamagedRunError) {
        await rm(error.path, { force: true });
        this.requestRebuild();
        return this.findMarks(keys);
      }
      // A merge has replaced the run.
      if ((error as NodeJS.ErrnoException).code === "ENOENT") {
        return this.findMarks(keys);
      }
      throw error;
    }
    const logSize = this.log.getSize();
    await this.log.scanIntactRecords((runs.at(-1)?.end ?? 0) * BLOCK_BYTES, logSize, (record) => {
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
      } catch (error) {
        if (!(error instanceof DamagedRunError)) {
          throw error;
        }
        await rm(error.path, { force: true });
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
    await this.log.scanIntactRecords(start * BLOCK_BYTES, (start + 1) * BLOCK_BYTES, (record) =>
      addMark(marks, record),
    );
    const records = [...marks].map(([key, mark]) => formatRecord({ key, mark })).sort();
    await this.writeRun({ start, end: start + 1 }, [records.join("")], signal);
  }

  private mergeRuns(left: Run, right: Run, signal: AbortSignal): Promise<void> {
    const merged = { start: left.start, end: right.end };
    return useRun(this.getPath(left), (leftFile) =>
      useRun(this.getPath(right), (rightFile) =>
        this.writeRun(merged, mergeRecords(leftFile, rightFile), signal),
      ),
    );
  }

  private async writeRun(
    run: Run,
    digits: string[] | AsyncIterable<string>,
    signal: AbortSignal,
  ): Promise<void> {
    const temporaryPath = `${this.getPath(run)}.${randomUUID()}.tmp`;
    try {
      await useFile(temporaryPath, "wx", async (file) => {
        await writeFile(file, encodePages(digits), { signal });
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
