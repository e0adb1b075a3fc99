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
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves polls from the one feed that a bank may have on a connection. Retained entries are served
 * without waiting for the feed, and the calls that need the same read of it share that read.
 * Thread-safe.
 */
final class SharedFeed {
  static final int MAX_PAGE_COUNT = 4096;

  /** How long all polls at one position keep a call that needs another read waiting. */
  private static final Duration READ_TIMEOUT = Duration.ofMillis(100);

  /** The interval between two checks that the key is not revoked, and the timeout of each. */
  private static final Duration ACCESS_CHECK_INTERVAL = Duration.ofSeconds(1);

  /**
   * {@code credit} is null unless the entry paid this bank, and {@code reservation} unless it is
   * one.
   */
  record FeedEntry(
      TransferView view, @Nullable BookedEntry credit, @Nullable Transfer reservation) {}

  /** A read that {@code isLast} waits for no new entry, and is empty only at the feed's end. */
  private record Read(long position, boolean isLast) {}

  private final BankClient bank;

  private final ConcurrencyLimit formattedEntries =
      new ConcurrencyLimit("entries of feed pages being written", 2 * MAX_PAGE_COUNT);

  /**
   * The reads that wait for {@link #feedLock}. One that has started is not shared, since its empty
   * result could predate the call. A result is absent if the read's own caller has disconnected.
   */
  private final Map<Read, CompletableFuture<Optional<List<FeedEntry>>>> queuedReads =
      new ConcurrentHashMap<>();

  /** Guards {@link #feed}, and changes of {@link #window}. */
  private final Lock feedLock = new ReentrantLock(true);

  private @Nullable Feed feed;
  private volatile FeedWindow window;

  // Guarded by this. A check's result is the replicas' latest denial of the key, if it still holds.
  private CompletableFuture<Optional<HttpError>> accessCheck =
      CompletableFuture.completedFuture(Optional.empty());
  private long nextAccessCheckNanos = System.nanoTime();

  SharedFeed(BankClient bank) {
    this.bank = bank;
    window = new FeedWindow(bank.getBankId(), 0);
  }

  /**
   * Returns the entries from {@code position} on, or none if the feed is up to date after {@code
   * wait}.
   */
  Response readEntries(
      long position, int maxCount, Duration wait, Function<List<FeedEntry>, Response> formatter)
      throws InterruptedException {
    List<FeedEntry> entries = awaitEntries(position, maxCount, System.nanoTime() + wait.toNanos());
    if (entries.isEmpty()) {
      return formatter.apply(entries);
    }
    Optional<HttpError> denial = HttpError.awaitAnswer(shareAccessCheck().copy());
    if (denial.isPresent()) {
      throw denial.get();
    }
    try (var _ = formattedEntries.awaitUnits(entries.size(), bank.getTimeout())) {
      return formatter.apply(entries);
    }
  }

  private List<FeedEntry> awaitEntries(long position, int maxCount, long deadlineNanos)
      throws InterruptedException {
    List<FeedEntry> entries = window.listEntries(position, maxCount);
    while (entries.isEmpty()) {
      Read read =
          new Read(window.selectReadPosition(position), System.nanoTime() - deadlineNanos >= 0);
      Optional<List<FeedEntry>> page = shareRead(read);
      if (page.isPresent() && page.get().isEmpty() && read.isLast()) {
        break;
      }
      entries =
          page.orElse(List.of()).stream()
              .filter(entry -> entry.view().position() >= position)
              .limit(maxCount)
              .toList();
    }
    return entries;
  }

  private Optional<List<FeedEntry>> shareRead(Read read) throws InterruptedException {
    CompletableFuture<Optional<List<FeedEntry>>> result = new CompletableFuture<>();
    CompletableFuture<Optional<List<FeedEntry>>> queued = queuedReads.putIfAbsent(read, result);
    if (queued != null) {
      return HttpError.awaitAnswer(queued.copy());
    }
    try {
      result.complete(Optional.of(executeRead(read)));
      return result.join();
    } catch (RuntimeException exception) {
      result.completeExceptionally(exception);
      throw exception;
    } finally {
      result.complete(Optional.empty());
    }
  }

  private List<FeedEntry> executeRead(Read read) throws InterruptedException {
    try {
      if (!feedLock.tryLock(bank.getTimeout().toNanos(), TimeUnit.NANOSECONDS)) {
        throw HttpError.createOverloaded("other calls are reading the feed");
      }
    } finally {
      queuedReads.remove(read);
    }
    try {
      Feed openFeed = openFeedAt(read.position());
      if (window.listEntries(read.position(), 1).isEmpty()) {
        extendWindow(openFeed, read.isLast());
      }
      return window.listEntries(read.position(), MAX_PAGE_COUNT);
    } finally {
      feedLock.unlock();
    }
  }

  private Feed openFeedAt(long position) {
    if (feed == null || !window.coversPosition(position)) {
      if (feed != null) {
        feed.close();
        feed = null;
      }
      window = new FeedWindow(bank.getBankId(), position);
      feed = bank.openFeed(position, bank.getRecoveryCount());
    }
    return feed;
  }

  /** The read is not cancelled: others share it, and a repeated call continues after it. */
  private void extendWindow(Feed openFeed, boolean isLastRead) {
    try {
      window.appendEntries(
          isLastRead
              ? readAvailableEntries(openFeed)
              : HttpError.awaitUninterruptibly(openFeed.readNext(READ_TIMEOUT)));
    } catch (HttpError error) {
      if (error.getStatus() == HTTP_FORBIDDEN) {
        // The replicas have ended the feed, and may later accept the key again.
        openFeed.close();
        feed = null;
      }
      if (isLastRead || error.getStatus() != HTTP_GATEWAY_TIMEOUT) {
        throw error;
      }
    }
  }

  /** Returns no entries only at the end of a current ledger. */
  private static List<TransferReceipt> readAvailableEntries(Feed openFeed) {
    Verified<List<TransferReceipt>> page = HttpError.awaitUninterruptibly(openFeed.readAvailable());
    if (page.value().isEmpty() && page.freshness().isStale()) {
      throw new HttpError(
          HTTP_UNAVAILABLE, "stale", Staleness.describeStaleAnswer(page) + "; repeat the call");
    }
    return page.value();
  }

  /** Retained entries are withheld once the replicas deny the key. An outage changes nothing. */
  private synchronized CompletableFuture<Optional<HttpError>> shareAccessCheck() {
    if (accessCheck.isDone() && System.nanoTime() - nextAccessCheckNanos >= 0) {
      Optional<HttpError> previousDenial = accessCheck.join();
      accessCheck =
          bank.withTimeout(ACCESS_CHECK_INTERVAL)
              .getLedgerHead()
              .thenApply(_ -> Optional.<HttpError>empty())
              .exceptionally(
                  failure ->
                      failure instanceof CompletionException exception
                              && HttpError.convertFailure(exception) instanceof HttpError error
                              && error.getStatus() == HTTP_FORBIDDEN
                          ? Optional.of(error)
                          : previousDenial)
              .whenComplete((_, _) -> postponeAccessCheck());
    }
    return accessCheck;
  }

  private synchronized void postponeAccessCheck() {
    nextAccessCheckNanos = System.nanoTime() + ACCESS_CHECK_INTERVAL.toNanos();
  }
}
