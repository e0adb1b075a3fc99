package io.kestrel.storage.entries;

import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.EntrySink;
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
 *
 * <p>An append only copies. Merkle nodes exist for the entries that {@link #hashEntries} has
 * reached.
 */
final class RecentEntries {
  /** What the unwritten blocks may take. Spare blocks and recent cuts use what they leave. */
  static final int MAX_UNWRITTEN_BYTES = 64 << 20;

  /** A cut's receipts leave within this many further cuts, unless their client is slow. */
  private static final int RETAINED_CUT_COUNT = 6;

  private final SegmentLayout layout;
  private final int retainedBytes;
  private final NavigableMap<Long, MemoryBlock> blocksByStart = new TreeMap<>();

  /** Evicted blocks for reuse. The collector would copy each new one, in a pause. */
  private final Deque<MemoryBlock> spareBlocks = new ArrayDeque<>();

  /** Held while hashing, so that appends and reads need not wait. Taken before this object's. */
  private final Object hashingLock = new Object();

  /** Covers the hashed entries. It is replaced, never changed. */
  private volatile MerkleFrontier frontier = new MerkleFrontier();

  private final Deque<Long> recentCutEnds = new ArrayDeque<>(List.of(0L));
  private long spareBytes;
  private long size;
  private @Nullable MemoryBlock openBlock;

  /** Saves a search per entry of a range. It is in {@link #blocksByStart}. */
  private @Nullable MemoryBlock lastFoundBlock;

  private long writtenSize;

  /** The memory of the closed blocks that are not written, and of those that are. */
  private long unwrittenBytes;

  private long writtenBytes;

  RecentEntries(SegmentLayout layout, int retainedBytes) {
    this.layout = layout;
    this.retainedBytes = retainedBytes;
  }

  /** Continues at {@code newFrontier}. Every block must have been hashed and written. */
  void reset(MerkleFrontier newFrontier) {
    synchronized (hashingLock) {
      synchronized (this) {
        frontier = newFrontier.copy();
        blocksByStart.clear();
        lastFoundBlock = null;
        size = newFrontier.getSize();
        writtenSize = size;
        writtenBytes = 0;
      }
    }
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
      MemoryBlock spare = spareBlocks.pollLast();
      spareBytes -= spare == null ? 0 : spare.getSizeBytes();
      openBlock = spare == null ? new MemoryBlock(layout, size) : spare.reset(size);
      blocksByStart.put(size, openBlock);
    }
    openBlock.append(buffer, offset, length);
    size++;
    boolean isFull = openBlock.isFull();
    if (isFull) {
      closeBlock();
    }
    return isFull;
  }

  /**
   * Hashes the entries below {@code end} that are not hashed, and returns the resulting frontier.
   */
  MerkleFrontier hashEntries(long end) {
    MerkleFrontier current = frontier;
    if (end <= current.getSize()) {
      return current;
    }
    synchronized (hashingLock) {
      if (end > frontier.getSize()) {
        MerkleFrontier next = frontier.copy();
        createHashingTasks(next, end).forEach(Runnable::run);
        frontier = next;
      }
      return frontier;
    }
  }

  private synchronized List<Runnable> createHashingTasks(MerkleFrontier next, long end) {
    List<Runnable> tasks = new ArrayList<>();
    for (MemoryBlock block = findBlock(next.getSize());
        block != null && block.getStart() < end;
        block = findBlock(block.getEnd())) {
      tasks.add(block.createHashingTask(next, end));
    }
    return tasks;
  }

  /** Ends the open block early, so that it can be written. */
  synchronized void closeBlock() {
    if (openBlock != null) {
      unwrittenBytes += openBlock.getSizeBytes();
      openBlock = null;
      evictBlocks();
    }
  }

  /** Returns the closed blocks that are not written, oldest first. */
  synchronized List<MemoryBlock> listUnwrittenBlocks() {
    long end = openBlock == null ? size : openBlock.getStart();
    return new ArrayList<>(blocksByStart.subMap(writtenSize, end).values());
  }

  synchronized void markWritten(MemoryBlock block) {
    writtenSize = block.getEnd();
    unwrittenBytes -= block.getSizeBytes();
    writtenBytes += block.getSizeBytes();
    evictBlocks();
  }

  private void evictBlocks() {
    while (writtenBytes > retainedBytes
        && (exceedsBudget(writtenBytes + unwrittenBytes)
            || !isInRecentCut(blocksByStart.firstKey()))) {
      MemoryBlock evicted = blocksByStart.pollFirstEntry().getValue();
      lastFoundBlock = null;
      writtenBytes -= evicted.getSizeBytes();
      if (!exceedsBudget(writtenBytes + unwrittenBytes + spareBytes) && !evicted.isOversized()) {
        spareBlocks.add(evicted);
        spareBytes += evicted.getSizeBytes();
      }
    }
  }

  /** Notes that the entries so far end a cut, and returns their count. */
  synchronized long finishCut() {
    if (recentCutEnds.size() > RETAINED_CUT_COUNT) {
      recentCutEnds.removeFirst();
    }
    recentCutEnds.addLast(size);
    return size;
  }

  private boolean isInRecentCut(long position) {
    return position >= recentCutEnds.getFirst() && position < recentCutEnds.getLast();
  }

  private boolean exceedsBudget(long sizeBytes) {
    return sizeBytes > (long) retainedBytes + MAX_UNWRITTEN_BYTES;
  }

  synchronized long getSize() {
    return size;
  }

  long getHashedSize() {
    return frontier.getSize();
  }

  synchronized long getFirstPosition() {
    return blocksByStart.isEmpty() ? size : blocksByStart.firstKey();
  }

  synchronized long getWrittenSize() {
    return writtenSize;
  }

  synchronized long getUnwrittenBytes() {
    return unwrittenBytes;
  }

  synchronized byte @Nullable [] findEntry(long position) {
    MemoryBlock block = findBlock(position);
    return block == null ? null : block.copyEntry(position);
  }

  /** Passes the first entries of {@code range} that one block has, and returns their end. */
  synchronized long visitBlock(PositionRange range, int maxBytes, EntrySink visitor) {
    long position = range.start();
    MemoryBlock block = findBlock(position);
    for (int sizeBytes = 0;
        block != null
            && position < Math.min(range.end(), block.getEnd())
            && sizeBytes < maxBytes; ) {
      sizeBytes += block.visitEntry(position++, visitor);
    }
    return position;
  }

  synchronized @Nullable Hash findNode(int level, long index) {
    Hash node = frontier.findNode(level, index);
    if (node != null || level > layout.segmentLevel()) {
      return node;
    }
    long lastPosition = SegmentLayout.getLastPosition(level, index);
    MemoryBlock block = lastPosition < getHashedSize() ? findBlock(lastPosition) : null;
    return block == null ? null : block.getNode(level, index);
  }

  private @Nullable MemoryBlock findBlock(long position) {
    MemoryBlock block = lastFoundBlock;
    if (block == null || position < block.getStart() || position >= block.getEnd()) {
      Map.Entry<Long, MemoryBlock> floor = blocksByStart.floorEntry(position);
      block = floor != null && position < floor.getValue().getEnd() ? floor.getValue() : null;
      lastFoundBlock = block;
    }
    return block;
  }
}
