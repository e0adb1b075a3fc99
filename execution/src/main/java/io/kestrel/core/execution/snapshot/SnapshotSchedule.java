package io.kestrel.core.execution.snapshot;

import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.genesis.SnapshotInterval;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the cuts at which snapshots are taken. Its inputs are the executed cuts and the previous
 * snapshot alone, so all replicas choose the same cuts, whichever snapshot they started from.
 */
public final class SnapshotSchedule {
  /** Bounds the log while chain time stands still, as a lying leader can make it. */
  private static final int MAX_CUT_COUNT = 10_000;

  /**
   * A cluster whose imports stand still for this long is absent. No change of leader takes that.
   */
  private static final long MIN_ABSENCE_MILLIS = 2_000;

  /**
   * Below this part of the interval's entries, executing the log is faster than installing a
   * snapshot.
   */
  private static final int MIN_SKIPPED_DIVISOR = 16;

  /** The cut timestamp and the ledger size of a moment in the execution. */
  private record Progress(long timestampMillis, long ledgerSize) {}

  /**
   * For each cluster, when an executed batch last advanced its imports, since the last snapshot.
   */
  private final Map<Integer, Progress> progressByClusterId = new HashMap<>();

  private final List<Integer> advancingClusterIds = new ArrayList<>();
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
  private boolean forReturningCluster;
  private long nanosPerEntry;

  public SnapshotSchedule(SnapshotInterval interval, Ledger ledger, int ownClusterId) {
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

  /** Returns whether a peer may wait for this replica's copy of the last snapshot. */
  boolean isAwaited() {
    return awaited;
  }

  boolean isForReturningCluster() {
    return forReturningCluster;
  }

  /**
   * Returns the fewest entries that a replica skips by a snapshot while the log would serve too.
   */
  long getMinSkippedEntryCount() {
    return Math.ceilDiv(interval.entryCount(), MIN_SKIPPED_DIVISOR);
  }

  /** Notes that a batch of the current cut imports more than its parent, or is a non-acceptor's. */
  public void recordAdvance(int clusterId) {
    advancingClusterIds.add(clusterId);
  }

  /** Returns the sequence of the last snapshot that execution has passed; 0 before the first. */
  public long getSequence() {
    return sequence;
  }

  /** Continues after a snapshot, whose state the ledger holds. */
  void resetTo(long snapshotSequence, long snapshotTimestampMillis, long snapshotLedgerSize) {
    sequence = snapshotSequence;
    timestampMillis = snapshotTimestampMillis;
    ledgerSize = snapshotLedgerSize;
    cutCount = 0;
    progressByClusterId.clear();
    recordMembers();
  }

  /**
   * Counts an executed cut, and returns whether it has a snapshot, numbered {@link #getSequence}.
   */
  boolean recordCut(long cutTimestampMillis, long cutLedgerSize, boolean endsNetworkEpoch) {
    cutCount++;
    int previousServedCount = servedMemberCount;
    boolean hasReturn = recordProgress(new Progress(cutTimestampMillis, cutLedgerSize));
    boolean due =
        recordMemberAdmission()
            || endsNetworkEpoch
            || hasReturn
            || cutTimestampMillis / interval.durationMillis()
                != timestampMillis / interval.durationMillis()
            || cutLedgerSize - ledgerSize >= interval.entryCount()
            || cutCount >= MAX_CUT_COUNT;
    if (due) {
      nanosPerEntry =
          TimeUnit.MILLISECONDS.toNanos(
                  Math.clamp(cutTimestampMillis - timestampMillis, 0, interval.durationMillis()))
              / Math.max(1, cutLedgerSize - ledgerSize);
      forReturningCluster = hasReturn;
      awaited = hasReturn || endsNetworkEpoch || servedMemberCount > previousServedCount;
      resetTo(sequence + 1, cutTimestampMillis, cutLedgerSize);
    }
    return due;
  }

  /** Returns whether a cluster that advances in this cut has missed enough to need a snapshot. */
  private boolean recordProgress(Progress current) {
    boolean hasReturn = false;
    for (int clusterId : advancingClusterIds) {
      Progress previous =
          Objects.requireNonNullElseGet(
              progressByClusterId.put(clusterId, current),
              () -> new Progress(timestampMillis, ledgerSize));
      hasReturn |=
          current.timestampMillis() - previous.timestampMillis() >= MIN_ABSENCE_MILLIS
              && current.ledgerSize() - previous.ledgerSize() >= getMinSkippedEntryCount();
    }
    advancingClusterIds.clear();
    return hasReturn;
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
