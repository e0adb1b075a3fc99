package io.kestrel.core.store;

import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;

/**
 * Compresses a group of records that start with fixed-width fields. It stores their common bits
 * once, and of each record only the bits that vary in the group. That saves as much as Zstandard
 * does for transfers, in a fraction of the time; see journal/disk-bytes.md. Not thread-safe.
 */
public final class BitPacking implements Encodable {
  private static final int MAX_WORD_COUNT = 8;

  /** The bits that all records share at their start; 0 where they vary. */
  private final long[] commonWords;

  /** Has the bits that vary. */
  private final long[] masks;

  private final int varyingBytes;

  /** One record's varying bits, with room to read a word at any of them. */
  private final byte[] varyingBits = new byte[(MAX_WORD_COUNT + 2) * Long.BYTES];

  private BitPacking(long[] commonWords, long[] masks) {
    this.commonWords = commonWords;
    this.masks = masks;
    int bitCount = 0;
    for (long mask : masks) {
      bitCount += Long.bitCount(mask);
    }
    varyingBytes = Math.ceilDiv(bitCount, Byte.SIZE);
  }

  /** Returns the packing of the first {@code count} records, of which there is at least one. */
  public static BitPacking analyzeRecords(byte[] buffer, int[] offsets, int[] lengths, int count) {
    int wordCount = MAX_WORD_COUNT;
    for (int index = 0; index < count; index++) {
      wordCount = Math.min(wordCount, lengths[index] / Long.BYTES);
    }
    long[] commonWords = new long[wordCount];
    long[] masks = new long[wordCount];
    for (int word = 0; word < wordCount; word++) {
      long first = BigEndian.getLong(buffer, offsets[0] + word * Long.BYTES);
      long mask = 0;
      for (int index = 1; index < count; index++) {
        mask |= first ^ BigEndian.getLong(buffer, offsets[index] + word * Long.BYTES);
      }
      masks[word] = mask;
      commonWords[word] = first & ~mask;
    }
    return new BitPacking(commonWords, masks);
  }

  public static BitPacking decode(ByteReader reader) {
    int wordCount = reader.readByte();
    if (wordCount > MAX_WORD_COUNT) {
      throw new DecodeException(
          "packed wordCount=%d, expected at most %d".formatted(wordCount, MAX_WORD_COUNT));
    }
    long[] commonWords = new long[wordCount];
    long[] masks = new long[wordCount];
    for (int word = 0; word < wordCount; word++) {
      commonWords[word] = reader.readLong();
      masks[word] = reader.readLong();
    }
    return new BitPacking(commonWords, masks);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(masks.length);
    for (int word = 0; word < masks.length; word++) {
      writer.writeLong(commonWords[word]).writeLong(masks[word]);
    }
  }

  /** Returns how much shorter {@code count} records become, after this packing's own bytes. */
  int computeSavedBytes(int count) {
    int prefixBytes = masks.length * Long.BYTES;
    return count * (prefixBytes - varyingBytes) - (1 + 2 * prefixBytes);
  }

  /** Writes an analyzed record: its length, its varying bits, and its remaining bytes. */
  public void packRecord(ByteWriter writer, byte[] buffer, int offset, int length) {
    writer.writeVarLong(length);
    long pendingBits = 0;
    int pendingCount = 0;
    for (int word = 0; word < masks.length; word++) {
      long mask = masks[word];
      int bitCount = Long.bitCount(mask);
      // Without a varying bit the value is 0, so a shift by 64 does no harm.
      long bits =
          Long.compress(BigEndian.getLong(buffer, offset + word * Long.BYTES), mask)
              << (Long.SIZE - bitCount);
      pendingBits |= bits >>> pendingCount;
      if (pendingCount + bitCount >= Long.SIZE) {
        writer.writeLong(pendingBits);
        pendingBits = bits << 1 << (Long.SIZE - 1 - pendingCount);
      }
      pendingCount = (pendingCount + bitCount) & (Long.SIZE - 1);
    }
    int prefixBytes = masks.length * Long.BYTES;
    writer.writeHighBytes(pendingBits, (pendingCount + Byte.SIZE - 1) / Byte.SIZE);
    writer.writeRaw(buffer, offset + prefixBytes, length - prefixBytes);
  }

  /** Reads the length of the next record, which must fit in {@code maxLength}. */
  public int readLength(ByteReader reader, int maxLength) {
    long length = reader.readVarLong();
    int prefixBytes = masks.length * Long.BYTES;
    if (length < prefixBytes || length > maxLength) {
      throw new DecodeException(
          "packed record has length=%d, expected %d to %d"
              .formatted(length, prefixBytes, maxLength));
    }
    return (int) length;
  }

  /**
   * Restores the record whose {@code length} has just been read, at {@code offset} of {@code
   * output}.
   */
  public void unpackRecord(ByteReader reader, byte[] output, int offset, int length) {
    int prefixBytes = masks.length * Long.BYTES;
    int inputOffset = reader.getOffset();
    reader.skip(varyingBytes + length - prefixBytes);
    byte[] input = reader.getBuffer();
    System.arraycopy(input, inputOffset, varyingBits, 0, varyingBytes);
    System.arraycopy(
        input, inputOffset + varyingBytes, output, offset + prefixBytes, length - prefixBytes);
    int bitOffset = 0;
    for (int word = 0; word < masks.length; word++) {
      long mask = masks[word];
      int byteOffset = bitOffset >>> 3;
      int shift = bitOffset & 7;
      long bits =
          BigEndian.getLong(varyingBits, byteOffset) << shift
              | (varyingBits[byteOffset + Long.BYTES] & 0xff) >>> (Byte.SIZE - shift);
      int bitCount = Long.bitCount(mask);
      BigEndian.putLong(
          output,
          offset + word * Long.BYTES,
          commonWords[word] | Long.expand(bits >>> (Long.SIZE - bitCount), mask));
      bitOffset += bitCount;
    }
  }
}
