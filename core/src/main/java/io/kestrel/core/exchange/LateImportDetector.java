package io.kestrel.core.exchange;

import io.kestrel.core.runtime.TimingPolicy;

/**
 * Detects that cuts keep arriving before the batches of one chain that they cover. A cluster
 * accepts a cut only with those batches, so such a chain delays every region's transfers. Repair
 * misses two such cases: batches that are only slightly late, and a link too thin for the chain.
 */
final class LateImportDetector {
  /** Cuts may wait for one part in this many of the time. */
  private static final int PERIOD_PER_MAX_WAIT = 10;

  /** A queue that grows for fewer periods than this may drain by itself. */
  private static final int MIN_GROWTH_PERIOD_COUNT = 4;

  /** The height that the oldest waiting cut imports; 0 if no cut waits. */
  private long awaitedHeight;

  private long awaitedSinceNanos;
  private int coordinatorId;
  private long periodEndNanos = Long.MIN_VALUE;
  private long totalWaitNanos;
  private long maxWaitNanos;
  private long previousMaxWaitNanos;
  private int growthPeriodCount;

  /** Notes a cut that imports {@code height}, which has not arrived. */
  void recordWaitingCut(int cutClusterId, long height, long nowNanos) {
    if (awaitedHeight == 0) {
      awaitedHeight = height;
      awaitedSinceNanos = nowNanos;
      coordinatorId = cutClusterId;
    }
  }

  /** Notes the chain's new height, and returns whether the coordinator should relay the chain. */
  boolean recordArrival(long height, long nowNanos, TimingPolicy policy) {
    if (awaitedHeight == 0 && totalWaitNanos == 0) {
      growthPeriodCount = nowNanos < periodEndNanos ? growthPeriodCount : 0;
      return false;
    }
    if (height < awaitedHeight) {
      return false;
    }
    long waitNanos = awaitedHeight == 0 ? 0 : nowNanos - awaitedSinceNanos;
    awaitedHeight = 0;
    if (waitNanos > policy.jitterNanos() - TimingPolicy.DEFAULT.jitterNanos() / 2) {
      periodEndNanos =
          totalWaitNanos == 0 ? awaitedSinceNanos + policy.getScoringNanos() : periodEndNanos;
      totalWaitNanos += waitNanos;
      maxWaitNanos = Math.max(maxWaitNanos, waitNanos);
    }
    return nowNanos >= periodEndNanos && finishPeriod(nowNanos, policy);
  }

  int getCoordinatorId() {
    return coordinatorId;
  }

  private boolean finishPeriod(long nowNanos, TimingPolicy policy) {
    boolean slightlyLate =
        totalWaitNanos > policy.getScoringNanos() / PERIOD_PER_MAX_WAIT
            && Math.max(maxWaitNanos, previousMaxWaitNanos)
                < policy.getRemoteJitterNanos() + policy.jitterNanos();
    growthPeriodCount = maxWaitNanos > previousMaxWaitNanos ? growthPeriodCount + 1 : 0;
    previousMaxWaitNanos = maxWaitNanos;
    periodEndNanos = nowNanos + policy.getScoringNanos();
    totalWaitNanos = 0;
    maxWaitNanos = 0;
    return slightlyLate || growthPeriodCount >= MIN_GROWTH_PERIOD_COUNT;
  }
}
