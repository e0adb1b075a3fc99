package io.kestrel.core.exchange;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells from local statuses which replicas lag seconds behind their cluster. Such a replica fetches
 * batches at its own pace. Those that are pushed to it arrive above a gap, where each would cost a
 * certificate check, so a replica that lacks CPU time would fall further behind.
 */
final class LagTracker {
  private final ChainStore chains;
  private final PeerDirectory directory;
  private final Set<PublicKey> peersAhead = new HashSet<>();
  private final Set<PublicKey> peersBehind = new HashSet<>();

  LagTracker(ChainStore chains, PeerDirectory directory) {
    this.chains = chains;
    this.directory = directory;
  }

  /** A replica lags if it lacks more than {@code maxCountPerChain} batches of the mean chain. */
  void recordHeights(PublicKey localPeer, ChainHeights heights, int maxCountPerChain) {
    long leadBatchCount = 0;
    for (int index = 0; index < heights.getCount(); index++) {
      long ownHeight = chains.getHeight(heights.getClusterIdAt(index));
      leadBatchCount += ownHeight < 0 ? 0 : heights.getHeightAt(index) - ownHeight;
    }
    long maxLagBatchCount = (long) heights.getCount() * maxCountPerChain;
    peersAhead.remove(localPeer);
    peersBehind.remove(localPeer);
    if (leadBatchCount > maxLagBatchCount) {
      peersAhead.add(localPeer);
    } else if (leadBatchCount < -maxLagBatchCount) {
      peersBehind.add(localPeer);
    }
  }

  /**
   * Returns whether f + 1 responsive voters, and so a correct one, are far ahead of this replica.
   */
  boolean isLagging() {
    if (peersAhead.isEmpty()) {
      return false;
    }
    List<PublicKey> voters = directory.getVoters(chains.getOwnClusterId());
    return voters.stream().filter(peersAhead::contains).filter(directory::isResponsive).count()
        > Configuration.computeFaultTolerance(voters.size());
  }

  boolean isPeerLagging(PublicKey localPeer) {
    return peersBehind.contains(localPeer);
  }

  void forgetUnknownPeers() {
    peersAhead.removeIf(peer -> !directory.isLocalPeer(peer));
    peersBehind.removeIf(peer -> !directory.isLocalPeer(peer));
  }
}
