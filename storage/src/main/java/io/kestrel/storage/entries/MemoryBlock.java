package io.kestrel.storage.entries;

import io.kestrel.core.store.EntryBlock;
import io.kestrel.ledger.EntrySink;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries up to a block boundary, with every in-segment Merkle node that they complete.
 * One thread appends, while another may hash the earlier entries. The block is immutable from when
 * it is closed and hashed until it is reset.
 */
final class MemoryBlock implements MerkleFrontier.NodeListener {
  private static final int EXPECTED_ENTRY_BYTES = 112;

  private final SegmentLayout layout;

  /** Each entry's length and bytes, as on disk. */
  private final ByteWriter entries;

  private final int[] entryOffsets;
  private final int[] entryLengths;
  private final ByteWriter nodes;

  /** All entries as a peer sent them, which saves compressing them again. */
  private @Nullable EntryBlock encoding;

  private long start;
  private int entryCount;
  private int hashedCount;

  MemoryBlock(SegmentLayout layout, long start) {
    this.layout = layout;
    this.start = start;
    int capacity = 1 << layout.blockLevel();
    entries = new ByteWriter(EXPECTED_ENTRY_BYTES * capacity);
    entryOffsets = new int[capacity + 1];
    entryLengths = new int[capacity];
    nodes = new ByteWriter((2 * capacity + layout.segmentLevel()) * Hash.SIZE);
  }

  /** Empties the block, which nobody reads any more, for the entries from {@code newStart}. */
  MemoryBlock reset(long newStart) {
    start = newStart;
    entryCount = 0;
    hashedCount = 0;
    encoding = null;
    entries.reset();
    nodes.reset();
    return this;
  }

  void append(byte[] buffer, int offset, int length) {
    entries.writeVarLong(length).writeRaw(buffer, offset, length);
    entryLengths[entryCount] = length;
    entryOffsets[++entryCount] = entries.getSize();
  }

  /**
   * Returns the task that appends the unhashed entries below {@code end} to {@code frontier}, which
   * by then covers the segment up to them. The task may overlap later calls of {@link #append}.
   */
  Runnable createHashingTask(MerkleFrontier frontier, long end) {
    byte[] buffer = entries.getBuffer();
    int startIndex = hashedCount;
    int endIndex = (int) Math.min(entryCount, end - start);
    hashedCount = endIndex;
    return () -> {
      for (int index = startIndex; index < endIndex; index++) {
        int length = entryLengths[index];
        frontier.append(buffer, entryOffsets[index + 1] - length, length, this);
      }
    };
  }

  @Override
  public void onNode(int level, long index, byte[] buffer, int offset) {
    if (level <= layout.segmentLevel()) {
      nodes.writeRaw(buffer, offset, Hash.SIZE);
    }
  }

  void setEncoding(EntryBlock allEntries) {
    encoding = allEntries;
  }

  long getStart() {
    return start;
  }

  long getEnd() {
    return start + entryCount;
  }

  boolean isFull() {
    return getEnd() == layout.getBlockEnd(start);
  }

  int getSizeBytes() {
    return entries.getBuffer().length + nodes.getBuffer().length;
  }

  /** Returns whether large entries have grown the buffer, which {@link #reset} does not shrink. */
  boolean isOversized() {
    return entries.getBuffer().length > 8 * EXPECTED_ENTRY_BYTES * entryLengths.length;
  }

  /** Bounds what {@link #createFrame} encodes. Its other fields are shorter than a hash. */
  int getMaxEncodedBytes() {
    return entries.getSize()
        + SubtreeRoots.computeEncodedBytes(layout)
        + (layout.segmentLevel() - layout.blockLevel() + 2) * Hash.SIZE;
  }

  /** Passes the entry at {@code position} without copying it, and returns its length. */
  int visitEntry(long position, EntrySink visitor) {
    int length = entryLengths[(int) (position - start)];
    visitor.append(entries.getBuffer(), getEntryOffset(position + 1) - length, length);
    return length;
  }

  byte[] copyEntry(long position) {
    int endOffset = getEntryOffset(position + 1);
    return Arrays.copyOfRange(
        entries.getBuffer(), endOffset - entryLengths[(int) (position - start)], endOffset);
  }

  /** Returns a node, at most of the segment level, whose last entry is in this block. */
  Hash getNode(int level, long index) {
    int offset = layout.getNodeIndex(0, start, level, index) * Hash.SIZE;
    return Hash.copyFrom(nodes.getBuffer(), offset);
  }

  /** Returns the nodes of the block level and above that the entries below {@code end} complete. */
  byte[] copyStoredNodes(long end) {
    int level = layout.blockLevel();
    int length =
        (int) (layout.countNodes(level, end) - layout.countNodes(level, start)) * Hash.SIZE;
    // Only the last entry of a block completes such nodes, so they are the last in the buffer.
    return new ByteReader(nodes.getBuffer(), nodes.getSize() - length, length).readRaw(length);
  }

  /**
   * Returns the positions {@code [rangeStart, rangeEnd)} in the encoding of a {@link StoredBlock}.
   */
  Encodable createFrame(long rangeStart, long rangeEnd) {
    SubtreeRoots roots = copySubtreeRoots(rangeStart, rangeEnd);
    if (encoding != null && rangeStart == start && rangeEnd == encoding.getEnd()) {
      return new StoredBlock(roots, encoding, copyStoredNodes(rangeEnd));
    }
    int firstIndex = (int) (rangeStart - start);
    int[] lengths = Arrays.copyOfRange(entryLengths, firstIndex, (int) (rangeEnd - start));
    int[] offsets = new int[lengths.length];
    for (int index = 0; index < offsets.length; index++) {
      offsets[index] = entryOffsets[firstIndex + index + 1] - lengths[index];
    }
    return writer ->
        EntryBlock.writeBitPacked(
                writer.write(roots),
                rangeStart,
                entries.getBuffer(),
                entryOffsets[firstIndex],
                offsets,
                lengths)
            .writeRaw(copyStoredNodes(rangeEnd));
  }

  /** A block that is too large for packing has none: a reader verifies it from its first byte. */
  private SubtreeRoots copySubtreeRoots(long rangeStart, long rangeEnd) {
    if (rangeEnd - rangeStart != entryLengths.length
        || entries.getSize() > EntryBlock.MAX_DECOMPRESSED_BYTES) {
      return SubtreeRoots.NONE;
    }
    int level = SubtreeRoots.computeLevel(layout);
    return new SubtreeRoots(
        LongStream.range(rangeStart >>> level, rangeEnd >>> level)
            .mapToObj(index -> getNode(level, index))
            .toList());
  }

  private int getEntryOffset(long position) {
    return entryOffsets[(int) (position - start)];
  }
}
