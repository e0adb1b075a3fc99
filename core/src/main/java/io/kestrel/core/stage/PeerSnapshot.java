package io.kestrel.core.stage;

import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What ordering knew of the peers and the chains at one moment. It may be of any age, so it selects
 * sources and timeouts, and decides nothing about durability.
 *
 * @param responsivePeers those that are connected and were heard recently
 * @param chains the followed chains, in ascending order of cluster ID
 * @param leader of the own cluster; null while that has no chain
 * @param pacingDelayNanos what a shortage of CPU adds to the batch interval
 * @param eventLoopLagNanos how late a message may be for a shortage of CPU
 * @param isBehindPrunedLog whether a peer claims to have pruned batches that this replica needs
 * @param arePeersAhead whether peers claim to be seconds ahead on any chain
 * @param isOwnChainOverdue whether a certified batch of the own chain has long been unexecuted
 */
public record PeerSnapshot(
    PeerTable table,
    Set<PublicKey> responsivePeers,
    List<ChainSummary> chains,
    @Nullable PublicKey leader,
    long pacingDelayNanos,
    long eventLoopLagNanos,
    boolean isBehindPrunedLog,
    boolean arePeersAhead,
    boolean isOwnChainOverdue) {
  public static final PeerSnapshot EMPTY =
      new PeerSnapshot(PeerTable.EMPTY, Set.of(), List.of(), null, 0, 0, false, false, false);

  /** The configuration that certifies a chain's next batch, and its last certificate's leader. */
  public record ChainSummary(Configuration configuration, PublicKey expectedLeader) {}

  public PeerSnapshot {
    responsivePeers = Set.copyOf(responsivePeers);
    chains = List.copyOf(chains);
  }

  /** Returns the configuration at the tip of a chain, or null if that chain is not followed. */
  public @Nullable Configuration findConfiguration(int clusterId) {
    for (ChainSummary chain : chains) {
      if (chain.configuration().clusterId() == clusterId) {
        return chain.configuration();
      }
    }
    return null;
  }
}
