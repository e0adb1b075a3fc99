package io.kestrel.core.adapter;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainListener;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.LeaderLocator;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.exchange.BatchExchange;
import io.kestrel.core.proposal.BatchPacer;
import io.kestrel.core.stage.PeerSnapshot;
import io.kestrel.core.stage.PeerTable;
import io.kestrel.core.stage.StagePort;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.Payload;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Sends execution a {@link PeerSnapshot} whenever the peers change, and at each tick at which
 * anything else has. While the port is full it sends none, and a later tick catches up.
 */
public final class PeerPublisher implements ChainListener {
  private final ChainStore chains;
  private final PeerDirectory directory;
  private final BatchExchange exchange;
  private final LeaderLocator leaderLocator;
  private final BatchPacer pacer;
  private final BooleanSupplier isOwnChainOverdue;
  private final StagePort<Consumer<PeerSnapshot>> execution;
  private PeerSnapshot published = PeerSnapshot.EMPTY;
  private boolean isStarted;

  public PeerPublisher(
      ChainStore chains,
      PeerDirectory directory,
      BatchExchange exchange,
      LeaderLocator leaderLocator,
      BatchPacer pacer,
      BooleanSupplier isOwnChainOverdue,
      StagePort<Consumer<PeerSnapshot>> execution) {
    this.chains = chains;
    this.directory = directory;
    this.exchange = exchange;
    this.leaderLocator = leaderLocator;
    this.pacer = pacer;
    this.isOwnChainOverdue = isOwnChainOverdue;
    this.execution = execution;
  }

  /** Sends the first snapshot. Called after the replay of the log, and before execution starts. */
  public void start() {
    isStarted = true;
    publishSnapshot();
  }

  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    publishChangedPeers();
  }

  /** Sends a snapshot unless the last one has the current {@link PeerTable}. */
  public void publishChangedPeers() {
    if (isStarted && !directory.getTable().equals(published.table())) {
      publishSnapshot();
    }
  }

  /** Called at every tick. */
  public void publishSnapshot() {
    if (execution.isFull()) {
      return;
    }
    PeerSnapshot snapshot = createSnapshot();
    if (!snapshot.equals(published)) {
      execution.send(receiver -> receiver.accept(snapshot));
    }
    published = snapshot;
  }

  private PeerSnapshot createSnapshot() {
    PeerTable table = directory.getTable();
    return new PeerSnapshot(
        table,
        table.peers().keySet().stream().filter(directory::isResponsive).collect(Collectors.toSet()),
        chains.getChains().stream()
            .map(
                chain ->
                    new PeerSnapshot.ChainSummary(
                        chain.getConfiguration(), chain.getExpectedLeader()))
            .toList(),
        leaderLocator.findLeader(),
        pacer.getExtraDelayNanos(),
        directory.getEventLoopLagNanos(),
        exchange.isBehindPrunedLog(),
        exchange.isCatchingUp(),
        isOwnChainOverdue.getAsBoolean());
  }
}
