package io.kestrel.core.proposal;

import io.kestrel.consensus.ChainTip;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ClusterClock;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.command.ComplaintTally;
import io.kestrel.core.command.ControlMessage;
import io.kestrel.core.command.ControlRecordPool;
import io.kestrel.core.merge.CutDispatcher;
import io.kestrel.core.merge.ImportRules;
import io.kestrel.core.merge.MergePlan;
import io.kestrel.core.merge.MergeProtocol;
import io.kestrel.core.pool.RequestPool;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.runtime.TimedStep;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Builds a leader's batches, and says when the next one is due.
 *
 * <p>Outside the coordinator, a batch that accepts a new cut may come early and one that only
 * carries requests comes late. The cluster so falls into step with the arriving cuts, and its
 * acceptance waits for no timer. A non-acceptor makes a batch only for its own records and reads,
 * its heartbeat, and a new network epoch.
 */
public final class BatchBuilder {
  /** Exceeds the most that commands take. The last request may extend beyond it. */
  private static final int MAX_RECORD_BYTES = 2_560 << 10;

  /** From this size, a batch's fixed cost is small beside that of its transfers. */
  private static final int FULL_REQUEST_BYTES = 768 << 10;

  /**
   * Unordered heartbeats stay in memory, so a cluster that is cut off makes them far less often.
   */
  private static final long MAX_UNORDERED_HEARTBEAT_COUNT = 2_400;

  private static final long ISOLATED_HEARTBEAT_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final ChainStore chains;
  private final CutDispatcher dispatcher;
  private final ViewHolder views;
  private final RequestPool requests;
  private final ControlRecordPool controlRecords;
  private final ReadBarriers readBarriers;
  private final EpochChangeRules epochChanges;
  private final ClusterClock clock;
  private final ReplicaSettings settings;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final ImportRules importRules;
  private final MergeProtocol protocol;
  private final BatchPacer pacer;
  private final DayGate dayGate;
  private @Nullable Hash proposedHash;
  private long lastBuildNanos;
  private long lastFullImportNanos;
  private boolean followingCuts;
  private boolean wasLastBatchFull;

  /** Since when batches may hold requests; {@link Long#MAX_VALUE} while they may not. */
  private long requestReleaseNanos = Long.MIN_VALUE;

  public BatchBuilder(
      ChainStore chains,
      CutDispatcher dispatcher,
      ViewHolder views,
      BatchPacer pacer,
      DayGate dayGate,
      RequestPool requests,
      ControlRecordPool controlRecords,
      ReadBarriers readBarriers,
      EpochChangeRules epochChanges,
      ClusterClock clock,
      ReplicaSettings settings,
      Environment environment) {
    this.chains = chains;
    this.dispatcher = dispatcher;
    this.views = views;
    this.requests = requests;
    this.controlRecords = controlRecords;
    this.readBarriers = readBarriers;
    this.epochChanges = epochChanges;
    this.clock = clock;
    this.settings = settings;
    this.scheduler = environment.scheduler();
    this.diagnostics = environment.diagnostics();
    this.importRules = new ImportRules(chains);
    this.protocol = dispatcher.getProtocol();
    this.pacer = pacer;
    this.dayGate = dayGate;
    this.lastBuildNanos = scheduler.getMonotonicNanos() - settings.heartbeatIntervalNanos();
    this.lastFullImportNanos = lastBuildNanos;
  }

  /** Returns when the child of the tip is due, or {@link Long#MAX_VALUE} if it cannot be built. */
  long findDueNanos(Chain chain) {
    MergePlan plan = protocol.createPlan(chain.getTip().header(), 0, false);
    if (plan == null || isBlocked(chain)) {
      return Long.MAX_VALUE;
    }
    if (chain.getTip().headerHash().equals(proposedHash)) {
      long agreementNanos = chain.getLastLink().getArrivalNanos() - lastBuildNanos;
      TimedStep.AGREEMENT.recordDuration(diagnostics, agreementNanos);
      proposedHash = null;
    }
    if (wasLastBatchFull && getOldestRequestNanos(chain) != Long.MAX_VALUE) {
      return lastBuildNanos;
    }
    // A change of coordinator takes three such batches in series, and nothing commits meanwhile.
    MergeFields tipMerge = chain.getTip().header().merge();
    if (plan.merge().term() != tipMerge.term()
        || plan.merge().acceptedCut().term() != tipMerge.acceptedCut().term()) {
      return lastBuildNanos;
    }
    long intervalNanos = pacer.getIntervalNanos();
    if (plan.urgent()) {
      return lastBuildNanos + (isAcceptingCuts(chain, plan) ? intervalNanos / 2 : intervalNanos);
    }
    if (getOldestRecordNanos(chain) != Long.MAX_VALUE
        || epochChanges.isDue(chain)
        || isBarrierDue(chain)) {

      Chain coordinator = chains.findChain(plan.merge().acceptedCut().clusterId());
      return lastBuildNanos
          + (followingCuts ? pacer.getCutTimeoutNanos(coordinator) : intervalNanos);
    }
    return lastBuildNanos + computeHeartbeatDelayNanos(chain, plan);
  }

