package io.kestrel.ledger;

import io.kestrel.protocol.entry.Entry;

/**
 * The accounts, addressed by row so that execution looks each one up once and allocates nothing.
 */
final class AccountTable {
  static final int COLUMN_COUNT = 5;

  private static final int BALANCE = 1;
  private static final int CREDIT_LIMIT = 2;
  private static final int LAST_POSITION = 3;
  private static final int BANK_ROW_AND_CURRENCY = 4;

  final RowTable rows = new RowTable(COLUMN_COUNT);

  void addAccount(long number, int bankRow, int currencyCode, long creditLimit) {
    int row = rows.addRow(number);
    rows.setValue(row, BANK_ROW_AND_CURRENCY, ((long) bankRow << Integer.SIZE) | currencyCode);
    rows.setValue(row, LAST_POSITION, Entry.NO_POSITION);
    setCreditLimit(row, creditLimit);
  }

  int getBankRow(int row) {
    return (int) (rows.getValue(row, BANK_ROW_AND_CURRENCY) >>> Integer.SIZE);
  }

  int getCurrencyCode(int row) {
    return (int) rows.getValue(row, BANK_ROW_AND_CURRENCY);
  }

  long getBalance(int row) {
    return rows.getValue(row, BALANCE);
  }

  long getCreditLimit(int row) {
    return rows.getValue(row, CREDIT_LIMIT);
  }

  void setCreditLimit(int row, long creditLimit) {
    rows.setValue(row, CREDIT_LIMIT, creditLimit);
  }

  /** The balance is at least minus the limit, so their sum is exact as an unsigned value. */
  boolean canDebit(int row, long amount) {
    return Long.compareUnsigned(amount, getBalance(row) + getCreditLimit(row)) <= 0;
  }

  boolean canCredit(int row, long amount) {
    return getBalance(row) <= Long.MAX_VALUE - amount;
  }

  /** The only change of any balance, so each currency's balances sum to zero. */
  void moveAmount(int payerRow, int payeeRow, long amount) {
    rows.setValue(payerRow, BALANCE, Math.subtractExact(getBalance(payerRow), amount));
    rows.setValue(payeeRow, BALANCE, Math.addExact(getBalance(payeeRow), amount));
  }

  long getLastPosition(int row) {
    return rows.getValue(row, LAST_POSITION);
  }

  /** Appends {@code position} to the account's statement; returns the distance to the previous. */
  long linkEntry(int row, long position) {
    return rows.advanceValue(row, LAST_POSITION, position);
  }
}
