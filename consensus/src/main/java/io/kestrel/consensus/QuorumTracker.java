package io.kestrel.consensus;

import io.kestrel.consensus.message.ViewStatus;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.function.IntPredicate;

/** Tracks whether a quorum of one epoch's voters responds, and how fast its disks are. */
final class QuorumTracker {
  private final Configuration configuration;
  private final IntPredicate isPeerReachable;
  private final Scheduler scheduler;
  private final long[] reportedSyncNanos;
  private final long[] reportExpiryNanos;

  /** The peers that could vote in {@link #firstCountedView} or later, so they also receive. */
  private final BitSet respondingPeers = new BitSet();

  /** The voters that were not in the last responding quorum. */
  private final BitSet absentVoters = new BitSet();

  private long firstCountedView;

  /** Creates a tracker. {@code isPeerReachable} takes a voter index, and is false for the own. */
  QuorumTracker(Configuration configuration, IntPredicate isPeerReachable, Scheduler scheduler) {
    this.configuration = configuration;
    this.isPeerReachable = isPeerReachable;
    this.scheduler = scheduler;
    this.reportedSyncNanos = new long[configuration.voters().size()];
    this.reportExpiryNanos = new long[configuration.voters().size()];
    Arrays.fill(reportExpiryNanos, Long.MIN_VALUE);
  }

  /** Records a status of this epoch, and returns whether its sender was absent until now. */
  boolean recordStatus(int senderIndex, ViewStatus status, long lifetimeNanos) {
    reportedSyncNanos[senderIndex] = status.syncNanos();
    reportExpiryNanos[senderIndex] = scheduler.getMonotonicNanos() + lifetimeNanos;
    if (status.syncNanos() == ViewStatus.UNAVAILABLE || status.round().view() < firstCountedView) {
      return false;
    }
    respondingPeers.set(senderIndex);
    boolean wasAbsent = absentVoters.get(senderIndex);
    absentVoters.clear(senderIndex);
    return wasAbsent;
  }

  /** Returns whether a quorum has responded, and if so counts anew from {@code nextView}. */
  boolean takeRespondingQuorum(long nextView) {
    if (respondingPeers.cardinality() + 1 < configuration.getQuorumSize()) {
      return false;
    }
    absentVoters.set(0, reportedSyncNanos.length);
    absentVoters.andNot(respondingPeers);
    respondingPeers.clear();
    firstCountedView = nextView;
    return true;
  }

  /**
   * Returns the sync time of the slowest voter in the fastest available quorum, or nothing without
   * one. While the correct voters are a quorum, no liar can raise it above all of theirs.
   */
  OptionalLong findQuorumSyncNanos(long ownSyncNanos) {
    long nowNanos = scheduler.getMonotonicNanos();
    long[] availableSyncNanos = new long[reportedSyncNanos.length + 1];
    int availableCount = 0;
    if (ownSyncNanos != ViewStatus.UNAVAILABLE) {
      availableSyncNanos[availableCount++] = ownSyncNanos;
    }
    for (int index = 0; index < reportedSyncNanos.length; index++) {
      // A voter that is not stalled sends no status, and counts as fast.
      long syncNanos = nowNanos < reportExpiryNanos[index] ? reportedSyncNanos[index] : 0;
      if (syncNanos != ViewStatus.UNAVAILABLE && isPeerReachable.test(index)) {
        availableSyncNanos[availableCount++] = syncNanos;
      }
    }
    Arrays.sort(availableSyncNanos, 0, availableCount);
    return availableCount < configuration.getQuorumSize()
        ? OptionalLong.empty()
        : OptionalLong.of(availableSyncNanos[configuration.getQuorumSize() - 1]);
  }
}
