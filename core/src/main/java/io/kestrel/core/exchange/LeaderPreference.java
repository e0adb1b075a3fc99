package io.kestrel.core.exchange;

import io.kestrel.protocol.crypto.PublicKey;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Whether to take a chain from its leader, which holds each certificate one message delay before
 * the other voters. A leader that has failed as the sender is tried again after a doubling backoff.
 */
final class LeaderPreference {
  /** Each retry lets a lying leader delay one batch, so it is as rare as the end of a backup. */
  private static final long MIN_BACKOFF_NANOS = ChainSubscriptions.BACKUP_HOLD_NANOS;

  private static final long MAX_BACKOFF_NANOS = TimeUnit.HOURS.toNanos(1);

  private @Nullable PublicKey failedLeader;
  private long backoffNanos;
  private long retryNanos;

  boolean isPreferred(PublicKey leader, long nowNanos) {
    return !leader.equals(failedLeader) || nowNanos >= retryNanos;
  }

  void recordFailure(PublicKey leader, long nowNanos) {
    backoffNanos =
        leader.equals(failedLeader)
            ? Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS)
            : MIN_BACKOFF_NANOS;
    failedLeader = leader;
    retryNanos = nowNanos + backoffNanos;
  }
}
