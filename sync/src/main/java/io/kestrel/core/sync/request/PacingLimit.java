package io.kestrel.core.sync.request;

/**
 * Limits a backfill that takes cores from ordering. The voters then extend their batch interval,
 * which delays transfers but hardly the cuts. An extension that lasts at the minimum rate has
 * another cause, and becomes the baseline. See journal/compressed-backfill.md.
 */
final class PacingLimit {
  /** About what the extension varies by from second to second on a busy machine. */
  static final long MAX_EXCESS_DELAY_MILLIS = 40;

  /** The interval follows the CPU pressure this late, so the limit moves in small steps. */
  private static final int LAG_TICK_COUNT = 15;

  private static final double GROWTH_PER_TICK = 1.05;
  private static final double DECAY_PER_TICK = 0.93;
  private static final double BASELINE_GAIN = 1.0 / 50;

  private final double minBytesPerSecond;
  private final double maxBytesPerSecond;
  private double bytesPerSecond;
  private double baselineMillis;
  private int minimumTickCount;

  PacingLimit(double minBytesPerSecond, double maxBytesPerSecond) {
    this.minBytesPerSecond = Math.min(minBytesPerSecond, maxBytesPerSecond);
    this.maxBytesPerSecond = maxBytesPerSecond;
    bytesPerSecond = maxBytesPerSecond;
  }

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Adjusts the limit, and returns whether {@code delayMillis} is too far above the baseline. */
  boolean onTick(double delayMillis, double currentBytesPerSecond) {
    boolean isDelayed = delayMillis > baselineMillis + MAX_EXCESS_DELAY_MILLIS;
    bytesPerSecond =
        Math.clamp(
            isDelayed ? currentBytesPerSecond * DECAY_PER_TICK : bytesPerSecond * GROWTH_PER_TICK,
            minBytesPerSecond,
            maxBytesPerSecond);
    minimumTickCount = bytesPerSecond <= minBytesPerSecond ? minimumTickCount + 1 : 0;
    if (minimumTickCount >= LAG_TICK_COUNT) {
      baselineMillis = delayMillis;
    } else if (delayMillis < baselineMillis) {
      baselineMillis += BASELINE_GAIN * (delayMillis - baselineMillis);
    }
    return isDelayed;
  }
}
