package io.kestrel.core.sync;

import io.kestrel.core.ledger.Ledger;
import io.kestrel.protocol.genesis.SnapshotInterval;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the cuts at which snapshots are taken. Its inputs are the executed cuts and the previous
 * snapshot alone, so all replicas choose the same cuts, whichever snapshot they started from.
 */
final class SnapshotSchedule {
  /** Bounds the log while chain time stands still, as a lying leader can make it. */
  private static final int MAX_CUT_COUNT = 10_000;

  private final SnapshotInterval interval;
  private final Ledger ledger;
  private final int ownClusterId;
  private long sequence;
  private long timestampMillis;
  private long ledgerSize;
  private int cutCount;
  private long membershipVersion;
  private int memberCount;
  private int servedMemberCount;
  private boolean awaited;
  private long nanosPerEntry;

  SnapshotSchedule(SnapshotInterval interval, Ledger ledger, int ownClusterId) {
    this.interval = interval;
    this.ledger = ledger;
    this.ownClusterId = ownClusterId;
    recordMembers();
  }

  long getDurationNanos() {
    return TimeUnit.MILLISECONDS.toNanos(interval.durationMillis());
  }

  /** Returns the mean time between the entries that the last snapshot added. */
  long getNanosPerEntry() {
    return nanosPerEntry;
  }

  /** Returns whether a joiner may wait for this replica's copy of the last snapshot. */
  boolean isAwaited() {
    return awaited;
  }

  /** Returns the sequence of the last snapshot that execution has passed; 0 before the first. */
  long getSequence() {
    return sequence;
  }

  /** Continues after a snapshot, whose state the ledger holds. */
  void resetTo(long snapshotSequence, long snapshotTimestampMillis, long snapshotLedgerSize) {
    sequence = snapshotSequence;
    timestampMillis = snapshotTimestampMillis;
    ledgerSize = snapshotLedgerSize;
    cutCount = 0;
    recordMembers();
  }

  /**
   * Counts an executed cut, and returns whether it has a snapshot, numbered {@link #getSequence}.
   */
  boolean recordCut(long cutTimestampMillis, long cutLedgerSize, boolean endsNetworkEpoch) {
    cutCount++;
    int previousServedCount = servedMemberCount;
    boolean due =
        recordMemberAdmission()
            || endsNetworkEpoch
            || cutTimestampMillis / interval.durationMillis()
                != timestampMillis / interval.durationMillis()
            || cutLedgerSize - ledgerSize >= interval.entryCount()
            || cutCount >= MAX_CUT_COUNT;
    if (due) {
      nanosPerEntry =
          TimeUnit.MILLISECONDS.toNanos(
                  Math.clamp(cutTimestampMillis - timestampMillis, 0, interval.durationMillis()))
              / Math.max(1, cutLedgerSize - ledgerSize);
      awaited = endsNetworkEpoch || servedMemberCount > previousServedCount;
      resetTo(sequence + 1, cutTimestampMillis, cutLedgerSize);
    }
    return due;
  }

  /** A joiner starts from the snapshot that admits it, so it has almost no log to execute. */
  private boolean recordMemberAdmission() {
    if (membershipVersion == ledger.getMembershipVersion()) {
      return false;
    }
    int previousCount = memberCount;
    recordMembers();
    return memberCount > previousCount;
  }

  /** This replica serves the joiners of its own cluster, and of clusters that have not started. */
  private void recordMembers() {
    membershipVersion = ledger.getMembershipVersion();
    memberCount = 0;
    servedMemberCount = 0;
    for (int clusterId : ledger.listClusterIds()) {
      int count = ledger.listMembers(clusterId).size();
      memberCount += count;
      if (clusterId == ownClusterId || !ledger.getTopology().clusterIds().contains(clusterId)) {
        servedMemberCount += count;
      }
    }
  }
}
