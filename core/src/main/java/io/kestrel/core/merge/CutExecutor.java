package io.kestrel.core.merge;

import io.kestrel.consensus.ChainTip;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainLink;
import io.kestrel.core.chain.ChainListener;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.runtime.TimedStep;
import io.kestrel.core.stage.ClockLeads;
import io.kestrel.core.stage.DayHistory;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.stage.TermHistory;
import io.kestrel.core.store.ConfigurationProofStore;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Executes committed cuts, oldest first. A cut contributes the batches that it covers and its
 * parent does not, by cluster ID and then height.
 */
public final class CutExecutor implements ChainListener {
  /**
   * A backlog executes in steps of about this many payload bytes, so that votes are not delayed.
   */
  private static final int STEP_BYTES = 512 << 10;

  private static final int BATCH_OVERHEAD_BYTES = 256;
  private static final long PAUSE_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Hash networkId;
  private final ChainStore chains;
  private final Ledger ledger;
  private final ConfigurationProofStore proofs;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final MergeProtocol protocol;
  private final List<ExecutionListener> listeners = new ArrayList<>();
  private final Deque<Cut> committedCuts = new ArrayDeque<>();
  private NavigableMap<Integer, Long> executedHeights = new TreeMap<>();
  private CutId executedCut = CutId.GENESIS;
  private CutId networkEpochStart = CutId.GENESIS;
  private TermHistory termHistory = TermHistory.EMPTY;
  private DayHistory dayHistory = DayHistory.EMPTY;
  private long networkTimeMillis;
  private ClockLeads clockLeads = ClockLeads.EMPTY;
  private long lastProgressNanos;
  private boolean stepScheduled;
  private BooleanSupplier pauseCondition = () -> false;

  public CutExecutor(
      Hash networkId,
      ChainStore chains,
      Ledger ledger,
      MergeProtocol.Factory protocolFactory,
      ConfigurationProofStore proofs,
      Scheduler scheduler,
      Diagnostics diagnostics) {
    this.networkId = networkId;
    this.chains = chains;
    this.ledger = ledger;
    this.proofs = proofs;
    this.scheduler = scheduler;
    this.diagnostics = diagnostics;
    this.protocol = protocolFactory.createProtocol(chains, this, ledger);
  }

  public MergeProtocol getProtocol() {
    return protocol;
  }

  public void addListener(ExecutionListener listener) {
    listeners.add(listener);
  }

  /**
   * Defers each cut while {@code condition} holds, except in {@link #executeAll}. The replica keeps
   * voting, and the unexecuted batches throttle its banks.
   */
  public void setPauseCondition(BooleanSupplier condition) {
    pauseCondition = condition;
  }

  /** Returns whether execution waits for the pause condition, which is no fault of any peer. */
  public boolean isPaused() {
    return pauseCondition.getAsBoolean();
  }

  public CutId getExecutedCut() {
    return executedCut;
  }

  public CutId getNetworkEpochStart() {
    return networkEpochStart;
  }

  /**
   * Returns {@link ExecutionPoint#networkTimeMillis}. No command with an earlier expiry executes.
   */
  public long getNetworkTimeMillis() {
    return networkTimeMillis;
  }

  /** Returns by how much the chain's time is proved to be ahead of the network time. */
  public long getLeadMillis(int clusterId) {
    return clockLeads.getLeadMillis(clusterId);
  }

  public Ledger getLedger() {
    return ledger;
  }

  public DayHistory getDayHistory() {
    return dayHistory;
  }

  /**
   * Returns whether snapshots list the ended terms. Replicas upgrade from different snapshots, so
   * under rules version 1 the list starts with the first batch that asks for it.
   */
  public boolean hasTermHistory() {
    return !termHistory.isEmpty() || ledger.getRules().hasTermHistory();
  }

  public long getExecutedHeight(int clusterId) {
    return executedHeights.getOrDefault(clusterId, 0L);
  }

  /** Returns the age of the own chain's oldest certified batch that has not executed, or 0. */
  public long getUnexecutedNanos() {
    Chain chain = chains.findOwnChain();
    long height = getExecutedHeight(chains.getOwnClusterId()) + 1;
    return chain != null && chain.holdsHeight(height)
        ? scheduler.getMonotonicNanos() - chain.getLink(height).getArrivalNanos()
        : 0;
  }

  /** Returns whether {@code chain} resumes after an absence, while cuts commit without it. */
  boolean isReturning(Chain chain) {
    return chain.isReturning(scheduler.getMonotonicNanos()) && !isOwnChainOverdue();
  }

  /** Returns whether a batch of the own chain has waited longer than in any healthy network. */
  public boolean isOwnChainOverdue() {
    return getUnexecutedNanos() > OVERDUE_NANOS;
  }

