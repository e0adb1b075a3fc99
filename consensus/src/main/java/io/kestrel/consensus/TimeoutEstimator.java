package io.kestrel.consensus;

import io.kestrel.protocol.runtime.Scheduler;
import java.util.function.LongSupplier;

/**
 * The timeout of one role, the leader or the coordinator. Every time limit that replaces the role's
 * holder derives from it. It is the sum of the configured value, a measured delay and a backoff.
 *
 * <p>The backoff has no limit, but grows only with <i>stall time</i>: time in which enough
 * participants respond and make no prompt progress. Any progress eventually removes it. See
 * journal/timeout-policy.md.
 */
public final class TimeoutEstimator {
  /** Progress that is never prompt shrinks the timeout once in this many timeouts. */
  private static final int DECAY_TIMEOUT_COUNT = 8;

  private final Scheduler scheduler;
  private final long baseNanos;
  private final LongSupplier measuredDelayNanos;
  private long backoffNanos;
  private long stallStartNanos;
  private long lastChangeNanos;

  public TimeoutEstimator(Scheduler scheduler, long baseNanos, LongSupplier measuredDelayNanos) {
    this.scheduler = scheduler;
    this.baseNanos = baseNanos;
    this.measuredDelayNanos = measuredDelayNanos;
    this.stallStartNanos = scheduler.getMonotonicNanos();
    this.lastChangeNanos = stallStartNanos;
  }

  public long getTimeoutNanos() {
    return baseNanos + backoffNanos + measuredDelayNanos.getAsLong();
  }

  /** Returns the timeout with a backoff to at most {@code maxFactor} times the configured value. */
  long getCappedTimeoutNanos(int maxFactor) {
    return Math.min(baseNanos + backoffNanos, maxFactor * baseNanos)
        + measuredDelayNanos.getAsLong();
  }

  /** Returns the ratio of the timeout to its configured value. */
  public double getScale() {
    return (double) getTimeoutNanos() / baseNanos;
  }

  /** Excludes the time until now from the next {@link #backOff}, as that of an outage. */
  public void discardStallTime() {
    stallStartNanos = scheduler.getMonotonicNanos();
  }

  /**
   * Adds a share of the stall time when the role moves, which at most doubles the timeout.
   *
   * @param faultTolerance the number of consecutive holders that may lie. If each uses up its
   *     timeout, together they multiply it by less than e.
   */
  public void backOff(int faultTolerance) {
    lastChangeNanos = scheduler.getMonotonicNanos();
    long shareNanos = (lastChangeNanos - stallStartNanos) / (faultTolerance + 1);
    backoffNanos += Math.min(shareNanos, baseNanos + backoffNanos);
    discardStallTime();
  }

  /**
   * Records progress, which is prompt if it needed less than half of the timeout.
   *
   * @param neededTimeoutNanos the shortest timeout whose limits this progress would have met
   */
  public void recordProgress(long neededTimeoutNanos) {
    long nowNanos = scheduler.getMonotonicNanos();
    boolean isPrompt = neededTimeoutNanos < getTimeoutNanos() / 2;
    if (isPrompt) {
      discardStallTime();
    }
    // Without the second case, a liar could keep a long timeout by staying just within it.
    if (isPrompt || nowNanos - lastChangeNanos > DECAY_TIMEOUT_COUNT * getTimeoutNanos()) {
      backoffNanos = Math.max(0, backoffNanos - (baseNanos + backoffNanos) / 4);
      lastChangeNanos = nowNanos;
    }
  }

  void resetBackoff() {
    backoffNanos = 0;
    discardStallTime();
  }
}
