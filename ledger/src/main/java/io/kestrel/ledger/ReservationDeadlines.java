package io.kestrel.ledger;

/**
 * The deadlines of a ledger's open reservations, for a thread that cannot read that ledger. It
 * follows {@link Ledger#takeReservationDelta}. Not thread-safe.
 */
public final class ReservationDeadlines {
  /** Precedes every time, so a reservation that is not open has no future deadline. */
  public static final long NOT_OPEN = Long.MIN_VALUE;

  private static final int COLUMN_COUNT = 2;
  private static final int DEADLINE = 1;

  private RowTable rows = new RowTable(COLUMN_COUNT);

  /** Applies the next delta. None may be skipped. */
  public void applyDelta(ReservationDelta delta) {
    if (delta.replacesAll()) {
      rows = new RowTable(COLUMN_COUNT);
    }
    for (int index = 0; index < delta.getChangeCount(); index++) {
      long position = delta.getPosition(index);
      long deadlineMillis = delta.getDeadlineMillis(index);
      if (deadlineMillis == NOT_OPEN) {
        rows.removeRow(rows.findRow(position));
      } else {
        rows.setValue(rows.addRow(position), DEADLINE, deadlineMillis);
      }
    }
  }

  /** Returns the deadline of the reservation at {@code position}, or {@link #NOT_OPEN}. */
  public long findDeadlineMillis(long position) {
    int row = rows.findRow(position);
    return row == RowTable.NO_ROW ? NOT_OPEN : rows.getValue(row, DEADLINE);
  }
}
