package io.kestrel.core.execution;

import io.kestrel.core.runtime.TimedStep;
import io.kestrel.core.stage.ClockLeads;
import io.kestrel.core.stage.CommittedCut;
import io.kestrel.core.stage.DayHistory;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.stage.TermHistory;
import io.kestrel.core.store.ConfigurationProofStore;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.batch.BatchHeader;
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
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Executes the cuts that ordering sends, in that order. Used on the execution stage. */
public final class CutExecutor {
  private static final long PAUSE_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Hash networkId;
  private final Ledger ledger;
  private final ConfigurationProofStore proofs;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final List<ExecutionListener> listeners = new ArrayList<>();

  /** The cuts that wait for the end of a pause. Ordering's window bounds them. */
  private final Deque<CommittedCut> waitingCuts = new ArrayDeque<>();

  /** By cluster ID, the last executed batch of each current chain. */
  private final NavigableMap<Integer, ExecutionPoint.ChainPoint> chains = new TreeMap<>();

  private ExecutionPoint point = ExecutionPoint.EMPTY;

  /** Unlike that of {@link #point}, it can start inside a cut. */
  private TermHistory termHistory = TermHistory.EMPTY;

  private long restoreCount;
  private long lastProgressNanos;
  private BooleanSupplier pauseCondition = () -> false;
  private boolean isPollScheduled;

  public CutExecutor(
      Hash networkId,
      Ledger ledger,
      ConfigurationProofStore proofs,
      Scheduler scheduler,
      Diagnostics diagnostics) {
    this.networkId = networkId;
    this.ledger = ledger;
    this.proofs = proofs;
    this.scheduler = scheduler;
    this.diagnostics = diagnostics;
  }

  public void addListener(ExecutionListener listener) {
    listeners.add(listener);
  }

  /**
   * Defers each cut while {@code condition} holds. The replica keeps voting, and the unexecuted
   * batches throttle its banks. Called after the replay of the log, during which no timer runs.
   */
  public void setPauseCondition(BooleanSupplier condition) {
    pauseCondition = condition;
  }

  /** Returns whether execution waits for the pause condition, which is no fault of any peer. */
  public boolean isPaused() {
    return pauseCondition.getAsBoolean();
  }

  /** Returns the state after the last whole cut. */
  public ExecutionPoint getExecutionPoint() {
    return point;
  }

  public Ledger getLedger() {
    return ledger;
  }

  public CutId getExecutedCut() {
    return point.cut();
  }

  /**
   * Returns whether snapshots list the ended terms. Replicas upgrade from different snapshots, so
   * under rules version 1 the list starts with the first batch that asks for it.
   */
  public boolean hasTermHistory() {
    return !termHistory.isEmpty() || ledger.getRules().hasTermHistory();
  }

  /** Returns a current chain's last executed header: inside {@code onBatchExecuted}, the parent. */
  public BatchHeader getExecutedHeader(int clusterId) {
    return getChain(clusterId).header();
  }

  /** Returns the height of that header, or 0 if the cluster has no current chain. */
  public long getExecutedHeight(int clusterId) {
    return chains.containsKey(clusterId) ? getExecutedHeader(clusterId).height() : 0;
  }

  /** Returns when this replica last executed a cut or restored a snapshot. */
  public long getLastProgressNanos() {
    return lastProgressNanos;
  }

  public void onCutCommitted(CommittedCut cut) {
    if (cut.restoreCount() == restoreCount) {
      waitingCuts.addLast(cut);
      executeWaitingCuts();
    }
  }

  /**
   * Continues from {@code restored}, to which the caller has just restored the ledger. Its snapshot
   * must be durable, because votes will count the batches below it as held. So must the entries of
   * {@link ChainControl#executeHeldCuts}, because ordering drops those batches.
   */
  public void restore(ExecutionPoint restored) {
    InvariantViolation.check(
        !point.cut().isAfter(restored.cut()),
        "restored %s is before %s",
        restored.cut(),
        point.cut());
    restoreCount++;
    waitingCuts.clear();
    point = restored;
    termHistory = restored.termHistory();
    chains.clear();
    restored.chains().forEach(chain -> chains.put(chain.header().clusterId(), chain));
    lastProgressNanos = scheduler.getMonotonicNanos();
    listeners.forEach(ExecutionListener::onRestored);
  }

  private void executeWaitingCuts() {
    while (!waitingCuts.isEmpty() && !isPaused()) {
      executeCut(waitingCuts.removeFirst());
    }
    if (!waitingCuts.isEmpty() && !isPollScheduled) {
      isPollScheduled = true;
      scheduler.schedule(
          PAUSE_POLL_INTERVAL_NANOS,
          () -> {
            isPollScheduled = false;
            executeWaitingCuts();
          });
    }
  }

