package io.kestrel.core.api;

import io.kestrel.core.api.admission.AdmissionGate;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.FrameSink;
import io.kestrel.core.api.call.StageQueries;
import io.kestrel.core.api.checkpoint.CheckpointCertifier;
import io.kestrel.core.api.checkpoint.CheckpointSampler;
import io.kestrel.core.api.checkpoint.StatementSigner;
import io.kestrel.core.api.operator.OperatorCommands;
import io.kestrel.core.api.operator.OperatorReads;
import io.kestrel.core.api.operator.RegistryReads;
import io.kestrel.core.api.operator.RoleMoves;
import io.kestrel.core.api.read.BalanceIndexer;
import io.kestrel.core.api.read.ConfigurationReads;
import io.kestrel.core.api.read.ContactReads;
import io.kestrel.core.api.read.DayReads;
import io.kestrel.core.api.read.DirectoryReads;
import io.kestrel.core.api.read.EntryReads;
import io.kestrel.core.api.read.Feeds;
import io.kestrel.core.api.read.IdLookups;
import io.kestrel.core.api.read.IdentityReads;
import io.kestrel.core.api.read.ProgressReads;
import io.kestrel.core.api.read.ReadAdmission;
import io.kestrel.core.api.read.ReadSteps;
import io.kestrel.core.api.read.SettlementLookups;
import io.kestrel.core.api.read.StatementReads;
import io.kestrel.core.api.read.StatementScans;
import io.kestrel.core.api.submission.Submissions;
import io.kestrel.core.api.submission.TransferLookups;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.ShareMechanism;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.ApiToExecution;
import io.kestrel.core.stage.ApiToOrdering;
import io.kestrel.core.stage.ApiView;
import io.kestrel.core.stage.ExecutionToApi;
import io.kestrel.core.stage.OrderingToApi;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StagePort;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.ledger.LedgerView;
import io.kestrel.protocol.api.ConfigurationProofs;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.RulesReport;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves the client protocol from the views that execution sends, and from queries of the other two
 * stages. It holds no mutable object of theirs. Used on the API stage.
 */
public final class ClientService implements SessionAcceptor, ExecutionToApi, OrderingToApi {
  /** The shortest period of state pushes, and the unit of every limit that is named in ticks. */
  static final int TICK_MILLIS = 250;

  /**
   * The API's access to the rest of the replica.
   *
   * @param submissions carries requests and commands, whose cost is their size
   * @param idLookup the thread-safe {@link TransferIdIndex#findPositions}
   */
  public record Backend(
      StagePort<ApiToOrdering> submissions,
      StagePort<ApiToOrdering> orderingQueries,
      StagePort<ApiToExecution> executionQueries,
      Function<List<TransferKey>, long[]> idLookup,
      PublicKey identityKey,
      RulesReport rulesReport) {}

  private final Scheduler scheduler;
  private final ExecutedState state;
  private final CheckpointCertifier certifier;
  private final CheckpointSampler sampler = new CheckpointSampler();
  private final AdmissionGate gate;
  private final CallRouter router;
  private final SessionTable sessions;
  private final BalanceIndexer balanceIndexer;
  private Cancellable snapshotCheckpointWait = () -> {};
  private boolean refusesWrites;

  public ClientService(
      SigningContext signing,
      ExecutedState state,
      Backend backend,
      ShareMechanism shareMechanism,
      ReplicaStorage storage,
      Environment environment) {
    EntryStore store = storage.entries();
    StatementSigner signer =
        new StatementSigner(signing, backend.identityKey(), storage.epochKeys()::findPrivateKey);
    this.scheduler = environment.scheduler();
    this.state = state;
    this.certifier =
        new CheckpointCertifier(
            signing,
            signer,
            () -> state.getWriteStatus().localPeers(),
            (peer, message) -> environment.network().send(peer, Topic.CHECKPOINTS, message),
            environment.diagnostics());
    ReadSteps steps =
        new ReadSteps(
            state,
            new StageQueries<>(StageId.ORDERING, backend.orderingQueries(), _ -> {}, scheduler),
            new StageQueries<>(
                StageId.EXECUTION,
                backend.executionQueries(),
                ApiToExecution::publishView,
                scheduler),
            certifier,
            store,
            environment);
    this.balanceIndexer = new BalanceIndexer(storage.balanceIndex(), store, environment.workers());
    StatementReads statements = new StatementReads(state, store, balanceIndexer, signer, steps);
    IdLookups ids = new IdLookups(backend.idLookup(), steps);
    this.gate = new AdmissionGate(state, shareMechanism, environment);
    this.router =
        new CallRouter(
            state,
            new ReadAdmission(steps.execution, gate::isOverloaded, scheduler),
            steps,
            new Submissions(state, backend.submissions(), gate, certifier, environment),
            new Feeds(state, store, steps.execution),
            new EntryReads(state, store, steps),
            statements,
            new StatementScans(store, balanceIndexer, steps),
            new DayReads(state, statements, steps),
            new IdentityReads(state, statements),
            new DirectoryReads(state, statements, steps),
            new ContactReads(state, statements),
            new SettlementLookups(state, store, ids, statements, steps),
            new TransferLookups(state, ids, signer, steps),
            new ProgressReads(state, statements, steps),
            new ConfigurationReads(storage.proofs(), state, steps),
            new OperatorCommands(state, store, backend.submissions(), steps),
            new RoleMoves(state, steps.ordering, environment.diagnostics()),
            new RegistryReads(state, steps, scheduler),
            new OperatorReads(state, backend.identityKey(), backend.rulesReport(), steps));
    this.sessions =
        new SessionTable(backend.identityKey(), signing, router, certifier, store, environment);
  }

