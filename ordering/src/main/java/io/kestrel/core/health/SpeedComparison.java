package io.kestrel.core.health;

import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether this replica's machine is clearly slower than those of half of the voters, which
 * include a correct one. It compares only what a role's load does not change, or each new leader
 * would find itself slow. See journal/role-placement.md.
 */
final class SpeedComparison {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  /** A machine that loses this share of the window is slower by half. */
  private static final long SLOW_LOST_NANOS = WINDOW_NANOS / 3;

  /** The peers compare themselves with a value that is at most this much too low. */
  private static final long MAX_UNREPORTED_NANOS = SLOW_LOST_NANOS / 4;

  private static final long SLOW_SYNC_RATIO = 2;
  private static final long MIN_SYNC_EXCESS_MICROS = 1_200;

  private record Reading(long timeNanos, long totalLostNanos) {}

  private final PeerReports peers;
  private final Scheduler scheduler;

  /** The oldest one precedes the window, unless the readings have just started. */
  private final Deque<Reading> readings = new ArrayDeque<>();

  private long lostNanos;
  private long reportedLostNanos;

  SpeedComparison(PeerReports peers, Scheduler scheduler) {
    this.peers = peers;
    this.scheduler = scheduler;
  }

  /** Takes the value of {@link HostProbe#lostNanos} at each tick. */
  void recordLostTime(long totalLostNanos) {
    long nowNanos = scheduler.getMonotonicNanos();
    readings.add(new Reading(nowNanos, totalLostNanos));
    Reading oldest = readings.remove();
    while (!readings.isEmpty() && readings.getFirst().timeNanos() <= nowNanos - WINDOW_NANOS) {
      oldest = readings.remove();
    }
    readings.addFirst(oldest);
    lostNanos = Math.min(totalLostNanos - oldest.totalLostNanos(), WINDOW_NANOS);
  }

  boolean isReportDue() {
    return lostNanos - reportedLostNanos > MAX_UNREPORTED_NANOS;
  }

  /** Returns the time lost in the window, for a report that is sent now. */
  long takeLostNanos() {
    reportedLostNanos = lostNanos;
    return lostNanos;
  }

  /** Half of the limit suffices if {@code wasSlow}, so that a machine near it keeps its state. */
  boolean losesMoreTime(boolean wasSlow) {
    long fastNanos = lostNanos - (wasSlow ? SLOW_LOST_NANOS / 2 : SLOW_LOST_NANOS);
    return fastNanos >= 0
        && !peers.isSharedByMajority(
            peer -> peer.getLostNanos(scheduler.getMonotonicNanos()) > fastNanos);
  }

  boolean syncsSlower(long syncMicros) {
    long fastMicros = Math.min(syncMicros / SLOW_SYNC_RATIO, syncMicros - MIN_SYNC_EXCESS_MICROS);
    return !peers.isSharedByMajority(
        peer -> peer.getSyncMicros(scheduler.getMonotonicNanos()) > fastMicros);
  }
}