  private void executeCut(CommittedCut cut) {
    long startNanos = scheduler.getMonotonicNanos();
    if (!cut.id().hasSameTerm(point.cut()) && hasTermHistory()) {
      recordTermEnd();
    }
    Topology topology = ledger.getTopology();
    NavigableMap<Integer, BatchHeader> coveredHeaders = collectCoveredHeaders(cut);
    long majorityTimeMillis =
        topology.findMajorityValue(
            clusterId -> Objects.requireNonNull(coveredHeaders.get(clusterId)).timestampMillis());
    long networkTimeMillis = point.networkTimeMillis();
    ClockLeads clockLeads = point.clockLeads();
    if (ledger.getRules().hasNetworkTime()) {
      // A change of the topology can lower the majority's time, which must not revive a command.
      networkTimeMillis = Math.max(networkTimeMillis, majorityTimeMillis);
      if (ledger.getRules().hasChainTimeLeads()) {
        clockLeads = clockLeads.applyCut(topology, coveredHeaders, networkTimeMillis);
      }
    }
    long firstPosition = ledger.getSize();
    for (CommittedCut.CoveredBatch batch : cut.batches()) {
      executeBatch(batch, networkTimeMillis, clockLeads);
    }
    DayHistory dayHistory =
        ledger.getRules().closesDays()
            ? point.dayHistory().appendCut(firstPosition, majorityTimeMillis)
            : point.dayHistory();
    boolean endsNetworkEpoch = ledger.finishCut();
    if (endsNetworkEpoch) {
      startNetworkEpoch(cut.id());
    }
    point =
        new ExecutionPoint(
            cut.id(),
            endsNetworkEpoch ? cut.id() : point.networkEpochStart(),
            List.copyOf(chains.values()),
            termHistory,
            dayHistory,
            networkTimeMillis,
            clockLeads);
    lastProgressNanos = scheduler.getMonotonicNanos();
    for (ExecutionListener listener : listeners) {
      listener.onCutExecuted(cut.header(), endsNetworkEpoch);
    }
    TimedStep.EXECUTION.recordDuration(diagnostics, scheduler.getMonotonicNanos() - startNanos);
  }

  /** Returns the newest header of each chain that {@code cut} or an earlier one covers. */
  private NavigableMap<Integer, BatchHeader> collectCoveredHeaders(CommittedCut cut) {
    NavigableMap<Integer, BatchHeader> headers = new TreeMap<>();
    chains.forEach((clusterId, chain) -> headers.put(clusterId, chain.header()));
    cut.batches().forEach(batch -> headers.put(batch.header().clusterId(), batch.header()));
    return headers;
  }

  private void recordTermEnd() {
    termHistory =
        termHistory.appendTerm(
            point.cut(),
            point.chains().stream().map(ExecutionPoint.ChainPoint::header).toList(),
            ledger.getTopology(),
            ledger.getRules());
  }

  private void executeBatch(
      CommittedCut.CoveredBatch batch, long networkTimeMillis, ClockLeads clockLeads) {
    BatchHeader header = batch.header();
    ExecutionPoint.ChainPoint parent = getChain(header.clusterId());
    if (header.height() != parent.header().height() + 1) {
      throw new InvariantViolation("%s does not follow %s".formatted(header, parent.header()));
    }
    Payload payload = ledger.removeVoidRequests(batch.payload().get());
    if (payload.startsTermHistory() && termHistory.isEmpty()) {
      termHistory = TermHistory.startAt(point.cut());
    }
    if (batch.arrivalNanos() != null && !payload.requests().isEmpty()) {
      TimedStep.GLOBAL_ORDER.recordDuration(
          diagnostics, scheduler.getMonotonicNanos() - batch.arrivalNanos());
    }
    long firstPosition =
        ledger.executeBatch(
            header, payload, networkTimeMillis, clockLeads.getLatestTimeMillis(header));
    Configuration next = payload.nextConfiguration();
    if (next != null && batch.certificate() != null) {
      storeProof(new ConfigurationProof(header, batch.certificate(), next));
    }
    for (ExecutionListener listener : listeners) {
      listener.onBatchExecuted(header, payload, firstPosition);
    }
    chains.put(
        header.clusterId(),
        new ExecutionPoint.ChainPoint(
            header, Objects.requireNonNullElse(next, parent.nextConfiguration())));
  }

  private void storeProof(ConfigurationProof proof) {
    if (proofs.addOrReplace(proof)) {
      diagnostics.recordRejection(
          "configuration_proof_conflict",
          "the stored proof of clusterId=%d epoch=%d differed from the executed one, and was"
              + " replaced",
          proof.header().clusterId(),
          proof.header().epoch());
    }
  }

  private void startNetworkEpoch(CutId lastCut) {
    Topology topology = ledger.getTopology();
    chains.keySet().retainAll(topology.clusterIds());
    for (int clusterId : topology.clusterIds()) {
      if (!chains.containsKey(clusterId)) {
        Configuration first = ledger.getConfiguration(clusterId);
        chains.put(
            clusterId,
            new ExecutionPoint.ChainPoint(BatchHeader.createOrigin(networkId, first), first));
      }
    }
    diagnostics.recordEvent("network_epoch_started", "%s after %s", topology, lastCut);
  }

  private ExecutionPoint.ChainPoint getChain(int clusterId) {
    ExecutionPoint.ChainPoint chain = chains.get(clusterId);
    if (chain == null) {
      throw new InvariantViolation("no executed chain with clusterId=" + clusterId);
    }
    return chain;
  }
}
