package io.kestrel.core.proposal;

import static java.util.Objects.requireNonNull;

import io.kestrel.consensus.AgreementEngine;
import io.kestrel.consensus.AgreementHost;
import io.kestrel.consensus.AgreementStatus;
import io.kestrel.consensus.ChainTip;
import io.kestrel.core.chain.BatchFetcher;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainListener;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.ReplicaLog;
import io.kestrel.core.chain.VerificationBudgets;
import io.kestrel.core.command.ControlRecordPool;
import io.kestrel.core.pool.PendingRequest;
import io.kestrel.core.pool.RequestPool;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.TimedStep;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.Peer;
import io.kestrel.core.store.EpochKeys;
import io.kestrel.core.verification.ClusterCoverage;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.evidence.Equivocation;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the cluster's {@link AgreementEngine} on this replica's chains, pools and log. */
public final class LocalAgreement implements AgreementHost, ChainListener {
  /** A view that returns to a draining voter this soon has found no better leader. */
  private static final long MIN_HANDOVER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final PeerDirectory directory;
  private final ChainStore chains;
  private final ReplicaLog log;
  private final BatchFetcher fetcher;
  private final RequestPool requests;
  private final ClusterCoverage clusterCoverage;
  private final ControlRecordPool controlRecords;
  private final BatchBuilder builder;
  private final ProposalValidator validator;
  private final EpochKeys epochKeys;
  private final LeaderObserver leaderObserver;
  private final EvidenceRecorder evidence;
  private final VerificationBudgets budgets;
  private final Network network;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final Function<AgreementHost, AgreementEngine> engineFactory;
  private final PendingCheck validation = new PendingCheck();
  private final PendingCheck storage = new PendingCheck();
  private List<RestartNonce> appendedNonces = new ArrayList<>();
  private @Nullable AgreementEngine engine;
  private @Nullable PublicKey lastLeader;
  private @Nullable Batch lastStoredBatch;
  private @Nullable Cancellable batchTimer;

  /** The view whose proposal {@link #validation} checks. */
  private long validationView;

  /** When {@link #validation} or {@link #storage} last took a proposal. */
  private long proposalArrivalNanos;

  private long batchTimerNanos;

  private long proposalDueNanos = Long.MAX_VALUE;
  private long nextHandoverNanos = Long.MIN_VALUE;
  private boolean draining;
  private boolean requestUnproposable;
  private boolean started;
  private boolean tipChanged;
  private boolean stepScheduled;

  public LocalAgreement(
      PeerDirectory directory,
      ChainStore chains,
      ReplicaLog log,
      BatchFetcher fetcher,
      RequestPool requests,
      ClusterCoverage clusterCoverage,
      ControlRecordPool controlRecords,
      BatchBuilder builder,
      ProposalValidator validator,
      LeaderObserver leaderObserver,
      EpochKeys epochKeys,
      EvidenceRecorder evidence,
      VerificationBudgets budgets,
      Function<AgreementHost, AgreementEngine> engineFactory,
      Environment environment) {
    this.directory = directory;
    this.chains = chains;
    this.log = log;
    this.fetcher = fetcher;
    this.requests = requests;
    this.clusterCoverage = clusterCoverage;
    this.controlRecords = controlRecords;
    this.builder = builder;
    this.validator = validator;
    this.leaderObserver = leaderObserver;
    this.epochKeys = epochKeys;
    this.engineFactory = engineFactory;
    this.network = environment.network();
    this.scheduler = environment.scheduler();
    this.diagnostics = environment.diagnostics();
    this.evidence = evidence;
    this.budgets = budgets;
  }

  /** Starts after the replay of the log. The engine starts once the cluster has a chain. */
  public void start() {
    started = true;
    requests.setChangeListener(this::scheduleStep);
    controlRecords.setChangeListener(this::scheduleStep);
    validator.setChangeListener(validation::resume);
    scheduler.schedulePeriodically(Scheduler.TICK_NANOS, this::monitorLeader);
    runStep();
  }

  public void onMessage(PublicKey sender, byte[] message) {
    if (engine != null) {
      announceTip(engine);
      engine.onMessage(sender, message);
    }
  }