  /** Starts the timers, once the first view and status have arrived. */
  public void start() {
    scheduler.schedulePeriodically(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS), this::onTick);
  }

  @Override
  public Session openSession(FrameSink sink) {
    return sessions.openSession(sink);
  }

  /** Handles a message of {@link Topic#CHECKPOINTS}. */
  public void onMessage(PublicKey sender, byte[] message) {
    certifier.onMessage(sender, message);
  }

  @Override
  public ApiStatus exchangeStatus(WriteStatus status) {
    boolean wasDraining = state.getWriteStatus().isDraining();
    state.setWriteStatus(status);
    if (updateWriteRefusal() || status.isDraining() != wasDraining) {
      sessions.pushStateChange();
    }
    return new ApiStatus(
        !refusesWrites && (router.submissions().hasOpenCalls() || certifier.hasWaits()),
        router.submissions().getCommitLatency(),
        gate.sampleStatus());
  }

  @Override
  public void onOwnBatchCertified(long height, Payload payload) {
    gate.onOwnBatchCertified(height, payload);
  }

  @Override
  public void onCutExecuted(
      ApiView view, List<OwnBatch> ownBatches, @Nullable TreeHead epochStartHead) {
    long previousSize = state.getSize();
    applyView(view, epochStartHead);
    for (OwnBatch batch : ownBatches) {
      router.submissions().onOwnBatchExecuted(batch.payload(), batch.firstPosition());
    }
    gate.finishCompletions();
    router.feeds().pushEntries(previousSize);
    router.steps().recheckConditions();
    balanceIndexer.startUpdate();
  }

  @Override
  public void onCutsSkipped(ApiView view, TreeHead head) {
    router.submissions().onCutsSkipped();
    router.directoryReads().clearSnapshots();
    applyView(view, head);
    router.feeds().pushNewestEntries();
    router.steps().recheckConditions();
  }

  @Override
  public void onTreeHead(TreeHead head, long cutMillis) {
    // A view with its own tree head may have overtaken the hashing of this one.
    if (head.size() > state.getTreeHead().size()) {
      state.setTreeHead(head);
      if (sampler.selectCut(cutMillis, state.getWriteStatus().unexecutedNanos())) {
        advanceCheckpoint();
      }
      router.steps().recheckConditions();
    }
  }

  @Override
  public void awaitCheckpoint(long minSize, Consumer<Certified<Checkpoint>> reply) {
    snapshotCheckpointWait.cancel();
    snapshotCheckpointWait = certifier.awaitCheckpoint(minSize, reply);
  }

  @Override
  public void stopAnswering(String reason) {
    sessions.closeAllSessions(reason);
  }

  /** Revokes access before any entry of {@code view} is sent, and before its epoch is announced. */
  private void applyView(ApiView view, @Nullable TreeHead head) {
    LedgerView previous = state.getLedger();
    long previousEpoch = state.getEpoch();
    state.setView(view);
    if (view.ledger().getMembershipVersion() != previous.getMembershipVersion()) {
      sessions.removeRevokedCredentials();
    }
    if (state.getEpoch() > previousEpoch) {
      pushConfigurationProofs(previousEpoch);
    }
    if (head != null) {
      state.setTreeHead(head);
      advanceCheckpoint();
    }
    if (view.ledger().getTopology().networkEpoch() != previous.getTopology().networkEpoch()) {
      sessions.pushStateChange();
    }
  }

  private void onTick() {
    // The sampler may have skipped the last cut, which may have no successor.
    advanceCheckpoint();
    state.onTick();
    certifier.onTick();
    WriteStatus status = state.getWriteStatus();
    balanceIndexer.onTick(
        scheduler.getMonotonicNanos(),
        (double) status.batchIntervalNanos() / status.baseIntervalNanos());
    router.submissions().failExpired(state.getExecutedTimeMillis(state.getClusterId()));
    router.submissions().failUnauthorized();
    router.feeds().onTick();
    sessions.onTick(updateWriteRefusal());
  }

  private void advanceCheckpoint() {
    Configuration configuration = state.findConfiguration();
    if (configuration != null) {
      certifier.advance(configuration, state.getTreeHead());
    }
  }

  /** Returns whether the replica has begun or ceased to refuse writes since the last call. */
  private boolean updateWriteRefusal() {
    boolean wasRefusing = refusesWrites;
    refusesWrites = state.findWriteRefusal() != null;
    return refusesWrites != wasRefusing;
  }

  /** Saves clients a round trip before they can verify the new epoch's first receipts. */
  private void pushConfigurationProofs(long firstEndedEpoch) {
    if (!sessions.isEmpty()) {
      ConfigurationProofs proofs = router.configurations().readNewProofs(firstEndedEpoch);
      if (proofs.getProofsCount() > 0) {
        sessions.broadcastDeferred(ServerFrame.newBuilder().setConfigurationProofs(proofs).build());
      }
    }
  }
}
