package io.kestrel.core.api;

import io.kestrel.core.admission.WriteAvailability;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.FrameSink;
import io.kestrel.core.api.checkpoint.CheckpointCertifier;
import io.kestrel.core.api.checkpoint.CheckpointSampler;
import io.kestrel.core.api.checkpoint.StatementSigner;
import io.kestrel.core.api.operator.OperatorCommands;
import io.kestrel.core.api.operator.OperatorReads;
import io.kestrel.core.api.operator.RegistryReads;
import io.kestrel.core.api.operator.RoleMoves;
import io.kestrel.core.api.read.BalanceIndexer;
import io.kestrel.core.api.read.ConfigurationReads;
import io.kestrel.core.api.read.DayReads;
import io.kestrel.core.api.read.DirectoryReads;
import io.kestrel.core.api.read.EntryReads;
import io.kestrel.core.api.read.Feeds;
import io.kestrel.core.api.read.IdentityReads;
import io.kestrel.core.api.read.ProgressReads;
import io.kestrel.core.api.read.ReadAdmission;
import io.kestrel.core.api.read.ReadSteps;
import io.kestrel.core.api.read.SettlementLookups;
import io.kestrel.core.api.read.StatementReads;
import io.kestrel.core.api.read.StatementScans;
import io.kestrel.core.api.submission.Submissions;
import io.kestrel.core.api.submission.TransferLookups;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.command.ControlRecordPool;
import io.kestrel.core.failover.CoordinatorMonitor;
import io.kestrel.core.merge.CutExecutor;
import io.kestrel.core.merge.ExecutionListener;
import io.kestrel.core.pool.RequestPool;
import io.kestrel.core.proposal.BatchPacer;
import io.kestrel.core.proposal.EpochChangeRules;
import io.kestrel.core.proposal.EvidenceRecorder;
import io.kestrel.core.proposal.LocalAgreement;
import io.kestrel.core.proposal.ReadBarriers;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.IndexCoverage;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.RulesReport;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.LatencyHistogram;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the client protocol from one replica's executed state. Used on the replica thread. */
public final class ClientService implements SessionAcceptor, ExecutionListener {
  /** The shortest period of state pushes, and the unit of every limit that is named in ticks. */
  static final int TICK_MILLIS = 250;

  /** The parts of the replica that clients read and write through. */
  public record Backend(
      Ledger ledger,
      ChainStore chains,
      CutExecutor executor,
      PeerDirectory directory,
      RequestPool requests,
      ControlRecordPool controlRecords,
      WriteAvailability availability,
      LocalAgreement agreement,
      ReadBarriers readBarriers,
      BatchPacer pacer,
      CoordinatorMonitor coordinatorMonitor,
      EvidenceRecorder evidence,
      EpochChangeRules epochChanges,
      TransferIdIndex idIndex,
      Supplier<IndexCoverage> coverage,
      Supplier<@Nullable List<String>> awaitedMembers,
      Predicate<String> clusterStoresHistory,
      Function<List<Integer>, BooleanSupplier> retirementPollFactory,
      BiConsumer<Integer, Consumer<Boolean>> newHomePoll,
      RulesReport rulesReport) {}

  private final Scheduler scheduler;
  private final ExecutedState state;
  private final CheckpointCertifier certifier;
  private final CheckpointSampler sampler = new CheckpointSampler();
  private final CutExecutor executor;
  private final CallRouter router;
  private final SessionTable sessions;
  private final BatchPacer pacer;
  private final BalanceIndexer balanceIndexer;
  private long executedTimeMillis;
  private boolean refusesWrites;
  private boolean checkpointSkipped;

  public ClientService(
      SigningContext signing, Backend backend, ReplicaStorage storage, Environment environment) {
    PeerDirectory directory = backend.directory();
    Ledger ledger = backend.ledger();
    EntryStore store = storage.entries();
    StatementSigner signer =
        new StatementSigner(
            signing, directory.getIdentityKey(), storage.epochKeys()::findPrivateKey);
    this.scheduler = environment.scheduler();
    this.state =
        new ExecutedState(
            ledger,
            store,
            backend.chains(),
            backend.executor(),
            backend.availability(),
            backend.pacer());
    this.certifier =
        new CheckpointCertifier(
            signing,
            signer,
            directory::getLocalPeers,
            (peer, message) -> environment.network().send(peer, Topic.CHECKPOINTS, message),
            environment.diagnostics());
    ReadSteps steps = new ReadSteps(state, certifier, store, environment);
    this.executor = backend.executor();
    this.pacer = backend.pacer();
    this.balanceIndexer = new BalanceIndexer(storage.balanceIndex(), store, environment.workers());
    StatementReads statements =
        new StatementReads(state, ledger, store, balanceIndexer, signer, steps);
    this.router =
        new CallRouter(
            state,
            ledger,
            new ReadAdmission(ledger, scheduler),
            steps,
            new Submissions(state, ledger, backend.requests(), certifier, environment),
            new Feeds(ledger, store),
            new EntryReads(ledger, store, steps),
            statements,
            new StatementScans(ledger, store, balanceIndexer, steps),
            new DayReads(state, ledger, backend.executor(), statements, steps),
            new IdentityReads(state, ledger, statements),
            new DirectoryReads(state, ledger, statements),
            new SettlementLookups(
                state, ledger, store, backend.idIndex(), backend.coverage(), statements, steps),
            new TransferLookups(
                state,
                ledger,
                backend.requests(),
                backend.idIndex(),
                backend.coverage(),
                signer,
                steps),
            new ProgressReads(
                state,
                backend.chains(),
                backend.agreement(),
                backend.readBarriers(),
                statements,
                steps),
            new ConfigurationReads(storage.proofs(), ledger, steps),
            new OperatorCommands(
                backend.clusterStoresHistory(),
                backend.retirementPollFactory(),
                backend.newHomePoll(),
                state,
                ledger,
                store,
                backend.controlRecords(),
                steps),
            new RoleMoves(
                state.getClusterId(),
                ledger,
                backend.agreement(),
                backend.coordinatorMonitor(),
                environment),
            new RegistryReads(ledger, steps, environment.scheduler()),
            new OperatorReads(
                state,
                ledger,
                directory,
                backend.evidence(),
                backend.epochChanges(),
                backend.awaitedMembers(),
                backend.clusterStoresHistory(),
                backend.rulesReport(),
                steps));
    this.sessions =
        new SessionTable(
            directory.getIdentityKey(), signing, router, certifier, store, environment);
  }

