package io.kestrel.core.merge;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.genesis.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Multi-Paxos (Lamport, "Paxos Made Simple") among the acceptors, with headers as messages. Any
 * other cluster keeps the fields with which it enters the network epoch, and nobody reads them.
 *
 * <ol>
 *   <li>A cluster joins a term once a majority has requested it, or once it imports a header in it.
 *       Joining is the promise to accept no cut of an earlier term.
 *   <li>When the term's coordinator has imported such promises from a majority, each of its batches
 *       is a cut that extends the latest cut that any imported header has accepted.
 *   <li>Any other cluster accepts the coordinator's newest imported cut of its own term.
 * </ol>
 *
 * {@link CommitTracker} decides which cuts are committed.
 */
public final class MergeRules {
  private MergeRules() {}

  /**
   * Returns the merge fields of the child of {@code parent}.
   *
   * @param topology the clusters of the child's network epoch
   * @param networkEpochStart the cut that began that network epoch; used if the child enters it
   * @param importedHeaders the newest header that the child imports of each other chain
   * @param complainedTerm the highest term that f + 1 complaints in the child reach, or 0
   * @param isRequestExpired whether the child drops the parent's request for a term
   */
  public static MergeFields computeFields(
      BatchHeader parent,
      Topology topology,
      CutId networkEpochStart,
      List<BatchHeader> importedHeaders,
      long complainedTerm,
      boolean isRequestExpired) {
    int networkEpoch = topology.networkEpoch();
    MergeFields previous =
        parent.merge().networkEpoch() == networkEpoch
            ? parent.merge()
            : new MergeFields(networkEpoch, 0, 0, networkEpochStart, CutId.GENESIS);
    if (!topology.isAcceptor(parent.clusterId())) {
      return previous;
    }
    List<BatchHeader> peers = new ArrayList<>(importedHeaders);
    peers.removeIf(header -> header.merge().networkEpoch() != networkEpoch);
    peers.removeIf(header -> !topology.isAcceptor(header.clusterId()));

    long requestedTerm = Math.max(isRequestExpired ? 0 : previous.requestedTerm(), complainedTerm);
    long term =
        Math.max(
            previous.term(),
            findMajorityRequest(topology, parent.clusterId(), requestedTerm, peers));
    for (BatchHeader peer : peers) {
      term = Math.max(term, peer.merge().term());
    }

    int coordinatorId = topology.getCoordinatorId(term);
    if (coordinatorId == parent.clusterId() && isJoinedByMajority(topology, term, peers)) {
      CutId parentCut = previous.acceptedCut();
      for (BatchHeader peer : peers) {
        parentCut = CutId.selectLater(parentCut, peer.merge().acceptedCut());
      }
      CutId cut = new CutId(networkEpoch, term, coordinatorId, parent.height() + 1);
      return new MergeFields(networkEpoch, term, requestedTerm, cut, parentCut);
    }
    CutId acceptedCut = previous.acceptedCut();
    for (BatchHeader peer : peers) {
      if (peer.isCut() && peer.merge().term() == term) {
        acceptedCut = peer.merge().acceptedCut();
      }
    }
    return new MergeFields(networkEpoch, term, requestedTerm, acceptedCut, CutId.GENESIS);
  }

  /** Returns the highest value that {@code count} of {@code values} reach, or 0. Sorts them. */
  public static long findHighestReachedBy(int count, long[] values) {
    Arrays.sort(values);
    return values.length < count ? 0 : values[values.length - count];
  }

  private static long findMajorityRequest(
      Topology topology, int ownId, long ownRequestedTerm, List<BatchHeader> peers) {
    Map<Integer, Long> termsByClusterId = new HashMap<>(Map.of(ownId, ownRequestedTerm));
    peers.forEach(peer -> termsByClusterId.put(peer.clusterId(), peer.merge().requestedTerm()));
    return topology.findMajorityValue(clusterId -> termsByClusterId.getOrDefault(clusterId, 0L));
  }

  private static boolean isJoinedByMajority(Topology topology, long term, List<BatchHeader> peers) {
    int joinedCount = 1;
    for (BatchHeader peer : peers) {
      if (peer.merge().term() == term) {
        joinedCount++;
      }
    }
    return joinedCount >= topology.getMajoritySize();
  }
}
