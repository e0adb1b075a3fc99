package io.kestrel.core.replica;

import io.kestrel.consensus.AgreementEngines;
import io.kestrel.core.api.ClientService;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainListener;
import io.kestrel.core.chain.ReplicaLog;
import io.kestrel.core.divergence.DivergenceMonitor;
import io.kestrel.core.divergence.DivergenceStatus;
import io.kestrel.core.divergence.GatedNetwork;
import io.kestrel.core.divergence.Repair;
import io.kestrel.core.exchange.BatchExchange;
import io.kestrel.core.health.HealthMonitor;
import io.kestrel.core.health.HostProbe;
import io.kestrel.core.health.SampleWindow;
import io.kestrel.core.health.StoreStalls;
import io.kestrel.core.membership.MembershipAgent;
import io.kestrel.core.membership.ReadinessProver;
import io.kestrel.core.merge.ExecutionListener;
import io.kestrel.core.merge.MergeProtocol;
import io.kestrel.core.merge.MergeRules;
import io.kestrel.core.pool.ReadinessPool;
import io.kestrel.core.pool.Refusal;
import io.kestrel.core.pool.RefusalCode;
import io.kestrel.core.proposal.OrderingStatus;
import io.kestrel.core.replica.MessageDispatcher.Senders;
import io.kestrel.core.runtime.AddressProber;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.BalanceIndex;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.StateSync;
import io.kestrel.core.sync.SyncStatus;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.command.RulesReport;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects the state machines of one replica. The server and the simulator each create one per
 * process, and use it on the replica thread only.
 */
public final class Replica {
  private static final Refusal DIVERGED =
      new Refusal(
          RefusalCode.NOT_READY,
          "this replica's state has diverged and is being restored; use another");

  private final int clusterId;
  private final Environment environment;
  private final ReplicatedState state;
  private final BatchExchange exchange;
  private final StateSync sync;
  private final BalanceIndex balanceIndex;
  private final ReadinessPool readiness;
  private final MembershipAgent membership;
  private final Ordering ordering;
  private final ClientService api;
  private final HealthMonitor health;
  private final DrainController drain;
  private final GatedNetwork network;
  private final DivergenceMonitor divergence;

  public Replica(
      Genesis genesis,
      PrivateKey identityKey,
      ReplicaSettings settings,
      Environment hostEnvironment,
      ReplicaStorage storage,
      AddressProber addressProber,
      MergeProtocol.Factory mergeProtocol) {
    this.clusterId = settings.clusterId();
    balanceIndex = storage.balanceIndex();
    network = new GatedNetwork(hostEnvironment.network());
    SampleWindow samples = new SampleWindow(hostEnvironment.diagnostics());
    environment = hostEnvironment.withNetwork(network).withDiagnostics(samples);
    SignatureScheme scheme = environment.signatureScheme();
    SigningContext signing = new SigningContext(scheme, genesis.getNetworkId());
    state =
        new ReplicatedState(
            genesis,
            clusterId,
            scheme.derivePublicKey(identityKey),
            mergeProtocol,
            storage,
            environment);
    exchange =
        new BatchExchange(
            settings.wideAreaPayloads(),
            signing,
            state.chains,
            state.log,
            state.directory,
            state.clock,
            environment);
    sync =
        new StateSync(
            genesis,
            settings,
            environment,
            storage,
            state.ledger,
            state.chains,
            state.executor,
            state.directory,
            exchange,
            this::findLeader,
            this::getPacingDelayNanos);
    readiness =
        new ReadinessPool(
            signing, clusterId, state.ledger, state.directory, state.budgets, environment);
    membership =
        new MembershipAgent(
            signing,
            identityKey,
            state.ledger,
            state.chains,
            state.executor::getNetworkTimeMillis,
            this::submitCommand,
            sync::isHandoverComplete,
            sync::getStatus,
            sync::findRunCertification,
            this::isReadyToVote,
            () -> state.log.writeVoteState(AgreementEngines.createInitialVoteState(), () -> {}),
            new ReadinessProver(
                signing, state.chains, storage.epochKeys(), readiness, addressProber, environment),
            storage,
            environment);

    ordering =
        new Ordering(
            signing,
            settings,
            environment,
            storage,
            state,
            exchange,
            sync.getIdIndex(),
            sync.getIndexCoverage(),
            readiness,
            membership::areEndedKeysErased,
            sync::isSnapshotInstallationPending);
    api = new ClientService(signing, createApiBackend(signing, identityKey), storage, environment);
    divergence =
        new DivergenceMonitor(
            signing,
            state.chains,
            state.ledger,
            state.executor,
            state.directory,
            sync,
            storage,
            environment,
            this::stopAnswering);
    health =
        new HealthMonitor(
            samples,
            state.log,
            new StoreStalls(storage),
            state.chains,
            state.ledger,
            state.directory,
            ordering.agreement::findStatus,
            ordering.pacer::recordCpuPressure,
            environment);
    drain =
        new DrainController(
            state.directory, health, ordering.agreement, exchange, api, environment);
    addListeners();
  }