  /**
   * The coordinator's heartbeat is the shorter one, so that the other clusters' heartbeats are
   * their acceptances of it. An empty batch then waits for one timer before it is ordered, not for
   * two.
   */
  private long computeHeartbeatDelayNanos(Chain chain, MergePlan plan) {
    long heartbeatNanos = settings.heartbeatIntervalNanos();
    if (isIsolated(chain)) {
      return ISOLATED_HEARTBEAT_NANOS;
    }
    if (!views.getLedger().getTopology().isAcceptor(chain.getClusterId())) {
      return heartbeatNanos;
    }
    if (!isAcceptingCuts(chain, plan)) {
      return heartbeatNanos * 9 / 10;
    }
    // The other clusters complain only once this one's imports show that a majority is connected.
    if (dispatcher.isOwnChainOverdue()
        && dispatcher.getUncommittedNanos() < settings.orderingTimeoutNanos()) {
      return getFullImportIntervalNanos();
    }
    return plan.merge().acceptedCut().equals(chain.getTip().header().merge().acceptedCut())
        ? heartbeatNanos
        : getFullImportIntervalNanos();
  }

  /** A cut expires a bounded number of reservations, so a backlog of them needs prompt cuts too. */
  private boolean isBarrierDue(Chain chain) {
    return readBarriers.isDue(chain)
        || (views.getLedger().hasExpiryBacklog()
            && chains.isCoordinating()
            && !dispatcher.isOwnChainOverdue());
  }

  /** Returns the child of the tip, or null if it cannot be built yet. */
  @Nullable Batch buildBatch(Chain chain) {
    long nowNanos = scheduler.getMonotonicNanos();
    ChainTip tip = chain.getTip();
    BatchHeader parent = tip.header();
    Configuration configuration = tip.nextConfiguration();
    ControlMessage control =
        controlRecords.selectRecords(chain, views.getLedger().getTopology().networkEpoch());
    MergePlan plan =
        protocol.createPlan(
            parent,
            ComplaintTally.findComplainedTerm(control.complaints(), configuration),
            nowNanos - lastFullImportNanos >= getFullImportIntervalNanos());
    if (plan == null) {
      return null;
    }
    lastBuildNanos = nowNanos;
    lastFullImportNanos = plan.full() ? nowNanos : lastFullImportNanos;
    followingCuts = plan.urgent() && isAcceptingCuts(chain, plan);

    if (plan.urgent()) {
      recordImportWaits(parent, plan, nowNanos);
    }
    long timestampMillis = clock.selectTimestamp(chain);
    boolean requestsDeferred =
        !dayGate.admitsRequests(timestampMillis) || clock.isAwaitingReports(chain, timestampMillis);
    EpochChangeRules.EpochEnd epochEnd =
        epochChanges.selectEpochEnd(chain, timestampMillis, control.commands());
    Configuration next = epochEnd.nextConfiguration();
    int commandBytes =
        control.commands().stream().mapToInt(command -> command.bytes().length).sum();
    List<EncodedCommand> commands =
        control.commands().stream()
            .filter(command -> controlRecords.meetsPreconditions(command, timestampMillis))
            .toList();
    Payload payload =
        new Payload(
            requestsDeferred
                ? List.of()
                : requests.selectRequests(timestampMillis, MAX_RECORD_BYTES - commandBytes),
            commands,
            control.complaints(),
            control.nonces(),
            next,
            importRules.listImportHashes(parent, plan.imports(), plan.merge()),
            epochEnd.proofs(),
            !views.hasTermHistory(),
            views.hasTermHistory() && (isBarrierDue(chain) || startsDay(parent, timestampMillis)),
            controlRecords.getStateCapacity().selectBatchLimit(commands));
    Batch batch =
        Batch.create(
            payload.toBytes(),
            payloadHash ->
                new BatchHeader(
                    parent.networkId(),
                    parent.clusterId(),
                    configuration.epoch(),
                    parent.getChildConfigurationHash(),
                    parent.height() + 1,
                    tip.headerHash(),
                    timestampMillis,
                    payloadHash,
                    next == null ? null : next.computeHash(),
                    plan.imports(),
                    plan.merge()));
    proposedHash = batch.getHeaderHash();
    wasLastBatchFull = isFull(payload);
    requests.sendProposalProof(batch.getHeaderHash());
    return batch;
  }

  /** Requests wait until a cut has started their day, so that cut must wait for no heartbeat. */
  private static boolean startsDay(BatchHeader parent, long timestampMillis) {
    return parent.height() > 0 && DayGate.isLaterDay(timestampMillis, parent.timestampMillis());
  }

  /** Returns whether another large request might not have fitted into {@code payload}. */
  static boolean isFull(Payload payload) {
    return payload.requests().stream().mapToLong(marked -> marked.request().getSizeBytes()).sum()
        >= FULL_REQUEST_BYTES;
  }

