package io.kestrel.core.stage;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.entry.Entry;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The position at which each day (UTC) began, oldest first. A cut belongs to the latest day that a
 * majority of the acceptors' executed chains has reached, so a minority of wrong clocks moves no
 * boundary. A day without a cut is not listed, and has no entries.
 */
public record DayHistory(List<DayStart> starts) implements Encodable {
  public static final DayHistory EMPTY = new DayHistory(List.of());

  private static final int MAX_DECODED_DAY_COUNT = 1 << 22;

  /** The ledger size before the first cut of a day. */
  public record DayStart(long epochDay, long position) implements Encodable {
    static DayStart decode(ByteReader reader) {
      return new DayStart(
          reader.readNonNegativeLong("epochDay"), reader.readNonNegativeLong("position"));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeLong(epochDay).writeLong(position);
    }
  }

  public DayHistory {
    starts = List.copyOf(starts);
  }

  public static DayHistory decode(ByteReader reader) {
    return new DayHistory(reader.readList(MAX_DECODED_DAY_COUNT, DayStart::decode));
  }

  /**
   * Returns the history after a cut.
   *
   * @param firstPosition the ledger size before the cut
   * @param majorityTimeMillis the time that a majority of the acceptors' chains has reached with it
   */
  public DayHistory appendCut(long firstPosition, long majorityTimeMillis) {
    long epochDay = TimeUnit.MILLISECONDS.toDays(majorityTimeMillis);
    if (starts.isEmpty()) {
      return new DayHistory(List.of(new DayStart(epochDay, firstPosition)));
    }
    DayStart open = starts.getLast();
    if (epochDay <= open.epochDay()) {
      return this;
    }
    // A chain without a batch has time 0, so a network's first cuts join its first real day.
    DayStart next = new DayStart(epochDay, open.epochDay() == 0 ? open.position() : firstPosition);
    return new DayHistory(Stream.concat(starts.stream(), Stream.of(next)).toList());
  }

  /**
   * Returns whether the day began before this history did, in a ledger that already had entries. A
   * start with epochDay 0 is of cuts without a majority's time, so it dates nothing.
   */
  public boolean isUnrecorded(long epochDay) {
    return !starts.isEmpty()
        && starts.getFirst().position() > 0
        && starts.stream().noneMatch(start -> start.epochDay() > 0 && start.epochDay() < epochDay);
  }

  /** Returns where a recorded day began, or {@link Entry#NO_POSITION} if it has not begun. */
  public long getFirstPosition(long epochDay) {
    int match =
        Collections.binarySearch(
            starts, new DayStart(epochDay, 0), Comparator.comparingLong(DayStart::epochDay));
    int index = match >= 0 ? match : -match - 1;
    return index < starts.size() ? starts.get(index).position() : Entry.NO_POSITION;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeList(starts);
  }
}
