package io.kestrel.core.sync.history;

import io.kestrel.core.store.ConfigurationProofStore;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds out when a replica that has left is no longer needed for its history. Its successors may
 * have skipped entries of which it holds the last copies. Used on the execution stage.
 *
 * <p>A cluster stores a history once f + 1 of its current voters confirm it at the same time. A
 * removed member needs that of its own cluster, and a replica of a retired cluster needs it of a
 * majority of the acceptors of one later network epoch. Each departure needs its own handover.
 *
 * <p>Peers stop serving a cancelled learner, which may therefore never execute its cancellation. So
 * a learner that executes nothing asks the voters whether they still list it.
 */
public final class HistoryHandover {

  /**
   * Peers stop serving a member that is not listed, so its ledger ends soon after its last epoch.
   */
  private static final int RECENT_PROOF_COUNT = 64;

  /** About 5 s of calls of {@link #requestConfirmations}. */
  private static final int STALL_TICK_COUNT = 25;

  private final int ownClusterId;
  private final PublicKey identityKey;
  private final Ledger ledger;
  private final ConfigurationProofStore proofs;
  private final Confirmations confirmations;
  private final RemainingClusters remainingClusters;

  /** Whether the disk has unverified data below the floor, which some region must then confirm. */
  private final BooleanSupplier holdsExpiredData;

  /** Whether the disk has data below the floor that the other regions do not allow it to delete. */
  private final BooleanSupplier awaitsOtherRegions;

  private final Confirmations prefixConfirmations;
  private final LongSupplier executedHeight;

  /** Returns a cluster's newest proved configuration, which may be beyond the end of the ledger. */
  private final IntFunction<Configuration> newestConfigurations;

  /** The ledger size that must be confirmed; 0 until this replica has left. */
  private long requiredSize;

  private int pollIndex;
  private boolean wasMember;
  private boolean complete;
  private long stalledTickCount;

  /** Whether f + 1 voters have released this learner, which its own ledger still lists. */
  private boolean isUnlisted;

  public HistoryHandover(
      int ownClusterId,
      PublicKey identityKey,
      Ledger ledger,
      ConfigurationProofStore proofs,
      Supplier<Confirmations> confirmationsFactory,
      BooleanSupplier holdsExpiredData,
      BooleanSupplier awaitsOtherRegions,
      LongSupplier executedHeight,
      IntFunction<Configuration> newestConfigurations,
      RemainingClusters remainingClusters) {
    this.remainingClusters = remainingClusters;
    this.ownClusterId = ownClusterId;
    this.executedHeight = executedHeight;
    this.identityKey = identityKey;
    this.ledger = ledger;
    this.proofs = proofs;
    this.holdsExpiredData = holdsExpiredData;
    this.awaitsOtherRegions = awaitsOtherRegions;
    confirmations = confirmationsFactory.get();
    prefixConfirmations = confirmationsFactory.get();
    this.newestConfigurations = newestConfigurations;
  }

  /** Returns whether this replica has left, and its successors have confirmed its history since. */
  public boolean isComplete() {
    return isUnlisted
        || (hasLeft() && (complete || getOwnCluster().getStatus() == ClusterStatus.CANCELLED));
  }

  /** Called after each cut, which may drop this replica before its handover, or admit it again. */
  public void recordRole() {
    MemberState member = ledger.findMember(ownClusterId, identityKey);
    wasMember |= member != null;
    stalledTickCount = 0;
    isUnlisted = false;
    if (member != null && member.getRole() != MemberRole.RETIRING) {
      complete = false;
      requiredSize = 0;
      confirmations.clear();
      prefixConfirmations.clear();
    }
  }

  /** A snapshot may be from after this replica's departure, which only configurations then show. */
  public void onRestored() {
    recordRole();
    ClusterState own = ledger.findCluster(ownClusterId);
    if (wasMember || own == null || own.findConfiguration() == null) {
      return;
    }
    long firstEpoch = Math.max(0, own.getConfiguration().epoch() - RECENT_PROOF_COUNT);
    int proofCount = (int) (own.getConfiguration().epoch() - firstEpoch);
    wasMember =
        Stream.concat(
                Stream.ofNullable(own.findFirstConfiguration()),
                proofs.read(ownClusterId, firstEpoch, proofCount).stream()
                    .map(ConfigurationProof::nextConfiguration))
            .anyMatch(configuration -> configuration.findVoter(identityKey) != null);
  }

