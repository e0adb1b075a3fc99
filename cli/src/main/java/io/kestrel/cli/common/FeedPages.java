package io.kestrel.cli.common;

import io.kestrel.client.Feed;
import io.kestrel.client.KestrelException;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.api.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Reads a feed up to its current end, without waiting long for new entries. */
public final class FeedPages {
  /** The timeout for opening the feed: after this long without entries, it reports its state. */
  public static final Duration READ_TIMEOUT = Duration.ofMillis(250);

  private FeedPages() {}

  /**
   * Repeats the short read for up to {@code timeout} while the feed is catching up. The page is
   * empty if the feed is up to date.
   */
  public static CompletableFuture<List<TransferReceipt>> readPage(Feed feed, Duration timeout) {
    for (long remainingCount = timeout.dividedBy(READ_TIMEOUT); ; remainingCount--) {
      try {
        return CompletableFuture.completedFuture(feed.readNext().join());
      } catch (CompletionException exception) {
        boolean isTimeout =
            exception.getCause() instanceof KestrelException cause
                && cause.getCode() == ErrorCode.DEADLINE_EXCEEDED;
        if (!isTimeout || remainingCount <= 1) {
          return CompletableFuture.failedFuture(exception);
        }
      }
    }
  }

  public static boolean isLastPage(List<TransferReceipt> page, long endPosition) {
    return page.isEmpty() || page.getLast().getPosition() + 1 >= endPosition;
  }
}
