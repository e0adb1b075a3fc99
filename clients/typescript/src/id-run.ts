import type { FileHandle } from "node:fs/promises";
import { crc32 } from "node:zlib";
import {
  addMark,
  formatRecord,
  mergeMarks,
  parseRecord,
  readBytes,
  RECORD_DIGITS,
  useFile,
  type IdRecord,
} from "./id-log.js";

const RECORD_BYTES = RECORD_DIGITS / 2;
const PAGE_RECORD_COUNT = 1024;
const PAGE_DIGITS = PAGE_RECORD_COUNT * RECORD_DIGITS;
const CHECKSUM_BYTES = 4;
const PAGE_BYTES = PAGE_RECORD_COUNT * RECORD_BYTES + CHECKSUM_BYTES;

/** An open run: one or more pages, each of sorted binary records and a checksum. */
interface RunFile {
  path: string;
  file: FileHandle;
  size: number;
  pageCount: number;
}

export class DamagedRunError extends Error {
  constructor(
    readonly path: string,
    pageIndex: number,
  ) {
    super(`run="${path}" has a wrong checksum at pageIndex=${pageIndex}`);
  }
}

export function useRun<T>(path: string, operation: (run: RunFile) => Promise<T>): Promise<T> {
  return useFile(path, "r", async (file) => {
    const { size } = await file.stat();
    return operation({ path, file, size, pageCount: Math.max(1, Math.ceil(size / PAGE_BYTES)) });
  });
}

/** Covers `pageIndex` and `isLast`, so that a moved page and a truncated run fail too. */
function computeChecksum(records: Buffer, pageIndex: number, isLast: boolean): Buffer {
  const checksum = Buffer.alloc(CHECKSUM_BYTES);
  checksum.writeUInt32BE(crc32(`${pageIndex} ${isLast}`, crc32(records)));
  return checksum;
}

/** Yields the pages of a run whose sorted hexadecimal records are `chunks`. */
export async function* encodePages(
  chunks: string[] | AsyncIterable<string>,
): AsyncGenerator<Buffer> {
  let digits = "";
  let pageIndex = 0;
  const takePage = () => {
    const records = Buffer.from(digits.slice(0, PAGE_DIGITS), "hex");
    digits = digits.slice(PAGE_DIGITS);
    return Buffer.concat([records, computeChecksum(records, pageIndex++, digits === "")]);
  };
  for await (const chunk of chunks) {
    digits += chunk;
    while (digits.length > PAGE_DIGITS) {
      yield takePage();
    }
  }
  yield takePage();
}

/** Returns the records of a page, or throws `DamagedRunError`. */
async function readPage({ path, file, size }: RunFile, pageIndex: number): Promise<Buffer> {
  const end = Math.min(size, (pageIndex + 1) * PAGE_BYTES);
  const page = await readBytes(file, pageIndex * PAGE_BYTES, end);
  const records = page.subarray(0, -CHECKSUM_BYTES);
  if (!page.subarray(-CHECKSUM_BYTES).equals(computeChecksum(records, pageIndex, end === size))) {
    throw new DamagedRunError(path, pageIndex);
  }
  return records;
}

function readRecord(page: Buffer, offset: number): IdRecord {
  return parseRecord(page.toString("hex", offset, offset + RECORD_BYTES));
}

/** A binary search of the pages from `start` to below `end`, whose reads all `keys` share. */
export async function searchRun(
  run: RunFile,
  keys: string[],
  marks: Map<string, string>,
  start = 0,
  end = run.pageCount,
): Promise<void> {
  if (keys.length === 0 || start === end) {
    return;
  }
  const pageIndex = Math.floor((start + end) / 2);
  const page = await readPage(run, pageIndex);
  if (page.length === 0) {
    return;
  }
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
  await searchRun(run, lowerKeys, marks, start, pageIndex);
  await searchRun(run, higherKeys, marks, pageIndex + 1, end);
}

/** Yields the hexadecimal records of two runs, in order. */
export async function* mergeRecords(leftRun: RunFile, rightRun: RunFile): AsyncGenerator<string> {
  const openCursor = (run: RunFile) => {
    /** In descending order. */
    const records: IdRecord[] = [];
    let pageIndex = 0;
    const needsPage = () => records.length === 0 && pageIndex < run.pageCount;
    const loadPage = async () => {
      const page = await readPage(run, pageIndex++);
      for (let offset = page.length - RECORD_BYTES; offset >= 0; offset -= RECORD_BYTES) {
        records.push(readRecord(page, offset));
      }
    };
    return { records, needsPage, loadPage };
  };
  const cursors = [openCursor(leftRun), openCursor(rightRun)] as const;
  const [{ records: left }, { records: right }] = cursors;
  for (let digits = ""; ;) {
    const emptyCursor = cursors.find((cursor) => cursor.needsPage());
    const [leftKey, rightKey] = [left.at(-1)?.key, right.at(-1)?.key];
    if (emptyCursor) {
      yield digits;
      digits = "";
      await emptyCursor.loadPage();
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