  public void requestConfirmations() {
    if (++stalledTickCount >= STALL_TICK_COUNT && !isUnlisted && isLearnerOfActiveCluster()) {
      isUnlisted =
          confirmations.pollVoters(
              newestConfigurations.apply(ownClusterId),
              identityKey,
              new SyncRequest.ConfirmUnlisted(executedHeight.getAsLong()));
    }
    if (!hasLeft() || isComplete()) {
      return;
    }
    if (requiredSize == 0) {
      ClusterState own = getOwnCluster();
      requiredSize = own.isListed() ? ledger.getSize() : own.getRetirementPosition() + 1;
    }
    // A former member is an unknown peer to its successors, and may ask only by epoch.
    SyncRequest request =
        getOwnCluster().isListed()
            ? new SyncRequest.ConfirmEpochStored(ledger.getConfiguration(ownClusterId).epoch())
            : new SyncRequest.ConfirmStored(requiredSize);
    listSuccessorIds().stream()
        .flatMap(this::streamVoters)
        .forEach(
            voter -> confirmations.renewConfirmation(voter, request, this::countConfirmations));
    if (needsPrefixConfirmation()) {
      var prefixRequest =
          new SyncRequest.ConfirmStored(getOwnCluster().getHistory().getRetentionFloor());
      streamPrefixHolderIds()
          .flatMap(this::streamPrefixWitnesses)
          .forEach(
              voter ->
                  prefixConfirmations.renewConfirmation(
                      voter, prefixRequest, this::countConfirmations));
    }
    pollNextTopology();
  }

  /** Every non-acceptor may be lost, so another cluster's copy counts only if it is an acceptor. */
  private Stream<Integer> streamPrefixHolderIds() {
    Topology topology = ledger.getTopology();
    return topology.clusterIds().stream()
        .filter(clusterId -> clusterId == ownClusterId || topology.isAcceptor(clusterId));
  }

  /**
   * An archive is read back only for a retiring member of its own cluster, and only by a voter that
   * has executed the removal. Another cluster counts if it stores everything.
   */
  private Stream<PublicKey> streamPrefixWitnesses(int clusterId) {
    boolean storesPrefix =
        ledger.getClusters().get(clusterId).getHistory().getRetentionFloor() == 0;
    boolean isRetiring = ledger.findMember(ownClusterId, identityKey) != null;
    return streamVoters(clusterId)
        .filter(voter -> storesPrefix || (isRetiring && confirmations.hasConfirmed(voter)));
  }

  /** Asks the clusters that store the history, in rotation, whether the acceptors have changed. */
  private void pollNextTopology() {
    List<Integer> witnessIds = listSuccessorIds().stream().filter(this::hasConfirmed).toList();
    if (!getOwnCluster().isListed() && !witnessIds.isEmpty()) {
      remainingClusters.pollTopology(witnessIds.get(Math.floorMod(pollIndex++, witnessIds.size())));
    }
  }

  private void countConfirmations() {
    List<Integer> confirmedIds = listSuccessorIds().stream().filter(this::hasConfirmed).toList();
    complete |=
        (getOwnCluster().isListed()
                ? confirmedIds.contains(ownClusterId)
                : remainingClusters.getTopology().hasMajority(confirmedIds::contains))
            && !(getOwnCluster().isListed() && awaitsOtherRegions.getAsBoolean())
            && (!needsPrefixConfirmation()
                || streamPrefixHolderIds().anyMatch(id -> hasConfirmed(prefixConfirmations, id)));
  }

  /** The confirmations for a retired cluster always cover the successors' archives. */
  private boolean needsPrefixConfirmation() {
    return getOwnCluster().isListed() && holdsExpiredData.getAsBoolean();
  }

  private boolean isLearnerOfActiveCluster() {
    MemberState member = ledger.findMember(ownClusterId, identityKey);
    return member != null
        && member.getRole() == MemberRole.LEARNER
        && getOwnCluster().getStatus() == ClusterStatus.ACTIVE
        && newestConfigurations.apply(ownClusterId).findVoter(identityKey) == null;
  }

  private boolean hasLeft() {
    MemberState member = ledger.findMember(ownClusterId, identityKey);
    return member == null ? wasMember : member.getRole() == MemberRole.RETIRING;
  }

  private List<Integer> listSuccessorIds() {
    return getOwnCluster().isListed() ? List.of(ownClusterId) : remainingClusters.listClusterIds();
  }

  private boolean hasConfirmed(int clusterId) {
    return hasConfirmed(confirmations, clusterId);
  }

  private boolean hasConfirmed(Confirmations received, int clusterId) {
    return streamVoters(clusterId).filter(received::hasConfirmed).count()
        >= newestConfigurations.apply(clusterId).getWeakQuorumSize();
  }

  private ClusterState getOwnCluster() {
    return ledger.getClusters().get(ownClusterId);
  }

  /** Is empty if this replica is a voter again, which the ledger of an old disk does not show. */
  private Stream<PublicKey> streamVoters(int clusterId) {
    Configuration configuration = newestConfigurations.apply(clusterId);
    return configuration.findVoter(identityKey) != null
        ? Stream.empty()
        : configuration.voters().stream().map(Voter::getIdentityKey);
  }
}
