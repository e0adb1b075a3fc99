package io.kestrel.client.internal.submission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Limits the open transfers of a bank that has exceeded its quota to the number of its receipts in
 * the last second. A signed transfer can be refused only after its expiry, and is resent until
 * then, so the excess must stay unsigned in the {@link BankQueue}. See journal/back-pressure.md.
 */
final class BankWindow {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MIN_WINDOW_TRANSFER_COUNT = 512;

  /** A request is indivisible, and all banks wait while it crosses a saturated link. */
  private static final int REQUESTS_PER_WINDOW = 32;

  private static final int MIN_REQUEST_TRANSFER_COUNT = 64;

  private final Deque<Completion> completions = new ArrayDeque<>(0);
  private int completedCount;
  private int openCount;
  private boolean isLimited;
  private long periodNanos = PERIOD_NANOS;

  private record Completion(long completedNanos, int transferCount) {}

  /** Reports that f + 1 voters have refused a request for the bank's quota. */
  void onQuotaExceeded() {
    isLimited = true;
  }

  /**
   * Returns how many of {@code queuedCount} transfers the next request may hold. The limit ends
   * once the window has room for the whole queue.
   *
   * @param extraDelayNanos the cluster's extra delay. The period includes it twice, since the
   *     window shrinks in each round trip that exceeds the period.
   */
  int computeAllowedCount(int queuedCount, long extraDelayNanos, long nowNanos) {
    periodNanos = PERIOD_NANOS + 2 * extraDelayNanos;
    removeOldCompletions(nowNanos);
    int windowCount = Math.max(MIN_WINDOW_TRANSFER_COUNT, completedCount);
    isLimited &= openCount + queuedCount > windowCount;
    if (!isLimited) {
      return queuedCount;
    }
    return openCount < windowCount
        ? Math.max(MIN_REQUEST_TRANSFER_COUNT, windowCount / REQUESTS_PER_WINDOW)
        : 0;
  }

  void recordSent(int transferCount) {
    openCount += transferCount;
  }

  void recordFinished(int transferCount) {
    openCount -= transferCount;
  }

  void recordReceipt(int transferCount, long nowNanos) {
    completedCount += transferCount;
    completions.addLast(new Completion(nowNanos, transferCount));
    removeOldCompletions(nowNanos);
  }

  private void removeOldCompletions(long nowNanos) {
    while (!completions.isEmpty()
        && nowNanos - completions.getFirst().completedNanos() > periodNanos) {
      completedCount -= completions.removeFirst().transferCount();
    }
  }
}
