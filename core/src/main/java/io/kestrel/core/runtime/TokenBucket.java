package io.kestrel.core.runtime;

import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Limits the average rate at which something is used. A charge may exceed the balance, so a cost
 * can be paid once it is known. Used on one stage.
 */
public final class TokenBucket {
  private static final long NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final long tokensPerSecond;
  private final long burstNanos;

  /** When the balance was, or will be, zero. */
  private long emptyAtNanos;

  /** Creates a full bucket that holds the tokens of one second. */
  public TokenBucket(Scheduler scheduler, long tokensPerSecond) {
    this(scheduler, tokensPerSecond, NANOS_PER_SECOND);
  }

  /** Creates a full bucket that holds the tokens of {@code burstNanos}. */
  public TokenBucket(Scheduler scheduler, long tokensPerSecond, long burstNanos) {
    this.scheduler = scheduler;
    this.tokensPerSecond = tokensPerSecond;
    this.burstNanos = burstNanos;
    this.emptyAtNanos = scheduler.getMonotonicNanos() - burstNanos;
  }

  /** Returns how long it takes until the balance is no longer negative. */
  public long getDelayNanos() {
    return Math.max(0, emptyAtNanos - scheduler.getMonotonicNanos());
  }

  public boolean isFull() {
    return scheduler.getMonotonicNanos() - emptyAtNanos >= burstNanos;
  }

  public void charge(int tokenCount) {
    long startNanos = Math.max(emptyAtNanos, scheduler.getMonotonicNanos() - burstNanos);
    emptyAtNanos = startNanos + tokenCount * NANOS_PER_SECOND / tokensPerSecond;
  }

  /** Takes one token if the bucket holds a whole one, and returns whether it did. */
  public boolean tryAcquire() {
    return tryAcquire(1);
  }

  /** Takes {@code tokenCount} tokens if the bucket holds them all, and returns whether it did. */
  public boolean tryAcquire(int tokenCount) {
    boolean available =
        scheduler.getMonotonicNanos() - emptyAtNanos
            >= tokenCount * NANOS_PER_SECOND / tokensPerSecond;
    if (available) {
      charge(tokenCount);
    }
    return available;
  }
}
