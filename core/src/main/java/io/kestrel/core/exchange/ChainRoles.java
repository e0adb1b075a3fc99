package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.exchange.ExchangeMessage.Content;
import io.kestrel.core.runtime.WideAreaPayloads;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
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
 */
final class ChainRoles {
  private final int clusterId;
  private final int ownClusterId;
  private final ChainStore chains;
  private final PeerDirectory directory;
  private final WarmUpTracker warmUp;
  private final WideAreaPayloads payloads;

  ChainRoles(
      int clusterId,
      ChainStore chains,
      PeerDirectory directory,
      WarmUpTracker warmUp,
      WideAreaPayloads payloads) {
    this.clusterId = clusterId;
    this.ownClusterId = chains.getOwnClusterId();
    this.chains = chains;
    this.directory = directory;
    this.warmUp = warmUp;
    this.payloads = payloads;
  }

  boolean isOwnChain() {
    return clusterId == ownClusterId;
  }

  boolean isVoter() {
    return directory.getVoters(ownClusterId).contains(directory.getIdentityKey());
  }

  /** Returns how many responsive local relays come before {@code replica}; all, if it is none. */
  int computeRank(PublicKey replica) {
    List<PublicKey> voters = directory.getRelays(ownClusterId);
    if (warmUp.isAwaitingReports()) {
      return voters.size();
    }
    int leaderIndex = findAcceptingLeaderIndex(voters);
    int rank = 0;
    // The first pass counts the warm relays, and the second the cold ones.
    for (int step = 0; step < 2 * voters.size(); step++) {
      // Counting down from the end keeps the other chains away from the first leader.
      int index = leaderIndex < 0 ? -1 - clusterId - step : leaderIndex + step;
      PublicKey voter = voters.get(Math.floorMod(index, voters.size()));
      if (warmUp.isCold(voter) == (step >= voters.size())) {
        if (voter.equals(replica)) {
          break;
        }
        rank += directory.isResponsive(voter) ? 1 : 0;
      }
    }
    return rank;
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

  /** Returns the local leader's index in {@code voters} if this is a chain of cuts, or -1. */
  private int findAcceptingLeaderIndex(List<PublicKey> voters) {
    Chain ownChain = chains.findOwnChain();
    return ownChain == null || isOwnChain() || !chains.getChain(clusterId).getTip().header().isCut()
        ? -1
        : voters.indexOf(ownChain.getTip().getExpectedLeader());
  }
}
