package io.kestrel.core.pool;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Tells a leader that leaves requests out from a cluster that is slow for all of them. Sending
 * requests again helps only with the former, and makes the latter slower.
 */
final class LeaderProgress {
  private static final long OVERDUE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** A request can miss the batch in progress, and the next one while it is being attested. */
  private static final int OVERDUE_BATCH_COUNT = 3;

  private final BundleContext context;

  /** When the leader's last batches were certified, oldest first. */
  private final Deque<Long> batchNanos = new ArrayDeque<>();

  private long lastProgressNanos;

  /** The agreement has its own timeout for such a batch. */
  private boolean isBatchInProgress;

  LeaderProgress(BundleContext context) {
    this.context = context;
    this.lastProgressNanos = context.getNowNanos();
  }

  void recordProposal() {
    isBatchInProgress = true;
  }

  void recordBatch() {
    isBatchInProgress = false;
    lastProgressNanos = context.getNowNanos();
    batchNanos.addLast(lastProgressNanos);
    if (batchNanos.size() > OVERDUE_BATCH_COUNT) {
      batchNanos.removeFirst();
    }
  }

  void onLeaderChanged() {
    isBatchInProgress = false;
    lastProgressNanos = context.getNowNanos();
    batchNanos.clear();
  }

  /** Returns the time up to which a request that was offered to the leader is overdue. */
  long getOverdueThroughNanos() {
    long timeoutNanos = context.getNowNanos() - OVERDUE_AGE_NANOS - context.getWaitToleranceNanos();
    if (!isBatchInProgress && lastProgressNanos <= timeoutNanos) {
      return timeoutNanos;
    }
    return batchNanos.size() < OVERDUE_BATCH_COUNT
        ? Long.MIN_VALUE
        : Math.min(timeoutNanos, batchNanos.getFirst());
  }
}