  /** Returns when this replica last executed a cut or restored a snapshot. */
  public long getLastProgressNanos() {
    return lastProgressNanos;
  }

  /** Returns the state after the last executed cut. Not valid inside {@code onBatchExecuted}. */
  public ExecutionPoint getExecutionPoint() {
    List<ExecutionPoint.ChainPoint> points = new ArrayList<>();
    executedHeights.forEach(
        (clusterId, height) -> {
          ChainTip tip = chains.getChain(clusterId).getLink(height).getTip();
          points.add(new ExecutionPoint.ChainPoint(tip.header(), tip.nextConfiguration()));
        });
    return new ExecutionPoint(
        executedCut,
        networkEpochStart,
        points,
        termHistory,
        dayHistory,
        networkTimeMillis,
        clockLeads);
  }

  /**
   * Executes every cut up to the certified {@code point} whose batches this replica holds. It may
   * have accepted them without seeing them commit, and have their only surviving copies.
   */
  public void executeHeldCuts(ExecutionPoint point) {
    point.chains().forEach(chain -> chains.appendProposal(chain.header()));
    for (CutId cut : point.listCommittedCutsAfter(executedCut)) {
      chains.storeCommittedCut(cut);
      protocol.recordCommitted(cut);
    }
    executeAll();
  }

  /**
   * Executes up to {@code cut}, whose commit acceptance votes prove. The log records that, so that
   * a restart does not take the replica behind the state on which it has voted.
   */
  public void commitVotedCut(CutId cut) {
    chains.storeCommittedCut(cut);
    protocol.recordVotedCut(cut);
    scheduleStep();
  }

  /**
   * Continues from {@code point}, to which the caller has just restored the ledger. Its snapshot
   * must be durable, because votes now count the batches below it as held. So must the entries of
   * {@link #executeHeldCuts}, because those batches are dropped.
   */
  public void restore(ExecutionPoint point) {
    InvariantViolation.check(
        !executedCut.isAfter(point.cut()), "restored %s is before %s", point.cut(), executedCut);
    for (ExecutionPoint.ChainPoint chain : point.chains()) {
      chains.advanceTo(chain.header(), chain.nextConfiguration());
      protocol.recordHeader(chain.header());
    }
    executedHeights = point.getHeights();
    executedCut = point.cut();
    networkEpochStart = point.networkEpochStart();
    termHistory = point.termHistory();
    dayHistory = point.dayHistory();
    networkTimeMillis = point.networkTimeMillis();
    clockLeads = point.clockLeads();
    committedCuts.clear();
    lastProgressNanos = scheduler.getMonotonicNanos();
    listeners.forEach(ExecutionListener::onRestored);
    scheduleStep();
  }

