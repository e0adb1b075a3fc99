package io.kestrel.core.sync.request;

import java.util.concurrent.TimeUnit;

/**
 * The rate at which a backfill may fetch. Like delay-based congestion control, it compares a delay
 * with its recent minimum: here the time from a cut's timestamp to its execution, which rises when
 * the backfill takes cores, disks or links from ordering. A clock's offset cancels out, and a lying
 * coordinator can only move the rate between its bounds. A {@link PacingLimit} applies too. Used on
 * the execution stage.
 */
public final class BackfillThrottle {
  /** Enough to finish while ordering is slow for another reason. */
  static final double MIN_BYTES_PER_SECOND = 32e6;

  /** A joiner's first seconds go to compiling its code, so it starts below the minimum. */
  static final double INITIAL_BYTES_PER_SECOND = 8e6;

  static final long MAX_EXCESS_DELAY_MILLIS = 15;

  /** The jitter is tolerated too, since the minimum of a noisy delay is far below its mean. */
  private static final double MAX_JITTER_MILLIS = 50;

  private static final double DELAY_GAIN = 1.0 / 4;
  private static final double JITTER_GAIN = 1.0 / 8;

  /** The minimum covers one or two of these, so it follows a new coordinator or a clock's step. */
  static final long WINDOW_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final double GROWTH_PER_TICK = 1.15;
  private static final double DECAY_PER_TICK = 0.7;

  private final double maxBytesPerSecond;
  private final PacingLimit pacingLimit;
  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private double delaySumMillis;
  private int cutCount;
  private double lastDelayMillis = Double.NaN;
  private double smoothedDelayMillis;
  private double jitterMillis;
  private long windowIndex;
  private double minDelayMillis = Double.POSITIVE_INFINITY;
  private double previousMinDelayMillis = Double.POSITIVE_INFINITY;

  public BackfillThrottle(long maxBytesPerSecond) {
    this.maxBytesPerSecond = (double) maxBytesPerSecond;
    pacingLimit = new PacingLimit(MIN_BYTES_PER_SECOND, this.maxBytesPerSecond);
  }

  public double getBytesPerSecond() {
    return Math.min(pacingLimit.getBytesPerSecond(), bytesPerSecond);
  }

  /** Returns to the initial rate, after the installation of a snapshot. */
  public void restart() {
    bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  }

  /** Records a cut with entries. An empty one may have waited for a heartbeat. */
  public void recordCutDelay(long delayMillis) {
    delaySumMillis += (double) delayMillis;
    cutCount++;
  }

  /**
   * Adjusts the rate, and returns whether ordering was delayed since the last tick.
   *
   * @param pacingDelayMillis what the extended batch interval now adds to a transfer's latency
   */
  public boolean onTick(long nowNanos, long pacingDelayMillis) {
    boolean areCutsDelayed = adjustToCuts(nowNanos);
    boolean isCpuShort = pacingLimit.onTick((double) pacingDelayMillis, getBytesPerSecond());
    return areCutsDelayed || isCpuShort;
  }

  private boolean adjustToCuts(long nowNanos) {
    if (nowNanos / WINDOW_NANOS != windowIndex) {
      windowIndex = nowNanos / WINDOW_NANOS;
      previousMinDelayMillis = minDelayMillis;
      minDelayMillis = Double.POSITIVE_INFINITY;
    }
    boolean isDelayed = false;
    if (cutCount > 0) {
      updateEstimates(delaySumMillis / cutCount);
      minDelayMillis = Math.min(minDelayMillis, smoothedDelayMillis);
      isDelayed =
          Math.min(smoothedDelayMillis, lastDelayMillis)
                  - Math.min(minDelayMillis, previousMinDelayMillis)
              > MAX_EXCESS_DELAY_MILLIS + jitterMillis;
    }
    bytesPerSecond =
        isDelayed && bytesPerSecond >= MIN_BYTES_PER_SECOND
            ? Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond * DECAY_PER_TICK)
            : Math.min(maxBytesPerSecond, bytesPerSecond * GROWTH_PER_TICK);
    delaySumMillis = 0;
    cutCount = 0;
    return isDelayed;
  }

  private void updateEstimates(double delayMillis) {
    if (Double.isNaN(lastDelayMillis)) {
      smoothedDelayMillis = delayMillis;
    } else {
      smoothedDelayMillis += DELAY_GAIN * (delayMillis - smoothedDelayMillis);
      jitterMillis =
          Math.min(
              MAX_JITTER_MILLIS,
              jitterMillis
                  + JITTER_GAIN * (Math.abs(delayMillis - lastDelayMillis) - jitterMillis));
    }
    lastDelayMillis = delayMillis;
  }
}
