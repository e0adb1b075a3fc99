package io.kestrel.gateway;

import io.kestrel.client.TransferReceipt;
import io.kestrel.command.view.TransferView;
import io.kestrel.gateway.SharedFeed.FeedEntry;
import io.kestrel.paymentfiles.iso20022.BookedEntry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest entries of one open feed, without gaps. It keeps their views, of about 1 KiB, since a
 * receipt can retain 37 KB. Thread-safe; no method blocks.
 */
final class FeedWindow {
  // Above the most that the SDK returns at once, so no entry is dropped before it is served.
  private static final int MAX_RETAINED_COUNT = 32_768;

  /** How long after an empty read the window is assumed to end with the bank's newest entry. */
  private static final Duration UP_TO_DATE_DURATION = Duration.ofSeconds(1);

  private final int bankId;

  // Guarded by this. The map holds every entry of the bank from firstPosition to endPosition.
  private final NavigableMap<Long, FeedEntry> retainedEntries = new TreeMap<>();
  private long firstPosition;
  private long endPosition;
  private long upToDateUntilNanos = System.nanoTime();

  FeedWindow(int bankId, long firstPosition) {
    this.bankId = bankId;
    this.firstPosition = firstPosition;
    this.endPosition = firstPosition;
  }

  /** Returns whether the entries from {@code position} on are retained, or the feed's next. */
  synchronized boolean coversPosition(long position) {
    return position >= firstPosition && position <= endPosition;
  }

  /** Returns where to read for {@code position}. Polls beyond an idle feed's end share its read. */
  synchronized long selectReadPosition(long position) {
    return System.nanoTime() - upToDateUntilNanos < 0 ? Math.min(position, endPosition) : position;
  }

  /** Returns the first entries from {@code position} on, or none if those are not retained. */
  synchronized List<FeedEntry> listEntries(long position, int maxCount) {
    return coversPosition(position)
        ? retainedEntries.tailMap(position).values().stream().limit(maxCount).toList()
        : List.of();
  }

  /** Adds the result of the feed's next read, which is empty at the end of a current ledger. */
  synchronized void appendEntries(List<TransferReceipt> entries) {
    if (entries.isEmpty()) {
      upToDateUntilNanos = System.nanoTime() + UP_TO_DATE_DURATION.toNanos();
    }
    entries.forEach(this::retainEntry);
  }

  /** Saves a read for each commit whose reservation is still retained. */
  private @Nullable Transfer findReservation(long position) {
    FeedEntry entry = retainedEntries.get(position);
    return entry == null ? null : entry.reservation();
  }

  private void retainEntry(TransferReceipt entry) {
    BookedEntry credit = BookedEntry.findCredit(entry, bankId);
    retainedEntries.put(
        entry.getPosition(),
        new FeedEntry(
            TransferView.create(entry),
            credit == null ? null : credit.withReservation(this::findReservation),
            entry.getResult() == ResultCode.RESERVED ? entry.getTransfer() : null));
    endPosition = entry.getPosition() + 1;
    if (retainedEntries.size() > MAX_RETAINED_COUNT) {
      firstPosition = retainedEntries.pollFirstEntry().getKey() + 1;
    }
  }
}