  /** Times the imports that a transfer waits for: all of a cut's, and otherwise the cuts. */
  private void recordImportWaits(BatchHeader parent, MergePlan plan, long nowNanos) {
    int coordinatorId = plan.merge().acceptedCut().clusterId();
    for (Chain chain : chains.getChains()) {
      int clusterId = chain.getClusterId();
      long height = parent.imports().getHeight(clusterId) + 1;
      if ((coordinatorId == parent.clusterId() || coordinatorId == clusterId)
          && height <= plan.imports().getHeight(clusterId)
          && chain.holdsHeight(height)
          && !chain.getLink(height).isRestored()) {
        TimedStep.IMPORT_WAIT.recordDuration(
            diagnostics, nowNanos - chain.getLink(height).getArrivalNanos());
      }
    }
  }

  /**
   * Returns when the oldest waiting request or control record arrived, or {@link Long#MAX_VALUE}.
   */
  public long getOldestRecordNanos(Chain chain) {
    return Math.min(getOldestRequestNanos(chain), controlRecords.getOldestArrivalNanos(chain));
  }

  /** Returns whether a leader with this replica's state may propose ahead of its heartbeat. */
  boolean hasWork(Chain chain) {
    MergePlan plan = protocol.createPlan(chain.getTip().header(), 0, false);
    return plan != null && !isBlocked(chain) && (plan.urgent() || requests.hasRequests());
  }

  boolean hasUncommittedRecords(Chain chain) {
    return chain.getLastLink().getLastLedgerHeight()
        > dispatcher.getCommittedHeight(chain.getClusterId());
  }

  /** Returns the longest time for which a correct leader delays work after its previous batch. */
  long getMaxDelayNanos() {
    // The leader's interval, or that of the cuts which it follows, may exceed this replica's.
    return Math.min(pacer.getIntervalNanos() * 5 / 2, pacer.getMaxIntervalNanos()) * 3 / 2;
  }

  /** Returns the time after which a batch imports every chain again. */
  public long getFullImportIntervalNanos() {
    return settings.heartbeatIntervalNanos() / 2;
  }

  public long getLatenessToleranceNanos() {
    return pacer.getLatenessToleranceNanos();
  }

  /** Returns whether a leader with this replica's chains would make a batch at each heartbeat. */
  public boolean isProgressExpected(Chain chain) {
    // A returning region's votes wait behind its backlog, whoever leads.
    return !isIsolated(chain)
        && !(dispatcher.isOwnChainOverdue() && chains.isOwnRegionReturning())
        && !isBlocked(chain)
        && views.getLedger().getTopology().clusterIds().contains(chain.getClusterId());
  }

  public boolean isChainTimeBehind(Chain chain) {
    return clock.isChainTimeBehind(chain);
  }

  /**
   * Returns whether a leader in this replica's state must not propose. Voters that have installed a
   * snapshot cannot verify imports below it, so a leader first installs the one that it fetches.
   */
  public boolean isBlocked(Chain chain) {
    return views.getHistory().installationPending()
        || protocol.isChildBlocked(chain.getTip().header());
  }

  /** Returns whether the chain has long been unordered, and no majority of chains is advancing. */
  private boolean isIsolated(Chain own) {
    if (own.getHeight() - dispatcher.getCommittedHeight(own.getClusterId())
        < MAX_UNORDERED_HEARTBEAT_COUNT) {
      return false;
    }
    long minArrivalNanos = scheduler.getMonotonicNanos() - 2 * ISOLATED_HEARTBEAT_NANOS;
    return !views
        .getLedger()
        .getTopology()
        .hasMajority(
            clusterId ->
                clusterId == own.getClusterId()
                    || chains.getChain(clusterId).getLastLink().getArrivalNanos()
                        > minArrivalNanos);
  }

  /** Returns the imports that a leader with this replica's chains would choose, or null. */
  public @Nullable MergePlan createFullPlan(Chain chain) {
    return protocol.createPlan(chain.getTip().header(), 0, true);
  }

  private boolean isAcceptingCuts(Chain chain, MergePlan plan) {
    return protocol.hasCoordinator()
        && views.getLedger().getTopology().getCoordinatorId(plan.merge().term())
            != chain.getClusterId();
  }

  /** Counts no time in which the requests waited for the ledger to reach the tip's day. */
  private long getOldestRequestNanos(Chain chain) {
    long arrivalNanos = requests.getOldestArrivalNanos();
    if (arrivalNanos == Long.MAX_VALUE) {
      return arrivalNanos;
    }
    requestReleaseNanos =
        dayGate.admitsRequests(chain.getTip().header().timestampMillis())
            ? Math.min(requestReleaseNanos, scheduler.getMonotonicNanos())
            : Long.MAX_VALUE;
    return Math.max(arrivalNanos, requestReleaseNanos);
  }
}
