package io.kestrel.client.internal.session;

import java.util.concurrent.TimeUnit;

/** How well a replica has served this client: its recent receipt latency and its penalties. */
final class LinkHealth {
  private static final long BASE_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final int MAX_PENALTY_DOUBLINGS = 4;

  private long latencySumNanos;
  private int sampleCount;
  private long meanLatencyNanos;
  private int slowWindowCount;
  private int penaltyCount;
  private long penaltyEndNanos;
  private long lastFaultNanos;

  void recordLatency(long latencyNanos) {
    latencySumNanos += latencyNanos;
    sampleCount++;
  }

  void finishWindow() {
    meanLatencyNanos = sampleCount == 0 ? 0 : latencySumNanos / sampleCount;
    latencySumNanos = 0;
    sampleCount = 0;
  }

  /** Returns the mean of the last finished window, or 0 if it had no sample. */
  long getMeanLatencyNanos() {
    return meanLatencyNanos;
  }

  /** Returns for how many consecutive windows the mean has exceeded its limit. */
  int countSlowWindows(long limitNanos) {
    slowWindowCount = meanLatencyNanos > limitNanos ? slowWindowCount + 1 : 0;
    return slowWindowCount;
  }

  /** Records a fault, and starts a penalty twice as long as the last unless one is running. */
  boolean startPenalty(long nowNanos) {
    lastFaultNanos = nowNanos;
    if (isPenalized(nowNanos)) {
      return false;
    }
    penaltyEndNanos =
        nowNanos + (BASE_PENALTY_NANOS << Math.min(penaltyCount, MAX_PENALTY_DOUBLINGS));
    penaltyCount++;
    return true;
  }

  boolean isPenalized(long nowNanos) {
    return penaltyCount > 0 && penaltyEndNanos - nowNanos > 0;
  }

  /** Returns the time since the last fault, or the maximum value if no penalty is running. */
  long getFaultAgeNanos(long nowNanos) {
    return isPenalized(nowNanos) ? nowNanos - lastFaultNanos : Long.MAX_VALUE;
  }
}
