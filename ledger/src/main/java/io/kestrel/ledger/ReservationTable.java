package io.kestrel.ledger;

import io.kestrel.protocol.transfer.CurrencyCodes;
import io.kestrel.protocol.transfer.TransferLayout;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The open reservations, by the position of their entry. The rows form a heap in the order of
 * deadline and then position, so row 0 expires next, and a restored snapshot needs no sorting.
 */
final class ReservationTable {
  static final int COLUMN_COUNT = 7;
  static final int BANK_COLUMN_COUNT = 2;

  private static final int DEADLINE = 1;
  private static final int ID_HIGH = 2;
  private static final int ID_LOW = 3;
  private static final int PAYER_AND_PAYEE_ROWS = 4;
  private static final int AMOUNT = 5;
  private static final int LIMIT_DAY = 6;

  private static final int BANK_COUNT = 1;

  /** Each level costs an expiry a swap, with cache misses and, during a snapshot, a page's copy. */
  private static final int HEAP_ARITY = 8;

  final RowTable rows = new RowTable(COLUMN_COUNT);

  /** The number of open reservations by the row of the payer's bank. */
  final RowTable bankCounts = new RowTable(BANK_COLUMN_COUNT);

  private final BankTable banks;
  private final AccountTable accounts;

  /** The changes since {@link #takeDelta}, or null if the next delta lists every row. */
  private ReservationDelta.@Nullable Builder delta;

  ReservationTable(BankTable banks, AccountTable accounts) {
    this.banks = banks;
    this.accounts = accounts;
  }

  boolean hasCapacity(int bankRow) {
    int countRow = bankCounts.findRow(bankRow);
    return rows.getRowCount() < Reservation.MAX_COUNT
        && (countRow == RowTable.NO_ROW
            || bankCounts.getValue(countRow, BANK_COUNT) < Reservation.MAX_COUNT_PER_BANK);
  }

  /** Adds a reservation whose amount counts toward the daily total of {@code limitDay}. */
  void addReservation(
      long position, ResolvedTransfer transfer, long deadlineMillis, long limitDay) {
    int row = rows.addRow(position);
    rows.setValue(row, DEADLINE, deadlineMillis);
    rows.setValue(row, ID_HIGH, TransferLayout.getIdHigh(transfer.buffer(), transfer.offset()));
    rows.setValue(row, ID_LOW, TransferLayout.getIdLow(transfer.buffer(), transfer.offset()));
    rows.setValue(
        row,
        PAYER_AND_PAYEE_ROWS,
        ((long) transfer.payerRow() << Integer.SIZE) | transfer.payeeRow());
    rows.setValue(row, AMOUNT, transfer.getAmount());
    rows.setValue(row, LIMIT_DAY, limitDay);
    changeBankCount(row, 1);
    siftUp(row);
    if (delta != null) {
      delta.addOpened(position, deadlineMillis);
    }
  }

  /** Removes a reservation, which changes the rows of others. */
  void removeReservation(int row) {
    if (delta != null) {
      delta.addClosed(rows.getValue(row, RowTable.KEY));
    }
    changeBankCount(row, -1);
    rows.removeRow(row);
    if (row < rows.getRowCount()) {
      siftUp(row);
      siftDown(row);
    }
  }

  /** See {@link Ledger#takeReservationDelta}. */
  ReservationDelta takeDelta() {
    boolean replacesAll = delta == null;
    if (delta == null) {
      delta = new ReservationDelta.Builder();
      for (int row = 0; row < rows.getRowCount(); row++) {
        delta.addOpened(rows.getValue(row, RowTable.KEY), rows.getValue(row, DEADLINE));
      }
    }
    ReservationDelta taken = delta.build(replacesAll);
    delta = new ReservationDelta.Builder();
    return taken;
  }

  /** Makes the next delta list every row. Called after {@link #rows} has been restored. */
  void discardDelta() {
    delta = null;
  }

  /** Returns whether the deadline of the reservation in row 0 is before {@code timeMillis}. */
  boolean isExpiryDue(long timeMillis) {
    return rows.getRowCount() > 0 && rows.getValue(0, DEADLINE) < timeMillis;
  }

