package io.kestrel.core.replica;

import io.kestrel.core.execution.sync.StateSync;
import io.kestrel.core.execution.sync.SyncStatus;
import io.kestrel.core.membership.TransferProgress;
import io.kestrel.core.sync.request.KnownPeers;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Derives the {@link TransferProgress} from state transfer. Used on the execution stage. */
final class TransferProgressTracker {
  private final StateSync sync;
  private final Ledger ledger;
  private final KnownPeers peers;
  private @Nullable SyncStatus previousStatus;
  private long stepCount;

  TransferProgressTracker(StateSync sync, Ledger ledger, KnownPeers peers) {
    this.sync = sync;
    this.ledger = ledger;
    this.peers = peers;
  }

  TransferProgress sampleProgress(SyncStatus status) {
    if (hasBackfillAdvanced(status)) {
      stepCount++;
    }
    previousStatus = status;
    return new TransferProgress(status.fetchingSnapshot(), stepCount, listHandedOverKeys());
  }

  private boolean hasBackfillAdvanced(SyncStatus status) {
    SyncStatus previous = previousStatus;
    return previous != null
        && (status.backfilledBytes() > previous.backfilledBytes()
            || status.missingEntryCount() < previous.missingEntryCount()
            || status.unindexedEntryCount() < previous.unindexedEntryCount());
  }

  /** Asks the voters only about silent members: one that responds reports its own handover. */
  private List<PublicKey> listHandedOverKeys() {
    ClusterState cluster = ledger.findCluster(peers.getOwnClusterId());
    if (cluster == null
        || cluster.getRotation().findPolicy() == null
        || cluster.getConfiguration().findVoter(peers.getIdentityKey()) == null) {
      return List.of();
    }
    return cluster.getMembers().stream()
        .filter(
            member ->
                member.getRole() == MemberRole.RETIRING
                    && !peers.isResponsive(member.getIdentityKey())
                    && sync.confirmClusterHistory(member.getName()))
        .map(MemberState::getIdentityKey)
        .toList();
  }
}
