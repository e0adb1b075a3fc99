package io.kestrel.core.replica;

import io.kestrel.core.api.ClientService;
import io.kestrel.core.execution.snapshot.SnapshotCertificate;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.MissingNodeException;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Cancellable;
import java.util.List;

/**
 * Stores a {@link SnapshotCertificate} beside each snapshot, for backups and offline recovery. Used
 * on the replica thread.
 */
final class SnapshotCertifier {
  private final int clusterId;
  private final ClientService api;
  private final ReplicaStorage storage;
  private final Workers workers;
  private Cancellable checkpointWait = () -> {};

  SnapshotCertifier(int clusterId, ClientService api, ReplicaStorage storage, Workers workers) {
    this.clusterId = clusterId;
    this.api = api;
    this.storage = storage;
    this.workers = workers;
  }

  void onSnapshotStored(SnapshotManifest manifest, ExecutionPoint point) {
    checkpointWait.cancel();
    for (ExecutionPoint.ChainPoint chain : point.chains()) {
      if (chain.header().clusterId() == clusterId) {
        long epoch = chain.nextConfiguration().epoch();
        checkpointWait =
            api.awaitCheckpoint(
                manifest.ledgerSize(),
                checkpoint ->
                    workers.submit(
                        Workers.Pool.MAINTENANCE,
                        () -> writeCertificate(manifest, epoch, checkpoint),
                        _ -> {}));
      }
    }
  }

  /** Runs on a worker. Returns false if this replica lacks a node or a proof. */
  private boolean writeCertificate(
      SnapshotManifest manifest, long epoch, Certified<Checkpoint> checkpoint) {
    long proofCount = checkpoint.statement().epoch() - epoch;
    List<ConfigurationProof> proofs =
        storage
            .proofs()
            .read(clusterId, epoch, Math.clamp(proofCount, 0, SnapshotCertificate.MAX_PROOF_COUNT));
    if (proofs.size() != proofCount) {
      return false;
    }
    try {
      MerkleProof consistencyProof =
          manifest.ledgerSize() == 0
              ? MerkleProof.EMPTY
              : MerkleProof.createConsistencyProof(
                  storage.entries(), manifest.ledgerSize(), checkpoint.statement().size());
      storage
          .snapshots()
          .writeCertificate(
              manifest.sequence(), new SnapshotCertificate(checkpoint, proofs, consistencyProof));
      return true;
    } catch (MissingNodeException _) {
      return false;
    }
  }
}
