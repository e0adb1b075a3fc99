package io.kestrel.core.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Delay-based congestion control: how many bytes of requests the own chain may have unordered.
 * Every region must receive a chain before it accepts the next cut, so bytes beyond the
 * bandwidth-delay product delay all regions. See journal/back-pressure.md.
 *
 * <p>The chain window always applies, and is several times that product. The congestion window is
 * close to the product, and applies only after the ordering delay has risen.
 */
public final class OrderingWindow {
  /** Admits a step from idle to the peak load without a ramp. */
  private static final long MIN_CHAIN_WINDOW_BYTES = 1 << 20;

  static final long MIN_CONGESTION_WINDOW_BYTES = 64 << 10;

  /** Timely cuts increase the congestion window by a quarter per ordering delay. */
  private static final int GROWTH_DIVISOR = 4;

  /** A cut is late if its delay exceeds the base delay by more than this, on idle cores. */
  private static final long MAX_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

  /** A whole congestion window in one batch would be late by its transmission time alone. */
  private static final int MIN_BATCHES_PER_WINDOW = 8;

  /** How long the peak rate, and the congestion window after a late cut, stay in effect. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A queue of this chain's own bytes drains within this many ordering delays. */
  private static final int DRAIN_DELAY_COUNT = 3;

  /** The base delay is measured again if no cut has come close to it for this long. */
  private static final long BASE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  // The exempt rate starts somewhat above that of the fastest timely period, and decreases to 0.
  private static final long SUSTAINED_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final double EXEMPTION_FACTOR = 1.25;
  private static final long EXEMPTION_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final long horizonNanos;
  private final LongSupplier pacingDelayNanos;
  private final Deque<Sample> samples = new ArrayDeque<>();

  /** The sum of {@link #samples}, which span the base delay plus {@link #getMaxQueueNanos}. */
  private long deliveredBytes;

  private long baseDelayNanos;
  private long baseExpiryNanos = Long.MIN_VALUE;
  private double peakBytesPerNano;
  private long peakExpiryNanos = Long.MIN_VALUE;
  private long congestionWindowBytes;
  private long congestionExpiryNanos = Long.MIN_VALUE;
  private long possibleCongestionExpiryNanos = Long.MIN_VALUE;

  // The start and the highest delay of the current run of late cuts; the delay is 0 outside a run.
  private long lateSinceNanos;
  private long maxLateDelayNanos;

  // The current period without a late cut or a congestion window, and the rate of earlier ones.
  private long periodStartNanos;
  private long periodBytes;
  private double sustainedBytesPerNano;
  private long sustainedNanos;

  private record Sample(long orderedNanos, long sizeBytes) {}

  /**
   * Creates a chain window of the bytes that the peak rate orders in {@code horizonNanos}.
   *
   * @param pacingDelayNanos what a shortage of CPU adds to a transfer's path. Both windows allow
   *     for it, since it comes from no link, and a smaller window would not lower it.
   */
  public OrderingWindow(long horizonNanos, LongSupplier pacingDelayNanos, long nowNanos) {
    this.pacingDelayNanos = pacingDelayNanos;
    this.periodStartNanos = nowNanos;
    this.horizonNanos = horizonNanos;
  }

  long getChainWindowBytes() {
    long windowNanos = horizonNanos + 2 * pacingDelayNanos.getAsLong();
    return Math.max(MIN_CHAIN_WINDOW_BYTES, (long) (peakBytesPerNano * windowNanos));
  }

  /**
   * Returns the bytes that the chain's rate before the congestion sends in {@code ageNanos}. A
   * chain within that rate is delayed by another cause, and throttling it would only create a
   * backlog.
   */
  long computeExemptBytes(long ageNanos, long nowNanos) {
    return (long) (EXEMPTION_FACTOR * computeSustainedRate(nowNanos) * ageNanos);
  }

  /** Returns {@link Long#MAX_VALUE} while there is no congestion. */
  long getCongestionWindowBytes(long nowNanos) {
    return nowNanos < congestionExpiryNanos
        ? Math.max(MIN_CONGESTION_WINDOW_BYTES, congestionWindowBytes)
        : Long.MAX_VALUE;
  }

  /**
   * Returns the window while the oldest unordered batch has {@code ageNanos}. That age shows a
   * queue before any late cut does, since a cut reports its delay only after the queue.
   */
  long computeOverdueWindowBytes(long ageNanos, long nowNanos) {
    // The rate that was ordered until now continues, since the cause may be a change of leader.
    double bytesPerNano = (double) deliveredBytes / (baseDelayNanos + getMaxQueueNanos());
    return nowNanos < baseExpiryNanos && ageNanos > baseDelayNanos + getMaxQueueNanos() / 2
        ? Math.max(MIN_CONGESTION_WINDOW_BYTES, (long) (EXEMPTION_FACTOR * bytesPerNano * ageNanos))
        : Long.MAX_VALUE;
  }

