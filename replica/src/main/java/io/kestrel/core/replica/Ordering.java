package io.kestrel.core.replica;

import io.kestrel.consensus.AgreementEngine;
import io.kestrel.consensus.AgreementEngines;
import io.kestrel.consensus.AgreementHost;
import io.kestrel.core.admission.AdmissionPolicy;
import io.kestrel.core.admission.WriteAvailability;
import io.kestrel.core.chain.BatchFetcher;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.command.AcceptorChangeGate;
import io.kestrel.core.command.CommandSlots;
import io.kestrel.core.command.ControlRecordPool;
import io.kestrel.core.command.ReadinessPool;
import io.kestrel.core.deadline.MajorityClock;
import io.kestrel.core.deadline.PeerClockBounds;
import io.kestrel.core.deadline.RegionClocks;
import io.kestrel.core.exchange.BatchExchange;
import io.kestrel.core.failover.CoordinatorMonitor;
import io.kestrel.core.failover.LeaderMonitor;
import io.kestrel.core.merge.ImportRules;
import io.kestrel.core.pool.BundleContext;
import io.kestrel.core.pool.PendingRequest;
import io.kestrel.core.pool.RequestPool;
import io.kestrel.core.proposal.BatchBuilder;
import io.kestrel.core.proposal.BatchPacer;
import io.kestrel.core.proposal.BatchRateLimit;
import io.kestrel.core.proposal.DayGate;
import io.kestrel.core.proposal.EpochChangeRules;
import io.kestrel.core.proposal.EvidenceRecorder;
import io.kestrel.core.proposal.LocalAgreement;
import io.kestrel.core.proposal.PaddingRules;
import io.kestrel.core.proposal.ProposalValidator;
import io.kestrel.core.proposal.ReadBarriers;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.stage.CutResult;
import io.kestrel.core.store.EpochKeys;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.verification.ClusterCoverage;
import io.kestrel.core.verification.RequestAttestations;
import io.kestrel.core.verification.RequestChecker;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Connects the parts of a replica that extend its own cluster's chain. */
final class Ordering {
  final WriteAvailability availability;
  final RequestPool requests;
  final ControlRecordPool controlRecords;
  final RequestAttestations attestations;
  final LocalAgreement agreement;
  final BatchPacer pacer;
  final ReadBarriers readBarriers;
  final CoordinatorMonitor coordinatorMonitor;
  final EpochKeys epochKeys;
  final EvidenceRecorder evidence;
  final EpochChangeRules epochChanges;
  final PeerClockBounds peerClockBounds;
  final RegionClocks regionClocks;

  private final SigningContext signing;
  private final ReplicaSettings settings;
  private final Environment environment;
  private final ReplicatedState state;
  private final ClusterCoverage clusterCoverage;
  private final RequestChecker<PendingRequest> checker;

  private final DayGate dayGate;

  Ordering(
      SigningContext signing,
      ReplicaSettings settings,
      Environment environment,
      ReplicaStorage storage,
      ReplicatedState state,
      BatchExchange exchange,
      TransferIdIndex idIndex,
      ReadinessPool readiness,
      AcceptorChangeGate acceptorChanges,
      BooleanSupplier endedKeysErased) {
    this.signing = signing;
    this.settings = settings;
    this.environment = environment;
    this.state = state;
    ChainStore chains = state.chains;
    ViewHolder views = state.views;
    PeerDirectory directory = state.directory;

    epochKeys = new EpochKeys(directory.getIdentityKey(), storage.epochKeys());
    clusterCoverage =
        new ClusterCoverage(
            chains,
            directory,
            () -> views.getCoverage().areAllBanksComplete(),
            () -> views.getCoverage().getFirstSkippedPosition(),
            environment);
    availability =
        new WriteAvailability(
            views,
            chains,
            state.dispatcher,
            directory,
            clusterCoverage,
            this::getQuorumDelayNanos,
            settings,
            environment.scheduler());
    evidence =
        new EvidenceRecorder(storage.evidence(), environment.workers(), environment.diagnostics());
    pacer = new BatchPacer(settings, directory);
    attestations = new RequestAttestations(clusterCoverage, directory);
    checker =
        new RequestChecker<>(
            signing,
            idIndex,
            storage.entries(),
            state.dispatcher::getExecutionLagNanos,
            environment);
    peerClockBounds =
        new PeerClockBounds(chains, directory, environment.network(), environment.scheduler());
    regionClocks =
        new RegionClocks(
            chains,
            views,
            directory,
            state.clock,
            peerClockBounds,
            environment.network(),
            environment.scheduler());
    requests = createRequestPool();
    controlRecords =
        new ControlRecordPool(
            signing,
            chains,
            views,
            new CommandSlots(settings.clusterId(), views),
            acceptorChanges,
            directory,
            this::findLeader,
            state.budgets,
            environment);

    epochChanges =
        new EpochChangeRules(
            settings.clusterId(), directory.getIdentityKey(), views, readiness, endedKeysErased);
    dayGate = new DayGate(chains, views, environment.scheduler());
    readBarriers =
        new ReadBarriers(
            directory.getIdentityKey(), chains, this::findLeader, environment.network());
    agreement = createAgreement(exchange);

    readBarriers.setChangeListener(agreement::scheduleStep);
    readiness.setChangeListener(agreement::scheduleStep);
    checker.addListener(agreement::onRequestsChecked);
    coordinatorMonitor =
        new CoordinatorMonitor(
            signing,
            directory.getIdentityKey(),
            chains,
            state.dispatcher,
            views,
            controlRecords,
            epochKeys,
            pacer,
            agreement::getQuorumDelayNanos,
            exchange::getLastDeliveryNanos,
            settings,
            environment);
  }

