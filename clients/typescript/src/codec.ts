/** Above the number of voters in a configuration, and of IDs in a call. */
const MAX_LIST_LENGTH = 4_096;

/** Thrown for an answer that does not decode or verify. */
export class VerificationError extends Error {}

export function requireValid(condition: boolean, message: string): asserts condition {
  if (!condition) {
    throw new VerificationError(message);
  }
}

/** Reads the big-endian layouts of docs/formats.md from untrusted bytes. */
export class ByteReader {
  private offset = 0;

  constructor(private readonly bytes: Buffer) {}

  /** Decodes one value that must occupy all of `bytes`. */
  static decode<T>(bytes: Buffer, decoder: (reader: ByteReader) => T): T {
    const reader = new ByteReader(bytes);
    const value = decoder(reader);
    requireValid(reader.offset === bytes.length, `trailing bytes at offset=${reader.offset}`);
    return value;
  }

  readRaw(length: number): Buffer {
    return this.bytes.subarray(this.skipBytes(length), this.offset);
  }

  /** Returns the offset of the skipped bytes. */
  skipBytes(length: number): number {
    const remaining = this.bytes.length - this.offset;
    if (length > remaining) {
      throw new VerificationError(`field length=${length}, remaining bytes=${remaining}`);
    }
    this.offset += length;
    return this.offset - length;
  }

  readText(length: number, encoding: BufferEncoding): string {
    return this.bytes.toString(encoding, this.skipBytes(length), this.offset);
  }

  readU8(): number {
    return this.bytes.readUInt8(this.skipBytes(1));
  }

  readU16(): number {
    return this.bytes.readUInt16BE(this.skipBytes(2));
  }

  readU32(): number {
    return this.bytes.readUInt32BE(this.skipBytes(4));
  }

  readU64(): bigint {
    return this.bytes.readBigUInt64BE(this.skipBytes(8));
  }

  readVarint(): bigint {
    for (let value = 0n, shift = 0n; shift < 63n; shift += 7n) {
      const byte = this.readU8();
      value |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) {
        return value;
      }
    }
    throw new VerificationError(`the varint before offset=${this.offset} has over 63 bits`);
  }

  readString(): string {
    return this.readText(this.readU16(), "utf8");
  }

  readList<T>(readElement: () => T): T[] {
    const length = this.readU32();
    requireValid(
      length <= MAX_LIST_LENGTH,
      `list length=${length}, expected at most ${MAX_LIST_LENGTH}`,
    );
    return Array.from({ length }, readElement);
  }

  readOptionalRaw(length: number): Buffer | undefined {
    return this.readU8() === 0 ? undefined : this.readRaw(length);
  }

  expectVersion(formatName: string): void {
    const version = this.readU8();
    requireValid(version === 1, `${formatName} version=${version}, expected version=1`);
  }

  /** Returns what `read` returns, with the bytes that it consumed, for hashes and signatures. */
  capture<T>(read: () => T): [T, Buffer] {
    const start = this.offset;
    return [read(), this.bytes.subarray(start, this.offset)];
  }
}

export const VERSION = Buffer.of(1);

export function encodeUnsigned(value: number, byteCount: number): Buffer {
  const bytes = Buffer.alloc(byteCount);
  bytes.writeUIntBE(value, 0, byteCount);
  return bytes;
}

export function encodeI64(value: bigint): Buffer {
  const bytes = Buffer.alloc(8);
  bytes.writeBigInt64BE(value);
  return bytes;
}

export function encodeString(text: string): Buffer {
  const bytes = Buffer.from(text);
  return Buffer.concat([encodeUnsigned(bytes.length, 2), bytes]);
}

export function encodeList(elements: Buffer[]): Buffer {
  return Buffer.concat([encodeUnsigned(elements.length, 4), ...elements]);
}
