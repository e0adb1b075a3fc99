package io.kestrel.storage.entries;

import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;

/**
 * The block offsets and Merkle nodes of one segment file. It grows in memory while the file is
 * partial, and follows the blocks of a sealed file. Thread-safe.
 */
final class SegmentIndex implements Encodable {
  /** The first byte of an index's frame. */
  static final int VERSION = 0x81;

  /** A block's end position relative to the file's start (4 bytes) and its end offset (8 bytes). */
  private static final int BLOCK_RECORD_BYTES = Integer.BYTES + Long.BYTES;

  /** Where the frames of consecutive blocks are in their file. */
  record BlockLocation(long fileOffset, int length) {}

  private final SegmentLayout layout;
  private long start;
  private final ByteWriter blockRecords = new ByteWriter();
  private final ByteWriter nodes = new ByteWriter();

  SegmentIndex(SegmentLayout layout, long start) {
    this.layout = layout;
    this.start = start;
  }

  static SegmentIndex decode(ByteReader reader, SegmentLayout layout, long start) {
    reader.expectVersion("segment index", VERSION);
    SegmentIndex index = new SegmentIndex(layout, start);
    index.blockRecords.writeRaw(reader.readBytes(reader.getRemaining()));
    index.nodes.writeRaw(reader.readBytes(reader.getRemaining()));
    return index;
  }

  /** Returns the encoded size of the index of a whole segment of full blocks. */
  static int computeFullSizeBytes(SegmentLayout layout) {
    int blockCount = 1 << (layout.segmentLevel() - layout.blockLevel());
    return 1
        + 2 * Integer.BYTES
        + blockCount * BLOCK_RECORD_BYTES
        + (2 * blockCount - 1) * Hash.SIZE;
  }

  /**
   * Returns whether this describes a whole segment of full blocks of at most {@code maxFrameBytes}.
   */
  synchronized boolean hasFullBlocks(long maxFrameBytes) {
    int blockCount = 1 << (layout.segmentLevel() - layout.blockLevel());
    boolean isValid =
        blockRecords.getSize() == blockCount * BLOCK_RECORD_BYTES
            && nodes.getSize() == (2 * blockCount - 1) * Hash.SIZE;
    for (int blockIndex = 0; isValid && blockIndex < blockCount; blockIndex++) {
      long startOffset = getEndOffset(blockIndex - 1);
      isValid =
          BigEndian.getInt(blockRecords.getBuffer(), blockIndex * BLOCK_RECORD_BYTES)
                  == (blockIndex + 1) << layout.blockLevel()
              && getEndOffset(blockIndex) > startOffset
              && getEndOffset(blockIndex) <= startOffset + maxFrameBytes;
    }
    return isValid;
  }

  @Override
  public synchronized void encode(ByteWriter writer) {
    writer
        .writeByte(VERSION)
        .writeBytes(blockRecords.toByteArray())
        .writeBytes(nodes.toByteArray());
  }

  /** Replaces the content with that of {@code source}, to which no block is added any more. */
  synchronized void copyFrom(SegmentIndex source) {
    start = source.start;
    blockRecords
        .reset()
        .writeRaw(source.blockRecords.getBuffer(), 0, source.blockRecords.getSize());
    nodes.reset().writeRaw(source.nodes.getBuffer(), 0, source.nodes.getSize());
  }

  synchronized void addBlock(long end, long endOffset, byte[] blockNodes) {
    blockRecords.writeInt((int) (end - start)).writeLong(endOffset);
    nodes.writeRaw(blockNodes);
  }

  /**
   * Returns the location of the block that holds {@code position}, which must be in the file, and
   * of the next ones with entries below {@code end} that fit in {@code maxBytes}.
   */
  synchronized BlockLocation findBlocks(long position, long end, long maxBytes) {
    int firstIndex = findBlockIndex(position);
    long fileOffset = getEndOffset(firstIndex - 1);
    int maxIndex = findBlockIndex(end - 1);
    int lastIndex = firstIndex;
    while (lastIndex < maxIndex && getEndOffset(lastIndex + 1) - fileOffset <= maxBytes) {
      lastIndex++;
    }
    return new BlockLocation(fileOffset, (int) (getEndOffset(lastIndex) - fileOffset));
  }

  /** Returns the last block for a position beyond the file. */
  private int findBlockIndex(long position) {
    int low = 0;
    int high = blockRecords.getSize() / BLOCK_RECORD_BYTES - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (position - start
          < BigEndian.getInt(blockRecords.getBuffer(), middle * BLOCK_RECORD_BYTES)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Returns a node of a stored level whose last entry is in the file. */
  synchronized Hash getNode(int level, long index) {
    int offset = layout.getNodeIndex(layout.blockLevel(), start, level, index) * Hash.SIZE;
    return Hash.decode(new ByteReader(nodes.getBuffer(), offset, Hash.SIZE));
  }

  synchronized long getBlocksEndOffset() {
    return getEndOffset(blockRecords.getSize() / BLOCK_RECORD_BYTES - 1);
  }

  private long getEndOffset(int blockIndex) {
    if (blockIndex < 0) {
      return 0;
    }
    return BigEndian.getLong(
        blockRecords.getBuffer(), blockIndex * BLOCK_RECORD_BYTES + Integer.BYTES);
  }
}
