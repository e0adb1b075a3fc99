package io.kestrel.paymentfiles;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Adapts the number of open rows to the link. The SDK sends an overdue request again, so a queue of
 * several seconds would fill a slow link with copies. Thread-safe.
 */
final class WindowLimit {
  static final int MIN_OPEN_COUNT = 512;

  /** Exceeds the commits of a claim and its payment between distant regions. */
  private static final long MAX_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final AtomicInteger maxOpenCount = new AtomicInteger(MIN_OPEN_COUNT);
  private final LongSupplier nanoClock;

  WindowLimit(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  int getMaxOpenCount() {
    return maxOpenCount.get();
  }

  /** Raises the limit by one if {@code submission} completes in time, and otherwise lowers it. */
  <T> CompletableFuture<T> measureLatency(Supplier<CompletableFuture<T>> submission) {
    long startNanos = nanoClock.getAsLong();
    return submission
        .get()
        .whenComplete(
            (_, _) -> {
              int change = nanoClock.getAsLong() - startNanos <= MAX_LATENCY_NANOS ? 1 : -1;
              maxOpenCount.updateAndGet(
                  count ->
                      Math.clamp(
                          (long) count + change, MIN_OPEN_COUNT, SubmissionWindow.MAX_OPEN_COUNT));
            });
  }
}