  /** Starts the timers, once the replica has recovered its state and started its network. */
  public void start() {
    advanceCheckpoint(/* selected= */ true);
    scheduler.schedulePeriodically(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS), this::onTick);
  }

  /**
   * Sets the source of {@code OperatorStatus.details_json}. It copies the status on the replica
   * thread, and returns the task that formats it on a worker.
   */
  public void setStatusDetails(Supplier<Supplier<String>> statusDetails) {
    router.operatorReads().setStatusDetails(statusDetails);
  }

  /** Returns the times from the arrival of a request here to the execution of its last transfer. */
  public LatencyHistogram.Totals getCommitLatency() {
    return router.submissions().getCommitLatency();
  }

  @Override
  public Session openSession(FrameSink sink) {
    return sessions.openSession(sink);
  }

  /** While {@code draining}, clients are asked to send new calls to other voters. */
  public void setDraining(boolean draining) {
    state.setDraining(draining);
    sessions.pushStateChange();
  }

  /** Calls {@code callback} with a certified checkpoint of at least {@code minSize} entries. */
  public Cancellable awaitCheckpoint(long minSize, Consumer<Certified<Checkpoint>> callback) {
    return certifier.awaitCheckpoint(minSize, callback);
  }

  /** Returns whether a client waits here for a receipt that is likely to come. */
  public boolean isServingSubmissions() {
    return !refusesWrites && (router.submissions().hasOpenCalls() || certifier.hasWaits());
  }

  /** Ends all sessions, and refuses new ones, with {@code reason}. */
  public void stopAnswering(String reason) {
    sessions.closeAllSessions(reason);
  }

  /** Handles a message of {@link Topic#CHECKPOINTS}. */
  public void onMessage(PublicKey sender, byte[] message) {
    certifier.onMessage(sender, message);
  }

  @Override
  public void onBatchExecuted(BatchHeader header, Payload payload, long firstPosition) {
    if (header.clusterId() == state.getClusterId()) {
      executedTimeMillis = header.timestampMillis();
      router.submissions().onOwnBatchExecuted(payload, firstPosition);
      if (payload.nextConfiguration() != null) {
        pushConfigurationProof(header.epoch());
      }
    }
    router.feeds().onEntriesExecuted();
    if (!payload.commands().isEmpty()) {
      dropRevokedAccess();
    }
  }

  @Override
  public void onCutExecuted(BatchHeader cut, boolean endsNetworkEpoch) {
    if (endsNetworkEpoch) {
      dropRevokedAccess();
    }
    advanceCheckpoint(sampler.selectCut(cut.timestampMillis(), executor.getUnexecutedNanos()));
    router.steps().onExecutionAdvanced();
    balanceIndexer.startUpdate();
    if (updateWriteRefusal() || endsNetworkEpoch) {
      sessions.pushStateChange();
    }
  }

  @Override
  public void onRestored() {
    router.submissions().onRestored();
    router.directoryReads().onRestored();
    dropRevokedAccess();
    advanceCheckpoint(/* selected= */ true);
    router.steps().onExecutionAdvanced();
  }

  private void onTick() {
    if (checkpointSkipped) {
      // The last cut may have no successor.
      advanceCheckpoint(/* selected= */ true);
    }
    certifier.onTick();
    balanceIndexer.onTick(
        scheduler.getMonotonicNanos(),
        (double) pacer.getIntervalNanos() / pacer.getBaseIntervalNanos());
    router.submissions().failExpired(executedTimeMillis);
    router.submissions().failUnauthorized();
    router.feeds().updateSubscriptions();
    sessions.onTick(updateWriteRefusal());
  }

  private void advanceCheckpoint(boolean selected) {
    checkpointSkipped = !selected;
    Configuration configuration = state.findConfiguration();
    if (configuration == null) {
      return;
    }
    if (!certifier.isCurrentEpoch(configuration.epoch())) {
      // Clients learn of the new epoch now, so no later receipt may use the ended one.
      certifier.advance(configuration, state.getTreeHead());
      return;
    }
    if (!selected) {
      return;
    }
    state.computeTreeHead(
        head -> {
          if (certifier.isCurrentEpoch(configuration.epoch())) {
            certifier.advance(configuration, head);
          }
        });
  }

  private void dropRevokedAccess() {
    sessions.removeRevokedCredentials();
    router.feeds().updateSubscriptions();
  }

  /** Returns whether the replica has begun or ceased to refuse writes since the last call. */
  private boolean updateWriteRefusal() {
    boolean wasRefusing = refusesWrites;
    refusesWrites = state.findWriteRefusal() != null;
    return refusesWrites != wasRefusing;
  }

  /** Saves clients a round trip before they can verify the new epoch's first receipts. */
  private void pushConfigurationProof(long endedEpoch) {
    if (!sessions.isEmpty()) {
      sessions.broadcastDeferred(
          ServerFrame.newBuilder()
              .setConfigurationProofs(
                  router.configurations().readNewestProof(state.getClusterId(), endedEpoch))
              .build());
    }
  }
}