  /**
   * Lets a first voter of a cluster vote without a restart nonce, which nobody could certify yet.
   * Only for a data directory whose keys have never voted: using it twice is a Byzantine fault.
   */
  public static void formatFirstVoter(ReplicaStorage storage, Runnable onDurable) {
    ReplicaLog.format(storage.log(), AgreementEngines.createInitialVoteState(), onDurable);
  }

  /** Applies the repair of a {@code RepairRequired}. Called before {@link #start}. */
  public void applyRepair(Repair repair) {
    divergence.applyRepair(repair);
  }

  /** Sets the source of the measurements that the ports lack. Called before {@link #start}. */
  public void setHostProbe(HostProbe probe) {
    health.setHostProbe(probe);
  }

  /**
   * Stores a certified checkpoint with each snapshot, for backups. Called before {@link #start}.
   */
  public void enableSnapshotCertificates(ReplicaStorage storage) {
    sync.addSnapshotListener(
        new SnapshotCertifier(state.chains.getOwnClusterId(), api, storage, environment.workers())
            ::onSnapshotStored);
  }

  /** Recovers the state on disk, then joins the network. */
  public void start() {
    environment.network().start(createDispatcher());
    sync.restoreNewestSnapshot();
    state.replayLog(environment.diagnostics());
    exchange.start();
    ordering.start();
    sync.start();
    membership.start();
    api.start();
    divergence.start();
    health.start();
    drain.start();
  }

  /** Returns the entry point for clients' sessions. */
  public ClientService getApi() {
    return api;
  }

  /** If this replica leads its cluster, passes that role on without a timeout. */
  public void handOverLeadership() {
    ordering.agreement.handOverLeadership();
  }

  /** Starts passing on the leadership, the routes and the clients, before a planned stop. */
  public void handOverRoles() {
    drain.drainForShutdown();
  }

  /** Returns whether stopping now would delay transfers more than stopping later. */
  public boolean holdsRoles() {
    return drain.holdsRoles();
  }

  /** Returns the executed state, for reading on the replica thread. */
  public Ledger getLedger() {
    return state.ledger;
  }

  public StateSync getStateSync() {
    return sync;
  }

  public void addChainListener(ChainListener listener) {
    state.chains.addListener(listener);
  }

  public void addExecutionListener(ExecutionListener listener) {
    state.executor.addListener(listener);
  }

  public ReplicaStatus getStatus() {
    OrderingStatus orderingStatus = ordering.agreement.findStatus();
    List<ReplicaStatus.ChainStatus> chainStatuses = new ArrayList<>();
    for (Chain chain : state.chains.getChains()) {
      chainStatuses.add(
          new ReplicaStatus.ChainStatus(
              chain.getClusterId(),
              chain.getConfiguration().epoch(),
              chain.getHeight(),
              state.executor.getExecutedHeight(chain.getClusterId())));
    }
    Topology topology = state.ledger.getTopology();
    return new ReplicaStatus(
        clusterId,
        orderingStatus,
        topology.networkEpoch(),
        MergeRules.getCoordinatorId(topology, orderingStatus == null ? 0 : orderingStatus.term()),
        chainStatuses,
        state.ledger.getSize(),
        state.ledger.getRulesVersion(),
        Rules.LATEST,
        TimeUnit.NANOSECONDS.toMillis(ordering.availability.getUnorderedNanos()),
        findWriteRefusal(),
        api.getCommitLatency(),
        getSyncStatus(),
        membership.getStatus(),
        divergence.getStatus(),
        health.getStatus(),
        measureQueueDepths(),
        ordering.evidence.listAccusations().stream()
            .map(accusation -> accusation.member().name())
            .toList());
  }

  private @Nullable Refusal findWriteRefusal() {
    if (divergence.getStatus() == DivergenceStatus.DIVERGED) {
      return DIVERGED;
    }
    ClusterState cluster = state.ledger.findCluster(clusterId);
    return cluster != null && cluster.getStatus() == ClusterStatus.RETIRED
        ? new Refusal(RefusalCode.NOT_READY, "region=" + cluster.getName() + " is retired")
        : ordering.availability.findRefusal();
  }

  /** An empty ledger has no gap, but is the whole history only on a disk that may vote. */
  private SyncStatus getSyncStatus() {
    SyncStatus status = sync.getStatus();
    return state.ledger.getSize() == 0 && !isReadyToVote()
        ? status.withIncompleteHistory()
        : status;
  }

