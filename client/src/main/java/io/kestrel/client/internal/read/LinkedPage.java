package io.kestrel.client.internal.read;

import io.kestrel.client.EntryReceipt;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.entry.Entry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Consecutive members of an {@link EntryList}.
 *
 * @param entries newest first
 * @param previousPosition the member before the last of them, or {@link Entry#NO_POSITION}
 */
public record LinkedPage(List<EntryReceipt> entries, long previousPosition) {
  /** Asks for a list's newest member, which a replica can understate but not invent. */
  static final long NEWEST = Long.MAX_VALUE;

  /**
   * Checks that {@code entries} start at {@code newestPosition} and follow the links.
   *
   * @throws VerificationException if not
   */
  static LinkedPage verify(EntryList list, long newestPosition, List<EntryReceipt> entries) {
    if (entries.isEmpty() && newestPosition != NEWEST) {
      throw new VerificationException(
          "page of %s lacks position=%d".formatted(list, newestPosition));
    }
    long expectedPosition = newestPosition;
    for (EntryReceipt entry : entries) {
      if (expectedPosition != NEWEST && entry.getPosition() != expectedPosition) {
        throw new VerificationException(
            "page of %s has position=%d, expected position=%d"
                .formatted(list, entry.getPosition(), expectedPosition));
      }
      expectedPosition = list.getPreviousPosition(entry);
    }
    return new LinkedPage(entries, entries.isEmpty() ? Entry.NO_POSITION : expectedPosition);
  }

  /** Checks the links between {@code entries}, and returns the member before the first of them. */
  static long verifyOldestFirst(EntryList list, List<EntryReceipt> entries) {
    List<EntryReceipt> newestFirst = new ArrayList<>(entries);
    Collections.reverse(newestFirst);
    return verify(list, NEWEST, newestFirst).previousPosition();
  }
}
