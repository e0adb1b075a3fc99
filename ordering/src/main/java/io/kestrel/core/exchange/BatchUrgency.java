package io.kestrel.core.exchange;

import io.kestrel.core.chain.AcceptorChains;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.genesis.Topology;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Tells which remote batches a commit or a vote waits for. Outside the coordinator, those are the
 * cuts and the first majority of their acceptances. Any other batch can wait for the cut that lists
 * its hash, and then needs no signature check.
 */
final class BatchUrgency {
  private final ChainStore chains;
  private final AcceptorChains acceptors;
  private final ExchangeTiming timing;
  private final IntPredicate hasSubscribers;

  /** The headers whose certificates workers are verifying. */
  private final Map<Integer, BatchHeader> verifyingByClusterId = new HashMap<>();

  private ChainHeights proposedImports = ChainHeights.EMPTY;

  /** {@code hasSubscribers} tests whether a peer receives a cluster's chain from this replica. */
  BatchUrgency(
      ChainStore chains,
      AcceptorChains acceptors,
      ExchangeTiming timing,
      IntPredicate hasSubscribers) {
    this.chains = chains;
    this.acceptors = acceptors;
    this.timing = timing;
    this.hasSubscribers = hasSubscribers;
  }

  /** Sets the imports of the own cluster's proposal, which this replica needs to vote. */
  void setProposedImports(ChainHeights imports) {
    proposedImports = imports;
  }

  void startVerification(BatchHeader header) {
    verifyingByClusterId.put(header.clusterId(), header);
  }

  void finishVerification(int clusterId) {
    verifyingByClusterId.remove(clusterId);
  }

  boolean isVerifying(int clusterId) {
    return verifyingByClusterId.containsKey(clusterId);
  }

  /**
   * Returns whether the unproved batches up to {@code header} must be verified now.
   *
   * @param ageNanos the time since the oldest of them arrived
   */
  boolean isVerificationDue(BatchHeader header, long ageNanos) {
    Chain chain = chains.getChain(header.clusterId());

    return ageNanos >= timing.getProofTimeoutNanos(header)
        || !isInSteadyTerm(header, chain)
        || proposedImports.getHeight(header.clusterId()) > chain.getHeight()
        || hasSubscribers.test(header.clusterId())
        || countMissingAcceptances(header) > 0;
  }

  /**
   * Returns whether {@code header} accepts a cut of the current term, and requests no other term
   * than the batches before it. A minority's request stands for many batches. A non-acceptor's
   * header changes no term.
   */
  boolean isInSteadyTerm(BatchHeader header, Chain chain) {
    if (acceptors.isFromNonAcceptor(header)) {
      return true;
    }
    MergeFields current = acceptors.findCurrentFields();
    long previousHeight = Math.min(chain.getHeight(), header.height() - 1);
    if (current == null || !chain.holdsHeight(previousHeight)) {
      return false;
    }
    MergeFields merge = header.merge();
    return isInTermOf(merge, merge.acceptedCut())
        && isInTermOf(current, merge.acceptedCut())
        && merge.requestedTerm() == chain.getHeader(previousHeight).merge().requestedTerm();
  }

  /**
   * Returns how many acceptors the cut that {@code header} accepts lacks for a majority; negative
   * if more have accepted it, or if the header accepts none.
   */
  int countMissingAcceptances(BatchHeader header) {
    if (acceptors.isFromNonAcceptor(header)) {
      return -1;
    }
    Topology topology = acceptors.getTopology();
    return topology.getMajoritySize()
        - topology.countAcceptors(
            clusterId -> hasAccepted(clusterId, header.merge().acceptedCut()));
  }

  private boolean hasAccepted(int clusterId, CutId cut) {
    BatchHeader newest =
        verifyingByClusterId.getOrDefault(clusterId, chains.getChain(clusterId).getTip().header());
    CutId accepted = newest.merge().acceptedCut();
    // An acceptance can arrive before the cut, which is the coordinator's own acceptance.
    return clusterId == cut.clusterId()
        ? newest.nextConfigurationHash() == null
        : accepted.height() >= cut.height() && accepted.hasSameTerm(cut);
  }

  private static boolean isInTermOf(MergeFields merge, CutId cut) {
    return merge.term() == cut.term() && merge.networkEpoch() == cut.networkEpoch();
  }
}
