package io.kestrel.core.exchange;

import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.Backoff;
import io.kestrel.core.runtime.TimingPolicy;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * A second source of one chain's batches. It ends once the regular route is as fast, so no change
 * of route leaves a gap.
 */
final class BackupRoute {
  private static final TimingPolicy POLICY = TimingPolicy.DEFAULT;

  /** Why a peer is the backup. */
  enum Reason {
    /** It had a batch that came late, or it was the previous sender. */
    REPAIR,
    /** It is a voter of the coordinator, and passes on each batch before the cut that covers it. */
    CUTS_WAIT,
    /** The same, for an absent region, whose links will recover seconds apart. */
    REGION_ABSENT
  }

  private record Source(PublicKey peer, Reason reason, long startNanos) {}

  private final PeerDirectory directory;
  private final RoundTripTable roundTrips;
  private final Scheduler scheduler;
  private final RouteScore backupScore = new RouteScore();
  private final RouteScore regularScore = new RouteScore();

  /** Runs after a backup has filled its link. */
  private final Backoff congestionBackoff =
      new Backoff(POLICY.getShortPenaltyNanos(), 4 * POLICY.penaltyNanos());

  private @Nullable Source source;
  private long minEndNanos = Long.MIN_VALUE;
  private long lastRepairNanos = Long.MIN_VALUE;

  BackupRoute(PeerDirectory directory, RoundTripTable roundTrips, Scheduler scheduler) {
    this.directory = directory;
    this.roundTrips = roundTrips;
    this.scheduler = scheduler;
  }

  @Nullable PublicKey findPeer() {
    return source == null ? null : source.peer();
  }

  boolean hasReason(Reason reason) {
    return source != null && source.reason() == reason;
  }

  /** Returns whether there is a backup that has had the time for its handshakes. */
  boolean isSetUp() {
    return source != null
        && scheduler.getMonotonicNanos() - source.startNanos() > POLICY.getRouteSetupNanos();
  }

  /** Returns whether this replica and the link from {@code peer} can take a second copy. */
  boolean hasSpareCapacity(PublicKey peer) {
    return directory.isLocalPeer(peer)
        ? !isShortOfCpu()
        : !roundTrips.isCongested(peer)
            && congestionBackoff.isRetryDue(scheduler.getMonotonicNanos());
  }

  /** The batches then wait in this replica's own queue, which a second copy would lengthen. */
  private boolean isShortOfCpu() {
    return directory.getEventLoopLagNanos() > 0;
  }

  /** Makes {@code peer} the backup and returns true, unless its link lacks the capacity. */
  boolean tryStart(PublicKey peer, Reason reason) {
    if (!hasSpareCapacity(peer)) {
      return false;
    }
    source = new Source(peer, reason, scheduler.getMonotonicNanos());
    return true;
  }

  void endRoute() {
    source = null;
  }

  void endIfCongested() {
    if (source != null && roundTrips.isCongested(source.peer())) {
      source = null;
      congestionBackoff.recordFailure(scheduler.getMonotonicNanos());
    } else if (source != null && directory.isLocalPeer(source.peer()) && isShortOfCpu()) {
      source = null;
    }
  }

  /** Keeps any backup for {@code durationNanos}, however fast the regular route is. */
  void extendRoute(long durationNanos) {
    minEndNanos = Math.max(minEndNanos, scheduler.getMonotonicNanos() + durationNanos);
  }

  void cancelExtension() {
    minEndNanos = Long.MIN_VALUE;
  }

  /**
   * Notes that a fetch was faster than every route. The backup then stays; a local one, if that
   * recurs.
   */
  void recordRepair(PublicKey peer) {
    long nowNanos = scheduler.getMonotonicNanos();
    if (!directory.isLocalPeer(peer)) {
      extendRoute(POLICY.penaltyNanos());
    } else if (nowNanos < lastRepairNanos + POLICY.getShortPenaltyNanos()) {
      extendRoute(POLICY.getShortPenaltyNanos());
    }
    lastRepairNanos = nowNanos;
  }

  void recordTimelyCopy(long height, boolean regular) {
    (regular ? regularScore : backupScore).recordTimely(height);
  }

  void startScoring(long height) {
    backupScore.startWindow(height);
    regularScore.startWindow(height);
  }

  /** Ends or extends the backup, after a scoring period of {@code batchCount} batches. */
  void evaluateRoute(long batchCount) {
    // The first batches of a backlog say nothing about the route's speed.
    if (source == null || source.reason() == Reason.REGION_ABSENT) {
      return;
    }
    if (regularScore.getTimelyCount() >= batchCount * 9 / 10) {
      source = scheduler.getMonotonicNanos() >= minEndNanos ? null : source;
    } else if (isSetUp()) {
      if (regularScore.getTimelyCount() < batchCount / 2) {
        // Otherwise a liar could repeat the delay in every scoring period.
        extendRoute(POLICY.penaltyNanos());
      }
      if (source.reason() == Reason.CUTS_WAIT) {
        // Its copy only has to precede its cut, so it may well be the later one.
        extendRoute(POLICY.getShortPenaltyNanos());
      } else if (backupScore.getTimelyCount() < batchCount / 2) {
        source = null;
      }
    }
  }
}
