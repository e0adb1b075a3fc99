package io.kestrel.core.chain;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.genesis.Topology;
import org.jspecify.annotations.Nullable;

/**
 * The chains' roles in the executed network epoch, for routes and timers. No vote depends on it.
 */
public final class AcceptorChains {
  private final ChainStore chains;
  private final ViewHolder views;

  AcceptorChains(ChainStore chains, ViewHolder views) {
    this.chains = chains;
    this.views = views;
  }

  public Topology getTopology() {
    return views.getLedger().getTopology();
  }

  /** Returns whether {@code header} is a non-acceptor's, in the executed network epoch. */
  public boolean isFromNonAcceptor(BatchHeader header) {
    return header.merge().networkEpoch() == getTopology().networkEpoch()
        && isNonAcceptor(header.clusterId());
  }

  /** Returns whether a cluster is active and no acceptor. */
  public boolean isNonAcceptor(int clusterId) {
    Topology topology = getTopology();
    return !topology.isAcceptor(clusterId) && topology.clusterIds().contains(clusterId);
  }

  /**
   * Returns the term and the accepted cut that this replica follows, or null without an own chain.
   * A non-acceptor's own are constant, so it follows the acceptor with the latest accepted cut.
   */
  public @Nullable MergeFields findCurrentFields() {
    Chain own = chains.findOwnChain();
    if (own == null) {
      return null;
    }
    MergeFields latest = own.getTip().header().merge();
    if (isNonAcceptor(own.getClusterId())) {
      for (int clusterId : getTopology().acceptorIds()) {
        MergeFields fields = chains.getChain(clusterId).getTip().header().merge();
        latest = fields.acceptedCut().isAfter(latest.acceptedCut()) ? fields : latest;
      }
    }
    return latest;
  }
}
