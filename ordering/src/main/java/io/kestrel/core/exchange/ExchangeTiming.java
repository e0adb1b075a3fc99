package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.TimingPolicy;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Adapts the exchange's timers to an idle network, to its batch interval and to this replica's
 * load.
 *
 * <p>Each fetch and backup adds copies of batches. With many chains, a replica that waits for a
 * core finds some of them late all the time, and those copies would then keep it overloaded. So it
 * tolerates more delay, the later its own timers fire.
 */
final class ExchangeTiming {
  private static final long BASE_INTERVAL_NANOS = TimingPolicy.DEFAULT.jitterNanos() / 2;
  private static final int TOLERANCE_PER_LAG = 4;
  private static final int MAX_TOLERANCE_FACTOR = 12;
  private static final int MAX_PERIOD_FACTOR = 4;

  /** The peak lag loses one part in this many with each tick. */
  private static final int LAG_DECAY_COUNT = 64;

  /** A cut usually lists a batch's hash within this many batch intervals of its arrival. */
  private static final int PROOF_INTERVAL_COUNT = 6;

  /** Exceeds the detour through the coordinator, with the wait for a heartbeat's cut. */
  private static final long NON_ACCEPTOR_PROOF_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  private static final long MAX_CUT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(120);
  private static final long MAX_LAG_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int CUT_SMOOTHING_COUNT = 8;

  private final ChainStore chains;
  private final LagTracker lag;
  private final PeerDirectory directory;
  private final Scheduler scheduler;
  private final long startNanos;
  private long tickDueNanos = Long.MAX_VALUE;
  private TimingPolicy policy = TimingPolicy.DEFAULT;
  private long peakLagNanos;
  private long lastCutNanos;
  private long cutIntervalNanos;
  private long activeUntilNanos = Long.MIN_VALUE;

  ExchangeTiming(ChainStore chains, LagTracker lag, PeerDirectory directory, Scheduler scheduler) {
    this.chains = chains;
    this.lag = lag;
    this.directory = directory;
    this.scheduler = scheduler;
    this.startNanos = scheduler.getMonotonicNanos();
  }

  TimingPolicy getPolicy() {
    return policy;
  }

  /** Returns the time between renewals: up to twice the usual one in an idle or a large network. */
  long getRenewalNanos() {
    long baseNanos = policy.getRenewalNanos();
    return isIdle() ? 2 * baseNanos : Math.min(2 * baseNanos, directory.scaleInterval(baseNanos));
  }

  /** Lengthens the period of a task whose cost grows with the network. */
  long scalePeriod(long basePeriodNanos) {
    return Math.min(
        directory.scaleInterval(basePeriodNanos) + directory.getEventLoopLagNanos(),
        MAX_PERIOD_FACTOR * basePeriodNanos);
  }

  /**
   * Returns whether {@code header} is less than half a lease old. Its timestamp tells that only if
   * two regions' clocks agree, so the batch of the own chain that it imports bounds its age too.
   * That bound includes a round trip and up to a heartbeat of the own chain. It may therefore reach
   * a whole lease if it refutes the timestamp, since no other measure is left then.
   */
  boolean isRecent(BatchHeader header) {
    long maxAgeNanos = policy.leaseNanos() / 2 + policy.jitterNanos();
    long clockAgeNanos =
        TimeUnit.MILLISECONDS.toNanos(scheduler.getWallClockMillis() - header.timestampMillis());
    if (clockAgeNanos < maxAgeNanos) {
      return true;
    }
    if (directory.getAcceptors().isFromNonAcceptor(header)) {
      return isNewestInRecentCut(header);
    }
    long importAgeNanos = getOwnImportAgeNanos(header);
    boolean isTimestampRefuted = clockAgeNanos - policy.leaseNanos() / 2 > importAgeNanos;
    return importAgeNanos < maxAgeNanos + (isTimestampRefuted ? policy.leaseNanos() / 2 : 0);
  }

  /** A non-acceptor's header imports nothing, so only the cuts can refute its timestamp. */
  private boolean isNewestInRecentCut(BatchHeader header) {
    Chain chain = chains.getChain(header.clusterId());
    long ageNanos = scheduler.getMonotonicNanos() - chain.getLastLink().getArrivalNanos();
    MergeFields current = directory.getAcceptors().findCurrentFields();
    BatchHeader cut = current == null ? null : chains.findCutHeader(current.acceptedCut());
    return ageNanos < policy.leaseNanos() / 2 + policy.jitterNanos()
        && cut != null
        && cut.merge().networkEpoch() == header.merge().networkEpoch()
        && isRecent(cut)
        && cut.getCoveredHeight(header.clusterId()) <= header.height()
        && !chain.isReturning(scheduler.getMonotonicNanos());
  }

