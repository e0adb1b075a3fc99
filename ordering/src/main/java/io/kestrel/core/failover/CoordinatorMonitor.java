package io.kestrel.core.failover;

import io.kestrel.consensus.TimeoutEstimator;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainListener;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.command.ControlRecordPool;
import io.kestrel.core.merge.CutDispatcher;
import io.kestrel.core.proposal.BatchPacer;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.store.EpochKeys;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.Complaint;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Complains when this cluster's chain stays unordered, or when the coordinator is silent or often
 * late, naming the next term whose coordinator is healthy. It also asks for the preferred
 * coordinator's next term once that one has recovered. Only an acceptor's voters complain.
 */
public final class CoordinatorMonitor implements ChainListener {
  private static final long REPEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long ORDERING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final int BACKLOG_TIMEOUT_COUNT = 4;

  /** How long the preferred cluster must be healthy; doubled for each time that it soon failed. */
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(8);

  private static final int MAX_RECOVERY_EXPONENT = 4;
  private static final long STABLE_TERM_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Longer than a change of the coordinator's leader; see journal/fast-failover.md. */
  private static final double SILENCE_PER_LEADER_TIMEOUT = 0.5;

  /** Ordering a batch takes two agreements, and several messages between them. */
  private static final int LAGS_PER_CUT = 10;

  /** The change of coordinator is slow too when CPU is short. */
  private static final long MAX_LAG_EXTENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  private static final int MAX_LATE_SAMPLE_COUNT = AcceptanceLags.WINDOW_SAMPLE_COUNT * 3 / 4;
  private static final int MAX_EXTRA_LATE_SAMPLE_COUNT = AcceptanceLags.WINDOW_SAMPLE_COUNT / 6;

  private final SigningContext signing;
  private final PublicKey identityKey;
  private final ChainStore chains;
  private final CutDispatcher dispatcher;
  private final ViewHolder views;

  private final ControlRecordPool controlRecords;
  private final EpochKeys epochKeys;
  private final TimeoutEstimator estimator;
  private final long silenceTimeoutNanos;
  private final BatchPacer pacer;
  private final LongSupplier quorumDelayNanos;
  private final IntToLongFunction lastDeliveryNanos;
  private final AcceptanceLags lags;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;

  /** For each cluster, the latest period in which its imports advanced without a long pause. */
  private final Map<Integer, HealthyPeriod> healthByClusterId = new HashMap<>();

  private long termStartNanos;
  private long lastOrderedHeight;
  private long lastOrderedNanos;

  /** The last tick at which no cut of the coordinator covered the oldest unordered batch. */
  private long lastUncoveredNanos;

  /** The age of the oldest unordered batch at the last tick. */
  private long lastUnorderedNanos;

  /** Whether the current term has ordered a batch of this cluster within the timeout. */
  private boolean termMetTimeout;

  private long nextLateComplaintNanos = Long.MIN_VALUE;
  private long ownSlowNanos;
  private long timeoutStartNanos = Long.MIN_VALUE;
  private long preferredLateNanos;
  private int recoveryExponent;
  private long nextComplaintNanos = Long.MIN_VALUE;
  private int chosenClusterId;
  private long choiceExpiryNanos = Long.MIN_VALUE;

  private record HealthyPeriod(long startNanos, long endNanos) {}

  public CoordinatorMonitor(
      SigningContext signing,
      PublicKey identityKey,
      ChainStore chains,
      CutDispatcher dispatcher,
      ViewHolder views,
      ControlRecordPool controlRecords,
      EpochKeys epochKeys,
      BatchPacer pacer,
      LongSupplier quorumDelayNanos,
      IntToLongFunction lastDeliveryNanos,
      ReplicaSettings settings,
      Environment environment) {
    this.signing = signing;
    this.identityKey = identityKey;
    this.chains = chains;
    this.dispatcher = dispatcher;
    this.views = views;

    this.controlRecords = controlRecords;
    this.epochKeys = epochKeys;
    this.estimator =
        new TimeoutEstimator(
            environment.scheduler(),
            settings.orderingTimeoutNanos(),
            () -> Math.min(LAGS_PER_CUT * pacer.getEventLoopLagNanos(), MAX_LAG_EXTENSION_NANOS));
    this.silenceTimeoutNanos = (long) (SILENCE_PER_LEADER_TIMEOUT * settings.leaderTimeoutNanos());
    this.pacer = pacer;
    this.quorumDelayNanos = quorumDelayNanos;
    this.lastDeliveryNanos = lastDeliveryNanos;
    this.lags = new AcceptanceLags(chains);
    this.scheduler = environment.scheduler();
    this.diagnostics = environment.diagnostics();
  }

