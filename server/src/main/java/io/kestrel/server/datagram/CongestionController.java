package io.kestrel.server.datagram;

import io.kestrel.core.runtime.Backoff;
import java.util.concurrent.TimeUnit;

/**
 * Limits the bytes in flight on one path (RFC 8085). It is CUBIC (RFC 9438), evaluated once per
 * round trip, with another congestion signal: loss counts only if it is heavy, or above the usual
 * rate while the round trip shows a queue, and a long queue counts without loss. Random loss
 * therefore costs no throughput.
 */
final class CongestionController {
  /** A new sender takes over a running stream: this is 32 Mbit/s at a round trip of 250 ms. */
  private static final double INITIAL_WINDOW_BYTES = 1_000_000;

  private static final double MIN_WINDOW_BYTES = 4.0 * Packet.MAX_BYTES;
  private static final double MAX_WINDOW_BYTES =
      (double) Packet.MAX_OUTSTANDING_SYMBOL_COUNT * Packet.MAX_BYTES;
  private static final double MIN_DECREASE_FACTOR = 0.7;
  private static final double MAX_DECREASE_FACTOR = 0.9;
  private static final double CUBIC_BYTES = 0.4 * Packet.MAX_BYTES;
  private static final double IDLE_LINK_GROWTH = 1.1;
  private static final double PACING_GAIN = 3;
  private static final double FULL_LINK_PACING_GAIN = 1.25;
  private static final int BASE_DRIFT_ROUND_COUNT = 32;
  private static final double BASELINE_DECAY = 0.99;
  private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long LONG_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MIN_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MIN_PARITY_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long MAX_PARITY_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(960);
  private static final double HEAVY_LOSS_RATE = 0.1;
  private static final int HEAVY_LOSS_BURST_COUNT = 6;

  /** A delay that this many decreases in a row do not shorten is a longer route, not a queue. */
  private static final int MAX_INEFFECTIVE_DECREASE_COUNT = 3;

  /** A link that fits the data but not all its parity is tested less and less often. */
  private final Backoff parityBackoff = new Backoff(MIN_PARITY_LIMIT_NANOS, MAX_PARITY_LIMIT_NANOS);

  private double windowBytes = INITIAL_WINDOW_BYTES;
  private double plateauBytes;
  private long plateauNanos = Long.MIN_VALUE;
  private long baseRoundTripNanos = Long.MAX_VALUE;
  private long previousRoundTripNanos;
  private int ineffectiveDecreaseCount;
  private boolean linkFull;
  private boolean recovering;

  /** Decaying totals of the rounds without a queue. */
  private double baselinePacketCount = 1;

  private double baselineBurstCount;
  private Round round;

  private static final class Round {
    final long startNanos;
    long minRoundTripNanos = Long.MAX_VALUE;
    long packetCount;
    long lostCount;
    long burstCount;
    long maxFlightBytes;

