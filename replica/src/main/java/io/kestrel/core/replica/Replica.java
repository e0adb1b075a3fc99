package io.kestrel.core.replica;

import io.kestrel.consensus.AgreementEngines;
import io.kestrel.core.adapter.PeerPublisher;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.apiadapter.OrderingAdapter;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainListener;
import io.kestrel.core.chain.ReplicaLog;
import io.kestrel.core.divergence.DivergenceStatus;
import io.kestrel.core.divergence.Repair;
import io.kestrel.core.exchange.BatchExchange;
import io.kestrel.core.execution.ExecutionListener;
import io.kestrel.core.execution.sync.StateSync;
import io.kestrel.core.execution.sync.SyncStatus;
import io.kestrel.core.health.HostProbe;
import io.kestrel.core.health.SampleWindow;
import io.kestrel.core.membership.MembershipAgent;
import io.kestrel.core.membership.RetirementStatus;
import io.kestrel.core.merge.MergeProtocol;
import io.kestrel.core.proposal.OrderingStatus;
import io.kestrel.core.runtime.AddressProber;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.GatedNetwork;
import io.kestrel.core.runtime.MemoryBudget;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.stage.Refusal;
import io.kestrel.core.stage.RefusalCode;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StageLinks;
import io.kestrel.core.stage.StageRuntime;
import io.kestrel.core.store.BalanceIndex;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects the stages of one replica. The server and the simulator each create one per process, and
 * use it on the ordering stage, unless a method names another.
 */
public final class Replica {
  private static final Refusal DIVERGED =
      new Refusal(
          RefusalCode.NOT_READY,
          "this replica's state has diverged and is being restored; use another");

  private final int clusterId;
  private final StageLinks links = new StageLinks();
  private final Function<StageId, StageRuntime> runtimes;
  private final Environment environment;
  private final GatedNetwork network;
  private final BalanceIndex balanceIndex;
  private final ReplicatedState state;
  private final OrderingStage ordering;
  private final ExecutionStage execution;
  private final ApiStage api;
  private final Environment executionEnvironment;

  private final PeerPublisher peerPublisher;
  private final DrainController drain;
  private final MessageDispatcher dispatcher;

  /** The newest that has reached the ordering stage; null before the start. */
  private ExecutionStatusPublisher.@Nullable Status executionStatus;

  /**
   * Constructs the stages. None of them may run a task until {@link #start} has returned.
   *
   * @param hostEnvironment that of the ordering stage
   */
  public Replica(
      Genesis genesis,
      PrivateKey identityKey,
      ReplicaSettings settings,
      Environment hostEnvironment,
      Function<StageId, StageRuntime> runtimes,
      ReplicaStorage storage,
      AddressProber addressProber,
      MergeProtocol.Factory mergeProtocol) {
    this.clusterId = settings.clusterId();
    this.runtimes = runtimes;
    balanceIndex = storage.balanceIndex();
    network = new GatedNetwork(hostEnvironment.network());
    SampleWindow samples = new SampleWindow(hostEnvironment.diagnostics());
    environment =
        hostEnvironment
            .withWorkers(RelayingWorkers.create(StageId.ORDERING, links, hostEnvironment.workers()))
            .withNetwork(network)
            .withDiagnostics(samples);
    executionEnvironment = createEnvironment(StageId.EXECUTION);
    SignatureScheme scheme = environment.signatureScheme();
    SigningContext signing = new SigningContext(scheme, genesis.getNetworkId());
    ReplicaContext context =
        new ReplicaContext(genesis, identityKey, signing, settings, storage, links);
    state =
        new ReplicatedState(context, mergeProtocol, environment, executionEnvironment.scheduler());
    BatchExchange exchange =
        new BatchExchange(
            settings.wideAreaPayloads(),
            signing,
            state.chains,
            state.log,
            state.directory,
            state.clock,
            environment);
    execution = new ExecutionStage(context, executionEnvironment, state, this::stopAnswering);

    ordering =
        new OrderingStage(
            context, environment, samples, addressProber, state, exchange, execution.sync);
    api =
        new ApiStage(
            context,
            createEnvironment(StageId.API),
            environment,
            state,
            ordering.ownChain,
            execution.sync);
    drain =
        new DrainController(
            state.directory,
            ordering.health,
            ordering.ownChain.agreement,
            exchange,
            api.statusPublisher,
            environment);
    dispatcher =
        new MessageDispatcher(
            state.directory, this::findLeader, state.budgets, links, getMemoryBudget(), samples);
    ordering.connect(dispatcher);
    // The API's submissions must reach ordering after the results of all cuts that the API has
    // seen.
    peerPublisher =
        execution.connect(dispatcher, ordering, network, status -> executionStatus = status);
    api.connect(dispatcher);
  }

  private MemoryBudget getMemoryBudget() {
    return new MemoryBudget(environment.workers().getMaxHeapBytes());
  }

  private Environment createEnvironment(StageId stage) {
    StageRuntime runtime = runtimes.apply(stage);
    return new Environment(
        runtime.scheduler(),
        stage == StageId.EXECUTION
            ? runtime.workers()
            : RelayingWorkers.create(stage, links, runtime.workers()),
        new StageNetwork(stage, links, getMemoryBudget(), network, environment.diagnostics()),
        environment.random(),
        environment.signatureScheme(),
        environment.diagnostics());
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
    execution.divergence.applyRepair(repair);
  }

  /** Sets the source of the measurements that the ports lack. Called before {@link #start}. */
  public void setHostProbe(HostProbe probe) {
    ordering.health.setHostProbe(probe);
  }