  public void onPeerDisconnected(PublicKey peer) {
    if (engine != null) {
      announceTip(engine);
      engine.onPeerDisconnected(peer);
    }
  }

  public void handOverLeadership() {
    if (engine != null) {
      announceTip(engine);
      engine.handOverLeadership();
    }
  }

  /** While {@code isDraining}, this replica hands over each view that it leads. */
  public void setDraining(boolean isDraining) {
    draining = isDraining;
    scheduleStep();
  }

  /**
   * A leader hands over if a gap in its ID index keeps it from proposing one of {@code checked},
   * unless no quorum could vote for it. Its batches without requests then keep the chain advancing.
   * A bank or a peer can make any leader's look-up fail, so that is no reason.
   */
  public void onRequestsChecked(List<PendingRequest> checked) {
    if (checked.stream().anyMatch(PendingRequest::isBlockedByIndexGap)
        && clusterCoverage.canPeersAttest()) {
      requestUnproposable = true;
      scheduleStep();
    }
  }

  /** Returns whether this replica could vote if it were promoted, or its cluster started, now. */
  public boolean isReadyToVote() {
    return engine == null ? log.getVoteState() != null : engine.isRestartComplete();
  }

  /** Returns the highest batch above the tip that this replica has voted to commit, if any. */
  public @Nullable BatchHeader findLockedHeader() {
    return engine == null ? null : engine.findLockedHeader();
  }

  /** Returns what slow disks and cores add to a commit, or 0 if no quorum responds. */
  public long getQuorumDelayNanos() {
    return engine == null ? 0 : engine.getLeaderTimeouts().quorumDelayNanos();
  }

  @Override
  public boolean isPeerResponsive(PublicKey peer) {
    return directory.isResponsive(peer);
  }

  @Override
  public boolean shouldAvoidAsLeader(PublicKey voter) {
    return directory.isDeprioritized(voter) || directory.isRemovalPending(voter);
  }

  @Override
  public long getBacklogAgeNanos() {
    long nowNanos = scheduler.getMonotonicNanos();
    return nowNanos - Math.min(nowNanos, builder.getOldestRecordNanos(getOwnChain()));
  }

  @Override
  public long getEventLoopLagNanos() {
    return directory.getEventLoopLagNanos();
  }

  public @Nullable PublicKey findLeader() {
    return engine == null ? null : engine.getStatus().leader();
  }

