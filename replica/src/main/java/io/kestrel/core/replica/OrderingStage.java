package io.kestrel.core.replica;

import io.kestrel.consensus.AgreementEngines;
import io.kestrel.core.command.AcceptorChangeGate;
import io.kestrel.core.command.ReadinessPool;
import io.kestrel.core.exchange.BatchExchange;
import io.kestrel.core.execution.sync.StateSync;
import io.kestrel.core.health.HealthMonitor;
import io.kestrel.core.health.SampleWindow;
import io.kestrel.core.health.StoreStalls;
import io.kestrel.core.membership.MembershipAgent;
import io.kestrel.core.membership.ReadinessProver;
import io.kestrel.core.membership.RotationAgent;
import io.kestrel.core.replica.MessageDispatcher.Senders;
import io.kestrel.core.runtime.AddressProber;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.CutResult;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StagePort;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.verification.IdIndexClient;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.PendingChange;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import java.util.function.BiConsumer;

/** Constructs and connects the parts of {@link StageId#ORDERING}. */
final class OrderingStage {
  final BatchExchange exchange;
  final MembershipAgent membership;
  final RotationAgent rotation;
  final Ordering ownChain;
  final HealthMonitor health;

  private final Environment environment;
  private final ReplicatedState state;
  private final ReadinessPool readiness;

  OrderingStage(
      ReplicaContext context,
      Environment environment,
      SampleWindow samples,
      AddressProber addressProber,
      ReplicatedState state,
      BatchExchange exchange,
      StateSync sync) {
    this.environment = environment;
    this.state = state;
    this.exchange = exchange;
    SigningContext signing = context.signing();
    ReplicaSettings settings = context.settings();
    ReplicaStorage storage = context.storage();
    readiness =
        new ReadinessPool(
            signing,
            settings.clusterId(),
            state.views,
            state.directory,
            state.budgets,
            environment);
    rotation =
        new RotationAgent(
            signing,
            state.views,
            state.chains,
            state.directory,
            storage.epochKeys(),
            this::explainWait,
            environment);
    membership =
        new MembershipAgent(
            signing,
            context.identityKey(),
            state.views,
            state.chains,
            this::submitCommand,
            this::isReadyToVote,
            () -> state.log.writeVoteState(AgreementEngines.createInitialVoteState(), () -> {}),
            new ReadinessProver(
                signing, state.chains, storage.epochKeys(), readiness, addressProber, environment),
            rotation,
            storage,
            environment);

    StagePort<TransferIdIndex> idLookups =
        context
            .links()
            .createPort(
                "id_lookups",
                StageId.ORDERING,
                StageId.EXECUTION,
                IdIndexClient.MAX_UNDELIVERED_LOOKUP_COUNT);
    idLookups.bind(sync.getIdIndex());
    StagePort<AcceptorChangeGate.HistoryPolls> historyPolls =
        context
            .links()
            .createPort("history_polls", StageId.ORDERING, StageId.EXECUTION, Long.MAX_VALUE);
    historyPolls.bind(sync::startHistoryPoll);
    ownChain =
        new Ordering(
            signing,
            settings,
            environment,
            storage,
            state,
            exchange,
            new IdIndexClient(
                sync.getIdIndex(), idLookups, environment.scheduler(), environment.diagnostics()),
            readiness,
            new AcceptorChangeGate(state.views, historyPolls, environment.scheduler()),
            membership::areEndedKeysErased);
    health =
        new HealthMonitor(
            samples,
            state.log,
            new StoreStalls(storage),
            state.chains,
            state.views,
            state.dispatcher::getExecutionLagNanos,
            state.directory,
            ownChain.agreement::findStatus,
            ownChain.pacer::recordCpuPressure,
            environment);
  }

