package io.kestrel.core.failover;

import io.kestrel.consensus.LeaderTimeouts;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.command.StateCapacity;
import io.kestrel.core.merge.CutDispatcher;
import io.kestrel.core.merge.MergePlan;
import io.kestrel.core.pool.RequestPool;
import io.kestrel.core.proposal.BatchBuilder;
import io.kestrel.core.proposal.EpochChangeRules;
import io.kestrel.core.proposal.LeaderObserver;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Detects a leader that certifies batches but leaves out or delays what this voter holds. The
 * engine itself detects one that certifies nothing.
 *
 * <p>Its limits follow the engine's {@link LeaderTimeouts}, and have no backoff of their own. What
 * this voter expects depends on its view, so it counts the leader's delays only up to {@link
 * CutDispatcher#getViewTimeNanos}.
 */
public final class LeaderMonitor implements LeaderObserver {

  private static final int WINDOW_TIMEOUT_COUNT = 4;

  /**
   * Over this period a correct leader advances chain time by half as much at least, whatever the
   * clocks say.
   */
  private static final long CHAIN_TIME_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(20);

  private static final double MIN_CHAIN_TIME_RATE = 1.0 / 3;
  private static final double MIN_RATE_BEHIND_CLOCKS = 0.95;

  private final BatchBuilder builder;
  private final CutDispatcher dispatcher;
  private final RequestPool requests;
  private final StateCapacity stateCapacity;
  private final EpochChangeRules epochChanges;
  private final ReplicaSettings settings;
  private final Scheduler scheduler;

  /** Imports that this voter could have proposed at {@link #expectedImportsNanos}. */
  private ChainHeights expectedImports = ChainHeights.EMPTY;

  private int expectedNetworkEpoch;
  private long expectedImportsNanos;
  private long epochChangeDueNanos = Long.MAX_VALUE;
  private long urgentSinceNanos = Long.MAX_VALUE;
  private long leaderStartNanos;
  private int sampleCount;
  private int slowSampleCount;
  private boolean chainTimeBehind;
  private long chainTimeStartMillis;
  private long chainTimeStartHeight;
  private long chainTimeStartNanos = Long.MIN_VALUE;

  public LeaderMonitor(
      BatchBuilder builder,
      CutDispatcher dispatcher,
      RequestPool requests,
      StateCapacity stateCapacity,
      EpochChangeRules epochChanges,
      ReplicaSettings settings,
      Scheduler scheduler) {
    this.builder = builder;
    this.dispatcher = dispatcher;
    this.requests = requests;
    this.stateCapacity = stateCapacity;
    this.epochChanges = epochChanges;
    this.settings = settings;
    this.scheduler = scheduler;
  }

  @Override
  public void onLeaderChanged() {
    stateCapacity.onLeaderChanged();
    leaderStartNanos = scheduler.getMonotonicNanos();
    sampleCount = 0;
    slowSampleCount = 0;
  }

  @Override
  public @Nullable String sampleLeader(Chain chain, PublicKey leader, LeaderTimeouts timeouts) {
    long nowNanos = scheduler.getMonotonicNanos();
    if (builder.isBlocked(chain)) {
      // The leader waits for another cluster, so its limits start again.
      leaderStartNanos = nowNanos;
      return null;
    }
    MergePlan plan = builder.createFullPlan(chain);
    trackExpectations(chain, plan, nowNanos);
    if (epochChangeDueNanos < nowNanos) {
      epochChanges.forwardDueProofs(chain, leader);
    }
    long recordNanos = Math.min(builder.getOldestRecordNanos(chain), epochChangeDueNanos);
    long lastBatchNanos = chain.getLastLink().getArrivalNanos();
    // The last batch was built after its parent's certificate. Measuring to that time blames the
    // leader neither for a slow agreement, nor when this replica is cut off or behind.
    long builtAfterNanos =
        chain.getLink(Math.max(chain.getHeight() - 1, chain.getBaseHeight())).getArrivalNanos();
    long judgedNanos = Math.min(builtAfterNanos, dispatcher.getViewTimeNanos());
    long omissionLimitNanos = timeouts.scaleLimit(settings.leaderTimeoutNanos());
    if (judgedNanos - omissionLimitNanos > Math.max(recordNanos, leaderStartNanos)) {
      return "it leaves out a request, a control record or a change of epoch";
    }
    if (judgedNanos - omissionLimitNanos - builder.getFullImportIntervalNanos()
        > Math.max(expectedImportsNanos, leaderStartNanos)) {
      return "it leaves out imports " + expectedImports;
    }
    if (requests.takeWindowViolation(dispatcher.getExecutionLagNanos())) {
      return "it ignores the back-pressure windows";
    }
    if (stateCapacity.takeCensorship()) {
      return "its limit on the state drops a command that fits this replica's heap";
    }
    if (isPersistentlySlow(
        Math.max(Math.min(recordNanos, urgentSinceNanos), lastBatchNanos), timeouts)) {
      return "its batches are persistently late";
    }
    return isChainTimeStalled(chain, nowNanos) ? "it does not advance chain time" : null;
  }