  /**
   * Stores a certified checkpoint with each snapshot, for backups. Called before {@link #start}.
   */
  public void enableSnapshotCertificates(ReplicaStorage storage) {
    execution.sync.addSnapshotListener(
        new SnapshotCertifier(
                state.chains.getOwnClusterId(),
                api.fromExecution,
                storage,
                executionEnvironment.workers())
            ::onSnapshotStored);
  }

  /** Recovers the state on disk, then joins the network. */
  public void start() {
    environment.network().start(dispatcher);
    execution.sync.restoreNewestSnapshot();
    state.pipeline.replayLog();
    ordering.start();
    peerPublisher.start();
    links.deliverPending();
    execution.start();
    api.start();
    environment.scheduler().schedulePeriodically(Scheduler.TICK_NANOS, this::onTick);
    // A replica that is still diverged after a repair stops before it votes or answers.
    links.deliverPending();
    links.start(stage -> runtimes.apply(stage).inbox());
  }

  /** Returns the entry point for clients' sessions, for use on the API stage. */
  public SessionAcceptor getApi() {
    return api.service;
  }

  /** See {@link OrderingAdapter#setStatusDetails}. Called before {@link #start}. */
  public void setStatusDetails(Supplier<Supplier<String>> statusDetails) {
    api.orderingAdapter.setStatusDetails(statusDetails);
  }

  /** If this replica leads its cluster, passes that role on without a timeout. */
  public void handOverLeadership() {
    ordering.ownChain.agreement.handOverLeadership();
  }

  /** See {@link MembershipAgent#followRetirement}. */
  public RetirementStatus followRetirement(boolean submitsRequest) {
    return ordering.membership.followRetirement(submitsRequest);
  }

  /** Starts passing on the leadership, the routes and the clients, before a planned stop. */
  public void handOverRoles() {
    drain.drainForShutdown();
  }

  /** Returns whether stopping now would delay transfers more than stopping later. */
  public boolean holdsRoles() {
    return drain.holdsRoles();
  }

  /** Returns the executed state, for reading on the execution stage. */
  public Ledger getLedger() {
    return state.ledger;
  }

  /** For use on the execution stage. */
  public StateSync getStateSync() {
    return execution.sync;
  }

  public void addChainListener(ChainListener listener) {
    state.chains.addListener(listener);
  }

  public void addExecutionListener(ExecutionListener listener) {
    state.executor.addListener(listener);
  }

  public ReplicaStatus getStatus() {
    OrderingStatus orderingStatus = ordering.ownChain.agreement.findStatus();
    List<ReplicaStatus.ChainStatus> chainStatuses = new ArrayList<>();
    for (Chain chain : state.chains.getChains()) {
      chainStatuses.add(
          new ReplicaStatus.ChainStatus(
              chain.getClusterId(),
              chain.getConfiguration().epoch(),
              chain.getHeight(),
              state.views.getExecutedHeight(chain.getClusterId())));
    }
    Topology topology = state.views.getLedger().getTopology();
    return new ReplicaStatus(
        clusterId,
        orderingStatus,
        topology.networkEpoch(),
        topology.getCoordinatorId(orderingStatus == null ? 0 : orderingStatus.term()),
        chainStatuses,
        state.views.getLedger().getSize(),
        state.views.getLedger().getRulesVersion(),
        Rules.LATEST,
        TimeUnit.NANOSECONDS.toMillis(ordering.ownChain.availability.getUnorderedNanos()),
        findWriteRefusal(),
        api.statusPublisher.getCommitLatency(),
        api.statusPublisher.getAdmissionStatus(),
        getSyncStatus(),
        ordering.membership.getStatus(),
        getExecutionStatus().divergence(),
        ordering.health.getStatus(),
        measureQueueDepths(),
        ordering.ownChain.evidence.listAccusations().stream()
            .map(accusation -> accusation.member().name())
            .toList());
  }

  private @Nullable Refusal findWriteRefusal() {
    if (getExecutionStatus().divergence() == DivergenceStatus.DIVERGED) {
      return DIVERGED;
    }
    ClusterState cluster = state.views.getLedger().findCluster(clusterId);
    return cluster != null && cluster.getStatus() == ClusterStatus.RETIRED
        ? new Refusal(RefusalCode.NOT_READY, "region=" + cluster.getName() + " is retired")
        : ordering.ownChain.availability.findRefusal();
  }

  private ExecutionStatusPublisher.Status getExecutionStatus() {
    return Objects.requireNonNull(executionStatus, "the replica has not started");
  }

  /** An empty ledger has no gap, but is the whole history only on a disk that may vote. */
  private SyncStatus getSyncStatus() {
    SyncStatus status = getExecutionStatus().sync();
    return state.views.getLedger().getSize() == 0 && !ordering.isReadyToVote()
        ? status.withIncompleteHistory()
        : status;
  }

  private Map<String, Long> measureQueueDepths() {
    Map<String, Long> depths = new TreeMap<>(ordering.ownChain.requests.measureQueueDepths());
    depths.putAll(links.measureQueueDepths());
    depths.put(
        "admission_requests", (long) api.statusPublisher.getAdmissionStatus().queuedRequestCount());
    depths.put("vote_writes", state.log.countPendingVoteWrites());
    depths.put(
        "balance_index",
        Math.max(0, state.views.getLedger().getSize() - balanceIndex.getIndexedSize()));
    return depths;
  }

  private void onTick() {
    drain.onTick();
    peerPublisher.publishSnapshot();
    api.statusPublisher.publishStatus();
  }

  private void stopAnswering() {
    api.fromExecution.send(target -> target.stopAnswering(DIVERGED.detail()));
  }

  private @Nullable PublicKey findLeader() {
    return ordering.ownChain.agreement.findLeader();
  }
}
