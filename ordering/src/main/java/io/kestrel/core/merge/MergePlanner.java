package io.kestrel.core.merge;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.genesis.Topology;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what the next batch imports.
 *
 * <p>Whoever imports a header must first hold all that it imports. So outside the coordinator, and
 * while no term changes, a batch imports only the newest cut; the other chains are imported once
 * per heartbeat, which shows the other clusters that this one is healthy. A chain that returns
 * after an absence is left to the coordinator, which imports its backlog in parts.
 *
 * <p>A non-acceptor imports nothing. Its own chain is left to the coordinator too, unless the cuts
 * omit it: it cannot complain, but the coordinator must import whoever has imported it.
 */
final class MergePlanner {
  /** At the default interval this is about 5 MB/s, which a new route carries at once. */
  private static final int MAX_BACKLOG_BYTES = 48 << 10;

  /** Exceeds what a chain adds per cut, so that a backlog of large batches shrinks too. */
  private static final int MIN_BACKLOG_BATCH_COUNT = 3;

  /** Keeps a backlog of heartbeats within the windows of the subscriptions. */
  private static final int MAX_BACKLOG_BATCH_COUNT = 8;

  private final ChainStore chains;
  private final ImportRules importRules;
  private final CutDispatcher dispatcher;
  private final ViewHolder views;
  private final TermRequestAge requestAge;

  MergePlanner(
      ChainStore chains,
      ImportRules importRules,
      CutDispatcher dispatcher,
      ViewHolder views,
      TermRequestAge requestAge) {
    this.requestAge = requestAge;
    this.chains = chains;
    this.importRules = importRules;
    this.dispatcher = dispatcher;
    this.views = views;
  }

  /** Returns null while the own chain is in a network epoch that this replica has not reached. */
  @Nullable MergePlan createPlan(BatchHeader parent, long complainedTerm, boolean importAll) {
    Topology topology = views.getLedger().getTopology();
    if (parent.merge().networkEpoch() > topology.networkEpoch()
        || !topology.clusterIds().contains(parent.clusterId())
        || !importRules.holdsImports(parent, topology)) {
      return null;
    }
    if (!topology.isAcceptor(parent.clusterId())) {
      MergeFields merge =
          MergeRules.computeFields(
              parent,
              topology,
              views.getNetworkEpochStart(),
              List.of(),
              0,
              /* isRequestExpired= */ false);
      return new MergePlan(
          ChainHeights.EMPTY, merge, changesTerm(parent.merge(), merge), /* full= */ true);
    }
    MergePlan full = createPlan(parent, topology, complainedTerm, _ -> true);
    MergeFields merge = full.merge();
    int coordinatorId = topology.getCoordinatorId(merge.term());
    if (coordinatorId == parent.clusterId()
        || changesTerm(parent.merge(), merge)
        || (importAll
            && !topology.hasNonAcceptors()
            && chains.getChains().stream().noneMatch(dispatcher::isReturning))) {
      return full;
    }
    return createPlan(
        parent,
        topology,
        complainedTerm,
        clusterId ->
            clusterId == coordinatorId
                || (importAll
                    && !dispatcher.isReturning(chains.getChain(clusterId))
                    && (topology.isAcceptor(clusterId)
                        || dispatcher.isOmitted(clusterId, coordinatorId))));
  }

  private MergePlan createPlan(
      BatchHeader parent, Topology topology, long complainedTerm, IntPredicate isImported) {
    NavigableMap<Integer, Long> heights = new TreeMap<>();
    boolean full = true;
    boolean leavesBacklog = false;
    for (int clusterId : topology.clusterIds()) {
      if (clusterId != parent.clusterId()) {
        Chain chain = chains.getChain(clusterId);
        long height =
            Math.max(parent.imports().getHeight(clusterId), views.getExecutedHeight(clusterId));
        if (isImported.test(clusterId)) {
          long importableHeight = importRules.findImportableHeight(chain, height, topology);
          height =
              parent.isCut() ? limitBacklog(chain, height, importableHeight) : importableHeight;
          leavesBacklog |= height < importableHeight;
        } else if (topology.isAcceptor(clusterId) && !dispatcher.isReturning(chain)) {
          full = false;
        }
        heights.put(clusterId, height);
      }
    }
    ChainHeights imports = importRules.closeImports(heights);
    MergeFields merge =
        MergeRules.computeFields(
            parent,
            topology,
            views.getNetworkEpochStart(),
            importRules.getImportedHeaders(imports),
            complainedTerm,
            requestAge.isExpired(parent));
    boolean urgent =
        leavesBacklog
            || changesTerm(parent.merge(), merge)
            || ordersLedgerRecords(parent, imports, merge, topology);
    return new MergePlan(imports, merge, urgent, full);
  }

  /** Lowers {@code maxHeight} for a returning chain, so that no cut waits for its whole backlog. */
  private long limitBacklog(Chain chain, long importedHeight, long maxHeight) {
    if (!dispatcher.isReturning(chain)) {
      return maxHeight;
    }
    long height = importedHeight;
    long sizeBytes = 0;
    while (height < Math.min(maxHeight, importedHeight + MAX_BACKLOG_BATCH_COUNT)
        && sizeBytes < MAX_BACKLOG_BYTES) {
      sizeBytes += chain.getLink(++height).getLocation().payloadSizeBytes();
    }
    return Math.clamp(importedHeight + MIN_BACKLOG_BATCH_COUNT, height, maxHeight);
  }

  private static boolean changesTerm(MergeFields before, MergeFields after) {
    return after.networkEpoch() != before.networkEpoch()
        || after.term() != before.term()
        || after.requestedTerm() > before.requestedTerm()
        || after.acceptedCut().networkEpoch() != before.acceptedCut().networkEpoch()
        || after.acceptedCut().term() != before.acceptedCut().term();
  }

  /**
   * Returns whether the newly accepted cut covers ledger records that the parent's cut does not.
   */
  private boolean ordersLedgerRecords(
      BatchHeader parent, ChainHeights imports, MergeFields merge, Topology topology) {
    CutId cut = merge.acceptedCut();
    CutId previousCut = parent.merge().acceptedCut();
    if (cut.equals(previousCut) || !cut.isAfter(dispatcher.getCommittedCut())) {
      return false;
    }
    BatchHeader cutHeader = cut.clusterId() == parent.clusterId() ? null : getHeader(cut);
    BatchHeader previousHeader =
        previousCut.isAfter(dispatcher.getCommittedCut()) ? getHeader(previousCut) : null;
    for (int clusterId : topology.clusterIds()) {
      long orderedHeight = dispatcher.getCommittedHeight(clusterId);
      if (previousHeader != null) {
        orderedHeight = Math.max(orderedHeight, previousHeader.getCoveredHeight(clusterId));
      }
      long height =
          cutHeader == null ? imports.getHeight(clusterId) : cutHeader.getCoveredHeight(clusterId);
      if (chains.getChain(clusterId).hasLedgerRecordsBetween(orderedHeight, height)) {
        return true;
      }
    }
    return false;
  }

  private BatchHeader getHeader(CutId cut) {
    return chains.getChain(cut.clusterId()).getHeader(cut.height());
  }
}
