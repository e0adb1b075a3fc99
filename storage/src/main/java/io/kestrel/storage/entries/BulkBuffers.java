package io.kestrel.storage.entries;

import io.kestrel.core.store.EntryBlock;
import io.kestrel.core.store.EntryBlocks;
import io.kestrel.core.store.PackedEntries;
import io.kestrel.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The memory that one thread reuses while it serves, stores or indexes a backfill. Each collection
 * pauses the execution stage, so a backfill must allocate little beyond its messages.
 */
final class BulkBuffers {
  /** Covers a response from the own region. The blocks of a larger one are not retained. */
  private static final int MAX_RETAINED_BLOCK_COUNT = 64;

  final ByteWriter packedEntries = new ByteWriter();
  private final List<MemoryBlock> blocks = new ArrayList<>();
  private byte[] readBuffer = new byte[0];
  private byte[] decompressionBuffer = new byte[0];

  /** Returns a buffer of at least {@code length} bytes. */
  byte[] getReadBuffer(int length) {
    readBuffer = growBuffer(readBuffer, length);
    return readBuffer;
  }

  byte[] getDecompressionBuffer(int length) {
    decompressionBuffer = growBuffer(decompressionBuffer, length);
    return decompressionBuffer;
  }

  private static byte[] growBuffer(byte[] buffer, int length) {
    return buffer.length < length ? new byte[length + length / 4] : buffer;
  }

  /** Decompresses {@code entries} into unhashed blocks of {@code layout}, by their start. */
  NavigableMap<Long, MemoryBlock> unpackBlocks(
      SegmentLayout layout, long start, EntryBlocks entries) {
    NavigableMap<Long, MemoryBlock> blocksByStart = new TreeMap<>();
    MemoryBlock block = null;
    for (EntryBlock received : entries.getBlocks()) {
      PackedEntries packed = received.readEntries(this::getDecompressionBuffer);
      for (int index = 0, count; index < packed.size(); index += count) {
        if (block == null || block.isFull()) {
          block = getBlock(blocksByStart.size(), layout, block == null ? start : block.getEnd());
          blocksByStart.put(block.getStart(), block);
        }
        count =
            (int)
                Math.min(
                    packed.size() - index, layout.getBlockEnd(block.getStart()) - block.getEnd());
        packed.visitEntries(index, index + count, block::append);
        if (count == packed.size()
            && count == block.getEnd() - block.getStart()
            && received.getStart() == block.getStart()) {
          block.setEncoding(received);
        }
      }
    }
    return blocksByStart;
  }

  /** Returns an empty block. One range's calls count {@code blockIndex} up from 0. */
  private MemoryBlock getBlock(int blockIndex, SegmentLayout layout, long start) {
    if (blockIndex == 0) {
      blocks.removeIf(MemoryBlock::isOversized);
      // Releases the earlier messages.
      blocks.forEach(block -> block.reset(start));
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
