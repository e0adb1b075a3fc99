package io.kestrel.consensus;

/**
 * The current values from which a host derives its own limits for the leader.
 *
 * @param scale the leader's {@link TimeoutEstimator#getScale}
 * @param roundDelayNanos what disks and a shortage of CPU add to a round under any leader
 * @param commitTimeoutNanos the longest time without a commit
 * @param quorumDelayNanos what disks and a shortage of CPU add to a commit of the voters that
 *     respond; 0 if they are no quorum
 */
public record LeaderTimeouts(
    double scale, long roundDelayNanos, long commitTimeoutNanos, long quorumDelayNanos) {
  /** Returns the current value of a limit that is {@code baseNanos} at the configured timeout. */
  public long scaleLimit(long baseNanos) {
    return (long) (scale * baseNanos);
  }
}
