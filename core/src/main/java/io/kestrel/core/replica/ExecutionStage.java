package io.kestrel.core.replica;

import io.kestrel.core.chain.LeaderLocator;
import io.kestrel.core.divergence.DivergenceMonitor;
import io.kestrel.core.exchange.BatchExchange;
import io.kestrel.core.execution.CutResultPublisher;
import io.kestrel.core.execution.sync.StateSync;
import io.kestrel.core.replica.MessageDispatcher.Senders;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.CutResultReceiver;
import io.kestrel.core.stage.StageId;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.List;
import java.util.function.LongSupplier;

/** Constructs and connects the parts of {@link StageId#EXECUTION}. */
final class ExecutionStage {
  final StateSync sync;
  final DivergenceMonitor divergence;

  private final ReplicatedState state;
  private final Scheduler scheduler;

  ExecutionStage(
      ReplicaContext context,
      Environment environment,
      ReplicatedState state,
      BatchExchange exchange,
      LeaderLocator leaderLocator,
      LongSupplier pacingDelayNanos,
      Runnable onDiverged) {
    this.state = state;
    this.scheduler = environment.scheduler();
    sync =
        new StateSync(
            context.genesis(),
            context.settings(),
            environment,
            context.storage(),
            state.ledger,
            state.chains,
            state.executor,
            state.directory,
            exchange,
            leaderLocator,
            pacingDelayNanos);
    divergence =
        new DivergenceMonitor(
            context.signing(),
            state.chains,
            state.ledger,
            state.executor,
            state.directory,
            sync,
            context.storage(),
            environment,
            onDiverged);
  }

  /** Binds this stage's ports, and adds its routes. */
  void connect(MessageDispatcher dispatcher, CutResultReceiver ordering) {
    CutResultPublisher publisher =
        new CutResultPublisher(
            state.executor, sync::getIndexCoverage, sync::getHistoryStatus, ordering);
    state.executor.addListener(sync);
    state.executor.addListener(publisher);
    scheduler.schedulePeriodically(Scheduler.TICK_NANOS, publisher::refreshView);
    dispatcher.addRoute(
        StageId.EXECUTION, Topic.STATE_REPORTS, Senders.KNOWN_PEERS, divergence::onMessage);
    for (Topic topic : List.of(Topic.SYNC, Topic.BULK_SYNC)) {
      dispatcher.addRoute(
          StageId.EXECUTION,
          topic,
          Senders.ANYONE,
          (peer, message) -> sync.onMessage(peer, topic, message));
    }
    dispatcher.addConnectionHandler(StageId.EXECUTION, sync::onPeerConnected);
    dispatcher.addDisconnectionHandler(StageId.EXECUTION, sync::onPeerDisconnected);
  }

  void start() {
    sync.start();
    divergence.start();
  }
}
