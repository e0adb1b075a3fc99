package io.kestrel.client;

import io.kestrel.protocol.entry.Entry;
import java.util.List;

/**
 * Every entry of an account at positions from {@link #getFirstPosition} up to {@code endPosition},
 * proved complete by the entries' links from a certified balance.
 *
 * @param previousPosition the account's newest entry before those, or {@link Entry#NO_POSITION}
 * @param endPosition exclusive
 * @param entries oldest first, with failed transfers that the account was to pay
 */
public record AccountStatement(
    long accountId,
    String currency,
    long previousPosition,
    long endPosition,
    long openingBalance,
    long closingBalance,
    List<TransferReceipt> entries,
    long openingHeldAmount,
    long closingHeldAmount) {
  /** A statement holds each entry's proof, about 1 KB, in memory. */
  public static final int MAX_ENTRY_COUNT = 100_000;

  public AccountStatement {
    entries = List.copyOf(entries);
  }

  /** Creates the statement of an account without open reservations. */
  public AccountStatement(
      long accountId,
      String currency,
      long previousPosition,
      long endPosition,
      long openingBalance,
      long closingBalance,
      List<TransferReceipt> entries) {
    this(
        accountId,
        currency,
        previousPosition,
        endPosition,
        openingBalance,
        closingBalance,
        entries,
        0,
        0);
  }

  public long getFirstPosition() {
    return previousPosition + 1;
  }

  public boolean hasEarlierEntries() {
    return previousPosition != Entry.NO_POSITION;
  }

  /**
   * Returns the size at which a page ends early. Only entries with the hashes of many duplicates
   * reach it.
   */
  public static long computeMaxPageBytes(int maxCount) {
    return (4 << 20) + 512L * maxCount;
  }
}