  /**
   * Returns the part of a congestion window that one batch may carry. It grows with the tolerated
   * queue, since a longer batch interval leaves fewer batches for each window.
   */
  long computeBatchBytes(long windowBytes) {
    double share = (double) getMaxQueueNanos() / MAX_QUEUE_NANOS / MIN_BATCHES_PER_WINDOW;
    return (long) (Math.min(share, 1) * windowBytes);
  }

  /** Returns the congestion window of a leader that has measured somewhat longer delays. */
  long estimateLeaderWindowBytes(long nowNanos) {
    return nowNanos < possibleCongestionExpiryNanos
        ? Math.max(MIN_CONGESTION_WINDOW_BYTES, deliveredBytes / 2)
        : Long.MAX_VALUE;
  }

  /** Discards the base delay, which is that of the previous coordinator. */
  void resetBaseDelay() {
    baseExpiryNanos = Long.MIN_VALUE;
  }

  /**
   * Records a cut that ordered {@code sizeBytes} of requests, the newest of which were certified
   * {@code delayNanos} ago.
   */
  void recordCut(long sizeBytes, long delayNanos, long nowNanos) {
    baseDelayNanos = nowNanos < baseExpiryNanos ? Math.min(baseDelayNanos, delayNanos) : delayNanos;
    recordDelivery(sizeBytes, nowNanos);
    long queueNanos = delayNanos - baseDelayNanos;
    if (queueNanos > getMaxQueueNanos() / 2) {
      possibleCongestionExpiryNanos = nowNanos + BASE_LIFETIME_NANOS;
    } else {
      baseExpiryNanos = nowNanos + BASE_LIFETIME_NANOS;
    }
    if (queueNanos <= getMaxQueueNanos()) {
      maxLateDelayNanos = 0;
      congestionWindowBytes += sizeBytes / GROWTH_DIVISOR;
    } else {
      recordLateCut(delayNanos, nowNanos);
    }
    updateSustainedRate(sizeBytes, nowNanos);
  }

  private long getMaxQueueNanos() {
    return MAX_QUEUE_NANOS + pacingDelayNanos.getAsLong();
  }

  private double computeSustainedRate(long nowNanos) {
    double elapsedShare = (double) (nowNanos - sustainedNanos) / EXEMPTION_LIFETIME_NANOS;
    return Math.max(0, 1 - elapsedShare) * sustainedBytesPerNano;
  }

  private void updateSustainedRate(long sizeBytes, long nowNanos) {
    periodBytes += sizeBytes;
    if (maxLateDelayNanos == 0 && nowNanos >= congestionExpiryNanos) {
      if (nowNanos - periodStartNanos < SUSTAINED_PERIOD_NANOS) {
        return;
      }
      sustainedBytesPerNano =
          Math.max(
              computeSustainedRate(nowNanos), (double) periodBytes / (nowNanos - periodStartNanos));
      sustainedNanos = nowNanos;
    }
    periodStartNanos = nowNanos;
    periodBytes = 0;
  }

  private void recordLateCut(long delayNanos, long nowNanos) {
    lateSinceNanos = maxLateDelayNanos == 0 ? nowNanos : lateSinceNanos;
    // After a stall, such as a change of leader, each cut is less late than the previous one.
    boolean isQueueGrowing =
        delayNanos > maxLateDelayNanos && nowNanos - lateSinceNanos >= getMaxQueueNanos();
    maxLateDelayNanos = Math.max(maxLateDelayNanos, delayNanos);
    if (nowNanos - lateSinceNanos >= DRAIN_DELAY_COUNT * maxLateDelayNanos) {
      // A smaller window did not lower the delay, so its cause is a slower path or another chain.
      baseDelayNanos = delayNanos;
      maxLateDelayNanos = 0;
      congestionWindowBytes = (long) (peakBytesPerNano * delayNanos);
    } else if (isQueueGrowing || nowNanos < congestionExpiryNanos) {
      // Idle time on the links also drains the queues of regions that no commit waits for.
      congestionWindowBytes = deliveredBytes / 2;
      congestionExpiryNanos = nowNanos + RETENTION_NANOS;
    }
  }

  private void recordDelivery(long sizeBytes, long nowNanos) {
    long spanNanos = baseDelayNanos + getMaxQueueNanos();
    samples.addLast(new Sample(nowNanos, sizeBytes));
    deliveredBytes += sizeBytes;
    while (nowNanos - samples.getFirst().orderedNanos() >= spanNanos) {
      deliveredBytes -= samples.removeFirst().sizeBytes();
    }
    double bytesPerNano = (double) deliveredBytes / spanNanos;
    if (bytesPerNano >= peakBytesPerNano || nowNanos >= peakExpiryNanos) {
      peakBytesPerNano = bytesPerNano;
      peakExpiryNanos = nowNanos + RETENTION_NANOS;
    }
  }
}
