package io.kestrel.core.store;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries, compressed or not. Files and messages share this encoding, so a block is
 * copied between them as it is. Decoding decompresses nothing. Immutable.
 */
public final class EntryBlock implements Encodable {
  /** Bounds what an untrusted block can expand to. A larger one stays uncompressed. */
  public static final int MAX_DECOMPRESSED_BYTES = 1 << 20;

  private static final int PLAIN_VERSION = 1;
  private static final int ZSTANDARD_VERSION = 2;
  private static final int BIT_PACKED_VERSION = 3;

  /** The version, the first position as a varint, and the count. */
  private static final int MAX_HEADER_BYTES = 1 + 9 + Short.BYTES;

  /** The decompressed and the compressed length. */
  private static final int COMPRESSION_HEADER_BYTES = 2 * Integer.BYTES;

  private final byte[] buffer;
  private final int offset;
  private final int payloadOffset;
  private final int endOffset;
  private final int version;
  private final long start;
  private final int entryCount;
  private final int plainBytes;

  /** Null if the block is compressed. */
  private final @Nullable PackedEntries plainEntries;

  private EntryBlock(ByteReader reader) {
    buffer = reader.getBuffer();
    offset = reader.getOffset();
    version = reader.readVersion("segment block", BIT_PACKED_VERSION);
    start = reader.readVarLong();
    entryCount = reader.readShort();
    if (version == PLAIN_VERSION) {
      payloadOffset = reader.getOffset();
      plainEntries = new PackedEntries(reader, entryCount);
      plainBytes = reader.getOffset() - payloadOffset;
    } else {
      plainEntries = null;
      plainBytes = reader.readNonNegativeInt("decompressedBytes");
      int compressedBytes = reader.readNonNegativeInt("compressedBytes");
      if (plainBytes > MAX_DECOMPRESSED_BYTES || !savesSpace(compressedBytes, plainBytes)) {
        throw new DecodeException(
            "block has compressedBytes=%d and decompressedBytes=%d, expected a saving, and at most %d"
                .formatted(compressedBytes, plainBytes, MAX_DECOMPRESSED_BYTES));
      }
      payloadOffset = reader.getOffset();
      reader.skip(compressedBytes);
    }
    endOffset = reader.getOffset();
  }

  /** Decodes a block, which shares the buffer of {@code reader}. */
  public static EntryBlock decode(ByteReader reader) {
    return new EntryBlock(reader);
  }

  /** Returns an uncompressed block of fewer than 65,536 entries. */
  public static EntryBlock copyOf(long start, List<byte[]> entries) {
    ByteWriter writer = writePlainHeader(new ByteWriter(), start, entries.size());
    entries.forEach(entry -> writer.writeVarLong(entry.length).writeRaw(entry));
    return new EntryBlock(new ByteReader(writer.getBuffer(), 0, writer.getSize()));
  }

  /** Begins an uncompressed block. Each entry follows, after its length as a varint. */
  public static ByteWriter writePlainHeader(ByteWriter writer, long start, int entryCount) {
    return writer.writeByte(PLAIN_VERSION).writeVarLong(start).writeShort(entryCount);
  }

  /**
   * Writes a block of one or more entries, which each follow their length in {@code buffer} without
   * gaps. It is bit-packed unless it is too large or does not shrink.
   *
   * @param plainOffset the offset of the first length
   */
  public static ByteWriter writeBitPacked(
      ByteWriter writer, long start, byte[] buffer, int plainOffset, int[] offsets, int[] lengths) {
    int entryCount = offsets.length;
    int plainBytes = offsets[entryCount - 1] + lengths[entryCount - 1] - plainOffset;
    BitPacking packing = BitPacking.analyzeRecords(buffer, offsets, lengths, entryCount);
    int packedBytes = plainBytes - packing.computeSavedBytes(entryCount);
    if (plainBytes > MAX_DECOMPRESSED_BYTES || !savesSpace(packedBytes, plainBytes)) {
      return writePlainHeader(writer, start, entryCount).writeRaw(buffer, plainOffset, plainBytes);
    }
    writer.writeByte(BIT_PACKED_VERSION).writeVarLong(start).writeShort(entryCount);
    writer.writeInt(plainBytes).writeInt(packedBytes).write(packing);
    for (int index = 0; index < entryCount; index++) {
      packing.packRecord(writer, buffer, offsets[index], lengths[index]);
    }
    return writer;
  }