  public void start() {
    termStartNanos = scheduler.getMonotonicNanos();
    chains.addListener(this);
    scheduler.schedulePeriodically(Scheduler.TICK_NANOS, this::checkCoordinator);
  }

  /**
   * Prefers {@code clusterId} instead of the topology's first cluster, at an operator's request.
   */
  public void preferCluster(int clusterId, long durationNanos) {
    chosenClusterId = clusterId;
    choiceExpiryNanos = scheduler.getMonotonicNanos() + durationNanos;
    preferredLateNanos = termStartNanos;
    recoveryExponent = 0;
  }

  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    long nowNanos = scheduler.getMonotonicNanos();
    BatchHeader header = batch.getHeader();
    BatchHeader parent = chain.getHeader(header.height() - 1);
    if (!header.imports().equals(parent.imports()) && !isFarBehind(header, nowNanos)) {
      HealthyPeriod period = findCurrentPeriod(header.clusterId(), nowNanos);
      long startNanos = period == null ? nowNanos : period.startNanos();
      healthByClusterId.put(
          header.clusterId(),
          new HealthyPeriod(startNanos, nowNanos + estimator.getTimeoutNanos()));
    }
    lags.recordAcceptances(chain, nowNanos);
    MergeFields merge = header.merge();
    if (header.clusterId() == chains.getOwnClusterId()
        && (merge.term() != parent.merge().term()
            || merge.networkEpoch() != parent.merge().networkEpoch())) {
      // A majority has asked for this term, so it responds. No cluster lies.
      if (!termMetTimeout) {
        estimator.backOff(/* faultTolerance= */ 0);
      }
      termMetTimeout = false;
      estimator.discardStallTime();
      long previousTerm = parent.merge().term();
      if (previousTerm > 0
          && views.getLedger().getTopology().getCoordinatorId(previousTerm)
              == getPreferredId(views.getLedger().getTopology())) {
        boolean stable = nowNanos - termStartNanos > STABLE_TERM_NANOS;
        recoveryExponent = stable ? 0 : Math.min(recoveryExponent + 1, MAX_RECOVERY_EXPONENT);
      }
      termStartNanos = nowNanos;
      // If the next coordinator is late too, the cause is elsewhere, and each change adds to it.
      if (lags.countLateSamples(parent.merge().acceptedCut().clusterId()) > MAX_LATE_SAMPLE_COUNT) {
        nextLateComplaintNanos = nowNanos + STABLE_TERM_NANOS;
      }
      lags.onTermChanged();
      diagnostics.recordEvent(
          "term_changed", "networkEpoch=%d term=%d", merge.networkEpoch(), merge.term());
    }
  }

  private void checkCoordinator() {
    Chain chain = chains.findOwnChain();
    Topology topology = views.getLedger().getTopology();
    long nowNanos = scheduler.getMonotonicNanos();
    long orderedHeight = dispatcher.getCommittedHeight(chains.getOwnClusterId());
    if (orderedHeight != lastOrderedHeight) {
      lastOrderedHeight = orderedHeight;
      lastOrderedNanos = nowNanos;
      termMetTimeout |= lastUnorderedNanos < estimator.getTimeoutNanos();
      estimator.recordProgress(lastUnorderedNanos);
    }
    lastUnorderedNanos = dispatcher.getUncommittedNanos();
    if (chain == null
        || (topology.hasNonAcceptors() && !topology.isAcceptor(chain.getClusterId()))) {
      return;
    }
    MergeFields merge = chain.getTip().header().merge();
    if (!coversUnorderedBatch(topology.getCoordinatorId(merge.term()))) {
      lastUncoveredNanos = nowNanos;
    }
    sampleClusters(chain, topology, nowNanos);
    if (nowNanos < nextComplaintNanos) {
      return;
    }
    long term = selectTerm(topology, merge.term(), nowNanos);
    Configuration configuration = chain.getConfiguration();
    PrivateKey key = epochKeys.findSigningKey(configuration);
    if (key == null
        || merge.networkEpoch() != topology.networkEpoch()
        || term <= Math.max(merge.term(), merge.requestedTerm())) {
      return;
    }
    nextComplaintNanos = nowNanos + REPEAT_INTERVAL_NANOS;
    diagnostics.countEvent("complaint_sent");
    Encodable message = Complaint.createSignedMessage(configuration, topology.networkEpoch(), term);
    VoterSignature signature =
        new VoterSignature(
            configuration.findVoterIndex(identityKey),
            signing.sign(key, Domain.COMPLAINT, message));
    controlRecords.submitComplaint(new Complaint(topology.networkEpoch(), term, signature));
  }

  private void sampleClusters(Chain own, Topology topology, long nowNanos) {
    for (int clusterId : topology.acceptorIds()) {
      lags.sampleCluster(clusterId, getToleranceNanos(), nowNanos);
    }
    boolean isCpuShort = pacer.getEventLoopLagNanos() > 0;
    int coordinatorId = topology.getCoordinatorId(own.getTip().header().merge().term());
    if (isCpuShort
        || nowNanos - own.getLastLink().getArrivalNanos() > getMaxOwnGapNanos(coordinatorId)) {
      ownSlowNanos = nowNanos;
    }
    if ((isCpuShort && nowNanos >= choiceExpiryNanos)
        || lags.countLateSamples(getPreferredId(topology))
            > lags.countLateSamples(coordinatorId) + MAX_EXTRA_LATE_SAMPLE_COUNT) {
      preferredLateNanos = nowNanos;
    }
  }

  /**
   * Returns the longest gap between the batches of a cluster that is busy and fast. Its leader
   * waits for the cuts of a slow coordinator, which must not excuse that coordinator.
   */
  private long getMaxOwnGapNanos(int coordinatorId) {
    long toleranceNanos = getToleranceNanos();
    long cutWaitNanos = pacer.getCutTimeoutNanos(chains.findChain(coordinatorId));
    return quorumDelayNanos.getAsLong() < toleranceNanos
        ? Math.max(toleranceNanos, cutWaitNanos + pacer.getIntervalNanos())
        : toleranceNanos;
  }

  /**
   * Only a cluster that is busy and fast itself judges the coordinator early. If a majority is
   * slow, another coordinator cannot help.
   */
  private boolean isFailing(int coordinatorId, long nowNanos) {
    long timeoutNanos =
        Math.max((long) (estimator.getScale() * silenceTimeoutNanos), 3 * getToleranceNanos());
    long lastBatchNanos = chains.getChain(coordinatorId).getLastLink().getArrivalNanos();
    boolean silent =
        nowNanos - Math.max(lastBatchNanos, ownSlowNanos) > timeoutNanos
            && lags.computeExcessNanos(coordinatorId, nowNanos) > timeoutNanos;
    boolean late =
        nowNanos - ownSlowNanos > AcceptanceLags.WINDOW_SAMPLE_COUNT * Scheduler.TICK_NANOS
            && nowNanos >= nextLateComplaintNanos
            && lags.countLateSamples(coordinatorId) > MAX_LATE_SAMPLE_COUNT;
    return late || (silent && hasMajority(clusterId -> isHeard(clusterId, timeoutNanos / 2)));
  }

  private int getPreferredId(Topology topology) {
    return scheduler.getMonotonicNanos() < choiceExpiryNanos && topology.isAcceptor(chosenClusterId)
        ? chosenClusterId
        : topology.acceptorIds().getFirst();
  }

  private long getToleranceNanos() {
    return (long) (estimator.getScale() * pacer.getLatenessToleranceNanos());
  }

  /** Returns the term that this replica wants, which is {@code currentTerm} while all is well. */
  private long selectTerm(Topology topology, long currentTerm, long nowNanos) {
    int acceptorCount = topology.acceptorIds().size();
    boolean termStarted = dispatcher.getCommittedCut().term() == currentTerm;
    long timeoutNanos = estimator.getTimeoutNanos();
    long ageNanos = dispatcher.getUncommittedNanos();
    if (ageNanos > timeoutNanos
        && !hasMajority(
            clusterId -> isHeard(clusterId, ageNanos / 2) && coversUnorderedBatch(clusterId))) {
      // No term can start, and a request outlasts a short outage. Once the majority returns, the
      // coordinator gets half of the timeout.
      timeoutStartNanos = nowNanos - timeoutNanos / 2;
      ownSlowNanos = nowNanos;
      estimator.discardStallTime();
    }
    long unorderedNanos =
        Math.min(ageNanos, nowNanos - Math.max(termStartNanos, timeoutStartNanos));
    // A backlog that still drains is overload, which a change of coordinator would only add to.
    boolean draining = nowNanos - lastOrderedNanos < timeoutNanos - ORDERING_DELAY_NANOS;
    // A late cut that only awaits its acceptances commits sooner than a new term would.
    boolean awaitsAcceptances =
        lastUncoveredNanos < nowNanos && nowNanos - lastUncoveredNanos < timeoutNanos;
    if (unorderedNanos
            > (draining || awaitsAcceptances ? BACKLOG_TIMEOUT_COUNT * timeoutNanos : timeoutNanos)
        || (termStarted && isFailing(topology.getCoordinatorId(currentTerm), nowNanos))) {
      for (long term = currentTerm + 1; term <= currentTerm + acceptorCount; term++) {
        if (findCurrentPeriod(topology.getCoordinatorId(term), nowNanos) != null) {
          return term;
        }
      }
      // No cluster makes a batch within the timeout. If this one makes them at all, it is too
      // short.
      if (nowNanos - chains.getChain(chains.getOwnClusterId()).getLastLink().getArrivalNanos()
          < ageNanos / 2) {
        estimator.backOff(/* faultTolerance= */ 0);
      }
      return currentTerm;
    }
    HealthyPeriod preferred = findCurrentPeriod(getPreferredId(topology), nowNanos);
    int preferredIndex = topology.acceptorIds().indexOf(getPreferredId(topology));
    return preferred != null
            && nowNanos
                    - Math.max(preferred.startNanos(), Math.max(termStartNanos, preferredLateNanos))
                > RECOVERY_NANOS << recoveryExponent
        ? currentTerm + Math.floorMod(preferredIndex - currentTerm, acceptorCount)
        : currentTerm;
  }

  private @Nullable HealthyPeriod findCurrentPeriod(int clusterId, long nowNanos) {
    HealthyPeriod period = healthByClusterId.get(clusterId);
    return period != null && period.endNanos() > nowNanos ? period : null;
  }

  /** Returns whether this cluster and the others that meet {@code condition} are a majority. */
  private boolean hasMajority(IntPredicate condition) {
    return views
        .getLedger()
        .getTopology()
        .hasMajority(
            clusterId -> clusterId == chains.getOwnClusterId() || condition.test(clusterId));
  }

  private boolean isHeard(int clusterId, long periodNanos) {
    return lastDeliveryNanos.applyAsLong(clusterId) > scheduler.getMonotonicNanos() - periodNanos;
  }

  private boolean coversUnorderedBatch(int clusterId) {
    Chain chain = chains.findChain(clusterId);
    return chain != null
        && chain.getTip().header().getCoveredHeight(chains.getOwnClusterId()) > lastOrderedHeight;
  }

  private boolean isFarBehind(BatchHeader header, long nowNanos) {
    Chain own = chains.findOwnChain();
    long missingHeight = header.getCoveredHeight(chains.getOwnClusterId()) + 1;
    return own != null
        && missingHeight <= own.getHeight()
        && nowNanos - own.getLink(Math.max(missingHeight, own.getBaseHeight())).getArrivalNanos()
            > estimator.getTimeoutNanos();
  }
}
