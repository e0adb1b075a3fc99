package io.kestrel.ledger;

import java.util.stream.LongStream;

/** The reservations that have opened and closed between two positions, in order. Immutable. */
public final class ReservationDelta {
  /**
   * Pairs of a position and a deadline, which is {@link ReservationDeadlines#NOT_OPEN} at an end.
   */
  private final long[] changes;

  private final boolean replacesAll;

  private ReservationDelta(long[] changes, boolean replacesAll) {
    this.changes = changes;
    this.replacesAll = replacesAll;
  }

  static final class Builder {
    private final LongStream.Builder changes = LongStream.builder();

    void addOpened(long position, long deadlineMillis) {
      changes.add(position).add(deadlineMillis);
    }

    void addClosed(long position) {
      changes.add(position).add(ReservationDeadlines.NOT_OPEN);
    }

    ReservationDelta build(boolean replacesAll) {
      return new ReservationDelta(changes.build().toArray(), replacesAll);
    }
  }

  /** Returns whether the changes start from an empty table, and not from the previous delta. */
  boolean replacesAll() {
    return replacesAll;
  }

  int getChangeCount() {
    return changes.length / 2;
  }

  long getPosition(int changeIndex) {
    return changes[2 * changeIndex];
  }

  long getDeadlineMillis(int changeIndex) {
    return changes[2 * changeIndex + 1];
  }
}
