package io.kestrel.core.exchange;

import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Adapts the exchange's timers to an idle network, and to one of more than five small clusters.
 *
 * <p>Each fetch and backup adds copies of batches. With many chains, a replica that waits for a
 * core finds some of them late all the time, and those copies would then keep it overloaded. So it
 * tolerates more delay, the later its own timers fire.
 */
final class ExchangeTiming {
  private static final long BASE_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int TOLERANCE_PER_LAG = 4;
  private static final int MAX_TOLERANCE_FACTOR = 12;
  private static final int MAX_PERIOD_FACTOR = 4;
  private static final long IDLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The peak lag loses one part in this many with each tick. */
  private static final int LAG_DECAY_COUNT = 64;

  private final PeerDirectory directory;
  private final Scheduler scheduler;
  private long tickDueNanos = Long.MAX_VALUE;
  private long peakLagNanos;
  private long activeUntilNanos = Long.MIN_VALUE;

  ExchangeTiming(PeerDirectory directory, Scheduler scheduler) {
    this.directory = directory;
    this.scheduler = scheduler;
  }

  /** Returns the time to add to every limit on the delay of a batch. */
  long getToleranceNanos() {
    long minNanos = directory.scaleInterval(BASE_TOLERANCE_NANOS) - BASE_TOLERANCE_NANOS;
    return Math.min(minNanos + TOLERANCE_PER_LAG * peakLagNanos, MAX_TOLERANCE_FACTOR * minNanos);
  }

  boolean isNetworkLarge() {
    return directory.scaleInterval(BASE_TOLERANCE_NANOS) > BASE_TOLERANCE_NANOS;
  }

  /** Lengthens the period of a task whose cost grows with the network. */
  long scalePeriod(long basePeriodNanos) {
    return Math.min(directory.scaleInterval(basePeriodNanos), MAX_PERIOD_FACTOR * basePeriodNanos);
  }

  /** Notes a batch with ledger records, of any chain. */
  void recordActivity() {
    activeUntilNanos = scheduler.getMonotonicNanos() + IDLE_DELAY_NANOS;
  }

  /** Returns whether the chains carry only heartbeats, whose repair no client waits for. */
  boolean isIdle() {
    return scheduler.getMonotonicNanos() >= activeUntilNanos;
  }

  /** Measures how late this tick is. */
  void onTick() {
    long nowNanos = scheduler.getMonotonicNanos();
    long lagNanos = tickDueNanos == Long.MAX_VALUE ? 0 : nowNanos - tickDueNanos;
    tickDueNanos = nowNanos + Scheduler.TICK_NANOS;
    peakLagNanos =
        Math.max(
            Math.min(lagNanos, TimeUnit.SECONDS.toNanos(1)),
            peakLagNanos - peakLagNanos / LAG_DECAY_COUNT);
  }
}
