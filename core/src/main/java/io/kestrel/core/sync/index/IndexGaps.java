package io.kestrel.core.sync.index;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What the transfer ID index lacks. For each source cluster, which is the own cluster or a retired
 * one whose banks moved here, it lists the positions whose transfers may not be indexed.
 */
public final class IndexGaps {
  private static final int VERSION = 1;

  private final NavigableMap<Integer, RangeSet> gapsByClusterId = new TreeMap<>();

  /** The ledger size up to which the gaps were known when they were stored. */
  private long storedSize;

  IndexGaps() {}

  /** Returns the coverage of an index with all the IDs of one cluster below {@code ledgerSize}. */
  public static byte[] encodeWithoutGaps(int clusterId, long ledgerSize) {
    IndexGaps gaps = new IndexGaps();
    gaps.gapsByClusterId.put(clusterId, new RangeSet());
    return gaps.encode(ledgerSize);
  }

  /**
   * Returns {@code coverage} without its {@link SkippedIds} and the positions from {@code
   * ledgerSize} on.
   */
  public static byte[] limitCoverage(byte[] coverage, long ledgerSize) {
    IndexGaps gaps = decode(coverage);
    return gaps.encode(Math.min(gaps.storedSize, ledgerSize));
  }

  /** Decodes the result of {@link #encode}, or the empty coverage of a new index. */
  static IndexGaps decode(byte[] coverage) {
    return decode(new ByteReader(coverage));
  }

  static IndexGaps decode(ByteReader reader) {
    IndexGaps gaps = new IndexGaps();
    if (reader.getRemaining() > 0) {
      reader.expectVersion("index coverage", VERSION);
      gaps.storedSize = reader.readLong();
      for (int count = reader.readShort(); count > 0; count--) {
        gaps.gapsByClusterId.put(reader.readShort(), RangeSet.decode(reader));
      }
    }
    return gaps;
  }

  /** Encodes the coverage of an index that holds everything else below {@code ledgerSize}. */
  byte[] encode(long ledgerSize) {
    ByteWriter writer = new ByteWriter().writeByte(VERSION).writeLong(ledgerSize);
    writer.writeShort(gapsByClusterId.size());
    gapsByClusterId.forEach((clusterId, gaps) -> writer.writeShort(clusterId).write(gaps));
    return writer.toByteArray();
  }

  long getStoredSize() {
    return storedSize;
  }

  /** Starts to track a source cluster, none of whose transfers are indexed. */
  void addSourceIfAbsent(int clusterId, long ledgerSize) {
    if (!gapsByClusterId.containsKey(clusterId)) {
      RangeSet gaps = new RangeSet();
      gaps.add(new PositionRange(0, ledgerSize));
      gapsByClusterId.put(clusterId, gaps);
    }
  }

  /** Stops tracking the sources that are not in {@code clusterIds}. */
  void retainSources(Collection<Integer> clusterIds) {
    gapsByClusterId.keySet().retainAll(clusterIds);
  }

  /** Records that the ledger jumped from {@code oldSize} to {@code newSize} without executing. */
  void recordJump(long oldSize, long newSize) {
    for (RangeSet gaps : gapsByClusterId.values()) {
      gaps.add(new PositionRange(oldSize, newSize));
      // A restart goes back to a snapshot. What follows it is executed or skipped again.
      gaps.remove(new PositionRange(newSize, Long.MAX_VALUE));
    }
  }

  void recordIndexed(Collection<Integer> clusterIds, PositionRange range) {
    for (int clusterId : clusterIds) {
      requireNonNull(gapsByClusterId.get(clusterId)).remove(range);
    }
  }

  boolean isComplete(int clusterId) {
    RangeSet gaps = gapsByClusterId.get(clusterId);
    return gaps != null && gaps.isEmpty();
  }

  /** Returns the source clusters that have a gap. */
  List<Integer> listIncompleteSources() {
    return gapsByClusterId.keySet().stream().filter(clusterId -> !isComplete(clusterId)).toList();
  }

  RangeSet copyGaps(int clusterId) {
    RangeSet copy = new RangeSet();
    copy.addAll(gapsByClusterId.getOrDefault(clusterId, new RangeSet()));
    return copy;
  }

  /** Returns the positions that are in a gap of any source. */
  RangeSet computeUnion() {
    RangeSet union = new RangeSet();
    gapsByClusterId.values().forEach(union::addAll);
    return union;
  }
}