  private Map<String, Long> measureQueueDepths() {
    Map<String, Long> depths = new TreeMap<>(ordering.requests.measureQueueDepths());
    depths.put("vote_writes", state.log.countPendingVoteWrites());
    depths.put(
        "balance_index", Math.max(0, state.ledger.getSize() - balanceIndex.getIndexedSize()));
    return depths;
  }

  private ClientService.Backend createApiBackend(SigningContext signing, PrivateKey identityKey) {
    return new ClientService.Backend(
        state.ledger,
        state.chains,
        state.executor,
        state.directory,
        ordering.requests,
        ordering.controlRecords,
        ordering.availability,
        ordering.agreement,
        ordering.readBarriers,
        ordering.pacer,
        ordering.coordinatorMonitor,
        ordering.evidence,
        ordering.epochChanges,
        sync.getIdIndex(),
        sync.getIndexCoverage(),
        sync::confirmStoredHistory,
        sync::confirmClusterHistory,
        sync::startRetirementPoll,
        sync::pollNewHome,
        RulesReport.create(signing, clusterId, identityKey, Rules.LATEST));
  }

  private void addListeners() {
    // The pool indexes a cut's transfer IDs before a snapshot of that cut flushes the index.
    ordering.addListeners();
    state.executor.addListener(api);
    state.executor.addListener(exchange);
    state.executor.addListener(sync);
    state.executor.addListener(membership);
  }

  private void stopAnswering() {
    handOverLeadership();
    network.restrictToRecovery();
    sync.serveOnlyVerifiableData();
    api.stopAnswering(DIVERGED.detail());
  }

  private @Nullable PublicKey findLeader() {
    return ordering.agreement.findLeader();
  }

  private boolean isReadyToVote() {
    return ordering.agreement.isReadyToVote();
  }

  private void submitCommand(EncodedCommand command) {
    ordering.controlRecords.submitCommand(command);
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

  private MessageDispatcher createDispatcher() {
    MessageDispatcher dispatcher =
        new MessageDispatcher(
            state.directory,
            ordering.agreement::findLeader,
            state.budgets,
            environment.diagnostics());
    dispatcher.addRoute(
        Topic.AGREEMENT, Senders.OWN_CLUSTER, dropDuringLogBacklog(ordering.agreement::onMessage));
    dispatcher.addRoute(Topic.REQUESTS, Senders.OWN_CLUSTER, ordering.requests::onMessage);
    dispatcher.addRoute(
        Topic.CONTROL_RECORDS, Senders.KNOWN_PEERS, ordering.controlRecords::onMessage);
    dispatcher.addRoute(Topic.CHECKPOINTS, Senders.OWN_CLUSTER, api::onMessage);
    dispatcher.addRoute(Topic.ATTESTATIONS, Senders.OWN_CLUSTER, ordering.attestations::onMessage);
    dispatcher.addRoute(Topic.STATE_REPORTS, Senders.KNOWN_PEERS, divergence::onMessage);
    dispatcher.addRoute(Topic.READINESS, Senders.OWN_CLUSTER, readiness::onMessage);
    dispatcher.addRoute(
        Topic.READ_BARRIERS,
        Senders.OWN_CLUSTER,
        (_, message) -> ordering.readBarriers.onMessage(message));
    dispatcher.addRoute(
        Topic.CLOCK_READINGS, Senders.KNOWN_PEERS, ordering.regionClocks::onMessage);
    dispatcher.addRoute(
        Topic.CLOCK_BOUNDS, Senders.OWN_CLUSTER, ordering.peerClockBounds::onMessage);
    dispatcher.addRoute(Topic.HEALTH, Senders.OWN_CLUSTER, health::onMessage);
    dispatcher.addRoute(
        Topic.ACCEPTANCES, Senders.KNOWN_PEERS, ordering.acceptanceVoter::onMessage);
    dispatcher.addRoute(
        Topic.EXCHANGE, Senders.KNOWN_PEERS, dropDuringLogBacklog(exchange::onMessage));
    for (Topic topic : List.of(Topic.SYNC, Topic.BULK_SYNC)) {
      dispatcher.addRoute(
          topic, Senders.ANYONE, (peer, message) -> sync.onMessage(peer, topic, message));
    }
    dispatcher.addConnectionHandler(exchange::onPeerConnected);
    dispatcher.addConnectionHandler(sync::onPeerConnected);
    dispatcher.addDisconnectionHandler(ordering.agreement::onPeerDisconnected);
    dispatcher.addDisconnectionHandler(readiness::onPeerDisconnected);
    dispatcher.addDisconnectionHandler(ordering.controlRecords::dropCommandsOf);
    dispatcher.addDisconnectionHandler(exchange::onPeerDisconnected);
    dispatcher.addDisconnectionHandler(sync::onPeerDisconnected);
    return dispatcher;
  }

  private long getPacingDelayNanos() {
    return ordering.pacer.getExtraDelayNanos();
  }
}
