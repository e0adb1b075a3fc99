import { randomBytes } from "node:crypto";
import {
  appendFileSync,
  closeSync,
  constants,
  existsSync,
  fstatSync,
  fsyncSync,
  mkdirSync,
  openSync,
  readFileSync,
  readSync,
  realpathSync,
  statSync,
  writeFileSync,
} from "node:fs";
import { open, type FileHandle } from "node:fs/promises";
import { dirname, resolve } from "node:path";
import { crc32 } from "node:zlib";
import { OwnerFile } from "./owner-file.js";

export const KEY_DIGITS = 32;
export const RECORD_DIGITS = 48;
export const BLOCK_BYTES = 300 << 10;
const CHECKSUM_DIGITS = 8;
const LINE_DIGITS = RECORD_DIGITS + CHECKSUM_DIGITS;
const CLUSTER_DIGITS = 4;
const EXPIRY_DIGITS = 12;
const HEADER_PREFIX = "kestrel-sent-ids 2 ";
const HEADER_PATTERN = new RegExp(`^${HEADER_PREFIX}([0-9a-f]{16})\n`);
const EXTENT_PATTERN = /^([0-9a-f]{16}) ([0-9a-f]{16})\n$/;
/** A header, or what an interrupted append leaves of a line. */
const SHORT_LINE_PATTERN = new RegExp(`^[-0-9a-z ]{0,${LINE_DIGITS - 1}}$`);

/** The mark of an ID that is recorded, or was sent with an unknown expiry. */
export const UNREFUSABLE_MARK = "f".repeat(CLUSTER_DIGITS + EXPIRY_DIGITS);
/** Forbids the submissions that began before this mark to send its ID. */
export const REFUSAL_MARK = "0".repeat(CLUSTER_DIGITS + EXPIRY_DIGITS);

/** Both fields are hexadecimal. Any other mark is the cluster ID and the expiry of a request. */
export interface IdRecord {
  key: string;
  mark: string;
}

export function encodeSentMark(clusterId: number, expiryMillis: bigint): string {
  const expiry = expiryMillis.toString(16).padStart(EXPIRY_DIGITS, "0");
  return expiry.length > EXPIRY_DIGITS
    ? UNREFUSABLE_MARK
    : clusterId.toString(16).padStart(CLUSTER_DIGITS, "0") + expiry;
}

/** Returns the expiry in `mark`, if it is a chain time of `clusterId`. */
export function findExpiryMillis(mark: string, clusterId: number): bigint | undefined {
  const expiryMillis = BigInt(`0x${mark.slice(CLUSTER_DIGITS)}`);
  return mark === encodeSentMark(clusterId, expiryMillis) ? expiryMillis : undefined;
}

/** Returns the mark with the later expiry. The chain times of two clusters have no order. */
export function mergeMarks(left: string, right: string = left): string {
  if (!left.startsWith(right.slice(0, CLUSTER_DIGITS))) {
    return UNREFUSABLE_MARK;
  }
  return left > right ? left : right;
}

export function addMark(marks: Map<string, string>, { key, mark }: IdRecord): void {
  if (mark !== REFUSAL_MARK) {
    marks.set(key, mergeMarks(mark, marks.get(key)));
  }
}

export function formatRecord({ key, mark }: IdRecord): string {
  return key + mark;
}

export function parseRecord(digits: string): IdRecord {
  return { key: digits.slice(0, KEY_DIGITS), mark: digits.slice(KEY_DIGITS) };
}

function appendChecksum(digits: string): string {
  return digits + crc32(digits).toString(16).padStart(CHECKSUM_DIGITS, "0");
}

export async function useFile<T>(
  path: string,
  flags: string | number,
  operation: (file: FileHandle) => Promise<T>,
): Promise<T> {
  const file = await open(path, flags);
  try {
    return await operation(file);
  } finally {
    await file.close();
  }
}

export async function readBytes(file: FileHandle, start: number, end: number): Promise<Buffer> {
  const { buffer, bytesRead } = await file.read(Buffer.alloc(end - start), 0, end - start, start);
  if (bytesRead < buffer.length) {
    throw new Error(`bytesRead=${bytesRead} at offset=${start}, expected ${buffer.length}`);
  }
  return buffer;
}

/**
 * The state file: a header, and per line a record and its checksum. It is only appended to, so
 * processes share it without a lock and see the same order. Each append starts a new line, so a torn
 * record affects no other.
 */
export class IdLog {
  readonly path: string;
  /** Random, so that the index of a deleted log is not used for its replacement. */
  readonly logId: string;
  /** Whether the log is shorter than the extent file records, or has replaced that file's log. */
  readonly hasLostRecords: boolean;
  /** Has the log ID and a durable size. It is a lower bound, so it needs no lock and no sync. */
  readonly extentPath: string;
  readonly ownerFile: OwnerFile;
  private maxSize = 0;
  private isTruncated = false;

  /** Creates the file if it is missing, and makes its name durable. */
  constructor(path: string) {
    const directory = dirname(resolve(path));
    const firstCreated = mkdirSync(directory, { recursive: true });
    this.logId = readOrWriteHeader(path);
    this.path = realpathSync(path);
    this.extentPath = `${this.path}.extent`;
    this.ownerFile = new OwnerFile(this.path);
    const extent = existsSync(this.extentPath) ? readFileSync(this.extentPath, "latin1") : "";
    const [, logId, size] = EXTENT_PATTERN.exec(extent) ?? [];
    this.hasLostRecords =
      logId !== undefined && (logId !== this.logId || this.getSize() < parseInt(size!, 16));
    if (this.hasLostRecords) {
      // Later appends must not hide the loss.
      this.writeExtent(Number.MAX_SAFE_INTEGER);
    }
    syncDirectory(dirname(this.path));
    for (let child = directory; firstCreated && child.startsWith(firstCreated);) {
      child = dirname(child);
      syncDirectory(child);
    }
  }

