package io.kestrel.core.merge;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.genesis.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds committed cuts. The cut at height h of term t is committed once a majority of the acceptors
 * have each certified a header that accepts a cut of term t at height h or above; its ancestors are
 * committed with it.
 */
final class CommitTracker {
  private final ChainStore chains;

  /**
   * For each term, named by its cut at height 0: the highest cut that each cluster has accepted.
   */
  private final NavigableMap<CutId, Map<Integer, Long>> acceptedHeights = new TreeMap<>();

  /** For each term: the coordinator's newest cut that this replica holds. */
  private final NavigableMap<CutId, Long> heldHeights = new TreeMap<>();

  /** For each term: the newest cut whose commit a certified snapshot proves. */
  private final NavigableMap<CutId, Long> provedHeights = new TreeMap<>();

  CommitTracker(ChainStore chains) {
    this.chains = chains;
  }

  void recordHeader(BatchHeader header) {
    CutId cut = header.merge().acceptedCut();
    if (cut.height() == 0 || cut.networkEpoch() != header.merge().networkEpoch()) {
      return;
    }
    if (header.clusterId() == cut.clusterId()) {
      heldHeights.merge(cut.withHeight(0), cut.height(), Math::max);
    }
    if (header.countsAsAcceptance()) {
      acceptedHeights
          .computeIfAbsent(cut.withHeight(0), _ -> new HashMap<>())
          .merge(header.clusterId(), cut.height(), Math::max);
    }
  }

  /** Returns the highest cut of the term of {@code term} in the cluster's headers, or 0. */
  long getAcceptedHeight(int clusterId, CutId term) {
    return acceptedHeights.getOrDefault(term.withHeight(0), Map.of()).getOrDefault(clusterId, 0L);
  }

  /** Returns the highest cut of the term of {@code term} in a majority's headers, or 0. */
  long findMajorityHeight(Topology topology, CutId term) {
    return topology.findMajorityValue(clusterId -> getAcceptedHeight(clusterId, term));
  }

  void recordCommitted(CutId cut) {
    provedHeights.merge(cut.withHeight(0), cut.height(), Math::max);
  }

  /**
   * Returns the headers of the committed cuts that follow {@code lastCut} in the network epoch of
   * {@code topology}, oldest first, as far as this replica holds them.
   */
  List<BatchHeader> findCommittedCuts(Topology topology, CutId lastCut) {
    CutId lastTerm = lastCut.withHeight(0);
    acceptedHeights.headMap(lastTerm).clear();
    heldHeights.headMap(lastTerm).clear();
    provedHeights.headMap(lastTerm).clear();
    for (Map.Entry<CutId, Long> held : heldHeights.descendingMap().entrySet()) {
      CutId term = held.getKey();
      if (term.networkEpoch() != topology.networkEpoch()) {
        continue;
      }
      long committedHeight =
          Math.max(findMajorityHeight(topology, term), provedHeights.getOrDefault(term, 0L));
      CutId cut = term.withHeight(Math.min(committedHeight, held.getValue()));
      List<BatchHeader> path = cut.height() > 0 ? findPath(lastCut, cut) : List.of();
      if (!path.isEmpty()) {
        return path;
      }
    }
    return List.of();
  }

  /** Returns the cuts after {@code ancestor} up to {@code cut}; none if one is not held yet. */
  private List<BatchHeader> findPath(CutId ancestor, CutId cut) {
    List<BatchHeader> path = new ArrayList<>();
    CutId current = cut;
    while (current.isAfter(ancestor)) {
      Chain chain = chains.getChain(current.clusterId());
      if (current.height() > chain.getHeight()) {
        return List.of();
      }
      BatchHeader header = chain.getHeader(current.height());
      path.add(header);
      current = header.merge().parentCut();
    }
    if (!path.isEmpty() && !current.equals(ancestor)) {
      throw new InvariantViolation(
          "committed %s descends from %s, expected committed %s".formatted(cut, current, ancestor));
    }
    return path.reversed();
  }
}
