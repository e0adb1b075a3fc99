package io.kestrel.core.archive;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.request.KnownPeers;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.core.sync.trust.OfferSigner;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.MemberState;
import io.kestrel.ledger.RegionHistory;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts of a replica that the classes of this package share. */
public record ArchiveContext(
    OfferSigner signer,
    ReplicaStorage storage,
    KnownPeers directory,
    SyncClient client,
    Environment environment) {
  /** Called on the execution stage. */
  RegionHistory getHistory() {
    ClusterState cluster = signer.ledger().findCluster(signer.clusterId());
    return cluster == null ? RegionHistory.INITIAL : cluster.getHistory();
  }

  /**
   * Returns null unless this replica is a voter of an active cluster. Called on the execution
   * stage.
   */
  @Nullable Configuration findConfiguration() {
    ClusterState cluster = signer.ledger().findCluster(signer.clusterId());
    return cluster != null
            && cluster.getStatus() == ClusterStatus.ACTIVE
            && cluster.getConfiguration().findVoter(signer.identityKey()) != null
        ? cluster.getConfiguration()
        : null;
  }

  /** Returns whether a voter of the own cluster responds, and has reported itself complete. */
  boolean isAvailableVoter(PublicKey key) {
    MemberState member = signer.ledger().findMember(signer.clusterId(), key);
    return member != null && member.isComplete() && directory.isResponsive(key);
  }

  boolean hasStatus(ClusterStatus status) {
    ClusterState cluster = signer.ledger().findCluster(signer.clusterId());
    return cluster != null && cluster.getStatus() == status;
  }

  long getNowNanos() {
    return environment.scheduler().getMonotonicNanos();
  }

  int getSegmentLevel() {
    return Integer.numberOfTrailingZeros(storage.entries().getSegmentEntryCount());
  }

  PositionRange getSegmentRange(long position) {
    long start = position >>> getSegmentLevel() << getSegmentLevel();
    return new PositionRange(start, start + (1L << getSegmentLevel()));
  }

  /** Returns the tree of a size that is a segment boundary. Blocks. */
  TreeHead loadTreeHead(long size) {
    return MerkleFrontier.load(storage.entries(), size).getTreeHead();
  }

  /** Runs {@code task} on a worker. A failure of the archive does not stop the replica. */
  <T> void submitTask(Workers.Pool pool, Supplier<T> task, Consumer<ArchiveOutcome<T>> onOutcome) {
    environment.workers().submit(pool, () -> ArchiveOutcome.runTask(task), onOutcome);
  }
}