  /** Returns the compressed form, or this block if it is too large or does not shrink. */
  public EntryBlock compressEntries() {
    EntryBlock compressed =
        isCompressed() ? null : tryCompress(start, entryCount, buffer, payloadOffset, plainBytes);
    return compressed == null ? this : compressed;
  }

  /**
   * Returns a compressed block of entries that each follow their length, or null if they are too
   * large or do not shrink.
   */
  private static @Nullable EntryBlock tryCompress(
      long start, int entryCount, byte[] buffer, int offset, int plainBytes) {
    if (plainBytes > MAX_DECOMPRESSED_BYTES) {
      return null;
    }
    byte[] compressed = BlockCompression.compressBytes(buffer, offset, plainBytes);
    if (!savesSpace(compressed.length, plainBytes)) {
      return null;
    }
    ByteWriter writer =
        new ByteWriter(MAX_HEADER_BYTES + COMPRESSION_HEADER_BYTES + compressed.length)
            .writeByte(ZSTANDARD_VERSION)
            .writeVarLong(start)
            .writeShort(entryCount)
            .writeInt(plainBytes)
            .writeBytes(compressed);
    return new EntryBlock(new ByteReader(writer.getBuffer(), 0, writer.getSize()));
  }

  /** Returns the entries, or throws {@link DecodeException} if they cannot be decompressed. */
  public PackedEntries readEntries() {
    return readEntries(byte[]::new);
  }

  /** Does the same in a buffer from {@code allocator}, which may be longer than requested. */
  public PackedEntries readEntries(IntFunction<byte[]> allocator) {
    if (plainEntries != null) {
      return plainEntries;
    }
    byte[] output = allocator.apply(plainBytes);
    if (version == BIT_PACKED_VERSION) {
      return unpackEntries(output);
    }
    BlockCompression.decompressBytes(
        buffer, payloadOffset, endOffset - payloadOffset, output, plainBytes);
    ByteReader reader = new ByteReader(output, 0, plainBytes);
    PackedEntries entries = new PackedEntries(reader, entryCount);
    reader.expectEnd();
    return entries;
  }

  private PackedEntries unpackEntries(byte[] output) {
    ByteReader reader = new ByteReader(buffer, payloadOffset, endOffset - payloadOffset);
    BitPacking packing = BitPacking.decode(reader);
    int[] offsets = new int[entryCount + 1];
    for (int index = 0; index < entryCount; index++) {
      int lengthOffset = reader.getOffset();
      int length = packing.readLength(reader, plainBytes);
      int entryOffset = offsets[index] + reader.getOffset() - lengthOffset;
      offsets[index + 1] = entryOffset + length;
      if (offsets[index + 1] > plainBytes) {
        break;
      }
      for (int target = offsets[index]; target < entryOffset; target++) {
        output[target] = buffer[lengthOffset++];
      }
      packing.unpackRecord(reader, output, entryOffset, length);
    }
    if (offsets[entryCount] != plainBytes) {
      throw new DecodeException(
          "the entries of a packed block differ from its decompressedBytes=" + plainBytes);
    }
    reader.expectEnd();
    return new PackedEntries(output, offsets);
  }

  public boolean isCompressed() {
    return plainEntries == null;
  }

  public long getStart() {
    return start;
  }

  public int getEntryCount() {
    return entryCount;
  }

  public long getEnd() {
    return start + entryCount;
  }

  /** Returns the size of the entries and their lengths without compression. */
  public int getPlainBytes() {
    return plainBytes;
  }

  public int getEncodedBytes() {
    return endOffset - offset;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeRaw(buffer, offset, endOffset - offset);
  }

  private static boolean savesSpace(int compressedBytes, int plainBytes) {
    return compressedBytes < plainBytes - COMPRESSION_HEADER_BYTES;
  }
}
