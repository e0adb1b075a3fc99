package io.kestrel.core.replica;

import io.kestrel.core.adapter.PeerControlAdapter;
import io.kestrel.core.adapter.PeerPublisher;
import io.kestrel.core.divergence.DivergenceMonitor;
import io.kestrel.core.execution.CutResultPublisher;
import io.kestrel.core.execution.sync.StateSync;
import io.kestrel.core.proposal.LocalAgreement;
import io.kestrel.core.replica.MessageDispatcher.Senders;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.GatedNetwork;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.CutResultReceiver;
import io.kestrel.core.stage.PeerControl;
import io.kestrel.core.stage.PeerSnapshot;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StageLinks;
import io.kestrel.core.stage.StagePort;
import io.kestrel.core.sync.request.KnownPeers;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.List;
import java.util.function.Consumer;

/** Constructs and connects the parts of {@link StageId#EXECUTION}. */
final class ExecutionStage {
  /** Execution needs only the newest snapshot, so few may wait. */
  private static final int MAX_PENDING_SNAPSHOT_COUNT = 16;

  final StateSync sync;
  final DivergenceMonitor divergence;

  private final ReplicatedState state;
  private final Scheduler scheduler;
  private final KnownPeers peers;
  private final StagePort<PeerControl> peerControl;
  private final StagePort<Consumer<PeerSnapshot>> peerSnapshots;

  ExecutionStage(
      ReplicaContext context, Environment environment, ReplicatedState state, Runnable onDiverged) {

    this.state = state;
    this.scheduler = environment.scheduler();
    StageLinks links = context.links();
    peerControl =
        links.createPort("peer_control", StageId.EXECUTION, StageId.ORDERING, Long.MAX_VALUE);
    peerSnapshots =
        links.createPort(
            "peer_snapshots", StageId.ORDERING, StageId.EXECUTION, MAX_PENDING_SNAPSHOT_COUNT);
    peers =
        new KnownPeers(
            context.settings().clusterId(),
            state.directory.getIdentityKey(),
            state.ledger,
            peerControl);
    peerSnapshots.bind(peers::setSnapshot);
    sync =
        new StateSync(
            context.genesis(),
            context.settings(),
            environment,
            context.storage(),
            state.ledger,
            state.chains,
            state.executor,
            peers);
    divergence =
        new DivergenceMonitor(
            context.signing(),
            state.ledger,
            state.executor,
            peers,
            sync,
            context.storage(),
            environment,
            () -> {
              peerControl.send(PeerControl::stopVoting);
              sync.serveOnlyVerifiableData();
              onDiverged.run();
            });
  }

  /** Creates the parts of ordering that serve this stage, and returns the one to start. */
  PeerPublisher connectOrdering(OrderingStage ordering, GatedNetwork network) {
    LocalAgreement agreement = ordering.ownChain.agreement;
    PeerPublisher publisher =
        new PeerPublisher(
            state.chains,
            state.directory,
            ordering.exchange,
            agreement::findLeader,
            ordering.ownChain.pacer,
            state.executor::isOwnChainOverdue,
            peerSnapshots);
    state.chains.addListener(publisher);
    peerControl.bind(new PeerControlAdapter(state.directory, publisher, agreement, network));
    return publisher;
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
