package io.kestrel.client.internal.read;

import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Fits the consecutive pages of a read to the link, since one that outlasts the failover timeout is
 * sent by several voters. Only the time beyond the fastest page counts, so a long round trip
 * shrinks no page.
 */
public final class PageSizer {
  private static final int DEFAULT_MIN_ENTRY_COUNT = 256;
  private static final int MAX_ENTRY_COUNT = 8_192;
  private static final long MAX_EXCESS_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final int minEntryCount;
  private int entryCount;
  private long minDurationNanos = Long.MAX_VALUE;

  PageSizer() {
    this(DEFAULT_MIN_ENTRY_COUNT);
  }

  public PageSizer(int minEntryCount) {
    this.minEntryCount = minEntryCount;
    this.entryCount = minEntryCount;
  }

  /** Passes the next page's largest entry count to {@code read}, and measures its duration. */
  public <T> CompletableFuture<T> readPage(
      Scheduler scheduler, IntFunction<CompletableFuture<T>> read) {
    long startNanos = scheduler.getMonotonicNanos();
    return read.apply(entryCount)
        .whenComplete((page, failure) -> resizePages(scheduler.getMonotonicNanos() - startNanos));
  }

  private void resizePages(long durationNanos) {
    minDurationNanos = Math.min(minDurationNanos, durationNanos);
    long excessNanos = durationNanos - minDurationNanos;
    if (excessNanos > MAX_EXCESS_NANOS) {
      entryCount = Math.max(entryCount / 2, minEntryCount);
    } else if (excessNanos < MAX_EXCESS_NANOS / 3) {
      entryCount = Math.min(2 * entryCount, MAX_ENTRY_COUNT);
    }
  }
}
