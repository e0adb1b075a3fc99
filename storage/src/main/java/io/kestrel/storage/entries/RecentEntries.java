package io.kestrel.storage.entries;

import io.kestrel.core.store.EntrySink;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The end of the ledger in memory: the entries that are not written yet, and enough written ones
 * that receipts need no disk read and no hashing. Thread-safe; no method does I/O.
 */
final class RecentEntries {
  private static final int MAX_SPARE_BLOCK_COUNT = 64;

  private final SegmentLayout layout;
  private final int retainedBytes;
  private final NavigableMap<Long, MemoryBlock> blocksByStart = new TreeMap<>();

  /** Evicted blocks for reuse. The collector would copy each new one, in a pause. */
  private final Deque<MemoryBlock> spareBlocks = new ArrayDeque<>();

  private MerkleFrontier frontier = new MerkleFrontier();
  private @Nullable MemoryBlock openBlock;
  private long writtenSize;

  /** The memory of the closed blocks that are not written, and of those that are. */
  private long unwrittenBytes;

  private long writtenBytes;

  RecentEntries(SegmentLayout layout, int retainedBytes) {
    this.layout = layout;
    this.retainedBytes = retainedBytes;
  }

  /** Continues at {@code newFrontier}. Every block must have been written. */
  synchronized void reset(MerkleFrontier newFrontier) {
    frontier = newFrontier.copy();
    blocksByStart.clear();
    writtenSize = frontier.getSize();
    writtenBytes = 0;
  }

  /** Appends entries as {@link EntrySink#appendAll} does; returns whether a block was completed. */
  synchronized boolean appendAll(byte[] buffer, int[] offsets, int count) {
    boolean isBlockCompleted = false;
    for (int index = 0; index < count; index++) {
      isBlockCompleted |= append(buffer, offsets[index], offsets[index + 1] - offsets[index]);
    }
    return isBlockCompleted;
  }

  private boolean append(byte[] buffer, int offset, int length) {
    if (openBlock == null) {
      openBlock =
          spareBlocks.isEmpty()
              ? new MemoryBlock(layout, frontier.getSize())
              : spareBlocks.removeLast().reset(frontier.getSize());
      blocksByStart.put(frontier.getSize(), openBlock);
    }
    openBlock.append(frontier, buffer, offset, length);
    boolean isFull = openBlock.isFull();
    if (isFull) {
      closeBlock();
    }
    return isFull;
  }

  /** Ends the open block early, so that it can be written. */
  synchronized void closeBlock() {
    if (openBlock != null) {
      unwrittenBytes += openBlock.getSizeBytes();
      openBlock = null;
    }
  }

  /** Returns the closed blocks that are not written, oldest first. */
  synchronized List<MemoryBlock> listUnwrittenBlocks() {
    long end = openBlock == null ? frontier.getSize() : openBlock.getStart();
    return new ArrayList<>(blocksByStart.subMap(writtenSize, end).values());
  }

  synchronized void markWritten(MemoryBlock block) {
    writtenSize = block.getEnd();
    unwrittenBytes -= block.getSizeBytes();
    writtenBytes += block.getSizeBytes();
    while (writtenBytes > retainedBytes) {
      MemoryBlock evicted = blocksByStart.pollFirstEntry().getValue();
      writtenBytes -= evicted.getSizeBytes();
      if (spareBlocks.size() < MAX_SPARE_BLOCK_COUNT) {
        spareBlocks.add(evicted);
      }
    }
  }

  synchronized long getSize() {
    return frontier.getSize();
  }

  synchronized long getWrittenSize() {
    return writtenSize;
  }

  synchronized long getUnwrittenBytes() {
    return unwrittenBytes;
  }

  synchronized MerkleFrontier copyFrontier() {
    return frontier.copy();
  }

  synchronized byte @Nullable [] findEntry(long position) {
    MemoryBlock block = findBlock(position);
    return block == null ? null : block.copyEntry(position);
  }

  synchronized @Nullable Hash findNode(int level, long index) {
    Hash node = frontier.findNode(level, index);
    if (node != null || level > layout.segmentLevel()) {
      return node;
    }
    MemoryBlock block = findBlock(SegmentLayout.getLastPosition(level, index));
    return block == null ? null : block.getNode(level, index);
  }

  private @Nullable MemoryBlock findBlock(long position) {
    Map.Entry<Long, MemoryBlock> floor = blocksByStart.floorEntry(position);
    return floor != null && position < floor.getValue().getEnd() ? floor.getValue() : null;
  }
}
