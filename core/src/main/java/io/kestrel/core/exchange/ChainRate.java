package io.kestrel.core.exchange;

import io.kestrel.core.runtime.Workers;

/**
 * A chain's byte rate. It follows certified timestamps, so a sender cannot change it by its delays.
 */
final class ChainRate {
  private static final double PERIOD_MILLIS = 2_000;

  /** About 100,000 transfers a second. */
  private static final double HEAVY_BYTES_PER_MILLI = 8_000;

  private final int costFactor;
  private double bytesPerMilli;
  private boolean heavy;
  private long lastTimestampMillis;

  /** See {@link Workers#getCheckCostFactor} for {@code costFactor}. */
  ChainRate(int costFactor) {
    this.costFactor = costFactor;
  }

  void recordBatch(long timestampMillis, int sizeBytes) {
    double gapMillis = (double) Math.max(1, timestampMillis - lastTimestampMillis);
    lastTimestampMillis = timestampMillis;
    bytesPerMilli +=
        (sizeBytes / gapMillis - bytesPerMilli) * Math.min(1, gapMillis / PERIOD_MILLIS);
    heavy = bytesPerMilli * costFactor > HEAVY_BYTES_PER_MILLI / (heavy ? 4 : 1);
  }

  /** Returns whether sending the chain several times would load one machine noticeably. */
  boolean isHeavy() {
    return heavy;
  }
}
