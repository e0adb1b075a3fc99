package io.kestrel.core.replica;

import io.kestrel.core.execution.snapshot.SnapshotCertificate;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.stage.ExecutionToApi;
import io.kestrel.core.stage.StagePort;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.MissingNodeException;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import java.util.List;

/**
 * Stores a {@link SnapshotCertificate} beside each snapshot, for backups and offline recovery. Used
 * on the execution stage.
 */
final class SnapshotCertifier {
  private final int clusterId;
  private final StagePort<ExecutionToApi> api;
  private final ReplicaStorage storage;
  private final Workers workers;

  SnapshotCertifier(
      int clusterId, StagePort<ExecutionToApi> api, ReplicaStorage storage, Workers workers) {
    this.clusterId = clusterId;
    this.api = api;
    this.storage = storage;
    this.workers = workers;
  }

  void onSnapshotStored(SnapshotManifest manifest, ExecutionPoint point) {

    for (ExecutionPoint.ChainPoint chain : point.chains()) {
      if (chain.header().clusterId() == clusterId) {
        long epoch = chain.nextConfiguration().epoch();
        api.<Certified<Checkpoint>>request(
            (target, reply) -> target.awaitCheckpoint(manifest.ledgerSize(), reply),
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
