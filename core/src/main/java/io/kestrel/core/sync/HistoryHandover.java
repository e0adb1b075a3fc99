package io.kestrel.core.sync;

import io.kestrel.core.ledger.ClusterState;
import io.kestrel.core.ledger.ClusterStatus;
import io.kestrel.core.ledger.Ledger;
import io.kestrel.core.ledger.MemberRole;
import io.kestrel.core.ledger.MemberState;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Voter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Finds out when a replica that has left is no longer needed for its history. Its successors may
 * have jumped over entries of which it holds the last copies. Used on the replica thread.
 *
 * <p>A cluster stores a history once f + 1 of its voters confirm it. A removed voter needs that of
 * its own cluster, and a replica of a retired cluster needs it of a majority of the others.
 */
final class HistoryHandover {
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final int ownClusterId;
  private final PublicKey identityKey;
  private final Ledger ledger;
  private final SyncClient client;
  private final Set<PublicKey> pendingVoters = new HashSet<>();
  private final Set<PublicKey> confirmedVoters = new HashSet<>();

  /** The ledger size that must be confirmed; 0 until this replica has left. */
  private long requiredSize;

  private boolean wasVoter;
  private boolean complete;

  HistoryHandover(int ownClusterId, PublicKey identityKey, Ledger ledger, SyncClient client) {
    this.ownClusterId = ownClusterId;
    this.identityKey = identityKey;
    this.ledger = ledger;
    this.client = client;
  }

  /** Returns whether this replica has left, and its successors have yet to confirm its history. */
  boolean isPending() {
    return !complete && !listSuccessorIds().isEmpty();
  }

  /** Called after each change of the ledger, which may drop this replica before its handover. */
  void recordRole() {
    if (!wasVoter) {
      MemberState member = ledger.findMember(ownClusterId, identityKey);
      wasVoter = member != null && member.getRole() != MemberRole.LEARNER;
    }
  }

  void requestConfirmations() {
    if (!isPending()) {
      return;
    }
    if (requiredSize == 0) {
      ClusterState own = ledger.getClusters().get(ownClusterId);
      requiredSize = own.isListed() ? ledger.getSize() : own.getRetirementPosition() + 1;
    }
    listSuccessorIds().stream()
        .flatMap(this::streamVoters)
        .filter(voter -> !confirmedVoters.contains(voter) && !pendingVoters.contains(voter))
        .forEach(this::requestConfirmation);
  }

  private void requestConfirmation(PublicKey voter) {
    pendingVoters.add(voter);
    client.sendRequest(
        voter,
        Topic.SYNC,
        isDropped()
            ? new SyncRequest.ConfirmEpochStored(ledger.getConfiguration(ownClusterId).epoch())
            : new SyncRequest.ConfirmStored(requiredSize),
        REQUEST_TIMEOUT_NANOS,
        response -> response.requireType(SyncResponse.Stored.class),
        outcome -> {
          pendingVoters.remove(voter);
          if (outcome instanceof RequestOutcome.Verified) {
            confirmedVoters.add(voter);
            List<Integer> successorIds = listSuccessorIds();
            complete |=
                successorIds.stream().filter(this::hasConfirmed).count() > successorIds.size() / 2;
          }
        });
  }

  /** A former voter that its cluster no longer lists is an unknown peer to its successors. */
  private boolean isDropped() {
    return wasVoter
        && ledger.findMember(ownClusterId, identityKey) == null
        && ledger.getClusters().get(ownClusterId).isListed();
  }

  private List<Integer> listSuccessorIds() {
    if (isDropped()) {
      return List.of(ownClusterId);
    }
    MemberState member = ledger.findMember(ownClusterId, identityKey);
    if (member != null) {
      return member.getRole() == MemberRole.RETIRING ? List.of(ownClusterId) : List.of();
    }
    ClusterState own = ledger.findCluster(ownClusterId);
    return own != null && own.getStatus() == ClusterStatus.RETIRED
        ? ledger.getTopology().clusterIds()
        : List.of();
  }

  private boolean hasConfirmed(int clusterId) {
    return streamVoters(clusterId).filter(confirmedVoters::contains).count()
        >= ledger.getConfiguration(clusterId).getWeakQuorumSize();
  }

  private Stream<PublicKey> streamVoters(int clusterId) {
    return ledger.getConfiguration(clusterId).voters().stream().map(Voter::getIdentityKey);
  }
}
