package io.kestrel.client;

import io.kestrel.protocol.receipt.ClosedDay;
import java.util.List;

/**
 * One page of an account's statement for a closed day. The balances are those of the whole day: the
 * opening balance plus the changes of the entries of all pages is the closing balance.
 *
 * @param entries oldest first and without a gap, with failed transfers that the account was to pay
 * @param nextPosition the first position of the next page; the day's end if there is none
 */
public record DayStatement(
    ClosedDay day,
    long accountId,
    String currency,
    long openingBalance,
    long closingBalance,
    List<TransferReceipt> entries,
    long nextPosition,
    long openingHeldAmount,
    long closingHeldAmount) {
  public DayStatement {
    entries = List.copyOf(entries);
  }

  /** Creates the statement of an account without open reservations. */
  public DayStatement(
      ClosedDay day,
      long accountId,
      String currency,
      long openingBalance,
      long closingBalance,
      List<TransferReceipt> entries,
      long nextPosition) {
    this(day, accountId, currency, openingBalance, closingBalance, entries, nextPosition, 0, 0);
  }

  public boolean hasLaterEntries() {
    return nextPosition < day.endPosition();
  }
}
