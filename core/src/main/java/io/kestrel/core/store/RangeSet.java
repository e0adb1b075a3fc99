package io.kestrel.core.store;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A set of ledger positions, held as disjoint ranges that do not touch. Not thread-safe. */
public final class RangeSet implements Encodable {
  private final TreeMap<Long, Long> endsByStart = new TreeMap<>();

  public RangeSet() {}

  public RangeSet(PositionRange range) {
    add(range);
  }

  public static RangeSet decode(ByteReader reader) {
    RangeSet set = new RangeSet();
    for (int count = reader.readNonNegativeInt("rangeCount"); count > 0; count--) {
      set.add(new PositionRange(reader.readLong(), reader.readLong()));
    }
    return set;
  }

  public void add(PositionRange range) {
    if (range.start() >= range.end()) {
      return;
    }
    remove(range);
    Long followingEnd = endsByStart.remove(range.end());
    Map.Entry<Long, Long> preceding = endsByStart.lowerEntry(range.start());
    endsByStart.put(
        preceding != null && preceding.getValue() == range.start()
            ? preceding.getKey()
            : range.start(),
        followingEnd != null ? followingEnd : range.end());
  }

  public void addAll(RangeSet other) {
    other.listRanges().forEach(this::add);
  }

  public void remove(PositionRange range) {
    if (range.start() >= range.end()) {
      return;
    }
    splitAt(range.start());
    splitAt(range.end());
    endsByStart.subMap(range.start(), range.end()).clear();
  }

  /** Returns a copy without the positions of {@code other}. */
  public RangeSet computeDifference(RangeSet other) {
    RangeSet difference = copy();
    difference.removeAll(other);
    return difference;
  }

  public RangeSet copy() {
    RangeSet copy = new RangeSet();
    copy.endsByStart.putAll(endsByStart);
    return copy;
  }

  public boolean containsRange(PositionRange range) {
    Map.Entry<Long, Long> floor = endsByStart.floorEntry(range.start());
    return floor != null && floor.getValue() >= range.end();
  }

  public boolean containsAll(RangeSet other) {
    return other.isEmpty() || other.listRanges().stream().allMatch(this::containsRange);
  }

  public boolean overlapsRange(PositionRange range) {
    Map.Entry<Long, Long> lower = endsByStart.lowerEntry(range.end());
    return lower != null && lower.getValue() > range.start();
  }

  public void removeAll(RangeSet other) {
    other.listRanges().forEach(this::remove);
  }

  public void clear() {
    endsByStart.clear();
  }

  public boolean isEmpty() {
    return endsByStart.isEmpty();
  }

  public long countPositions() {
    return listRanges().stream().mapToLong(range -> range.end() - range.start()).sum();
  }

  /** Returns the ranges in ascending order. */
  public List<PositionRange> listRanges() {
    return endsByStart.entrySet().stream()
        .map(entry -> new PositionRange(entry.getKey(), entry.getValue()))
        .toList();
  }

  private void splitAt(long position) {
    Map.Entry<Long, Long> containing = endsByStart.lowerEntry(position);
    if (containing != null && containing.getValue() > position) {
      endsByStart.put(containing.getKey(), position);
      endsByStart.put(position, containing.getValue());
    }
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(endsByStart.size());
    endsByStart.forEach((start, end) -> writer.writeLong(start).writeLong(end));
  }
}
