package io.kestrel.core.runtime;

/** A delay that doubles with each failure, from a minimum to a maximum. It reads no clock. */
public final class Backoff {
  private final long minDelayNanos;
  private final long maxDelayNanos;
  private long nextDelayNanos;
  private long retryNanos = Long.MIN_VALUE;

  public Backoff(long minDelayNanos, long maxDelayNanos) {
    if (minDelayNanos <= 0 || maxDelayNanos < minDelayNanos) {
      throw new IllegalArgumentException(
          "minDelayNanos=%d, expected 1 to maxDelayNanos=%d"
              .formatted(minDelayNanos, maxDelayNanos));
    }
    this.minDelayNanos = minDelayNanos;
    this.maxDelayNanos = maxDelayNanos;
    this.nextDelayNanos = minDelayNanos;
  }

  /** Starts a delay at {@code nowNanos} and returns its length. The next one is twice as long. */
  public long recordFailure(long nowNanos) {
    long delayNanos = nextDelayNanos;
    nextDelayNanos = Math.min(2 * delayNanos, maxDelayNanos);
    retryNanos = nowNanos + delayNanos;
    return delayNanos;
  }

  /** Returns whether no delay is running at {@code nowNanos}. */
  public boolean isRetryDue(long nowNanos) {
    return nowNanos >= retryNanos;
  }

  /** Ends the running delay, and returns to the minimum. */
  public void reset() {
    nextDelayNanos = minDelayNanos;
    retryNanos = Long.MIN_VALUE;
  }
}