  void addListeners() {
    state.chains.addListener(requests);
    state.chains.addListener(controlRecords);
    state.chains.addListener(epochChanges);
    state.chains.addListener(agreement);
  }

  /** The pool comes first, since the agreement resumes checks that read its recent IDs. */
  void onCutExecuted(CutResult.Executed result) {
    requests.onCutExecuted(result);
    dayGate.onCutExecuted();
    agreement.onCutExecuted(result.endsNetworkEpoch());
  }

  void onRestored() {
    requests.onRestored();
    agreement.onRestored();
  }

  void start() {

    agreement.start();
    clusterCoverage.start();
    regionClocks.start();
    if (state.dispatcher.getProtocol().hasCoordinator()) {
      coordinatorMonitor.start();
    }
  }

  private RequestPool createRequestPool() {
    BundleContext context =
        new BundleContext(
            signing,
            state.directory,
            this::findLeader,
            epochKeys::findSigningKey,
            state.budgets,
            pacer::getIntervalNanos,
            pacer::getRequestIntervalNanos,
            environment);
    return new RequestPool(
        checker,
        state.chains,
        state.views,
        new AdmissionPolicy(settings.clusterId(), state.views, environment.scheduler()),
        availability,
        context,
        new MajorityClock(state.chains, state.clock, regionClocks, environment.scheduler()),
        pacer::getExtraDelayNanos,
        settings);
  }

  private LocalAgreement createAgreement(BatchFetcher fetcher) {
    BatchBuilder builder =
        new BatchBuilder(
            state.chains,
            state.dispatcher,
            state.views,
            pacer,
            dayGate,
            requests,
            controlRecords,
            readBarriers,
            epochChanges,
            state.clock,
            settings,
            environment);
    ProposalValidator validator =
        new ProposalValidator(
            signing,
            state.directory.getIdentityKey(),
            new PaddingRules(
                state.views, controlRecords.getCommandSlots(), environment.scheduler()),
            new BatchRateLimit(pacer, environment.scheduler()),
            dayGate,
            new ImportRules(state.chains),
            state.dispatcher,
            state.views,
            requests,
            controlRecords,
            attestations,
            epochChanges,
            state.clock);
    return new LocalAgreement(
        state.directory,
        state.chains,
        state.log,
        fetcher,
        requests,
        clusterCoverage,
        controlRecords,
        builder,
        validator,
        new LeaderMonitor(
            builder,
            state.dispatcher,
            requests,
            controlRecords.getStateCapacity(),
            epochChanges,
            settings,
            environment.scheduler()),
        epochKeys,
        evidence,
        state.budgets,
        this::createEngine,
        environment);
  }

  private AgreementEngine createEngine(AgreementHost host) {
    return AgreementEngines.create(
        state.views.getLedger().getClusters().get(settings.clusterId()).getEngineName(),
        host,
        environment.scheduler(),
        signing,
        state.directory.getIdentityKey(),
        environment.random(),
        environment.diagnostics(),
        settings.leaderTimeoutNanos(),
        state.log.getVoteState());
  }

  /** Nothing explains the silence of a cluster in which no quorum responds. */
  private long getQuorumDelayNanos() {
    Chain own = state.chains.findOwnChain();
    boolean hasQuorum =
        own != null
            && state.directory.countResponsiveVoters(own.getConfiguration())
                >= own.getConfiguration().getQuorumSize();
    return agreement.getQuorumDelayNanos() + (hasQuorum ? pacer.getExtraDelayNanos() : 0);
  }

  private @Nullable PublicKey findLeader() {
    return agreement.findLeader();
  }
}
