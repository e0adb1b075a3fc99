package io.kestrel.ledger;

import io.kestrel.protocol.command.AccountState;
import io.kestrel.protocol.entry.BalanceChanges;
import io.kestrel.protocol.entry.Entry;

/**
 * The accounts, addressed by row so that execution looks each one up once and allocates nothing.
 */
final class AccountTable {
  static final int COLUMN_COUNT = 5;

  private static final int BALANCE = 1;
  private static final int CREDIT_LIMIT = 2;
  private static final int LAST_POSITION = 3;

  /** From the top: the bank's row in 32 bits, {@link #HAS_HOLDS}, the state, the currency in 24. */
  private static final int ATTRIBUTES = 4;

  private static final int STATE_SHIFT = 24;
  private static final long STATE_MASK = 0x7fL << STATE_SHIFT;
  private static final long HAS_HOLDS = 1L << 31;
  private static final AccountState[] STATES = AccountState.values();

  static final int HOLD_COLUMN_COUNT = 3;
  private static final int HELD_AMOUNT = 1;
  private static final int INCOMING_AMOUNT = 2;

  final RowTable rows;

  /**
   * The totals of the open reservations from and to each account that has any, by its row. Other
   * accounts pay neither memory nor a cache miss for them.
   */
  final RowTable holds = new RowTable(HOLD_COLUMN_COUNT);

  AccountTable() {
    this(new RowTable(COLUMN_COUNT));
  }

  AccountTable(RowTable rows) {
    this.rows = rows;
  }

  void addAccount(long number, int bankRow, int currencyCode, long creditLimit) {
    int row = rows.addRow(number);
    rows.setValue(row, ATTRIBUTES, ((long) bankRow << Integer.SIZE) | currencyCode);
    rows.setValue(row, LAST_POSITION, Entry.NO_POSITION);
    setCreditLimit(row, creditLimit);
  }

  int getBankRow(int row) {
    return (int) (rows.getValue(row, ATTRIBUTES) >>> Integer.SIZE);
  }

  int getCurrencyCode(int row) {
    return (int) rows.getValue(row, ATTRIBUTES) & ((1 << STATE_SHIFT) - 1);
  }

  /** Returns whether the account is open and has {@code currencyCode}, in one read. */
  boolean isOpenIn(int row, int currencyCode) {
    return (int) (rows.getValue(row, ATTRIBUTES) & ~HAS_HOLDS) == currencyCode;
  }

  AccountState getState(int row) {
    return STATES[(int) ((rows.getValue(row, ATTRIBUTES) & STATE_MASK) >>> STATE_SHIFT)];
  }

  @SuppressWarnings("EnumOrdinal") // The ordinals are part of the format.
  void setState(int row, AccountState state) {
    setAttributes(row, STATE_MASK, (long) state.ordinal() << STATE_SHIFT);
  }

  /** Returns whether the account is the payer or the payee of an open reservation. */
  boolean hasHolds(int row) {
    return (rows.getValue(row, ATTRIBUTES) & HAS_HOLDS) != 0;
  }

  long getHeldAmount(int row) {
    return getHold(row, HELD_AMOUNT);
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

  /** Returns the lowest balance at which every open reservation from the account can commit. */
  long getMinBalance(int row) {
    return getHeldAmount(row) - getCreditLimit(row);
  }

  /** Returns the highest balance at which every open reservation to the account can commit. */
  long getMaxBalance(int row) {
    return Long.MAX_VALUE - getHold(row, INCOMING_AMOUNT);
  }

  /** The balance is at least its minimum, so their difference is exact as an unsigned value. */
  boolean canDebit(int row, long amount) {
    return Long.compareUnsigned(amount, getBalance(row) - getMinBalance(row)) <= 0;
  }

  boolean canCredit(int row, long amount) {
    return getBalance(row) <= getMaxBalance(row) - amount;
  }

  /** Returns whether both accounts' totals of reservations fit 64 bits with {@code amount}. */
  boolean canHold(int payerRow, int payeeRow, long amount) {
    return getHeldAmount(payerRow) <= Long.MAX_VALUE - amount && canAddIncoming(payeeRow, amount);
  }

  /**
   * Returns whether the account's incoming reservations and pending credit copies fit 64 bits with
   * {@code amount}. A negative balance lets {@link #canCredit} hold although they do not.
   */
  boolean canAddIncoming(int row, long amount) {
    return getHold(row, INCOMING_AMOUNT) <= Long.MAX_VALUE - amount;
  }

  /** Each debit has an equal credit, so each currency's balances sum to zero. */
  void applyChanges(int payerRow, int payeeRow, BalanceChanges changes) {
    long amount = changes.movedAmount();
    if (amount != 0) {
      rows.addToValue(payerRow, BALANCE, -amount);
      rows.addToValue(payeeRow, BALANCE, amount);
    }
    if (changes.heldChange() != 0) {
      changeHold(payerRow, HELD_AMOUNT, changes.heldChange());
      changeHold(payeeRow, INCOMING_AMOUNT, changes.heldChange());
    }
  }

  /**
   * Debits the payer, and keeps room for {@link #finishMove}, which must follow in the same batch.
   */
  void beginMove(int payerRow, int payeeRow, long amount) {
    rows.addToValue(payerRow, BALANCE, -amount);
    changeHold(payeeRow, INCOMING_AMOUNT, amount);
  }

  void finishMove(int payeeRow, long amount) {
    changeHold(payeeRow, INCOMING_AMOUNT, -amount);
    rows.addToValue(payeeRow, BALANCE, amount);
  }

  long getLastPosition(int row) {
    return rows.getValue(row, LAST_POSITION);
  }

  /** Appends {@code position} to the account's statement; returns the distance to the previous. */
  long linkEntry(int row, long position) {
    return rows.advanceValue(row, LAST_POSITION, position);
  }

  private long getHold(int row, int column) {
    return hasHolds(row) ? holds.getValue(holds.findRow(row), column) : 0;
  }

  private void changeHold(int row, int column, long change) {
    int holdRow = holds.findOrAddRow(row);
    holds.addToValue(holdRow, column, change);
    boolean isEmpty =
        holds.getValue(holdRow, HELD_AMOUNT) == 0 && holds.getValue(holdRow, INCOMING_AMOUNT) == 0;
    if (isEmpty) {
      holds.removeRow(holdRow);
    }
    setAttributes(row, HAS_HOLDS, isEmpty ? 0 : HAS_HOLDS);
  }

  private void setAttributes(int row, long mask, long bits) {
    rows.setValue(row, ATTRIBUTES, (rows.getValue(row, ATTRIBUTES) & ~mask) | bits);
  }
}
