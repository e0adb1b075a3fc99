package io.kestrel.storage.entries;

import io.kestrel.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The memory that one thread reuses while it serves, stores or indexes a backfill. Each collection
 * pauses the replica thread, so a backfill must allocate little beyond its messages.
 */
final class BulkBuffers {
  /** Covers a response from the own region. The blocks of a larger one are not retained. */
  private static final int MAX_RETAINED_BLOCK_COUNT = 32;

  final ByteWriter packedEntries = new ByteWriter();
  private final List<MemoryBlock> blocks = new ArrayList<>();
  private byte[] readBuffer = new byte[0];

  /** Returns a buffer of at least {@code length} bytes. */
  byte[] getReadBuffer(int length) {
    if (readBuffer.length < length) {
      readBuffer = new byte[length + length / 4];
    }
    return readBuffer;
  }

  /** Returns an empty block. One range's calls count {@code blockIndex} up from 0. */
  MemoryBlock getBlock(int blockIndex, SegmentLayout layout, long start) {
    if (blockIndex == 0) {
      blocks.removeIf(MemoryBlock::isOversized);
    }
    if (blockIndex < blocks.size()) {
      return blocks.get(blockIndex).reset(start);
    }
    MemoryBlock block = new MemoryBlock(layout, start);
    if (blocks.size() < MAX_RETAINED_BLOCK_COUNT) {
      blocks.add(block);
    }
    return block;
  }
}
