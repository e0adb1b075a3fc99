package io.kestrel.core.api.checkpoint;

import java.util.concurrent.TimeUnit;

/**
 * Selects the cuts that get a checkpoint. Each checkpoint costs a cluster up to n² messages, so a
 * replica that executes a backlog selects only the first cut in each period of the cuts' time.
 *
 * <p>A period is a power of two in milliseconds. Replicas with different lags therefore all select
 * the cuts of the longest period, and their signatures combine. See journal/region-return.md.
 */
public final class CheckpointSampler {
  private static final long MIN_LAG_MILLIS = 1_024;

  /** A receipt is delayed by at most one part in this many of the lag. */
  private static final int PERIODS_PER_LAG = 8;

  private static final long MAX_PERIOD_MILLIS = 512;

  private long lastCutMillis;

  /**
   * Returns whether the cut that has just executed gets a checkpoint.
   *
   * @param lagNanos the age of the own chain's oldest unexecuted batch
   */
  public boolean selectCut(long cutMillis, long lagNanos) {
    long previousMillis = lastCutMillis;
    lastCutMillis = cutMillis;
    long lagMillis = TimeUnit.NANOSECONDS.toMillis(lagNanos);
    if (lagMillis < MIN_LAG_MILLIS) {
      return true;
    }
    long periodMillis =
        Math.min(Long.highestOneBit(lagMillis / PERIODS_PER_LAG), MAX_PERIOD_MILLIS);
    return cutMillis / periodMillis != previousMillis / periodMillis;
  }
}
