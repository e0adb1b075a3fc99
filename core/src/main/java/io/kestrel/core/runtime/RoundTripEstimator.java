package io.kestrel.core.runtime;

import java.util.concurrent.TimeUnit;

/**
 * The smoothed round trip to one peer and its variation, as in RFC 6298. Samples are clamped, so a
 * peer that delays its answers can lengthen a timeout only up to {@link #MAX_TIMEOUT_NANOS}.
 */
public final class RoundTripEstimator {
  public static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  public static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The estimate until the first sample: a round trip between opposite sides of the Earth. */
  private static final long INITIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private long smoothedNanos = INITIAL_NANOS;
  private long variationNanos = INITIAL_NANOS / 4;
  private boolean hasSample;

  public void recordSample(long roundTripNanos) {
    long sampleNanos = Math.clamp(roundTripNanos, 1, MAX_TIMEOUT_NANOS);
    if (hasSample) {
      variationNanos += (Math.abs(smoothedNanos - sampleNanos) - variationNanos) / 4;
      smoothedNanos += (sampleNanos - smoothedNanos) / 8;
    } else {
      hasSample = true;
      smoothedNanos = sampleNanos;
      variationNanos = sampleNanos / 2;
    }
  }

  public long getSmoothedNanos() {
    return smoothedNanos;
  }

  /** Returns the time after which the answer to a message is overdue. */
  public long getTimeoutNanos() {
    return Math.min(
        smoothedNanos + Math.max(4 * variationNanos, MIN_TIMEOUT_NANOS), MAX_TIMEOUT_NANOS);
  }
}
