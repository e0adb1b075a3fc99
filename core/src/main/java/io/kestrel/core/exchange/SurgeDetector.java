package io.kestrel.core.exchange;

import io.kestrel.core.runtime.TimingPolicy;

/**
 * Detects a steep rise of a chain's byte rate. It may fill a link long before the round trips show
 * that. The rates follow certified timestamps, so a sender cannot fake a surge by its delays.
 */
final class SurgeDetector {
  private static final double SHORT_PERIOD_MILLIS = 50;
  private static final double LONG_PERIOD_MILLIS = 2_000;
  private static final double MIN_RATE_RATIO = 3;
  private static final double MIN_BYTES_PER_MILLI = 200;
  private static final long SURGE_NANOS = 3 * TimingPolicy.DEFAULT.getRenewalNanos();

  private double shortRate;
  private double longRate;
  private long lastTimestampMillis;
  private long surgeEndNanos = Long.MIN_VALUE;
  private long nextSurgeNanos = Long.MIN_VALUE;

  void recordBatch(long timestampMillis, int sizeBytes, long nowNanos) {
    double gapMillis = (double) Math.max(1, timestampMillis - lastTimestampMillis);
    lastTimestampMillis = timestampMillis;
    double rate = sizeBytes / gapMillis;
    shortRate += (rate - shortRate) * Math.min(1, gapMillis / SHORT_PERIOD_MILLIS);
    longRate += (rate - longRate) * Math.min(1, gapMillis / LONG_PERIOD_MILLIS);
    if (shortRate > Math.max(MIN_BYTES_PER_MILLI, MIN_RATE_RATIO * longRate)
        && nowNanos >= nextSurgeNanos) {
      surgeEndNanos = nowNanos + SURGE_NANOS;
      // Bursty traffic must not excuse a slow sender for much of the time.
      nextSurgeNanos = nowNanos + TimingPolicy.DEFAULT.penaltyNanos();
    }
  }

  boolean isSurging(long nowNanos) {
    return nowNanos < surgeEndNanos;
  }
}
