package io.kestrel.protocol.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Counts durations in fixed buckets. Not thread-safe. */
public final class LatencyHistogram {
  private static final int[] UPPER_BOUNDS_MILLIS = {
    10, 25, 50, 75, 100, 150, 200, 250, 300, 400, 500, 750, 1_000, 2_000, 5_000, 10_000
  };

  /** The number of durations of at most {@code upperBoundMillis}. */
  public record Bucket(int upperBoundMillis, long cumulativeCount) {}

  /** The durations so far. {@code count} includes those above the last bucket. */
  public record Totals(List<Bucket> buckets, long count, long sumMillis) {}

  private final long[] counts = new long[UPPER_BOUNDS_MILLIS.length + 1];
  private long sumMillis;

  public void addDuration(long durationNanos) {
    long durationMillis = TimeUnit.NANOSECONDS.toMillis(durationNanos);
    int index = 0;
    while (index < UPPER_BOUNDS_MILLIS.length && durationMillis > UPPER_BOUNDS_MILLIS[index]) {
      index++;
    }
    counts[index]++;
    sumMillis += durationMillis;
  }

  public Totals getTotals() {
    List<Bucket> buckets = new ArrayList<>();
    long count = 0;
    for (int index = 0; index < UPPER_BOUNDS_MILLIS.length; index++) {
      count += counts[index];
      buckets.add(new Bucket(UPPER_BOUNDS_MILLIS[index], count));
    }
    return new Totals(buckets, count + counts[UPPER_BOUNDS_MILLIS.length], sumMillis);
  }
}
