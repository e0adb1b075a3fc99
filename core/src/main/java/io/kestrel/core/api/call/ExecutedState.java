package io.kestrel.core.api.call;

import io.kestrel.core.admission.WriteAvailability;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.merge.CutExecutor;
import io.kestrel.core.merge.MergeRules;
import io.kestrel.core.proposal.BatchPacer;
import io.kestrel.core.stage.Refusal;
import io.kestrel.core.store.EntryStore;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.TreeHead;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This replica's position in the ledger and in its own chain, as the client protocol reports it.
 */
public final class ExecutedState {
  private final Ledger ledger;
  private final EntryStore store;
  private final ChainStore chains;
  private final CutExecutor executor;
  private final WriteAvailability availability;
  private final BatchPacer pacer;
  private boolean draining;

  public ExecutedState(
      Ledger ledger,
      EntryStore store,
      ChainStore chains,
      CutExecutor executor,
      WriteAvailability availability,
      BatchPacer pacer) {
    this.pacer = pacer;
    this.ledger = ledger;
    this.store = store;
    this.chains = chains;
    this.executor = executor;
    this.availability = availability;
  }

  public int getClusterId() {
    return chains.getOwnClusterId();
  }

  public long getSize() {
    return store.getSize();
  }

  public TreeHead getTreeHead() {
    return store.copyFrontier().getTreeHead();
  }

  public void computeTreeHead(Consumer<TreeHead> callback) {
    store.computeTreeHead(callback);
  }

  /**
   * Returns the executed configuration; null before the cluster is added and once it is retired.
   */
  public @Nullable Configuration findConfiguration() {
    return ledger.getTopology().clusterIds().contains(getClusterId())
        ? ledger.getConfiguration(getClusterId())
        : null;
  }

  public Configuration requireConfiguration() {
    Configuration configuration = findConfiguration();
    if (configuration == null) {
      throw new CallException(
          ErrorCode.NOT_A_VOTER,
          "clusterId=%d is not part of the network at networkEpoch=%d; use another region"
              .formatted(getClusterId(), ledger.getTopology().networkEpoch()));
    }
    return configuration;
  }

  public long getEpoch() {
    Configuration configuration = findConfiguration();
    return configuration == null ? 0 : configuration.epoch();
  }

  public long getChainTimeMillis() {
    return chains.getChainTimeMillis();
  }

  public long getNetworkTimeMillis() {
    return executor.getNetworkTimeMillis();
  }

  public long getCertifiedHeight() {
    return chains.getHeight(getClusterId());
  }

  /** Returns the height up to which the own chain has executed. */
  public long getExecutedHeight() {
    return executor.getExecutedHeight(getClusterId());
  }

  /**
   * Returns the active regions whose unexecuted batches may have a timestamp up to {@code
   * timeMillis}.
   */
  public List<String> listRegionsNotExecutedBeyond(long timeMillis) {
    return ledger.getTopology().clusterIds().stream()
        .filter(clusterId -> getExecutedTimeMillis(clusterId) <= timeMillis)
        .map(clusterId -> ledger.getClusters().get(clusterId).getName())
        .toList();
  }

  private long getExecutedTimeMillis(int clusterId) {
    Chain chain = chains.findChain(clusterId);
    long height = executor.getExecutedHeight(clusterId);
    return chain != null && chain.holdsHeight(height)
        ? chain.getHeader(height).timestampMillis()
        : 0;
  }

  public @Nullable Failure findWriteRefusal() {
    Refusal refusal = availability.findRefusal();
    return refusal == null ? null : Failures.convertRefusal(refusal);
  }

  public void setDraining(boolean isDraining) {
    draining = isDraining;
  }

  public ReplicaState describeReplica() {
    ReplicaState.Builder state =
        ReplicaState.newBuilder()
            .setChainTimeMillis(getChainTimeMillis())
            .setNetworkTimeMillis(getNetworkTimeMillis())
            .setEpoch(getEpoch())
            .setMoveCount(ledger.getMoveCount())
            .setDraining(draining)
            .setBatchIntervalMillis((int) TimeUnit.NANOSECONDS.toMillis(pacer.getIntervalNanos()))
            .setLingerMillis((int) TimeUnit.NANOSECONDS.toMillis(computeLingerNanos()))
            .setExtraDelayMillis(
                (int) TimeUnit.NANOSECONDS.toMillis(availability.getExtraDelayNanos()))
            .setLedgerSize(getSize())
            .setExecutedTimeMillis(getExecutedTimeMillis(getClusterId()))
            .setNetworkEpoch(ledger.getTopology().networkEpoch());
    for (ClusterState cluster : ledger.getClusters()) {
      Configuration configuration = cluster.findConfiguration();
      state.addClusterEpochs(configuration == null ? 0 : configuration.epoch());
    }
    Failure refusal = findWriteRefusal();
    return (refusal == null ? state : state.setWriteRefusal(refusal)).build();
  }

  /**
   * Another region's transfer waits for its own batch and then for a cut. The coordinator's batch
   * is the cut, so its banks can linger for an interval more, and still get their receipts first.
   */
  private long computeLingerNanos() {
    Topology topology = ledger.getTopology();
    boolean coordinatesOthers =
        topology.clusterIds().size() > 1
            && MergeRules.getCoordinatorId(topology, executor.getExecutedCut().term())
                == getClusterId();
    long stretchNanos = pacer.getIntervalNanos() - pacer.getBaseIntervalNanos();
    return pacer.getRequestIntervalNanos() / 2 + (coordinatesOthers ? stretchNanos : 0);
  }
}