  /** Returns the age of the own batch that {@code header} imports, or {@link Long#MAX_VALUE}. */
  private long getOwnImportAgeNanos(BatchHeader header) {
    Chain own = chains.findOwnChain();
    long height = header.imports().getHeight(chains.getOwnClusterId());
    long nowNanos = scheduler.getMonotonicNanos();
    // A replica that lags or has just started receives old batches of its own chain.
    return own != null
            && nowNanos - startNanos > policy.leaseNanos()
            && own.holdsHeight(height)
            && !lag.isLagging()
        ? nowNanos - own.getLink(height).getArrivalNanos()
        : Long.MAX_VALUE;
  }

  /** Returns the coordinator's chain if it is current, and is not {@code chain}. */
  @Nullable Chain findLiveCoordinator(Chain chain) {
    MergeFields current = directory.getAcceptors().findCurrentFields();
    Chain coordinator =
        current == null ? null : chains.findChain(current.acceptedCut().clusterId());
    return coordinator != null
            && !coordinator.equals(chain)
            && isRecent(coordinator.getTip().header())
        ? coordinator
        : null;
  }

  /** If the {@code coordinator} is returning too, then this region was the absent one. */
  boolean isOtherRegionReturning(Chain chain, Chain coordinator) {
    long nowNanos = scheduler.getMonotonicNanos();
    return chain.isReturning(nowNanos) && !coordinator.isReturning(nowNanos);
  }

  /** Notes that a cut has arrived. The pauses of a light load do not count as intervals. */
  void recordCut() {
    long gapNanos = scheduler.getMonotonicNanos() - lastCutNanos;
    lastCutNanos += gapNanos;
    long maxNanos =
        Math.min(directory.scaleInterval(MAX_CUT_INTERVAL_NANOS), 2 * MAX_CUT_INTERVAL_NANOS);
    if (gapNanos >= 0 && gapNanos < maxNanos + MAX_CUT_INTERVAL_NANOS) {
      cutIntervalNanos += (Math.min(gapNanos, maxNanos) - cutIntervalNanos) / CUT_SMOOTHING_COUNT;
    }
  }

  /** Returns how many batches of one chain a replica may lack before it counts as lagging. */
  int getMaxLagBatchCount() {
    long intervalNanos =
        Math.max(cutIntervalNanos, directory.scaleRoundInterval(BASE_INTERVAL_NANOS));
    return (int) Math.max(Lease.MIN_WINDOW_BATCH_COUNT, MAX_LAG_NANOS / intervalNanos);
  }

  /** Returns the longest time for which a local relay queues the batch with {@code header}. */
  long getSpreadDelayNanos(BatchHeader header) {
    return header.isCut()
            || header.clusterId() == chains.getOwnClusterId()
            || chains.isCoordinating()
            || isIdle()
        ? 0
        : cutIntervalNanos;
  }

  /** Returns the longest time for which the batch with {@code header} waits for a proof by hash. */
  long getProofTimeoutNanos(BatchHeader header) {
    if (directory.getAcceptors().isFromNonAcceptor(header) && !chains.isCoordinating()) {
      return NON_ACCEPTOR_PROOF_NANOS;
    }
    long intervalNanos = getSpreadDelayNanos(header);
    return Math.clamp(
        policy.getRenewalNanos(),
        PROOF_INTERVAL_COUNT / 2 * intervalNanos,
        PROOF_INTERVAL_COUNT * intervalNanos);
  }

  /** Notes a batch with ledger records, of any chain. */
  void recordActivity() {
    activeUntilNanos = scheduler.getMonotonicNanos() + policy.leaseNanos();
  }

  /** Returns whether the chains carry only heartbeats, whose repair no client waits for. */
  boolean isIdle() {
    return scheduler.getMonotonicNanos() >= activeUntilNanos;
  }

  /** Measures how late this tick is. */
  void onTick() {
    long nowNanos = scheduler.getMonotonicNanos();
    long lagNanos = tickDueNanos == Long.MAX_VALUE ? 0 : nowNanos - tickDueNanos;
    tickDueNanos = nowNanos + Scheduler.TICK_NANOS;
    peakLagNanos =
        Math.max(
            Math.min(lagNanos, TimeUnit.SECONDS.toNanos(1)),
            peakLagNanos - peakLagNanos / LAG_DECAY_COUNT);
    long excessNanos = directory.scaleInterval(BASE_INTERVAL_NANOS) - BASE_INTERVAL_NANOS;
    long maxNanos = TimingPolicy.DEFAULT.jitterNanos() + MAX_TOLERANCE_FACTOR * excessNanos;
    policy =
        TimingPolicy.DEFAULT.withExtraJitter(
            Math.min(excessNanos + TOLERANCE_PER_LAG * peakLagNanos, maxNanos)
                + directory.getEventLoopLagNanos());
  }
}
