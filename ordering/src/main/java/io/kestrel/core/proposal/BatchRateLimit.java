package io.kestrel.core.proposal;

import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate at which this voter prepares fresh batches. Each batch costs every replica of the
 * network a fixed amount of work, so a leader must not be able to ignore the batch interval.
 */
public final class BatchRateLimit {
  /** A correct leader makes at most two. */
  private static final int MAX_BATCHES_PER_INTERVAL = 3;

  private final BatchPacer pacer;

  /** One token is one microsecond. */
  private final TokenBucket budget;

  public BatchRateLimit(BatchPacer pacer, Scheduler scheduler) {
    this.pacer = pacer;
    this.budget = new TokenBucket(scheduler, TimeUnit.SECONDS.toMicros(1));
  }

  /** Returns whether a batch is within the limit now, and counts it if so. A full one is exempt. */
  boolean tryAcquire(Payload payload) {
    if (BatchBuilder.isFull(payload)) {
      return true;
    }
    if (budget.getDelayNanos() > 0) {
      return false;
    }
    long intervalMicros = TimeUnit.NANOSECONDS.toMicros(pacer.getBaseIntervalNanos());
    budget.charge(Math.toIntExact(intervalMicros / MAX_BATCHES_PER_INTERVAL));
    return true;
  }
}
