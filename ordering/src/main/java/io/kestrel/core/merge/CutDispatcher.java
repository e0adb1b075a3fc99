package io.kestrel.core.merge;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainLink;
import io.kestrel.core.chain.ChainListener;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.stage.CommittedCut;
import io.kestrel.core.stage.CutResult;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.stage.StagePort;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the committed cuts whose batches this replica holds, and sends them to execution, oldest
 * first. Used on the ordering stage.
 *
 * <p>A cut is <em>committed</em>, then <em>in flight</em>, then <em>executed</em>. The first step
 * never waits for execution, so that its lag looks like no fault of a peer. A command can end the
 * network epoch, which voids the later cuts. So nothing is sent after a cut with a command until
 * its result has returned, and the committed cut may fall back then.
 */
public final class CutDispatcher implements ChainListener {
  /**
   * The window. It also bounds how long a query waits behind a backlog, to tens of milliseconds.
   */
  public static final int MAX_IN_FLIGHT_COUNT = 64;

  public static final int MAX_IN_FLIGHT_BYTES = 4 << 20;

  private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The default heartbeat, within which a correct coordinator imports any batch. */
  private static final long OMISSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record InFlightCut(CutId id, long sizeBytes, boolean hasCommands) {}

  /** A call of {@link #executeHeldCuts}, which ends once {@code lastHeldCut} has executed. */
  private record Installation(CutId snapshotCut, CutId lastHeldCut, Runnable onExecuted) {}

  private final ChainStore chains;
  private final ViewHolder views;
  private final StagePort<Consumer<CommittedCut>> execution;
  private final Scheduler scheduler;
  private final MergeProtocol protocol;

  /** Committed cuts after {@link #committedCut}, the first of which lacks a batch. */
  private final Deque<Cut> incompleteCuts = new ArrayDeque<>();

  private final Deque<Cut> unsentCuts = new ArrayDeque<>();
  private final Deque<InFlightCut> inFlightCuts = new ArrayDeque<>();

  /** When each cut in flight, and then each unsent one, was found to be committed. */
  private final Deque<Long> commitNanos = new ArrayDeque<>();

  /** By cluster ID, the heights of the unexecuted batches that have commands. */
  private final Map<Integer, NavigableSet<Long>> commandHeights = new HashMap<>();

  private NavigableMap<Integer, Long> committedHeights = new TreeMap<>();
  private NavigableMap<Integer, Long> sentHeights = new TreeMap<>();
  private CutId committedCut = CutId.GENESIS;
  private long inFlightBytes;
  private long restoreCount;
  private boolean stepScheduled;
  private @Nullable Installation installation;

  public CutDispatcher(
      ChainStore chains,
      ViewHolder views,
      MergeProtocol.Factory protocolFactory,
      StagePort<Consumer<CommittedCut>> execution,
      Scheduler scheduler) {
    this.chains = chains;
    this.views = views;
    this.execution = execution;
    this.scheduler = scheduler;
    this.protocol = protocolFactory.createProtocol(chains, this, views);
  }

  public MergeProtocol getProtocol() {
    return protocol;
  }

  /** Returns the newest committed cut whose batches are held. It may yet turn out to be void. */
  public CutId getCommittedCut() {
    return committedCut;
  }

  /** Returns how far {@link #getCommittedCut} covers a chain. */
  public long getCommittedHeight(int clusterId) {
    return committedHeights.getOrDefault(clusterId, 0L);
  }

  /** Returns the age of the own chain's oldest batch that no committed cut covers, or 0. */
  public long getUncommittedNanos() {
    return getAgeOfChildNanos(chains.findOwnChain(), getCommittedHeight(chains.getOwnClusterId()));
  }

  /** Returns the age of the own chain's oldest certified batch that has not executed, or 0. */
  public long getUnexecutedNanos() {
    return getAgeOfChildNanos(
        chains.findOwnChain(), views.getExecutedHeight(chains.getOwnClusterId()));
  }

  /**
   * Returns the time up to which the view has every cut that this replica has found committed.
   * Peers may have acted on newer state, so only their actions before that time can be judged.
   */
  public long getViewTimeNanos() {
    return commitNanos.isEmpty() ? scheduler.getMonotonicNanos() : commitNanos.getFirst();
  }

  /** Returns how long the oldest committed cut has waited for its result, or 0. */
  public long getExecutionLagNanos() {
    return commitNanos.isEmpty() ? 0 : scheduler.getMonotonicNanos() - commitNanos.getFirst();
  }

