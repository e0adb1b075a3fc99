package io.kestrel.core.merge;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainLink;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.genesis.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This replica's upper bound on the time that a majority of the regions' clocks shows. Unlike the
 * network time, it advances during an outage, and it does not need correct clocks in this region.
 *
 * <p>A foreign header that imports an own batch was built after that batch. So that region's time
 * is at most the header's timestamp plus the time that has elapsed since the own batch.
 */
public final class MajorityClock {
  /** The tightest bound of this many headers counts, which removes most waits for a heartbeat. */
  private static final int SAMPLE_COUNT = 4;

  /** Exceeds the time for which a resumed leader dates its batches just after their parents. */
  private static final long ANCHOR_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A chain without a batch for this long is taken to be down. */
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The time that the last batches of such a chain are taken to have needed to arrive. */
  private static final long MAX_DELAY_MILLIS = 500;

  /**
   * The bound for one foreign chain.
   *
   * @param header the recent header with the lowest timestamp relative to {@code importedLink}
   * @param importedLink the newest own batch that {@code header} imports, or else the oldest held
   * @param anchor an earlier batch of the foreign chain, whose extrapolation is a lower bound
   * @param lastLink the foreign chain's newest batch
   */
  private record Sample(
      BatchHeader header, ChainLink importedLink, ChainLink anchor, ChainLink lastLink) {
    long getOffsetMillis() {
      return header.timestampMillis() - importedLink.getHeader().timestampMillis();
    }

    boolean isUpperBound() {
      BatchHeader imported = importedLink.getHeader();
      return !anchor.isRestored()
          && !importedLink.isRestored()
          && header.getCoveredHeight(imported.clusterId()) == imported.height();
    }

    /** Own chain time can stand still, and a link can arrive late, so the later result counts. */
    long computeTimeMillis(long monotonicNanos, long ownTimeMillis) {
      if (!anchor.isRestored() && monotonicNanos - lastLink.getArrivalNanos() > SILENCE_NANOS) {
        // No later header can correct a sample that an outage of this region has inflated.
        return Math.max(
                extrapolateTime(anchor, monotonicNanos), extrapolateTime(lastLink, monotonicNanos))
            + MAX_DELAY_MILLIS;
      }
      long timeMillis = ownTimeMillis + getOffsetMillis();
      if (!importedLink.isRestored()) {
        timeMillis =
            Math.max(timeMillis, extrapolateTime(importedLink, monotonicNanos) + getOffsetMillis());
      }
      return anchor.isRestored()
          ? timeMillis
          : Math.max(timeMillis, extrapolateTime(anchor, monotonicNanos));
    }
  }

  private final ChainStore chains;
  private final CutExecutor executor;
  private final List<Sample> samples = new ArrayList<>();
  private @Nullable Topology sampledTopology;
  private long sampledHeightSum;

  public MajorityClock(ChainStore chains, CutExecutor executor) {
    this.chains = chains;
    this.executor = executor;
  }

  /**
   * Returns the bound for the instant {@code monotonicNanos}, or {@link Long#MAX_VALUE} until a
   * majority has imported a batch that this process has seen arrive.
   */
  public long computeMaxTimeMillis(Topology topology, long monotonicNanos) {
    Chain own = chains.findOwnChain();
    if (own == null || own.getLastLink().isRestored()) {
      return Long.MAX_VALUE;
    }
    updateSamples(topology, own);
    if (1 + samples.stream().filter(Sample::isUpperBound).count()
        < MergeRules.getMajoritySize(topology)) {
      return Long.MAX_VALUE;
    }
    long ownTimeMillis = extrapolateTime(own.getLastLink(), monotonicNanos);
    long[] timesMillis = new long[samples.size() + 1];
    for (int index = 0; index < samples.size(); index++) {
      timesMillis[index] = samples.get(index).computeTimeMillis(monotonicNanos, ownTimeMillis);
    }
    timesMillis[samples.size()] = ownTimeMillis;
    return DayHistory.selectMajorityTime(timesMillis);
  }

  /** Returns whether a majority's executed batches were built after {@code monotonicNanos}. */
  public boolean hasExecutedMajorityAfter(Topology topology, long monotonicNanos) {
    Chain own = chains.findOwnChain();
    if (own == null) {
      return false;
    }
    long importedHeight =
        MergeRules.findMajorityValue(
            topology,
            clusterId ->
                chains
                    .getChain(clusterId)
                    .getHeader(executor.getExecutedHeight(clusterId))
                    .getCoveredHeight(own.getClusterId()));
    return own.holdsHeight(importedHeight)
        && own.getLink(importedHeight).getArrivalNanos() > monotonicNanos;
  }

  private void updateSamples(Topology topology, Chain own) {
    long heightSum = 0;
    for (int clusterId : topology.clusterIds()) {
      heightSum += chains.getHeight(clusterId);
    }
    if (heightSum != sampledHeightSum || !topology.equals(sampledTopology)) {
      sampledTopology = topology;
      sampledHeightSum = heightSum;
      samples.clear();
      for (int clusterId : topology.clusterIds()) {
        if (clusterId != own.getClusterId()) {
          samples.add(selectSample(chains.getChain(clusterId), own));
        }
      }
    }
  }

  private static Sample selectSample(Chain foreign, Chain own) {
    ChainLink anchor = findAnchor(foreign);
    Sample best = createSample(foreign, foreign.getHeight(), own, anchor);
    long minHeight = Math.max(foreign.getHeight() - SAMPLE_COUNT + 1, foreign.getBaseHeight());
    for (long height = foreign.getHeight() - 1; height >= minHeight; height--) {
      Sample sample = createSample(foreign, height, own, anchor);
      if (sample.isUpperBound() && sample.getOffsetMillis() < best.getOffsetMillis()) {
        best = sample;
      }
    }
    return best;
  }

  private static Sample createSample(Chain foreign, long height, Chain own, ChainLink anchor) {
    BatchHeader header = foreign.getHeader(height);
    long importedHeight = header.getCoveredHeight(own.getClusterId());
    return new Sample(
        header,
        own.getLink(Math.clamp(importedHeight, own.getBaseHeight(), own.getHeight())),
        anchor,
        foreign.getLastLink());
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
