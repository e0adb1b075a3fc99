package io.kestrel.ledger;

import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.CurrencyCodes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * The limits of banks, one row per bank and currency, with what each has paid on its latest day.
 */
final class LimitTable {
  static final int COLUMN_COUNT = 5;
  static final long NO_DAY = -1;

  private static final int MAX_TRANSFER_AMOUNT = 1;
  private static final int MAX_DAILY_AMOUNT = 2;
  private static final int DAY = 3;
  private static final int PAID_AMOUNT = 4;
  private static final long MILLIS_PER_DAY = TimeUnit.DAYS.toMillis(1);

  final RowTable rows;

  LimitTable() {
    this(new RowTable(COLUMN_COUNT));
  }

  LimitTable(RowTable rows) {
    this.rows = rows;
  }

  /** Sets the limits. What the bank has paid today under earlier limits still counts. */
  void setLimits(int bankId, int currencyCode, long maxTransferAmount, long maxDailyAmount) {
    int row = rows.findOrAddRow(computeKey(bankId, currencyCode));
    rows.setValue(row, MAX_TRANSFER_AMOUNT, maxTransferAmount);
    rows.setValue(row, MAX_DAILY_AMOUNT, maxDailyAmount);
  }

  int findRow(int bankId, int currencyCode) {
    return rows.findRow(computeKey(bankId, currencyCode));
  }

  List<BankLimit> listLimits(IntPredicate bankIdFilter) {
    List<BankLimit> limits = new ArrayList<>();
    for (int row = 0; row < rows.getRowCount(); row++) {
      long key = rows.getValue(row, RowTable.KEY);
      int bankId = (int) (key >>> Integer.SIZE);
      if (bankIdFilter.test(bankId)) {
        limits.add(
            new BankLimit(
                bankId,
                CurrencyCodes.format((int) key),
                rows.getValue(row, MAX_TRANSFER_AMOUNT),
                rows.getValue(row, MAX_DAILY_AMOUNT)));
      }
    }
    return limits;
  }

  /** Checks {@code amount}, as if {@code pendingAmount} had been paid before it. */
  ResultCode checkPayment(int row, long amount, long pendingAmount, long timestampMillis) {
    if (amount > rows.getValue(row, MAX_TRANSFER_AMOUNT)) {
      return ResultCode.TRANSFER_LIMIT_EXCEEDED;
    }
    long maxDailyAmount = rows.getValue(row, MAX_DAILY_AMOUNT);
    boolean isExceeded =
        maxDailyAmount != RegistryOperation.LimitBank.UNLIMITED
            && amount
                > maxDailyAmount - addSaturated(getPaidAmount(row, timestampMillis), pendingAmount);
    return isExceeded ? ResultCode.DAILY_LIMIT_EXCEEDED : ResultCode.OK;
  }

  void recordPayment(int row, long amount, long timestampMillis) {
    rows.setValue(row, PAID_AMOUNT, addSaturated(getPaidAmount(row, timestampMillis), amount));
    rows.setValue(row, DAY, Math.max(rows.getValue(row, DAY), timestampMillis / MILLIS_PER_DAY));
  }

  /** Returns the day of the current total, or a value that matches no day if there is no limit. */
  long getDay(int bankId, int currencyCode) {
    int row = findRow(bankId, currencyCode);
    return row == RowTable.NO_ROW ? NO_DAY : rows.getValue(row, DAY);
  }

  /**
   * Takes an amount that was reserved and not paid out of the total, if that is still of {@code
   * day}.
   */
  void releaseAmount(int bankId, int currencyCode, long day, long amount) {
    int row = findRow(bankId, currencyCode);
    if (row != RowTable.NO_ROW && rows.getValue(row, DAY) == day) {
      rows.setValue(row, PAID_AMOUNT, Math.max(0, rows.getValue(row, PAID_AMOUNT) - amount));
    }
  }

  /**
   * Moves a total that fast clocks have dated after the day of {@code timestampMillis} to that day.
   *
   * @return the total's previous day, or {@link #NO_DAY} if it has not changed
   */
  long correctDay(int row, long timestampMillis) {
    long day = timestampMillis / MILLIS_PER_DAY;
    long previousDay = rows.getValue(row, DAY);
    if (previousDay <= day) {
      return NO_DAY;
    }
    rows.setValue(row, DAY, day);
    return previousDay;
  }

  /**
   * Applies {@link #correctDay} to each total of the selected banks, and returns the previous days
   * of the changed ones by row.
   */
  Map<Integer, Long> correctDays(IntPredicate bankIdFilter, long timestampMillis) {
    Map<Integer, Long> previousDaysByRow = new HashMap<>();
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (bankIdFilter.test((int) (rows.getValue(row, RowTable.KEY) >>> Integer.SIZE))) {
        long previousDay = correctDay(row, timestampMillis);
        if (previousDay != NO_DAY) {
          previousDaysByRow.put(row, previousDay);
        }
      }
    }
    return previousDaysByRow;
  }

  /** Saturates, because a bank without a daily limit may pay any total. */
  static long addSaturated(long total, long amount) {
    return total + Math.min(amount, Long.MAX_VALUE - total);
  }

  /** A new home's chain time may be earlier than the old one's; that does not start a new day. */
  private long getPaidAmount(int row, long timestampMillis) {
    boolean isNewDay = timestampMillis / MILLIS_PER_DAY > rows.getValue(row, DAY);
    return isNewDay ? 0 : rows.getValue(row, PAID_AMOUNT);
  }

  private static long computeKey(int bankId, int currencyCode) {
    return ((long) bankId << Integer.SIZE) | currencyCode;
  }
}