  /** Returns whether an own batch has waited longer for a cut than in any healthy network. */
  public boolean isOwnChainOverdue() {
    return getUncommittedNanos() > OVERDUE_NANOS;
  }

  /** Returns whether an own batch has waited that long for a cut and its execution together. */
  public boolean isExecutionOverdue() {
    return getUnexecutedNanos() > OVERDUE_NANOS;
  }

  /** Returns whether {@code chain} resumes after an absence, while cuts commit without it. */
  boolean isReturning(Chain chain) {
    return chain.isReturning(scheduler.getMonotonicNanos()) && !isOwnChainOverdue();
  }

  /** Returns whether the chain has a batch that the coordinator should have imported by now. */
  boolean isOmitted(int clusterId, int coordinatorId) {
    long coveredHeight =
        chains.getChain(coordinatorId).getTip().header().getCoveredHeight(clusterId);
    return getAgeOfChildNanos(
            chains.getChain(clusterId), Math.max(coveredHeight, getCommittedHeight(clusterId)))
        > OMISSION_NANOS;
  }

  /** See {@link ChainControl#executeHeldCuts}. */
  public void executeHeldCuts(ExecutionPoint point, Runnable onExecuted) {
    InvariantViolation.check(installation == null, "%s is installed during another", point.cut());
    point.chains().forEach(chain -> chains.appendProposal(chain.header()));
    for (CutId cut : point.listCommittedCutsAfter(views.getExecutedCut())) {
      chains.storeCommittedCut(cut);
      protocol.recordCommitted(cut);
    }
    dispatchCuts();
    installation = new Installation(point.cut(), committedCut, onExecuted);
    finishInstallationIfExecuted();
  }

  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    if (!payload.commands().isEmpty()) {
      getCommandHeights(chain.getClusterId()).add(chain.getHeight());
    }
    protocol.recordHeader(batch.getHeader());
    scheduleStep();
  }

  /** Handles a result whose view is the current one, before anything else reads the chains. */
  public void onCutResult(CutResult result) {
    switch (result) {
      case CutResult.Executed executed ->
          onCutExecuted(result.view().point(), executed.endsNetworkEpoch());
      case CutResult.Restored _ -> onRestored(result.view().point());
    }
  }

  private void onCutExecuted(ExecutionPoint point, boolean endsNetworkEpoch) {
    InFlightCut executed = inFlightCuts.removeFirst();
    InvariantViolation.check(
        executed.id().equals(point.cut()), "executed %s, expected %s", point.cut(), executed.id());
    inFlightBytes -= executed.sizeBytes();
    commitNanos.removeFirst();
    if (endsNetworkEpoch) {
      InvariantViolation.check(inFlightCuts.isEmpty(), "a void cut follows %s", point.cut());
      continueFrom(point);
    }
    for (ExecutionPoint.ChainPoint chain : point.chains()) {
      releaseBatches(chain.header());
    }
    dispatchCuts();
    if (endsNetworkEpoch && installation != null) {
      installation =
          new Installation(installation.snapshotCut(), committedCut, installation.onExecuted());
    }
    finishInstallationIfExecuted();
  }

  /**
   * Continues from the restored snapshot. It is durable, as it must be, because votes now count the
   * batches below it as held. So are the entries of {@link #executeHeldCuts}, because those batches
   * are dropped. Execution discards the cuts in flight.
   */
  private void onRestored(ExecutionPoint point) {
    restoreCount++;
    inFlightCuts.clear();
    inFlightBytes = 0;
    continueFrom(point);
    point.chains().forEach(chain -> protocol.recordHeader(chain.header()));
    scheduleStep();
  }

  /** Sends as much as the window admits. Each result sends more. */
  public void dispatchCuts() {
    if (views.getLedger().lacksRecoveredPrefix()) {
      // The restore of a snapshot schedules the next step.
      return;
    }
    advanceCommittedCut();
    while (!unsentCuts.isEmpty() && isWindowOpen()) {
      sendCut(unsentCuts.removeFirst());
    }
  }

  private long getAgeOfChildNanos(@Nullable Chain chain, long height) {
    return chain != null && chain.holdsHeight(height + 1)
        ? scheduler.getMonotonicNanos() - chain.getLink(height + 1).getArrivalNanos()
        : 0;
  }

  private void scheduleStep() {
    if (!stepScheduled) {
      stepScheduled = true;
      scheduler.schedule(0, this::runStep);
    }
  }

  private void runStep() {
    stepScheduled = false;
    dispatchCuts();
  }

  private void advanceCommittedCut() {
    while (true) {
      if (incompleteCuts.isEmpty()) {
        incompleteCuts.addAll(
            protocol.findCommittedCuts(views.getLedger().getTopology(), committedCut));
      }
      Cut cut = incompleteCuts.peekFirst();
      if (cut == null || !holdsCoveredBatches(cut)) {
        return;
      }
      unsentCuts.addLast(incompleteCuts.removeFirst());
      commitNanos.addLast(scheduler.getMonotonicNanos());
      committedCut = cut.id();
      committedHeights.replaceAll(
          (clusterId, height) -> Math.max(height, cut.getCoveredHeight(clusterId)));
    }
  }

  private boolean holdsCoveredBatches(Cut cut) {
    for (int clusterId : committedHeights.keySet()) {
      if (chains.getHeight(clusterId) < cut.getCoveredHeight(clusterId)) {
        return false;
      }
    }
    return true;
  }

  private boolean isWindowOpen() {
    return inFlightCuts.isEmpty()
        || (!inFlightCuts.getLast().hasCommands()
            && inFlightCuts.size() < MAX_IN_FLIGHT_COUNT
            && inFlightBytes < MAX_IN_FLIGHT_BYTES);
  }

  private void sendCut(Cut cut) {
    List<CommittedCut.CoveredBatch> batches = new ArrayList<>();
    boolean hasCommands = false;
    long sizeBytes = 0;
    for (Map.Entry<Integer, Long> sent : sentHeights.entrySet()) {
      Chain chain = chains.getChain(sent.getKey());
      long coveredHeight = cut.getCoveredHeight(chain.getClusterId());
      for (long height = sent.getValue() + 1; height <= coveredHeight; height++) {
        ChainLink link = chain.getLink(height);
        batches.add(createCoveredBatch(link));
        sizeBytes += link.getLocation().payloadSizeBytes();
        hasCommands |= getCommandHeights(chain.getClusterId()).contains(height);
        sent.setValue(height);
      }
    }
    CommittedCut committed = new CommittedCut(restoreCount, cut.id(), cut.header(), batches);

    inFlightCuts.addLast(new InFlightCut(cut.id(), sizeBytes, hasCommands));
    inFlightBytes += sizeBytes;
    execution.send(receiver -> receiver.accept(committed));
  }

  private CommittedCut.CoveredBatch createCoveredBatch(ChainLink link) {
    boolean isTimed =
        link.getHeader().clusterId() == chains.getOwnClusterId() && !link.isRestored();
    return new CommittedCut.CoveredBatch(
        link.getHeader(),
        link.getTip().certificate(),
        chains.preparePayloadRead(link),
        isTimed ? link.getArrivalNanos() : null);
  }

  /** Forgets the cuts after {@code point}, and starts or moves the chains to it. */
  private void continueFrom(ExecutionPoint point) {
    point.chains().forEach(chain -> chains.advanceTo(chain.header(), chain.nextConfiguration()));
    incompleteCuts.clear();
    unsentCuts.clear();
    commitNanos.clear();
    committedCut = point.cut();
    committedHeights = point.getHeights();
    sentHeights = point.getHeights();
  }

  /** Payloads stay cached until their result, since ordering reads the unexecuted ones. */
  private void releaseBatches(BatchHeader lastExecuted) {
    Chain chain = chains.getChain(lastExecuted.clusterId());
    chains.archiveLinks(chain, lastExecuted.height());
    chains.releasePayload(chain.getLink(lastExecuted.height()));
    getCommandHeights(chain.getClusterId()).headSet(lastExecuted.height(), true).clear();
  }

  private void finishInstallationIfExecuted() {
    Installation pending = installation;
    CutId executedCut = views.getExecutedCut();
    if (pending != null
        && !(pending.lastHeldCut().isAfter(executedCut)
            && pending.snapshotCut().isAfter(executedCut))) {
      installation = null;
      pending.onExecuted().run();
    }
  }

  private NavigableSet<Long> getCommandHeights(int clusterId) {
    return commandHeights.computeIfAbsent(clusterId, _ -> new TreeSet<>());
  }
}