  private void trackExpectations(Chain chain, @Nullable MergePlan plan, long nowNanos) {
    BatchHeader tip = chain.getTip().header();
    if (plan == null || areImported(tip) || plan.merge().networkEpoch() != expectedNetworkEpoch) {
      expectedImports = plan == null ? ChainHeights.EMPTY : plan.imports();
      expectedNetworkEpoch = plan == null ? 0 : plan.merge().networkEpoch();
      expectedImportsNanos = nowNanos;
    }
    urgentSinceNanos =
        plan != null && plan.urgent() ? Math.min(urgentSinceNanos, nowNanos) : Long.MAX_VALUE;
    epochChangeDueNanos =
        epochChanges.isDue(chain) ? Math.min(epochChangeDueNanos, nowNanos) : Long.MAX_VALUE;
  }

  /**
   * Covers what {@code ClusterClock} cannot judge: the clocks disagree, or chain time is ahead of
   * them.
   */
  private boolean isChainTimeStalled(Chain chain, long nowNanos) {
    boolean isWindowValid =
        chainTimeStartNanos >= leaderStartNanos && builder.isProgressExpected(chain);
    if (isWindowValid && nowNanos - chainTimeStartNanos < CHAIN_TIME_WINDOW_NANOS) {
      return false;
    }
    BatchHeader tip = chain.getTip().header();
    long advanceNanos = TimeUnit.MILLISECONDS.toNanos(tip.timestampMillis() - chainTimeStartMillis);
    boolean hasManyBatches =
        tip.height() - chainTimeStartHeight
            > CHAIN_TIME_WINDOW_NANOS / settings.heartbeatIntervalNanos() / 2;
    chainTimeStartMillis = tip.timestampMillis();
    chainTimeStartHeight = tip.height();
    chainTimeStartNanos = nowNanos;
    boolean wasChainTimeBehind = chainTimeBehind;
    chainTimeBehind = builder.isChainTimeBehind(chain);
    double minRate =
        wasChainTimeBehind && chainTimeBehind ? MIN_RATE_BEHIND_CLOCKS : MIN_CHAIN_TIME_RATE;
    return isWindowValid && hasManyBatches && advanceNanos < minRate * CHAIN_TIME_WINDOW_NANOS;
  }

  private boolean areImported(BatchHeader tip) {
    for (int index = 0; index < expectedImports.getCount(); index++) {
      if (tip.imports().getHeight(expectedImports.getClusterIdAt(index))
          < expectedImports.getHeightAt(index)) {
        return false;
      }
    }
    return tip.merge().networkEpoch() >= expectedNetworkEpoch;
  }

  /**
   * Returns true in the second half of a window, once a due batch has been late for a third of the
   * whole window.
   */
  private boolean isPersistentlySlow(long batchDueNanos, LeaderTimeouts timeouts) {
    long limitNanos =
        timeouts.scaleLimit(builder.getLatenessToleranceNanos() * 6 / 5)
            + timeouts.roundDelayNanos();
    if (batchDueNanos < dispatcher.getViewTimeNanos() - limitNanos) {
      slowSampleCount++;
    }
    sampleCount++;
    long windowSampleCount =
        Math.max(
            sampleCount,
            WINDOW_TIMEOUT_COUNT * timeouts.commitTimeoutNanos() / Scheduler.TICK_NANOS);
    boolean slow =
        sampleCount * 2L >= windowSampleCount && slowSampleCount * 3L > windowSampleCount;
    if (sampleCount == windowSampleCount) {
      sampleCount = 0;
      slowSampleCount = 0;
    }
    return slow;
  }
}
