package io.kestrel.core.deadline;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainLink;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ClusterClock;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;

/**
 * This replica's upper bound on the time that a majority of the acceptors' clocks shows. Unlike the
 * network time, it advances during an outage, and it does not need correct clocks in this region.
 *
 * <p>A foreign header that imports an own batch was built after that batch. So that region's time
 * is at most the header's timestamp plus the time that has elapsed since the own batch. A region
 * without such a header may have any time. {@link RegionClocks} corrects an early timestamp.
 */
public final class MajorityClock {
  public static final long UNBOUNDED = Long.MAX_VALUE;
  public static final int MAX_SAMPLE_COUNT = 6;

  /** Exceeds the time for which a resumed leader dates its batches just after their parents. */
  private static final long ANCHOR_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After this long without a batch, a chain is sampled before its imports are pruned. */
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int MAX_PROPOSAL_COUNT = 1_024;

  /** A foreign header, with the timestamp and the proposal's time of the batch that it imports. */
  private record Sample(
      long height, long timestampMillis, long importedMillis, long importedNanos) {
    /** Own chain time can stand still, and a link can arrive late, so the longer period counts. */
    long computeTimeMillis(Chain own, long nowNanos) {
      return timestampMillis
          + Math.max(
              TimeUnit.NANOSECONDS.toMillis(nowNanos - importedNanos),
              extrapolateTime(own.getLastLink(), nowNanos) - importedMillis);
    }
  }

  private final ChainStore chains;
  private final ClusterClock clusterClock;
  private final RegionClocks regionClocks;
  private final Scheduler scheduler;

  /** A lying leader can delay a certificate, but cannot certify before a quorum has the batch. */
  private final NavigableMap<Long, Long> proposalNanosByHeight = new TreeMap<>();

  private final Map<Integer, List<Sample>> samplesByClusterId = new HashMap<>();

  /** The first own batch that this process has seen arrive. */
  private long firstLiveHeight = Long.MAX_VALUE;

  public MajorityClock(
      ChainStore chains,
      ClusterClock clusterClock,
      RegionClocks regionClocks,
      Scheduler scheduler) {
    this.chains = chains;
    this.clusterClock = clusterClock;
    this.regionClocks = regionClocks;
    this.scheduler = scheduler;
  }

  /** Records that this replica is about to vote for an own batch at {@code height}. */
  public void recordProposal(long height) {
    proposalNanosByHeight.putIfAbsent(height, scheduler.getMonotonicNanos());
    if (proposalNanosByHeight.size() > MAX_PROPOSAL_COUNT) {
      proposalNanosByHeight.pollFirstEntry();
    }
  }

  public void recordOwnBatch(Chain own) {
    ChainLink link = own.getLastLink();
    if (link.isRestored()) {
      return;
    }
    firstLiveHeight = Math.min(firstLiveHeight, own.getHeight());
    for (Chain chain : chains.getChains()) {
      if (link.getArrivalNanos() - chain.getLastLink().getArrivalNanos() > SILENCE_NANOS) {
        listSamples(chain, own);
      }
    }
  }

  /**
   * Returns the current bound, or {@link #UNBOUNDED} until a majority has imported a batch that
   * this process has seen arrive.
   *
   * @param sampleCount the tightest bound of so many headers, up to {@link #MAX_SAMPLE_COUNT},
   *     counts for each region
   */
  public long computeMaxTimeMillis(Topology topology, int sampleCount) {
    Chain own = chains.findOwnChain();
    if (own == null || own.getLastLink().isRestored()) {
      return UNBOUNDED;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    Map<Integer, Long> timesMillis = new HashMap<>();
    for (int clusterId : topology.acceptorIds()) {
      timesMillis.put(
          clusterId,
          clusterId == own.getClusterId()
              ? Math.max(
                  extrapolateTime(own.getLastLink(), nowNanos),
                  clusterClock.computeMedianMillis(own))
              : computeForeignTime(chains.getChain(clusterId), own, sampleCount, nowNanos));
    }
    IntToLongFunction getTimeMillis = clusterId -> timesMillis.getOrDefault(clusterId, UNBOUNDED);
    return topology.hasMajority(clusterId -> getTimeMillis.applyAsLong(clusterId) != UNBOUNDED)
        ? topology.findMajorityValue(getTimeMillis)
        : UNBOUNDED;
  }

  /** Returns the highest own batch that the tips of a majority of the chains cover. */
  public long findImportedHeight(Topology topology) {
    return topology.findMajorityValue(
        clusterId ->
            chains
                .getChain(clusterId)
                .getTip()
                .header()
                .getCoveredHeight(chains.getOwnClusterId()));
  }

  private long computeForeignTime(Chain foreign, Chain own, int sampleCount, long nowNanos) {
    return regionClocks.computeMaxTimeMillis(
        foreign, computeHeaderTime(foreign, own, sampleCount, nowNanos));
  }

  private long computeHeaderTime(Chain foreign, Chain own, int sampleCount, long nowNanos) {
    ChainLink anchor = findAnchor(foreign);
    if (anchor.isRestored()
        || foreign.getTip().header().getCoveredHeight(own.getClusterId()) < firstLiveHeight) {
      return UNBOUNDED;
    }
    long timeMillis = UNBOUNDED;
    for (Sample sample : listSamples(foreign, own)) {
      if (sample.height() > foreign.getHeight() - sampleCount) {
        timeMillis = Math.min(timeMillis, sample.computeTimeMillis(own, nowNanos));
      }
    }
    return Math.max(extrapolateTime(anchor, nowNanos), timeMillis);
  }

  /** Keeps the samples of a chain until it grows, since the own batches are pruned meanwhile. */
  private List<Sample> listSamples(Chain foreign, Chain own) {
    List<Sample> samples = samplesByClusterId.getOrDefault(foreign.getClusterId(), List.of());
    if (!samples.isEmpty() && samples.getLast().height() == foreign.getHeight()) {
      return samples;
    }
    samples = new ArrayList<>();
    long minHeight = Math.max(foreign.getHeight() - MAX_SAMPLE_COUNT + 1, foreign.getBaseHeight());
    for (long height = minHeight; height <= foreign.getHeight(); height++) {
      BatchHeader header = foreign.getHeader(height);
      long importedHeight = header.getCoveredHeight(own.getClusterId());
      if (own.holdsHeight(importedHeight) && !own.getLink(importedHeight).isRestored()) {
        ChainLink imported = own.getLink(importedHeight);
        samples.add(
            new Sample(
                height,
                header.timestampMillis(),
                imported.getHeader().timestampMillis(),
                proposalNanosByHeight.getOrDefault(importedHeight, imported.getArrivalNanos())));
      }
    }
    samplesByClusterId.put(foreign.getClusterId(), samples);
    return samples;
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
