package io.kestrel.gateway;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_GATEWAY_TIMEOUT;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.kestrel.client.BankClient;
import io.kestrel.client.Feed;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.command.Staleness;
import io.kestrel.command.view.TransferView;
import io.kestrel.paymentfiles.iso20022.BookedEntry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves polls from the one feed that a bank may have on a connection. It keeps the latest entries,
 * so a repeated poll or a second consumer nearby does not reopen the feed. It keeps their views, of
 * about 1 KiB, since a receipt can retain 37 KB. Thread-safe.
 */
final class SharedFeed {
  // Above the most that the SDK returns at once, so no entry is dropped before it is served.
  private static final int MAX_RETAINED_COUNT = 32_768;

  /** How long a poll without entries keeps the others waiting. */
  private static final Duration READ_TIMEOUT = Duration.ofMillis(100);

  /** The interval between two checks that the key is not revoked, and the timeout of each. */
  private static final Duration ACCESS_CHECK_INTERVAL = Duration.ofSeconds(1);

  /**
   * {@code credit} is null unless the entry paid this bank, and {@code reservation} unless it is
   * one.
   */
  record FeedEntry(
      TransferView view, @Nullable BookedEntry credit, @Nullable Transfer reservation) {}

  private final BankClient bank;
  private final Lock lock = new ReentrantLock(true);

  // Guarded by the lock. The map holds every entry of the bank from firstPosition to endPosition.
  private final NavigableMap<Long, FeedEntry> retainedEntries = new TreeMap<>();
  private long firstPosition;
  private long endPosition;
  private @Nullable Feed feed;
  private long nextAccessCheckNanos = System.nanoTime();

  SharedFeed(BankClient bank) {
    this.bank = bank;
  }

  /**
   * Returns the entries from {@code position} on, or none if the feed is up to date after {@code
   * wait}. One {@code formatter} runs at a time, which bounds its memory.
   */
  Response readEntries(
      long position, int maxCount, Duration wait, Function<List<FeedEntry>, Response> formatter)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + wait.toNanos();
    while (true) {
      if (!lock.tryLock(bank.getTimeout().toNanos(), TimeUnit.NANOSECONDS)) {
        throw HttpError.createOverloaded("other calls are reading the feed");
      }
      try {
        boolean isLastRead = System.nanoTime() - deadlineNanos >= 0;
        List<FeedEntry> entries = readPage(position, maxCount, isLastRead);
        if (!entries.isEmpty()) {
          requireAccess();
        }
        if (!entries.isEmpty() || isLastRead) {
          return formatter.apply(entries);
        }
      } finally {
        lock.unlock();
      }
    }
  }

  /**
   * Drops the retained entries once the replicas deny the key. An outage does not withhold them.
   */
  private void requireAccess() {
    if (System.nanoTime() - nextAccessCheckNanos < 0) {
      return;
    }
    try {
      var _ = HttpError.awaitAnswer(bank.withTimeout(ACCESS_CHECK_INTERVAL).getLedgerHead());
    } catch (HttpError error) {
      if (error.getStatus() == HTTP_FORBIDDEN) {
        closeFeed();
        throw error;
      }
    }
    nextAccessCheckNanos = System.nanoTime() + ACCESS_CHECK_INTERVAL.toNanos();
  }

  private void closeFeed() {
    if (feed != null) {
      feed.close();
      feed = null;
    }
    retainedEntries.clear();
  }

  private List<FeedEntry> readPage(long position, int maxCount, boolean isLastRead) {
    if (feed == null || position < firstPosition || position > endPosition) {
      closeFeed();
      feed = bank.openFeed(position, bank.getRecoveryCount());
      firstPosition = position;
      endPosition = position;
    }
    if (position == endPosition) {
      List<TransferReceipt> entries =
          isLastRead ? readAvailableEntries(feed) : waitForEntries(feed);
      entries.forEach(this::retainEntry);
    }
    return retainedEntries.tailMap(position).values().stream().limit(maxCount).toList();
  }

  private static List<TransferReceipt> waitForEntries(Feed openFeed) {
    try {
      return HttpError.awaitAnswer(openFeed.readNext(READ_TIMEOUT));
    } catch (HttpError error) {
      if (error.getStatus() != HTTP_GATEWAY_TIMEOUT) {
        throw error;
      }
      return List.of();
    }
  }

  /** Returns no entries only at the end of a current ledger. */
  private static List<TransferReceipt> readAvailableEntries(Feed openFeed) {
    Verified<List<TransferReceipt>> page = HttpError.awaitAnswer(openFeed.readAvailable());
    if (page.value().isEmpty() && page.freshness().isStale()) {
      throw new HttpError(
          HTTP_UNAVAILABLE, "stale", Staleness.describeStaleAnswer(page) + "; repeat the call");
    }
    return page.value();
  }

  /** Saves a read for each commit whose reservation is still retained. */
  private @Nullable Transfer findReservation(long position) {
    FeedEntry entry = retainedEntries.get(position);
    return entry == null ? null : entry.reservation();
  }

  private void retainEntry(TransferReceipt entry) {
    BookedEntry credit = BookedEntry.findCredit(entry, bank.getBankId());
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
