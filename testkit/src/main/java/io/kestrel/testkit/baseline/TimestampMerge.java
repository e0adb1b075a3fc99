package io.kestrel.testkit.baseline;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.merge.Cut;
import io.kestrel.core.merge.CutDispatcher;
import io.kestrel.core.merge.MergeRules;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.genesis.Topology;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Orders batches by their timestamps, after Clock-RSM (Du et al., DSN 2014) with clusters as the
 * replicas. Time is divided into slots, so that all replicas pass through the same checkpoints. The
 * batches of a slot execute once:
 *
 * <ol>
 *   <li>every chain has a batch in a later slot, so that none can be added, and
 *   <li>a majority of clusters has imported those with ledger records, so that a receipt is as
 *       durable as with cuts.
 * </ol>
 *
 * No cluster waits for another to make its batches. This baseline omits Clock-RSM's
 * reconfiguration, which seals the chain of a lost cluster, so such a loss stops every region.
 */
final class TimestampMerge extends LeaderlessMerge {
  private static final long SLOT_MILLIS = 10;

  private final ChainStore chains;
  private final CutDispatcher dispatcher;

  TimestampMerge(ChainStore chains, CutDispatcher dispatcher) {
    this.chains = chains;
    this.dispatcher = dispatcher;
  }

  @Override
  public boolean isChildBlocked(BatchHeader parent) {
    return false;
  }

  @Override
  ChainHeights selectImports(BatchHeader parent) {
    NavigableMap<Integer, Long> heights = new TreeMap<>();
    for (Chain chain : chains.getChains()) {
      int clusterId = chain.getClusterId();
      if (clusterId != parent.clusterId()) {
        heights.put(clusterId, Math.max(chain.getHeight(), parent.imports().getHeight(clusterId)));
      }
    }
    return ChainHeights.create(heights);
  }

  @Override
  void verifyImports(BatchHeader header, BatchHeader parent) {
    for (Chain chain : chains.getChains()) {
      int clusterId = chain.getClusterId();
      if (header.getCoveredHeight(clusterId) < parent.getCoveredHeight(clusterId)) {
        throw new VerificationException(
            "imports=%s, expected at least the parent's %s"
                .formatted(header.imports(), parent.imports()));
      }
    }
  }

  @Override
  public List<Cut> findCommittedCuts(Topology topology, CutId lastCut) {
    BatchHeader oldest = null;
    for (Chain chain : chains.getChains()) {
      long height = dispatcher.getCommittedHeight(chain.getClusterId()) + 1;
      if (height > chain.getHeight()) {
        return List.of();
      }
      if (oldest == null || getSlot(chain.getHeader(height)) < getSlot(oldest)) {
        oldest = chain.getHeader(height);
      }
    }
    return oldest == null ? List.of() : findCutOfSlot(oldest, topology);
  }

  /** Returns the cut of the slot of {@code oldest}, or none while it cannot execute. */
  private List<Cut> findCutOfSlot(BatchHeader oldest, Topology topology) {
    long slot = getSlot(oldest);
    NavigableMap<Integer, Long> heights = new TreeMap<>();
    for (Chain chain : chains.getChains()) {
      if (getSlot(chain.getTip().header()) <= slot) {
        return List.of();
      }
      long committedHeight = dispatcher.getCommittedHeight(chain.getClusterId());
      long height = committedHeight;
      while (getSlot(chain.getHeader(height + 1)) <= slot) {
        height++;
      }
      long ledgerHeight = chain.getLink(height).getLastLedgerHeight();
      if (ledgerHeight > committedHeight && ledgerHeight > findDurableHeight(chain, topology)) {
        return List.of();
      }
      heights.put(chain.getClusterId(), height);
    }
    // Sequence 0 is the genesis.
    return List.of(new Cut(createCutId(slot + 1), oldest, ChainHeights.create(heights)::getHeight));
  }

  /** Returns how much of {@code chain} a majority of clusters is known to store. */
  private long findDurableHeight(Chain chain, Topology topology) {
    long[] heights =
        chains.getChains().stream()
            .mapToLong(holder -> holder.getTip().header().getCoveredHeight(chain.getClusterId()))
            .toArray();
    return MergeRules.findHighestReachedBy(topology.getMajoritySize(), heights);
  }

  private static long getSlot(BatchHeader header) {
    return header.timestampMillis() / SLOT_MILLIS;
  }
}