    Round(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  CongestionController(long nowNanos) {
    round = new Round(nowNanos);
  }

  /** Returns whether another packet may follow {@code flightBytes} unacknowledged bytes. */
  boolean admitsPacket(long flightBytes) {
    round.maxFlightBytes = Math.max(round.maxFlightBytes, flightBytes);
    return flightBytes < windowBytes;
  }

  /** Returns whether parity would displace data, or lengthen a queue. */
  boolean isLinkFull() {
    return linkFull;
  }

  /** Returns whether the link was recently full, so that parity must stay a small share. */
  boolean limitsParity(long nowNanos) {
    return !parityBackoff.isRetryDue(nowNanos);
  }

  /** Returns the time that {@code sizeBytes} take at the pacing rate. */
  long computePacingNanos(int sizeBytes, long roundTripNanos) {
    return (long)
        (roundTripNanos
            / (linkFull ? FULL_LINK_PACING_GAIN : PACING_GAIN)
            * sizeBytes
            / windowBytes);
  }

  void recordFeedback(
      long nowNanos, long roundTripNanos, long packetCount, long lostCount, long burstCount) {
    baseRoundTripNanos = Math.min(baseRoundTripNanos, roundTripNanos);
    round.minRoundTripNanos = Math.min(round.minRoundTripNanos, roundTripNanos);
    round.packetCount += packetCount;
    round.lostCount += lostCount;
    round.burstCount += burstCount;
    if (nowNanos - round.startNanos >= Math.max(roundTripNanos, MIN_ROUND_NANOS)) {
      finishRound(nowNanos);

      round = new Round(nowNanos);
    }
  }

  private void finishRound(long nowNanos) {
    if (recovering) {
      // The packets of this round left before the last decrease.
      recovering = false;
      return;
    }
    long queueNanos = round.minRoundTripNanos - baseRoundTripNanos;
    boolean hasQueue = queueNanos > QUEUE_NANOS;
    boolean heavyLoss =
        round.burstCount >= HEAVY_LOSS_BURST_COUNT
            && round.lostCount > HEAVY_LOSS_RATE * round.packetCount;
    boolean windowLimited = round.maxFlightBytes >= windowBytes;
    boolean congested =
        heavyLoss
            || (hasQueue && round.lostCount > 0 && (windowLimited || exceedsRandomLoss()))
            || queueNanos > LONG_QUEUE_NANOS;

    if (congested && parityBackoff.isRetryDue(nowNanos)) {
      if (parityBackoff.isRetryDue(nowNanos - MAX_PARITY_LIMIT_NANOS)) {
        parityBackoff.reset();
      }
      parityBackoff.recordFailure(nowNanos);
    }
    linkFull = congested || (linkFull && (hasQueue || windowLimited));
    if (congested) {
      decreaseWindow(nowNanos);
      return;
    }
    if (!windowLimited) {
      // A delay that lasts while nothing waits here is a longer route.
      baseRoundTripNanos += queueNanos / BASE_DRIFT_ROUND_COUNT;
    }
    if (!hasQueue) {
      baselinePacketCount = BASELINE_DECAY * baselinePacketCount + round.packetCount;
      baselineBurstCount = Math.max(0, BASELINE_DECAY * baselineBurstCount + round.burstCount);
    }
    double targetBytes = 2 * windowBytes;
    if (plateauNanos != Long.MIN_VALUE) {
      double seconds = (nowNanos - plateauNanos) / 1e9;
      double cubicBytes = plateauBytes + CUBIC_BYTES * Math.pow(seconds, 3);

      double idleLinkBytes = (seconds > 0 || !windowLimited ? 1.5 : IDLE_LINK_GROWTH) * windowBytes;
      targetBytes = hasQueue ? Math.min(cubicBytes, 1.5 * windowBytes) : idleLinkBytes;
    }
    // The margin lets a stream continue while a burst drops its feedback.
    double usableBytes =
        Math.clamp(4.0 * round.maxFlightBytes, INITIAL_WINDOW_BYTES, MAX_WINDOW_BYTES);
    windowBytes = Math.max(windowBytes, Math.min(targetBytes, usableBytes));
  }

  /**
   * Returns whether the round's bursts exceed the path's usual count by four standard deviations.
   */
  private boolean exceedsRandomLoss() {
    double expectedCount = round.packetCount * baselineBurstCount / baselinePacketCount;
    return round.burstCount > expectedCount + 4 * Math.sqrt(expectedCount);
  }

  /** A stream that uses under half of its window is slowed only by the second decrease in a row. */
  private void decreaseWindow(long nowNanos) {
    recovering = true;

    boolean windowLimited = round.maxFlightBytes >= windowBytes;
    boolean beforePlateau = windowBytes < (1 + MAX_DECREASE_FACTOR) / 2 * plateauBytes;
    double deliveredShare = Math.clamp(1 - (double) round.lostCount / round.packetCount, 0, 1);
    plateauBytes = deliveredShare * Math.min(windowBytes, 2.0 * round.maxFlightBytes);
    // This factor empties the queue, and keeps the link busy.
    double factor = (baseRoundTripNanos + 1.0) / (round.minRoundTripNanos + 1.0);
    windowBytes =
        Math.max(
            MIN_WINDOW_BYTES,
            Math.clamp(factor, MIN_DECREASE_FACTOR, MAX_DECREASE_FACTOR) * plateauBytes);
    plateauNanos = nowNanos + (long) (1e9 * Math.cbrt((plateauBytes - windowBytes) / CUBIC_BYTES));
    // The round trip at a full queue is also constant, but the window regrows between such losses.
    boolean unchanged =
        beforePlateau
            && Math.abs(round.minRoundTripNanos - previousRoundTripNanos) < QUEUE_NANOS / 4;
    ineffectiveDecreaseCount = unchanged && windowLimited ? ineffectiveDecreaseCount + 1 : 0;
    previousRoundTripNanos = round.minRoundTripNanos;
    if (ineffectiveDecreaseCount >= MAX_INEFFECTIVE_DECREASE_COUNT) {
      baseRoundTripNanos = round.minRoundTripNanos;
      plateauNanos = Long.MIN_VALUE;
    }
  }
}
