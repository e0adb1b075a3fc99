package io.kestrel.core.failover;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CutId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures how long each cluster takes to accept a cut that covers this cluster's ledger records.
 * The shortest such lag of a term is the distance to that cluster, so only the excess over it shows
 * a fault. A cluster that is down, slow or behind on a full link has an excess most of the time.
 */
final class AcceptanceLags {
  /** There is one sample per tick. */
  static final int WINDOW_SAMPLE_COUNT = 24;

  private static final int RISE_DIVISOR = 256;

  private final ChainStore chains;
  private final Map<Integer, ClusterLag> lagsByClusterId = new HashMap<>();

  private static final class ClusterLag {
    long acceptedHeight;
    long minLagNanos = Long.MAX_VALUE;

    /** Bit 0 is the newest sample. */
    int lateSampleBits;

    /** The minimum rises slowly, since a replica that catches up sees lags that are too short. */
    void recordLag(long lagNanos) {
      minLagNanos =
          lagNanos < minLagNanos ? lagNanos : minLagNanos + (lagNanos - minLagNanos) / RISE_DIVISOR;
    }
  }

  AcceptanceLags(ChainStore chains) {
    this.chains = chains;
  }

  /** Another coordinator changes every distance. */
  void onTermChanged() {
    for (ClusterLag lag : lagsByClusterId.values()) {
      lag.minLagNanos = Long.MAX_VALUE;
      lag.lateSampleBits = 0;
    }
  }

  /** An acceptance can arrive before its cut, so every chain's tip is read after a cut. */
  void recordAcceptances(Chain grown, long nowNanos) {
    Chain own = chains.findOwnChain();
    for (Chain chain : grown.getTip().header().isCut() ? chains.getChains() : List.of(grown)) {
      CutId cut = chain.getTip().header().merge().acceptedCut();
      Chain coordinator = chains.findChain(cut.clusterId());
      if (own == null || coordinator == null || cut.height() < coordinator.getBaseHeight()) {
        continue;
      }
      BatchHeader header = coordinator.getHeader(Math.min(cut.height(), coordinator.getHeight()));
      long height = Math.min(header.getCoveredHeight(own.getClusterId()), own.getHeight());
      ClusterLag lag = getLag(chain.getClusterId());
      if (height > lag.acceptedHeight && own.holdsHeight(height)) {
        long ledgerHeight = own.getLink(height).getLastLedgerHeight();
        if (ledgerHeight > Math.max(lag.acceptedHeight, own.getBaseHeight())
            && cut.term() == own.getTip().header().merge().term()) {
          lag.recordLag(nowNanos - own.getLink(ledgerHeight).getArrivalNanos());
        }
        lag.acceptedHeight = height;
      }
    }
  }

  /** Returns by how much the cluster's next acceptance is overdue, or 0. */
  long computeExcessNanos(int clusterId, long nowNanos) {
    Chain own = chains.getChain(chains.getOwnClusterId());
    ClusterLag lag = getLag(clusterId);
    long acceptedHeight = Math.max(lag.acceptedHeight, own.getBaseHeight());
    if (own.getLastLink().getLastLedgerHeight() <= acceptedHeight) {
      return 0;
    }
    long height = acceptedHeight + 1;
    while (own.getLink(height).getLastLedgerHeight() < height) {
      height++;
    }
    return Math.max(0, nowNanos - own.getLink(height).getArrivalNanos() - lag.minLagNanos);
  }

  void sampleCluster(int clusterId, long toleranceNanos, long nowNanos) {
    long excessNanos = computeExcessNanos(clusterId, nowNanos);
    ClusterLag lag = getLag(clusterId);
    lag.lateSampleBits = lag.lateSampleBits << 1 | (excessNanos > toleranceNanos ? 1 : 0);
  }

  /** Returns how many of the cluster's last {@link #WINDOW_SAMPLE_COUNT} samples were late. */
  int countLateSamples(int clusterId) {
    return Integer.bitCount(
        getLag(clusterId).lateSampleBits << (Integer.SIZE - WINDOW_SAMPLE_COUNT));
  }

  private ClusterLag getLag(int clusterId) {
    return lagsByClusterId.computeIfAbsent(clusterId, _ -> new ClusterLag());
  }
}
