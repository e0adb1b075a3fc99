package io.kestrel.core.divergence;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.store.SnapshotStore;
import io.kestrel.core.sync.index.IndexState;
import io.kestrel.protocol.batch.CutId;
import org.jspecify.annotations.Nullable;

/**
 * The change to derived state that lies between the stop of a replica and its next start in the
 * same process. It leaves the log, with the views, locks and batches, and the epoch keys as they
 * are. A crash at any step leaves a data directory whose divergence is detected again.
 */
public final class Repair {
  /** The peers' reports, so that a re-execution with the same wrong result never answers. */
  final ReportTally tally;

  /** The executed cut at the time of the dispute; null if the repair ends the dispute. */
  final @Nullable CutId disputedCut;

  private final long certifiedSequence;
  private final byte @Nullable [] peerSnapshot;

  /**
   * Describes a repair.
   *
   * @param certifiedSequence the newest own snapshot that stays; 0 for none
   * @param peerSnapshot the snapshot to adopt, of an executed cut; null to execute again
   */
  Repair(
      ReportTally tally,
      @Nullable CutId disputedCut,
      long certifiedSequence,
      byte @Nullable [] peerSnapshot) {
    this.tally = tally;
    this.disputedCut = disputedCut;
    this.certifiedSequence = certifiedSequence;
    this.peerSnapshot = peerSnapshot;
  }

  /**
   * Changes {@code storage}, which is newly opened, so that no cache outlives the repair. Blocks.
   */
  void applyTo(ReplicaStorage storage) {
    SnapshotStore snapshots = storage.snapshots();
    if (peerSnapshot == null) {
      // The entry store replaces a file only when the execution produces other bytes for it.
      snapshots.quarantineSnapshots(sequence -> sequence > certifiedSequence);
      return;
    }
    Snapshot adopted = Snapshot.fromBytes(peerSnapshot);
    byte[] certified = certifiedSequence == 0 ? null : snapshots.read(certifiedSequence);
    long certifiedSize = certified == null ? 0 : Snapshot.fromBytes(certified).frontier().getSize();
    long verifiedSize = storage.entries().quarantineUnverified(adopted.frontier(), certifiedSize);
    IndexState.truncateIndex(storage.idIndex(), verifiedSize);
    long adoptedSequence = adopted.sequence();
    snapshots.write(adoptedSequence, peerSnapshot);
    snapshots.quarantineSnapshots(
        sequence -> sequence > certifiedSequence && sequence != adoptedSequence);
  }
}