  /** Binds this stage's ports, and adds its routes. */
  void connect(MessageDispatcher dispatcher) {
    ownChain.addListeners();

    dispatcher.addRoute(
        StageId.ORDERING,
        Topic.AGREEMENT,
        Senders.OWN_CLUSTER,
        dropDuringLogBacklog(ownChain.agreement::onMessage));
    dispatcher.addRoute(
        StageId.ORDERING, Topic.REQUESTS, Senders.OWN_CLUSTER, ownChain.requests::onBundle);
    dispatcher.addRoute(
        StageId.ORDERING,
        Topic.BUNDLE_ATTESTATIONS,
        Senders.OWN_CLUSTER,
        ownChain.requests::onAttestation);
    dispatcher.addRoute(
        StageId.ORDERING, Topic.BUNDLE_PROOFS, Senders.OWN_CLUSTER, ownChain.requests::onProof);
    dispatcher.addRoute(
        StageId.ORDERING,
        Topic.CONTROL_RECORDS,
        Senders.KNOWN_PEERS,
        ownChain.controlRecords::onMessage);
    dispatcher.addRoute(
        StageId.ORDERING,
        Topic.ATTESTATIONS,
        Senders.OWN_CLUSTER,
        ownChain.attestations::onMessage);
    dispatcher.addRoute(
        StageId.ORDERING, Topic.READINESS, Senders.OWN_CLUSTER, readiness::onMessage);
    dispatcher.addRoute(
        StageId.ORDERING,
        Topic.READ_BARRIERS,
        Senders.OWN_CLUSTER,
        (_, message) -> ownChain.readBarriers.onMessage(message));
    dispatcher.addRoute(
        StageId.ORDERING,
        Topic.CLOCK_READINGS,
        Senders.KNOWN_PEERS,
        ownChain.regionClocks::onMessage);
    dispatcher.addRoute(
        StageId.ORDERING,
        Topic.CLOCK_BOUNDS,
        Senders.OWN_CLUSTER,
        ownChain.peerClockBounds::onMessage);
    dispatcher.addRoute(StageId.ORDERING, Topic.HEALTH, Senders.OWN_CLUSTER, health::onMessage);

    dispatcher.addRoute(
        StageId.ORDERING,
        Topic.EXCHANGE,
        Senders.KNOWN_PEERS,
        dropDuringLogBacklog(exchange::onMessage));
    dispatcher.addRoute(StageId.ORDERING, Topic.ROTATION, Senders.OWN_CLUSTER, rotation::onMessage);
    dispatcher.addConnectionHandler(StageId.ORDERING, exchange::onPeerConnected);
    dispatcher.addDisconnectionHandler(StageId.ORDERING, ownChain.agreement::onPeerDisconnected);
    dispatcher.addDisconnectionHandler(StageId.ORDERING, readiness::onPeerDisconnected);
    dispatcher.addDisconnectionHandler(StageId.ORDERING, ownChain.controlRecords::dropCommandsOf);
    dispatcher.addDisconnectionHandler(StageId.ORDERING, exchange::onPeerDisconnected);
    dispatcher.addDisconnectionHandler(StageId.ORDERING, health::onPeerDisconnected);
  }

  void start() {
    exchange.start();
    ownChain.start();
    membership.start();
    health.start();
  }

  /** Updates everything that is derived from the view, in the task that has replaced it. */
  void onCutResult(CutResult result) {
    switch (result) {
      case CutResult.Executed executed -> {
        ownChain.onCutExecuted(executed);
        exchange.onCutExecuted();
        membership.onCutExecuted(executed.cut());
      }
      case CutResult.Restored _ -> {
        state.directory.excludeRetiredClusters();
        ownChain.onRestored();
        exchange.onRestored();
        membership.onRestored();
      }
    }
  }

  boolean isReadyToVote() {
    return ownChain.agreement.isReadyToVote();
  }

  private String explainWait(ClusterState cluster, PendingChange change) {
    return ownChain.epochChanges.explainWait(cluster, change);
  }

  private void submitCommand(EncodedCommand command) {
    ownChain.controlRecords.submitCommand(command);
  }

  /**
   * Wraps a handler that stores batches. The gap repair fetches them once the log has caught up.
   */
  private BiConsumer<PublicKey, byte[]> dropDuringLogBacklog(
      BiConsumer<PublicKey, byte[]> handler) {
    return (peer, message) -> {
      if (state.log.hasWriteBacklog()) {
        environment.diagnostics().countEvent("log_backlog_message_dropped");
      } else {
        handler.accept(peer, message);
      }
    };
  }
}
