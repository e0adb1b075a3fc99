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
import io.kestrel.core.stage.PeerControl;
import io.kestrel.core.stage.PeerSnapshot;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StageLinks;
import io.kestrel.core.stage.StagePort;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.request.KnownPeers;
import java.util.List;
import java.util.function.Consumer;

/** Constructs and connects the parts of {@link StageId#EXECUTION}. */
final class ExecutionStage {
  /** A receiver needs only the newest snapshot or status, so few may wait. */
  private static final int MAX_PENDING_SNAPSHOT_COUNT = 16;

  final StateSync sync;
  final DivergenceMonitor divergence;

  private final ReplicatedState state;
  private final ReplicaStorage storage;
  private final KnownPeers peers;
  private final StagePort<PeerControl> peerControl;
  private final StagePort<Consumer<PeerSnapshot>> peerSnapshots;
  private final StagePort<Consumer<ExecutionStatusPublisher.Status>> statuses;
  private final ExecutionStatusPublisher statusPublisher;
  private final Runnable stopApi;

  ExecutionStage(
      ReplicaContext context, Environment environment, ReplicatedState state, Runnable stopApi) {
    this.state = state;
    this.stopApi = stopApi;
    this.storage = context.storage();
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
            state.executor,
            state.pipeline.chainControl,
            peers);
    divergence =
        new DivergenceMonitor(
            context.signing(),
            state.executor,
            peers,
            sync,
            context.storage(),
            environment,
            this::stopSigning);
    statuses =
        links.createPort(
            "execution_statuses", StageId.EXECUTION, StageId.ORDERING, MAX_PENDING_SNAPSHOT_COUNT);
    statusPublisher =
        new ExecutionStatusPublisher(
            sync, divergence, new TransferProgressTracker(sync, state.ledger, peers), statuses);
  }

  /** Binds this stage's ports, adds its routes, and returns the part that ordering must start. */
  PeerPublisher connect(
      MessageDispatcher dispatcher,
      OrderingStage ordering,
      GatedNetwork network,
      Consumer<ExecutionStatusPublisher.Status> onStatus) {
    statuses.bind(
        onStatus.andThen(status -> ordering.rotation.setTransferProgress(status.progress())));
    LocalAgreement agreement = ordering.ownChain.agreement;
    PeerPublisher peerPublisher =
        new PeerPublisher(
            state.chains,
            state.directory,
            ordering.exchange,
            agreement::findLeader,
            ordering.ownChain.pacer,
            state.dispatcher::isExecutionOverdue,
            peerSnapshots);
    state.chains.addListener(peerPublisher);
    peerControl.bind(new PeerControlAdapter(state.directory, peerPublisher, agreement, network));

    state.executor.addListener(sync);
    state.executor.addListener(statusPublisher);
    CutResultPublisher resultPublisher =
        state.pipeline.connectResults(
            sync::getIndexCoverage,
            sync::getHistoryStatus,
            result -> {
              ordering.onCutResult(result);
              peerPublisher.publishChangedPeers();
            });
    sync.addTickListener(resultPublisher::refreshView);
    sync.addTickListener(statusPublisher::publishStatus);

    // Until the next tick, a leader could propose imports below its followers' snapshot.
    sync.setPendingInstallationListener(resultPublisher::refreshView);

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
    return peerPublisher;
  }

  void start() {
    state.executor.setPauseCondition(storage::hasWriteBacklog);
    sync.start();
    divergence.start();
    statusPublisher.publishStatus();
  }

  /**
   * Reacts to a divergence. Delivery is causal, so neither other stage receives a later state or
   * reply before it has stopped.
   */
  private void stopSigning() {
    peerControl.send(PeerControl::stopVoting);
    sync.serveOnlyVerifiableData();
    stopApi.run();
    statusPublisher.publishStatus();
  }
}
