package io.kestrel.core.acceptance;

import io.kestrel.protocol.batch.CutId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The newest verified vote of each voter of one cluster. A vote for a cut also counts for the
 * earlier cuts of its term.
 */
final class AcceptanceTally {
  private final Map<Integer, AcceptanceVote> votesByVoterIndex = new TreeMap<>();
  private CutId acceptedCut = CutId.GENESIS;

  /** Returns the highest cut of the term of {@code term} that a quorum has voted for, or 0. */
  long getAcceptedHeight(CutId term) {
    return acceptedCut.hasSameTerm(term) ? acceptedCut.height() : 0;
  }

  /** Returns whether {@code vote} is for a later cut than its voter's previous one. */
  boolean isNew(AcceptanceVote vote) {
    AcceptanceVote previous = votesByVoterIndex.get(vote.signature().voterIndex());
    return previous == null || vote.acceptance().cut().isAfter(previous.acceptance().cut());
  }

  /** Adds a verified vote. Returns the votes of a quorum if it raises the accepted cut, or none. */
  List<AcceptanceVote> addVote(AcceptanceVote vote, int quorumSize) {
    votesByVoterIndex.put(vote.signature().voterIndex(), vote);
    List<AcceptanceVote> quorum =
        votesByVoterIndex.values().stream()
            .filter(other -> areCountedTogether(vote.acceptance(), other.acceptance()))
            .sorted(Comparator.comparingLong(other -> -other.acceptance().cut().height()))
            .limit(quorumSize)
            .toList();
    if (quorum.size() < quorumSize || !quorum.getLast().acceptance().cut().isAfter(acceptedCut)) {
      return List.of();
    }
    acceptedCut = quorum.getLast().acceptance().cut();
    return quorum;
  }

  private static boolean areCountedTogether(Acceptance first, Acceptance second) {
    return first.epoch() == second.epoch()
        && first.barrierHeight() == second.barrierHeight()
        && first.cut().hasSameTerm(second.cut());
  }
}
