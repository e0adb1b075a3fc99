package io.kestrel.ledger;

import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.CurrencyCodes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * The limits of banks, one row per bank and currency, with what each has paid on its latest day.
 */
final class LimitTable {
  static final int COLUMN_COUNT = 5;

  private static final int MAX_TRANSFER_AMOUNT = 1;
  private static final int MAX_DAILY_AMOUNT = 2;
  private static final int DAY = 3;
  private static final int PAID_AMOUNT = 4;
  private static final long MILLIS_PER_DAY = TimeUnit.DAYS.toMillis(1);

  final RowTable rows = new RowTable(COLUMN_COUNT);

  /** Sets the limits. What the bank has paid today under earlier limits still counts. */
  void setLimits(int bankId, int currencyCode, long maxTransferAmount, long maxDailyAmount) {
    int row = findRow(bankId, currencyCode);
    if (row == RowTable.NO_ROW) {
      row = rows.addRow(computeKey(bankId, currencyCode));
    }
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

  ResultCode checkPayment(int row, long amount, long timestampMillis) {
    if (amount > rows.getValue(row, MAX_TRANSFER_AMOUNT)) {
      return ResultCode.TRANSFER_LIMIT_EXCEEDED;
    }
    long maxDailyAmount = rows.getValue(row, MAX_DAILY_AMOUNT);
    boolean isExceeded =
        maxDailyAmount != RegistryOperation.LimitBank.UNLIMITED
            && amount > maxDailyAmount - getPaidAmount(row, timestampMillis);
    return isExceeded ? ResultCode.DAILY_LIMIT_EXCEEDED : ResultCode.OK;
  }

  void recordPayment(int row, long amount, long timestampMillis) {
    long paidAmount = getPaidAmount(row, timestampMillis);
    // Saturates, because a bank without a daily limit may pay any total.
    rows.setValue(row, PAID_AMOUNT, paidAmount + Math.min(amount, Long.MAX_VALUE - paidAmount));
    rows.setValue(row, DAY, Math.max(rows.getValue(row, DAY), timestampMillis / MILLIS_PER_DAY));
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