  /** Drops the batches at or below {@code point}, whose snapshot and entries are durable. */
  public void pruneLog(ExecutionPoint point) {
    NavigableMap<Integer, Long> heights = point.getHeights();
    chains.prune(
        ChainHeights.create(heights),
        clusterId ->
            clusterId != chains.getOwnClusterId()
                && !heights.containsKey(clusterId)
                && !executedHeights.containsKey(clusterId));
  }

  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    protocol.recordHeader(batch.getHeader());
    scheduleStep();
  }

  /** Executes all that is committed and held, without yielding. For the replay of the log. */
  public void executeAll() {
    executeCuts(Long.MAX_VALUE);
  }

  private void scheduleStep() {
    if (!stepScheduled) {
      stepScheduled = true;
      scheduler.schedule(isPaused() ? PAUSE_POLL_INTERVAL_NANOS : 0, this::runStep);
    }
  }

  private void runStep() {
    stepScheduled = false;

    executeCuts(isPaused() ? 0 : STEP_BYTES);
  }

  private void executeCuts(long budgetBytes) {
    if (ledger.lacksRecoveredPrefix()) {
      // The restore of a snapshot schedules the next step.
      return;
    }
    long remainingBytes = budgetBytes;
    while (remainingBytes > 0) {
      if (committedCuts.isEmpty()) {
        committedCuts.addAll(protocol.findCommittedCuts(ledger.getTopology(), executedCut));
      }
      Cut cut = committedCuts.peekFirst();
      if (cut == null || !holdsCoveredBatches(cut)) {
        return;
      }
      committedCuts.removeFirst();
      remainingBytes -= executeCut(cut);
    }
    scheduleStep();
  }

  private boolean holdsCoveredBatches(Cut cut) {
    for (int clusterId : executedHeights.keySet()) {
      if (chains.getHeight(clusterId) < cut.getCoveredHeight(clusterId)) {
        return false;
      }
    }
    return true;
  }

  private long executeCut(Cut cut) {
    if (!cut.id().hasSameTerm(executedCut) && hasTermHistory()) {
      recordTermEnd();
    }
    if (ledger.getRules().hasNetworkTime()) {
      advanceNetworkTime(cut);
    }
    long firstPosition = ledger.getSize();
    long startNanos = scheduler.getMonotonicNanos();
    long executedBytes = 0;
    for (Map.Entry<Integer, Long> executed : executedHeights.entrySet()) {
      Chain chain = chains.getChain(executed.getKey());
      long coveredHeight = cut.getCoveredHeight(chain.getClusterId());
      for (long height = executed.getValue() + 1; height <= coveredHeight; height++) {
        executed.setValue(height);
        executedBytes += executeBatch(chain.getLink(height));
      }
      chains.archiveLinks(chain, executed.getValue());
    }
    if (ledger.getRules().closesDays()) {
      dayHistory = dayHistory.appendCut(firstPosition, listExecutedTimesMillis());
    }
    executedCut = cut.id();
    lastProgressNanos = scheduler.getMonotonicNanos();
    boolean endsNetworkEpoch = ledger.finishCut();
    if (endsNetworkEpoch) {
      startNetworkEpoch(ledger.getTopology());
    }
    for (ExecutionListener listener : listeners) {
      listener.onCutExecuted(cut.header(), endsNetworkEpoch);
    }
    TimedStep.EXECUTION.recordDuration(diagnostics, scheduler.getMonotonicNanos() - startNanos);
    return executedBytes;
  }

  /** A change of the topology can lower the majority's time, which must not revive a command. */
  private void advanceNetworkTime(Cut cut) {
    List<BatchHeader> coveredHeaders =
        executedHeights.keySet().stream()
            .map(
                clusterId -> {
                  long height =
                      Math.max(getExecutedHeight(clusterId), cut.getCoveredHeight(clusterId));
                  return chains.getChain(clusterId).getHeader(height);
                })
            .toList();
    long[] coveredTimesMillis =
        coveredHeaders.stream().mapToLong(BatchHeader::timestampMillis).toArray();
    networkTimeMillis =
        Math.max(networkTimeMillis, DayHistory.selectMajorityTime(coveredTimesMillis));
    if (ledger.getRules().hasChainTimeLeads()) {
      clockLeads = clockLeads.applyCut(coveredHeaders, networkTimeMillis);
    }
  }

  private long[] listExecutedTimesMillis() {
    return executedHeights.entrySet().stream()
        .mapToLong(
            executed ->
                chains.getChain(executed.getKey()).getHeader(executed.getValue()).timestampMillis())
        .toArray();
  }

  private void recordTermEnd() {
    termHistory =
        termHistory.appendTerm(
            executedCut,
            getExecutionPoint().chains().stream().map(ExecutionPoint.ChainPoint::header).toList());
  }

  private int executeBatch(ChainLink link) {
    BatchHeader header = link.getHeader();
    Payload payload = ledger.removeVoidRequests(chains.loadPayload(link));
    chains.releasePayload(link);
    if (payload.startsTermHistory() && termHistory.isEmpty()) {
      termHistory = TermHistory.startAt(executedCut);
    }
    if (header.clusterId() == chains.getOwnClusterId()
        && !payload.requests().isEmpty()
        && !link.isRestored()) {
      TimedStep.GLOBAL_ORDER.recordDuration(
          diagnostics, scheduler.getMonotonicNanos() - link.getArrivalNanos());
    }
    long firstPosition =
        ledger.executeBatch(
            header, payload, networkTimeMillis, clockLeads.getLatestTimeMillis(header));
    Certificate certificate = link.getTip().certificate();
    if (payload.nextConfiguration() != null
        && certificate != null
        && proofs.addOrReplace(
            new ConfigurationProof(header, certificate, payload.nextConfiguration()))) {
      diagnostics.recordRejection(
          "configuration_proof_conflict",
          "the stored proof of clusterId=%d epoch=%d differed from the executed one, and was"
              + " replaced",
          header.clusterId(),
          header.epoch());
    }
    for (ExecutionListener listener : listeners) {
      listener.onBatchExecuted(header, payload, firstPosition);
    }
    return BATCH_OVERHEAD_BYTES + link.getLocation().payloadSizeBytes();
  }

  /** The cut just executed is its network epoch's last, so the later committed ones are void. */
  private void startNetworkEpoch(Topology topology) {
    networkEpochStart = executedCut;
    committedCuts.clear();
    executedHeights.keySet().retainAll(topology.clusterIds());
    for (int clusterId : topology.clusterIds()) {
      if (executedHeights.putIfAbsent(clusterId, 0L) == null) {
        Configuration first = ledger.getConfiguration(clusterId);
        chains.advanceTo(BatchHeader.createOrigin(networkId, first), first);
      }
    }
    diagnostics.recordEvent("network_epoch_started", "%s after %s", topology, executedCut);
  }
}
