package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MergeFields;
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
  private final ExchangeTiming timing;
  private final IntPredicate hasSubscribers;

  /** The headers whose certificates workers are verifying. */
  private final Map<Integer, BatchHeader> verifyingByClusterId = new HashMap<>();

  private ChainHeights proposedImports = ChainHeights.EMPTY;

  /** {@code hasSubscribers} tests whether a peer receives a cluster's chain from this replica. */
  BatchUrgency(ChainStore chains, ExchangeTiming timing, IntPredicate hasSubscribers) {
    this.chains = chains;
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
    CutId cut = header.merge().acceptedCut();
    return ageNanos >= timing.getProofTimeoutNanos(header)
        || !isInSteadyTerm(header, chain)
        || proposedImports.getHeight(header.clusterId()) > chain.getHeight()
        || hasSubscribers.test(header.clusterId())
        || countMissingAcceptances(cut) > 0;
  }

  /**
   * Returns whether {@code header} accepts a cut of the own chain's term, and requests no other
   * term than the batches before it. A minority's request stands for many batches.
   */
  boolean isInSteadyTerm(BatchHeader header, Chain chain) {
    Chain own = chains.findOwnChain();
    long previousHeight = Math.min(chain.getHeight(), header.height() - 1);
    if (own == null || !chain.holdsHeight(previousHeight)) {
      return false;
    }
    MergeFields merge = header.merge();
    return isInTermOf(merge, merge.acceptedCut())
        && isInTermOf(own.getTip().header().merge(), merge.acceptedCut())
        && merge.requestedTerm() == chain.getHeader(previousHeight).merge().requestedTerm();
  }

  /**
   * Returns how many clusters {@code cut} lacks for a majority; negative if more have accepted it.
   */
  int countMissingAcceptances(CutId cut) {
    BatchHeader own = chains.getChain(chains.getOwnClusterId()).getTip().header();
    int missingCount = (own.imports().getCount() + 1) / 2 + 1;
    for (Chain chain : chains.getChains()) {
      BatchHeader newest =
          verifyingByClusterId.getOrDefault(chain.getClusterId(), chain.getTip().header());
      CutId accepted = newest.merge().acceptedCut();
      // An acceptance can arrive before the cut, which is the coordinator's own acceptance.
      if (chain.getClusterId() == cut.clusterId()
          ? newest.nextConfigurationHash() == null
          : accepted.height() >= cut.height() && accepted.hasSameTerm(cut)) {
        missingCount--;
      }
    }
    return missingCount;
  }

  private static boolean isInTermOf(MergeFields merge, CutId cut) {
    return merge.term() == cut.term() && merge.networkEpoch() == cut.networkEpoch();
  }
}
