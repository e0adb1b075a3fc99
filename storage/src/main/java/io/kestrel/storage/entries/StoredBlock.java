package io.kestrel.storage.entries;

import io.kestrel.ledger.EntrySink;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import java.util.Arrays;

/**
 * A block as read from a segment file; {@link MemoryBlock#encodeRange} writes it.
 *
 * @param entryBounds each entry's offset in {@code buffer}, followed by its end offset
 * @param nodes the Merkle nodes, from the block level up, that the entries complete
 */
record StoredBlock(long start, byte[] buffer, int[] entryBounds, byte[] nodes) {
  /** The first byte of a block's frame. */
  static final int VERSION = 1;

  /** Tells a block from the index and the trailer that follow the blocks of a file. */
  static boolean isBlock(ByteReader frame) {
    int version = frame.getBuffer()[frame.getOffset()] & 0xFF;
    return version != SegmentIndex.VERSION && version != SegmentTrailer.VERSION;
  }

  static StoredBlock decode(ByteReader reader) {
    reader.expectVersion("segment block", VERSION);
    long start = reader.readVarLong();
    int entryCount = reader.readShort();
    int[] entryBounds = new int[2 * entryCount];
    for (int index = 0; index < entryCount; index++) {
      long length = reader.readVarLong();
      if (length > reader.getRemaining()) {
        throw new DecodeException("entry length=" + length + " exceeds its block");
      }
      entryBounds[2 * index] = reader.getOffset();
      reader.skip((int) length);
      entryBounds[2 * index + 1] = reader.getOffset();
    }
    return new StoredBlock(
        start, reader.getBuffer(), entryBounds, reader.readRaw(reader.getRemaining()));
  }

  long getEnd() {
    return start + entryBounds.length / 2;
  }

  void visitEntry(long position, EntrySink visitor) {
    int index = 2 * (int) (position - start);
    visitor.append(buffer, entryBounds[index], entryBounds[index + 1] - entryBounds[index]);
  }

  byte[] getEntry(long position) {
    int index = 2 * (int) (position - start);
    return Arrays.copyOfRange(buffer, entryBounds[index], entryBounds[index + 1]);
  }
}
