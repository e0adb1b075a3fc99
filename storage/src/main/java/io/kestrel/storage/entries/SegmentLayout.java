package io.kestrel.storage.entries;

import io.kestrel.core.store.PositionRange;

/**
 * How positions map to files. It is part of the stored format; only the simulator and tests use
 * another than {@link #DEFAULT}, to reach segment boundaries with few entries.
 *
 * @param blockLevel a block, the unit of a read and of a checksum, has up to 2^blockLevel entries.
 *     Of the Merkle nodes below this level, only {@link SubtreeRoots} are stored.
 * @param segmentLevel a segment has 2^segmentLevel entries
 */
public record SegmentLayout(int blockLevel, int segmentLevel) {
  public static final SegmentLayout DEFAULT = new SegmentLayout(7, 16);

  public PositionRange getSegmentRange(long segmentIndex) {
    return new PositionRange(segmentIndex << segmentLevel, (segmentIndex + 1) << segmentLevel);
  }

  /** Returns the first block boundary above {@code position}. */
  long getBlockEnd(long position) {
    return ((position >>> blockLevel) + 1) << blockLevel;
  }

  public long getSegmentStart(long position) {
    return position >>> segmentLevel << segmentLevel;
  }

  long getSegmentEnd(long position) {
    return getSegmentStart(position) + (1L << segmentLevel);
  }

  /** Returns the position of the entry whose append completes the given node. */
  static long getLastPosition(int level, long index) {
    return ((index + 1) << level) - 1;
  }

  /**
   * Counts the nodes from {@code baseLevel} to the segment level that the entries below {@code
   * position} complete. Nodes are stored in that order of completion.
   */
  long countNodes(int baseLevel, long position) {
    long segmentCount = position >>> segmentLevel;
    long baseNodeCount = (position - getSegmentStart(position)) >>> baseLevel;
    long nodesPerSegment = (2L << (segmentLevel - baseLevel)) - 1;
    return segmentCount * nodesPerSegment + 2 * baseNodeCount - Long.bitCount(baseNodeCount);
  }

  /** Returns a node's index among those from {@code baseLevel} that entries from start complete. */
  int getNodeIndex(int baseLevel, long start, int level, long index) {
    long precedingCount =
        countNodes(baseLevel, getLastPosition(level, index)) - countNodes(baseLevel, start);
    return (int) precedingCount + level - baseLevel;
  }
}
