package io.kestrel.core.exchange;

import io.kestrel.core.runtime.TimingPolicy;
import io.kestrel.core.runtime.Workers;

/**
 * A chain's byte rate. It follows certified timestamps, so a sender cannot change it by its delays.
 */
final class ChainRate {
  private static final double SHORT_PERIOD_MILLIS = 50;
  private static final double LONG_PERIOD_MILLIS = 2_000;
  private static final double MIN_RATE_RATIO = 3;
  private static final double MIN_BYTES_PER_MILLI = 200;

  /** About 100,000 transfers a second. */
  private static final double HEAVY_BYTES_PER_MILLI = 8_000;

  private static final long SURGE_NANOS = 3 * TimingPolicy.DEFAULT.getRenewalNanos();

  private final int costFactor;
  private double shortRate;
  private double longRate;
  private boolean heavy;
  private long lastTimestampMillis;
  private long surgeEndNanos = Long.MIN_VALUE;
  private long nextSurgeNanos = Long.MIN_VALUE;

  /** See {@link Workers#getCheckCostFactor} for {@code costFactor}. */
  ChainRate(int costFactor) {
    this.costFactor = costFactor;
  }

  void recordBatch(long timestampMillis, int sizeBytes, long nowNanos) {
    double gapMillis = (double) Math.max(1, timestampMillis - lastTimestampMillis);
    lastTimestampMillis = timestampMillis;
    double rate = sizeBytes / gapMillis;
    shortRate += (rate - shortRate) * Math.min(1, gapMillis / SHORT_PERIOD_MILLIS);
    longRate += (rate - longRate) * Math.min(1, gapMillis / LONG_PERIOD_MILLIS);
    heavy = longRate * costFactor > HEAVY_BYTES_PER_MILLI / (heavy ? 4 : 1);
    if (shortRate > Math.max(MIN_BYTES_PER_MILLI, MIN_RATE_RATIO * longRate)
        && nowNanos >= nextSurgeNanos) {
      surgeEndNanos = nowNanos + SURGE_NANOS;
      // Bursty traffic must not excuse a slow sender for much of the time.
      nextSurgeNanos = nowNanos + TimingPolicy.DEFAULT.penaltyNanos();
    }
  }

  /** Returns whether sending the chain several times would load one machine noticeably. */
  boolean isHeavy() {
    return heavy;
  }

  /**
   * Returns whether the rate has just risen steeply, which may fill a link before the round trips
   * show that.
   */
  boolean isSurging(long nowNanos) {
    return nowNanos < surgeEndNanos;
  }
}
