package io.kestrel.core.exchange;

import io.kestrel.core.runtime.TimingPolicy;

/**
 * Detects that cuts keep arriving before the batches of one chain that they cover. A cluster
 * accepts a cut only with those batches, so such a chain delays every region's transfers, even if
 * no batch is late enough for a fetch.
 */
final class LateImportDetector {
  /** Cuts may wait for one part in this many of the time. */
  private static final int WINDOW_PER_MAX_WAIT = 10;

  /** The height that the oldest waiting cut imports; 0 if no cut waits. */
  private long awaitedHeight;

  private long awaitedSinceNanos;
  private int coordinatorId;
  private long windowWaitNanos;
  private long windowEndNanos = Long.MIN_VALUE;

  /** Notes a cut that imports {@code height}, which has not arrived. */
  void recordWaitingCut(int cutClusterId, long height, long nowNanos) {
    if (awaitedHeight == 0) {
      awaitedHeight = height;
      awaitedSinceNanos = nowNanos;
      coordinatorId = cutClusterId;
    }
  }

  /** Notes the chain's new height, and returns whether cuts have waited too long in total. */
  boolean recordArrival(long height, long nowNanos, TimingPolicy policy) {
    if (awaitedHeight == 0 || height < awaitedHeight) {
      return false;
    }
    awaitedHeight = 0;
    long waitNanos =
        nowNanos - awaitedSinceNanos - (policy.jitterNanos() - TimingPolicy.DEFAULT.jitterNanos());
    if (waitNanos <= TimingPolicy.DEFAULT.jitterNanos() / 2) {
      return false;
    }
    if (nowNanos >= windowEndNanos) {
      windowEndNanos = nowNanos + policy.leaseNanos();
      windowWaitNanos = 0;
    }
    windowWaitNanos += waitNanos;
    return windowWaitNanos > policy.leaseNanos() / WINDOW_PER_MAX_WAIT;
  }

  int getCoordinatorId() {
    return coordinatorId;
  }
}