  /** Returns null while this replica's cluster is not part of the network. */
  public @Nullable OrderingStatus findStatus() {
    Chain chain = chains.findOwnChain();
    if (engine == null || chain == null) {
      return null;
    }
    AgreementStatus status = engine.getStatus();
    Configuration configuration = chain.getConfiguration();
    BatchHeader header = chain.getTip().header();
    Peer leader = directory.findPeer(status.leader());
    return new OrderingStatus(
        configuration.epoch(),
        status.view(),
        leader == null ? status.leader().toString() : leader.member().name(),
        status.leader().equals(directory.getIdentityKey()),
        status.voting(),
        configuration.voters().size(),
        configuration.getQuorumSize(),
        directory.countResponsiveVoters(configuration),
        header.height(),
        header.timestampMillis(),
        requireNonNull(directory.getAcceptors().findCurrentFields()).term());
  }

  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    if (engine != null && chain.getClusterId() == chains.getOwnClusterId()) {
      appendedNonces.addAll(payload.nonces());
      cancelChecks();
    }
    scheduleStep();
  }

  public void onCutExecuted(boolean endsNetworkEpoch) {
    if (endsNetworkEpoch || validation.isWaiting() || storage.isWaiting()) {
      scheduleStep();
    }
  }

  public void onRestored() {
    Chain chain = chains.findOwnChain();
    if (chain != null && chain.getHeight() == chain.getBaseHeight()) {
      cancelChecks();
    }
    scheduleStep();
  }

  @Override
  public ChainTip getTip() {
    return getOwnChain().getTip();
  }

  @Override
  public @Nullable PrivateKey findSigningKey(Configuration configuration) {
    return epochKeys.findSigningKey(configuration);
  }

  @Override
  public void send(PublicKey peer, byte[] message) {
    network.send(peer, Topic.AGREEMENT, message);
  }

  @Override
  public @Nullable Batch buildBatch() {
    // The engine asks a new leader for its first batch before the next step.
    recordLeader(directory.getIdentityKey());
    return isBatchDue(getOwnChain()) ? builder.buildBatch(getOwnChain()) : null;
  }

  @Override
  public boolean isProgressExpected() {
    // A proposal that may be waiting for this replica's execution shows no fault of the leader.
    return builder.isProgressExpected(getOwnChain())
        && !((validation.isWaiting() || storage.isWaiting()) && isExecutionBehindProposal());
  }

  @Override
  public long getProposalDueNanos() {
    return proposalDueNanos;
  }

  @Override
  public void validateBatch(Batch batch, Runnable onValid, Consumer<String> onInvalid) {
    PublicKey leader = Objects.requireNonNull(findLeader());
    fetcher.requireImports(batch.getHeader(), leader);
    validationView = Objects.requireNonNull(engine).getStatus().view();
    proposalArrivalNanos = scheduler.getMonotonicNanos();
    startValidation(batch, leader, startStageTimer(TimedStep.VALIDATION, onValid), onInvalid);
  }

  /** A failure counts only once execution has reached what the leader may have built on. */
  private void startValidation(
      Batch batch, PublicKey leader, Runnable onValid, Consumer<String> onInvalid) {
    validation.start(
        validator.createCheck(getOwnChain(), batch, leader),
        onValid,
        reason -> {
          if (isExecutionBehindProposal()) {
            validation.start(
                () -> !isExecutionBehindProposal(),
                () -> startValidation(batch, leader, onValid, onInvalid),
                onInvalid);
          } else {
            onInvalid.accept(reason);
          }
        });
  }

  private boolean isExecutionBehindProposal() {
    return validator.getViewTimeNanos() < proposalArrivalNanos;
  }

  @Override
  public void storeBatch(Batch batch, Runnable onStored) {
    log.storeProposal(batch);
    lastStoredBatch = batch;
    requests.recordProposal(batch.getHeader().height());
    fetcher.requireImports(batch.getHeader(), Objects.requireNonNull(findLeader()));
    proposalArrivalNanos = scheduler.getMonotonicNanos();
    storage.start(() -> validator.holdsImports(batch.getHeader()), onStored, _ -> {});
  }

  @Override
  public @Nullable Batch findStoredBatch(Hash headerHash) {
    // Every current read asks for the locked batch, which the log would read and hash again.
    return lastStoredBatch != null && lastStoredBatch.getHeaderHash().equals(headerHash)
        ? lastStoredBatch
        : log.findProposal(headerHash);
  }

  @Override
  public void writeVoteState(byte[] voteState, Runnable onDurable) {
    long startNanos = scheduler.getMonotonicNanos();

    log.writeVoteState(
        voteState,
        () -> {
          TimedStep.LOG_SYNC.recordDuration(
              diagnostics, scheduler.getMonotonicNanos() - startNanos);
          onDurable.run();
        });
  }

  @Override
  public void commitBatch(Batch batch, Certificate certificate) {
    if (batch.getHeader().height() > getOwnChain().getHeight()) {
      chains.append(new CertifiedBatch(certificate, batch));
    }
  }

  @Override
  public void requestCatchUp(PublicKey peer, long height) {
    fetcher.recordClaim(peer, chains.getOwnClusterId(), height);
  }

  @Override
  public void submitNonce(RestartNonce nonce) {
    controlRecords.submitNonce(nonce);
  }

  @Override
  public void reportInvalidMessage(PublicKey peer, int sizeBytes) {
    budgets.chargeInvalidMessage(peer, Topic.AGREEMENT, sizeBytes);
  }

  @Override
  public void reportEquivocation(Equivocation equivocation) {
    // The tip can enter the next epoch before the engine does.
    Configuration configuration = getOwnChain().findConfiguration(equivocation.getEpoch());
    if (configuration != null) {
      evidence.recordEquivocation(equivocation, configuration);
    }
  }

  /** Returns {@code continuation}, extended to record the time from now as {@code stage}. */
  private Runnable startStageTimer(TimedStep stage, Runnable continuation) {
    long startNanos = scheduler.getMonotonicNanos();
    return () -> {
      stage.recordDuration(diagnostics, scheduler.getMonotonicNanos() - startNanos);
      continuation.run();
    };
  }

  private Chain getOwnChain() {
    return chains.getChain(chains.getOwnClusterId());
  }

  private void cancelChecks() {
    tipChanged = true;
    proposalDueNanos = Long.MAX_VALUE;
    validation.cancel();

    storage.cancel();
  }

  /** Reports that a batch may have become due. */
  public void scheduleStep() {
    if (started && !stepScheduled) {
      stepScheduled = true;
      scheduler.schedule(0, this::runStep);
    }
  }

  /** Tells the engine what has changed, outside any of its own calls. */
  private void runStep() {
    stepScheduled = false;
    Chain chain = chains.findOwnChain();
    if (chain == null) {
      return;
    }
    if (engine == null) {
      tipChanged = false;
      engine = engineFactory.apply(this);
      engine.start();
    }
    announceTip(engine);
    if (validation.isWaiting() && validationView != engine.getStatus().view()) {
      validation.cancel();
    }
    validation.resume();
    storage.resume();
    PublicKey leader = engine.getStatus().leader();
    recordLeader(leader);
    boolean wasRequestUnproposable = requestUnproposable;
    requestUnproposable = false;
    if (!leader.equals(directory.getIdentityKey())) {
      expectProposal(chain);
    } else if ((draining || wasRequestUnproposable)
        && scheduler.getMonotonicNanos() >= nextHandoverNanos) {
      nextHandoverNanos = scheduler.getMonotonicNanos() + MIN_HANDOVER_INTERVAL_NANOS;
      engine.handOverLeadership();
    } else if (!tipChanged && isBatchDue(chain)) {
      engine.onBatchDue();
    }
  }

  private void recordLeader(PublicKey leader) {
    if (!leader.equals(lastLeader)) {
      lastLeader = leader;

      leaderObserver.onLeaderChanged();
      requests.onLeaderChanged();
      controlRecords.onLeaderChanged();
    }
  }

  /**
   * A silent leader relays neither cuts nor requests, so its followers may see no work. They also
   * expect a proposal while the chain has uncommitted records, which at worst costs a status query.
   */
  private void expectProposal(Chain chain) {
    if (proposalDueNanos != Long.MAX_VALUE) {
      return;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    long latestNanos = chain.getLastLink().getArrivalNanos() + builder.getMaxDelayNanos();
    if (builder.hasUncommittedRecords(chain)) {
      proposalDueNanos = Math.max(nowNanos, latestNanos);
    } else if (nowNanos >= latestNanos && builder.hasWork(chain)) {
      proposalDueNanos = nowNanos;
    }
  }

  private void announceTip(AgreementEngine running) {
    while (tipChanged) {
      tipChanged = false;
      List<RestartNonce> nonces = appendedNonces;
      appendedNonces = new ArrayList<>();
      running.onChainAdvanced(nonces);
    }
  }

  /** Returns whether a batch is due, and otherwise arranges a step for when it will be. */
  private boolean isBatchDue(Chain chain) {
    long dueNanos = builder.findDueNanos(chain);
    long nowNanos = scheduler.getMonotonicNanos();
    if (dueNanos <= nowNanos) {
      return true;
    }
    if (dueNanos != Long.MAX_VALUE && (batchTimer == null || dueNanos < batchTimerNanos)) {
      if (batchTimer != null) {
        batchTimer.cancel();
      }
      batchTimerNanos = dueNanos;
      batchTimer =
          scheduler.schedule(
              dueNanos - nowNanos,
              () -> {
                batchTimer = null;
                runStep();
              });
    }
    return false;
  }

  private void monitorLeader() {
    Chain chain = chains.findOwnChain();
    if (engine == null || chain == null) {
      controlRecords.sendPendingHeartbeats();
      return;
    }
    requests.onTick();
    controlRecords.onTick(chain);
    runStep();
    AgreementStatus status = engine.getStatus();
    if (status.voting() && !status.leader().equals(directory.getIdentityKey())) {
      String reason =
          leaderObserver.sampleLeader(chain, status.leader(), engine.getLeaderTimeouts());
      if (reason != null) {
        engine.suspectLeader(reason);
      }
    }
  }
}
