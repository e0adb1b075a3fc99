package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.exchange.ExchangeMessage.Content;
import io.kestrel.core.runtime.ExpiringSet;
import io.kestrel.core.runtime.TimingPolicy;
import io.kestrel.core.runtime.WideAreaPayloads;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This replica's duty for one chain. The responsive voters of a cluster are ranked for each remote
 * chain: the first receives its batches and spreads them, the second is its standby, and the other
 * ranks up to f watch other senders' heights. Replicas may briefly disagree on ranks, which costs a
 * second copy or a fetch.
 *
 * <p>The coordinator's chain is ranked from the local leader, which accepts each cut in a proposal.
 * It so learns of the cut without a local message, and spreads it in the same write as the
 * proposal.
 *
 * <p>The other chains share few relays, since a relay spreads all its chains in one write. The
 * preferred coordinator queues no batch, so it uses every voter.
 *
 * <p>A change of coordinator moves two relays, and each move sends batches twice. On a full link
 * that would delay the new coordinator until it is replaced too, so there a relay <em>pins</em> its
 * ranking.
 */
final class ChainRoles {
  /** A relay of this many peers sends about as many copies of the network's batches. */
  private static final int PEERS_PER_RELAY = 6;

  private final int clusterId;
  private final int ownClusterId;
  private final ChainStore chains;
  private final PeerDirectory directory;
  private final WarmUpTracker warmUp;
  private final WideAreaPayloads payloads;
  private final ExpiringSet<PublicKey> withholdingPeers;
  private final ExpiringSet<PublicKey> pinningReplicas;
  private @Nullable PublicKey relayingLeader;

  ChainRoles(int clusterId, ExchangeContext context) {
    Scheduler scheduler = context.environment().scheduler();
    this.clusterId = clusterId;
    this.chains = context.chains();
    this.ownClusterId = chains.getOwnClusterId();
    this.directory = context.directory();
    this.warmUp = context.warmUp();
    this.payloads = context.payloads();
    this.withholdingPeers = new ExpiringSet<>(scheduler, TimingPolicy.DEFAULT.penaltyNanos());
    this.pinningReplicas = new ExpiringSet<>(scheduler, TimingPolicy.DEFAULT.leaseNanos());
  }

  boolean isWarmingUp() {
    return warmUp.isAwaitingReports() || warmUp.isDeprioritized(directory.getIdentityKey());
  }

  boolean isOwnChain() {
    return clusterId == ownClusterId;
  }

  boolean isVoter() {
    return directory.getVoters(ownClusterId).contains(directory.getIdentityKey());
  }

  /** Returns how many responsive local relays come before {@code replica}; all, if it is none. */
  int computeRank(PublicKey replica) {
    if (warmUp.isAwaitingReports()) {
      return directory.getRelays(ownClusterId).size();
    }
    int rank = 0;
    for (PublicKey voter : listCandidates()) {
      if (voter.equals(replica)) {
        break;
      }
      rank += isAvailable(voter) ? 1 : 0;
    }
    return rank;
  }

  /** Returns the local replica of rank 0, or null if no voter responds. */
  @Nullable PublicKey findRelay() {
    return listCandidates().stream().filter(this::isAvailable).findFirst().orElse(null);
  }

  /** Takes the rank of {@code localPeer}, which claimed batches and did not deliver them. */
  void recordWithholding(PublicKey localPeer) {
    withholdingPeers.add(localPeer);
  }

  private boolean isAvailable(PublicKey voter) {
    return directory.isResponsive(voter) && !withholdingPeers.contains(voter);
  }

  /** Returns the local voters that may relay the chain, in the order of their ranks. */
  private List<PublicKey> listCandidates() {
    List<PublicKey> voters = directory.getRelays(ownClusterId);
    int leaderIndex = findRelayingLeaderIndex(voters);
    List<PublicKey> candidates = new ArrayList<>(voters.size());
    int warmCount = 0;
    for (int step = 0; step < voters.size(); step++) {
      int index = leaderIndex < 0 ? getFirstIndex(voters) - step : leaderIndex + step;
      PublicKey voter = voters.get(Math.floorMod(index, voters.size()));
      candidates.add(warmUp.isDeprioritized(voter) ? step : warmCount++, voter);
    }
    return candidates;
  }

  /** Counting down from the end keeps the other chains away from the first leader. */
  private int getFirstIndex(List<PublicKey> voters) {
    int relayCount =
        directory.isPreferredCoordinator()
            ? voters.size()
            : Math.max(1, Math.ceilDiv(voters.size() - 1, PEERS_PER_RELAY));
    return voters.size() - 1 - clusterId % relayCount;
  }

  void recordPin(PublicKey localReplica) {
    pinningReplicas.add(localReplica);
  }

  /** Returns whether a local replica reports that the chain's link lacks spare capacity. */
  boolean isPinned() {
    return !pinningReplicas.getElements().isEmpty();
  }

  /** Returns what this replica, which has {@code rank}, subscribes to. */
  Content selectContent(int rank) {
    if (isOwnChain()) {
      return isVoter() ? Content.NOTHING : Content.BATCHES;
    }
    if (rank > getWatcherCount()) {
      return Content.NOTHING;
    }
    if (rank == 0 || payloads == WideAreaPayloads.REDUNDANT_COPIES) {
      return Content.BATCHES;
    }
    return rank == 1 ? Content.STANDBY : Content.HEIGHTS;
  }

  int getWatcherCount() {
    return Configuration.computeFaultTolerance(directory.getVoters(ownClusterId).size());
  }

  /** Returns a voter of {@code senderClusterId}; different local replicas get different ones. */
  @Nullable PublicKey selectSender(int senderClusterId, int attempt) {
    return selectSender(directory.getRelays(senderClusterId), attempt);
  }

  /** Returns one of {@code senders}, or null if there is none. */
  @Nullable PublicKey selectSender(List<PublicKey> senders, int attempt) {
    int ownIndex = directory.getVoters(ownClusterId).indexOf(directory.getIdentityKey());
    return senders.isEmpty()
        ? null
        : senders.get(Math.floorMod(ownIndex + ownClusterId + attempt, senders.size()));
  }

  /** Returns the local leader's index in {@code voters} if the ranking starts there, or -1. */
  private int findRelayingLeaderIndex(List<PublicKey> voters) {
    if (relayingLeader != null && pinningReplicas.contains(relayingLeader)) {
      // A pin also outlasts a change of the local leader.
      return voters.indexOf(relayingLeader);
    }
    Chain ownChain = chains.findOwnChain();
    int leaderIndex =
        ownChain == null || isOwnChain()
            ? -1
            : voters.indexOf(ownChain.getTip().getExpectedLeader());
    if (leaderIndex < 0) {
      return -1;
    }
    boolean leaderPins = pinningReplicas.contains(voters.get(leaderIndex));
    boolean otherPins = pinningReplicas.contains(voters.get(getFirstIndex(voters)));
    boolean leaderRelays =
        leaderPins == otherPins ? chains.getChain(clusterId).getTip().header().isCut() : leaderPins;
    relayingLeader = leaderRelays ? voters.get(leaderIndex) : null;
    return leaderRelays ? leaderIndex : -1;
  }
}
