package io.kestrel.client.internal.submission;

import java.util.concurrent.TimeUnit;

/**
 * Congestion control: how many requests may await their receipts. Beyond what a cluster can carry,
 * each further request only waits in its queues, is sent again and displaces ordering work.
 *
 * <p>While the latency exceeds its lowest value by more than a margin, the window is the rate of
 * outcomes times the latency to return to (Little's law). Otherwise it grows, up to twice the
 * requests that are open: a sudden overload stalls the cluster before any latency reports it. A
 * stall yields no outcome, and so does not change the window.
 *
 * <p>A large request counts as several, by its {@link #computeWeight weight}.
 */
final class RequestWindow {
  static final int MIN_REQUEST_COUNT = 256;

  /** The window that is allowed without evidence that the cluster can carry it. */
  private static final int INITIAL_REQUEST_COUNT = 4_096;

  /** This many transfers cost the replicas about as much as one request's signature. */
  private static final int TRANSFERS_PER_WEIGHT = 32;

  /**
   * The weight that the smallest window admits: half of a voter's pool. A delay from another cause
   * than this connection shrinks the window too, and must then only make its requests larger.
   */
  private static final int MIN_WINDOW_WEIGHT = 65_536 / TRANSFERS_PER_WEIGHT;

  /**
   * Each bank may send one request beyond the window in this time. A longer wait would save few
   * signatures, and with many banks it would approach a round trip.
   */
  private static final long EXEMPTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The signature is a small part of the cost of a request with this many transfers. */
  private static final int LARGE_REQUEST_TRANSFER_COUNT = 8 * TRANSFERS_PER_WEIGHT;

  private static final int MAX_UNUSED_FACTOR = 2;
  private static final double GROWTH_FACTOR = 1.25;
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long MAX_BASE_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private double maxRequestCount = INITIAL_REQUEST_COUNT;
  private long baseLatencyNanos = MAX_BASE_LATENCY_NANOS;
  private double outcomesPerNano;

  private long periodStartNanos;
  private long latencySumNanos;
  private int outcomeCount;

  RequestWindow(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  static int computeWeight(int transferCount) {
    return 1 + transferCount / TRANSFERS_PER_WEIGHT;
  }

  boolean hasCapacity(int openRequestCount) {
    return openRequestCount < maxRequestCount;
  }

  boolean hasCapacity(int openRequestCount, int openWeight) {
    return hasCapacity(openWeight)
        || (openRequestCount < MIN_REQUEST_COUNT && openWeight < MIN_WINDOW_WEIGHT);
  }

  /** Returns how long after a request of {@code transferCount} its bank obeys the window. */
  static long computeExemptionDelayNanos(int transferCount) {
    return transferCount < LARGE_REQUEST_TRANSFER_COUNT ? EXEMPTION_INTERVAL_NANOS : 0;
  }

  static boolean hasExemptCapacity(int openWeight) {
    return openWeight < MIN_WINDOW_WEIGHT;
  }

  void recordOutcome(long latencyNanos, int weight) {
    latencySumNanos += weight * latencyNanos;
    outcomeCount += weight;
  }

  /** Resizes the window if a period with outcomes has ended. */
  void resizeIfDue(long nowNanos, int openRequestCount, int openWeight) {
    long periodNanos = nowNanos - periodStartNanos;
    if (periodNanos < PERIOD_NANOS || outcomeCount == 0) {
      return;
    }
    long latencyNanos = latencySumNanos / outcomeCount;
    outcomesPerNano = (outcomesPerNano + (double) outcomeCount / periodNanos) / 2;
    periodStartNanos = nowNanos;
    latencySumNanos = 0;
    outcomeCount = 0;

    // A latency that the smallest window does not lower is that of the network, which can change.
    boolean isSmallest =
        maxRequestCount == MIN_REQUEST_COUNT && openRequestCount <= MIN_REQUEST_COUNT;
    baseLatencyNanos =
        Math.min(latencyNanos, isSmallest ? MAX_BASE_LATENCY_NANOS : baseLatencyNanos);
    long targetNanos = baseLatencyNanos + MARGIN_NANOS;
    int growthLimit = Math.max(MAX_UNUSED_FACTOR * openWeight, INITIAL_REQUEST_COUNT);
    maxRequestCount =
        latencyNanos > targetNanos
            ? Math.max(outcomesPerNano * targetNanos, MIN_REQUEST_COUNT)
            : Math.min(maxRequestCount * GROWTH_FACTOR, growthLimit);
  }
}