  /** Throws once the file has shrunk, since its offsets and its index are then invalid. */
  getSize(): number {
    const stats = statSync(this.path);
    if (!stats.isFile()) {
      throw new Error(`stateFile="${this.path}" is not a regular file`);
    }
    const { size } = stats;
    this.isTruncated ||= size < this.maxSize;
    if (this.isTruncated) {
      throw new Error(`stateFile="${this.path}" was truncated below size=${this.maxSize}`);
    }
    return (this.maxSize = size);
  }

  /** Throws unless all `records` are in the file. With `isDurable` they survive a power loss. */
  async appendRecords(records: IdRecord[], { isDurable }: { isDurable: boolean }): Promise<void> {
    const lines = new Set(records.map(formatRecord));
    const start = this.getSize();
    let durableSize = 0;
    await this.ownerFile.runAppend(() =>
      useFile(this.path, constants.O_WRONLY | constants.O_APPEND, async (file) => {
        await file.write(`\n${[...lines].map(appendChecksum).join("\n")}\n`);
        if (isDurable) {
          const size = this.getSize();
          await file.datasync();
          durableSize = size;
        }
      }),
    );
    // Node continues a short write, and another process may append in between.
    await this.scanRecords(start, this.getSize(), (record) => lines.delete(formatRecord(record)));
    if (lines.size > 0) {
      throw new Error(`a short write lost recordCount=${lines.size}; check the free disk space`);
    }
    if (durableSize > 0 && !this.hasLostRecords) {
      this.writeExtent(durableSize);
    }
  }

  private writeExtent(size: number): void {
    const extent = `${this.logId} ${size.toString(16).padStart(16, "0")}\n`;
    writeFileSync(this.extentPath, extent, { flag: existsSync(this.extentPath) ? "r+" : "w" });
  }

  syncFile(): Promise<void> {
    return useFile(this.path, "r+", (file) => file.datasync());
  }

  /** Like `scanRecords`, but throws if a record may be lost. */
  async scanIntactRecords(
    start: number,
    end: number,
    visitRecord: (record: IdRecord) => void,
  ): Promise<void> {
    await this.scanRecords(start, end, visitRecord, (offset) => {
      throw new Error(
        `stateFile="${this.path}" is damaged at offset=${offset}, so any ID may have been sent; ` +
          "start a new file, and pass earlier IDs to resubmitTransfers",
      );
    });
  }

  /** Visits each record whose line feed has an offset from `start` to below `end`. */
  async scanRecords(
    start: number,
    end: number,
    visitRecord: (record: IdRecord, lastOffset: number) => void,
    reportDamage: (offset: number) => void = () => {},
  ): Promise<void> {
    await useFile(this.path, "r", async (file) => {
      const expectedHeader = HEADER_PREFIX + this.logId;
      if ((await readBytes(file, 0, expectedHeader.length)).toString("latin1") !== expectedHeader) {
        throw new Error(`stateFile="${this.path}" was replaced, expected logId=${this.logId}`);
      }
      for (let chunkStart = start; chunkStart < end; chunkStart += BLOCK_BYTES) {
        const chunkEnd = Math.min(end, chunkStart + BLOCK_BYTES);
        let offset = Math.max(0, chunkStart - LINE_DIGITS - 1);
        const bytes = await readBytes(file, offset, chunkEnd);
        for (const line of bytes.toString("latin1").split("\n")) {
          const [digits, lastOffset] = [line.slice(0, RECORD_DIGITS), offset + line.length];
          if (line.length === LINE_DIGITS && line === appendChecksum(digits)) {
            if (chunkStart <= lastOffset && lastOffset < chunkEnd) {
              visitRecord(parseRecord(digits), lastOffset);
            }
          } else if (!SHORT_LINE_PATTERN.test(line)) {
            reportDamage(offset);
          }
          offset = lastOffset + 1;
        }
      }
    });
  }
}

/** Returns the log ID. If two processes write a header, the first one counts. */
function readOrWriteHeader(path: string): string {
  const descriptor = openSync(path, "a+");
  try {
    if (fstatSync(descriptor).size === 0) {
      appendFileSync(descriptor, `${HEADER_PREFIX}${randomBytes(8).toString("hex")}\n`);
      fsyncSync(descriptor);
    }
    const header = Buffer.alloc(64);
    readSync(descriptor, header, { position: 0 });
    const logId = HEADER_PATTERN.exec(header.toString("latin1"))?.[1];
    if (logId === undefined) {
      throw new Error(
        `stateFile="${path}" has no header "${HEADER_PREFIX}LOG_ID", expected a new path or a ` +
          "state file of the TypeScript client",
      );
    }
    return logId;
  } finally {
    closeSync(descriptor);
  }
}

function syncDirectory(path: string): void {
  // Windows cannot sync a directory.
  if (process.platform !== "win32") {
    const descriptor = openSync(path, "r");
    try {
      fsyncSync(descriptor);
    } finally {
      closeSync(descriptor);
    }
  }
}