  Reservation getReservation(int row) {
    int payerRow = getPayerRow(row);
    int payeeRow = getPayeeRow(row);
    return new Reservation(
        rows.getValue(row, RowTable.KEY),
        new UUID(rows.getValue(row, ID_HIGH), rows.getValue(row, ID_LOW)),
        banks.getBankId(accounts.getBankRow(payerRow)),
        banks.getBankId(accounts.getBankRow(payeeRow)),
        accounts.rows.getValue(payerRow, RowTable.KEY),
        accounts.rows.getValue(payeeRow, RowTable.KEY),
        rows.getValue(row, AMOUNT),
        CurrencyCodes.format(accounts.getCurrencyCode(payerRow)),
        rows.getValue(row, DEADLINE));
  }

  /**
   * Returns whether {@code answer} has the reservation's ID, amount held, accounts and currency.
   */
  boolean isRepeatedBy(int row, ResolvedTransfer answer) {
    UUID id = TransferLayout.getReservationId(answer.buffer(), answer.offset());
    return id.getMostSignificantBits() == rows.getValue(row, ID_HIGH)
        && id.getLeastSignificantBits() == rows.getValue(row, ID_LOW)
        && TransferLayout.getReservedAmount(answer.buffer(), answer.offset()) == getAmount(row)
        && answer.payerRow() == getPayerRow(row)
        && answer.payeeRow() == getPayeeRow(row)
        && answer.getCurrencyCode() == accounts.getCurrencyCode(getPayerRow(row));
  }

  long getAmount(int row) {
    return rows.getValue(row, AMOUNT);
  }

  long getDeadlineMillis(int row) {
    return rows.getValue(row, DEADLINE);
  }

  int getPayerRow(int row) {
    return (int) (rows.getValue(row, PAYER_AND_PAYEE_ROWS) >>> Integer.SIZE);
  }

  int getPayeeRow(int row) {
    return (int) rows.getValue(row, PAYER_AND_PAYEE_ROWS);
  }

  long getLimitDay(int row) {
    return rows.getValue(row, LIMIT_DAY);
  }

  /**
   * Follows a correction of totals' days. A reservation stays in a total that counted it. The
   * others are of totals that were reset, whose days can now recur, so they match no day any more.
   *
   * @param previousDaysByRow by the row of {@code limits}
   */
  void correctLimitDays(LimitTable limits, Map<Integer, Long> previousDaysByRow) {
    for (int row = 0; row < rows.getRowCount() && !previousDaysByRow.isEmpty(); row++) {
      int bankId = banks.getBankId(accounts.getBankRow(getPayerRow(row)));
      int currencyCode = accounts.getCurrencyCode(getPayerRow(row));
      Long previousDay = previousDaysByRow.get(limits.findRow(bankId, currencyCode));
      if (previousDay != null) {
        boolean isCounted = getLimitDay(row) == previousDay;
        rows.setValue(
            row, LIMIT_DAY, isCounted ? limits.getDay(bankId, currencyCode) : LimitTable.NO_DAY);
      }
    }
  }

  private void changeBankCount(int row, int change) {
    int countRow = bankCounts.findOrAddRow(accounts.getBankRow(getPayerRow(row)));
    bankCounts.addToValue(countRow, BANK_COUNT, change);
  }

  private void siftUp(int firstRow) {
    for (int row = firstRow; row > 0 && isEarlier(row, getParent(row)); row = getParent(row)) {
      rows.swapRows(row, getParent(row));
    }
  }

  private void siftDown(int firstRow) {
    for (int row = firstRow; ; ) {
      int earliestRow = row;
      int endRow = Math.min(HEAP_ARITY * (row + 1) + 1, rows.getRowCount());
      for (int child = HEAP_ARITY * row + 1; child < endRow; child++) {
        earliestRow = isEarlier(child, earliestRow) ? child : earliestRow;
      }
      if (earliestRow == row) {
        return;
      }
      rows.swapRows(row, earliestRow);
      row = earliestRow;
    }
  }

  private static int getParent(int row) {
    return (row - 1) / HEAP_ARITY;
  }

  private boolean isEarlier(int row, int otherRow) {
    int order = Long.compare(rows.getValue(row, DEADLINE), rows.getValue(otherRow, DEADLINE));
    return order != 0
        ? order < 0
        : rows.getValue(row, RowTable.KEY) < rows.getValue(otherRow, RowTable.KEY);
  }
}
