package io.kestrel.core.merge;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainLink;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ClusterClock;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * This replica's upper bound on the time that a majority of the regions' clocks shows. Unlike the
 * network time, it advances during an outage, and it does not need correct clocks in this region.
 *
 * <p>A foreign header that imports an own batch was built after that batch. So that region's time
 * is at most the header's timestamp plus the time that has elapsed since the own batch. A region
 * without such a header may have any time.
 */
public final class MajorityClock {
  public static final long UNBOUNDED = Long.MAX_VALUE;

  /** Exceeds the time for which a resumed leader dates its batches just after their parents. */
  private static final long ANCHOR_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A chain without a batch for this long is taken to be down. */
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The time that the last batches of such a chain are taken to have needed to arrive. */
  private static final long MAX_DELAY_MILLIS = 500;

  private static final int MAX_PROPOSAL_COUNT = 1_024;

  private final ChainStore chains;
  private final ClusterClock clusterClock;
  private final Scheduler scheduler;

  /** A lying leader can delay a certificate, but cannot certify before a quorum has the batch. */
  private final NavigableMap<Long, Long> proposalNanosByHeight = new TreeMap<>();

  /** The first own batch that this process has seen arrive. */
  private long firstLiveHeight = Long.MAX_VALUE;

  public MajorityClock(ChainStore chains, ClusterClock clusterClock, Scheduler scheduler) {
    this.chains = chains;
    this.clusterClock = clusterClock;
    this.scheduler = scheduler;
  }

  /** Records that this replica is about to vote for an own batch at {@code height}. */
  public void recordProposal(long height) {
    proposalNanosByHeight.putIfAbsent(height, scheduler.getMonotonicNanos());
    if (proposalNanosByHeight.size() > MAX_PROPOSAL_COUNT) {
      proposalNanosByHeight.pollFirstEntry();
    }
  }

  public void recordOwnBatch(ChainLink link) {
    if (!link.isRestored()) {
      firstLiveHeight = Math.min(firstLiveHeight, link.getHeader().height());
    }
  }

  /**
   * Returns the current bound, or {@link #UNBOUNDED} until a majority has imported a batch that
   * this process has seen arrive.
   *
   * @param sampleCount the tightest bound of so many headers counts for each region
   */
  public long computeMaxTimeMillis(Topology topology, int sampleCount) {
    Chain own = chains.findOwnChain();
    if (own == null || own.getLastLink().isRestored()) {
      return UNBOUNDED;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    long[] timesMillis =
        topology.clusterIds().stream()
            .mapToLong(
                clusterId ->
                    clusterId == own.getClusterId()
                        ? Math.max(
                            extrapolateTime(own.getLastLink(), nowNanos),
                            clusterClock.computeMedianMillis(own))
                        : computeForeignTime(
                            chains.getChain(clusterId), own, sampleCount, nowNanos))
            .toArray();
    long boundedCount = Arrays.stream(timesMillis).filter(millis -> millis != UNBOUNDED).count();
    return boundedCount < MergeRules.getMajoritySize(topology)
        ? UNBOUNDED
        : DayHistory.selectMajorityTime(timesMillis);
  }

  /** Returns the highest own batch that the tips of a majority of the chains cover. */
  public long findImportedHeight(Topology topology) {
    return MergeRules.findMajorityValue(
        topology,
        clusterId ->
            chains
                .getChain(clusterId)
                .getTip()
                .header()
                .getCoveredHeight(chains.getOwnClusterId()));
  }

  private long computeForeignTime(Chain foreign, Chain own, int sampleCount, long nowNanos) {
    ChainLink anchor = findAnchor(foreign);
    ChainLink lastLink = foreign.getLastLink();
    if (anchor.isRestored()
        || lastLink.getHeader().getCoveredHeight(own.getClusterId()) < firstLiveHeight) {
      return UNBOUNDED;
    }
    long minTimeMillis = extrapolateTime(anchor, nowNanos);
    if (nowNanos - lastLink.getArrivalNanos() > SILENCE_NANOS) {
      // No later header can correct a sample that an outage of this region has inflated.
      return Math.max(minTimeMillis, extrapolateTime(lastLink, nowNanos)) + MAX_DELAY_MILLIS;
    }
    long timeMillis = UNBOUNDED;
    long minHeight = Math.max(foreign.getHeight() - sampleCount + 1, foreign.getBaseHeight());
    for (long height = minHeight; height <= foreign.getHeight(); height++) {
      timeMillis =
          Math.min(timeMillis, computeSampleTime(foreign.getHeader(height), own, nowNanos));
    }
    return Math.max(minTimeMillis, timeMillis);
  }

  /** Own chain time can stand still, and a link can arrive late, so the longer period counts. */
  private long computeSampleTime(BatchHeader header, Chain own, long nowNanos) {
    long importedHeight = header.getCoveredHeight(own.getClusterId());
    if (!own.holdsHeight(importedHeight) || own.getLink(importedHeight).isRestored()) {
      return UNBOUNDED;
    }
    ChainLink imported = own.getLink(importedHeight);
    long startNanos =
        proposalNanosByHeight.getOrDefault(importedHeight, imported.getArrivalNanos());
    return header.timestampMillis()
        + Math.max(
            TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos),
            extrapolateTime(own.getLastLink(), nowNanos) - imported.getHeader().timestampMillis());
  }

  /**
   * Returns the newest link that arrived {@link #ANCHOR_AGE_NANOS} before the last, or the base.
   */
  private static ChainLink findAnchor(Chain chain) {
    long maxArrivalNanos = chain.getLastLink().getArrivalNanos() - ANCHOR_AGE_NANOS;
    long lowHeight = chain.getBaseHeight();
    long highHeight = chain.getHeight();
    while (lowHeight < highHeight) {
      long height = (lowHeight + highHeight + 1) / 2;
      if (chain.getLink(height).getArrivalNanos() <= maxArrivalNanos) {
        lowHeight = height;
      } else {
        highHeight = height - 1;
      }
    }
    return chain.getLink(lowHeight);
  }

  private static long extrapolateTime(ChainLink link, long monotonicNanos) {
    return link.getHeader().timestampMillis()
        + TimeUnit.NANOSECONDS.toMillis(monotonicNanos - link.getArrivalNanos());
  }
}
