package io.kestrel.core.merge;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.genesis.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the chains become one order: what a header says about the other chains, and when batches may
 * execute. {@link CutMerge} is the only implementation that keeps promise P6. The others are
 * baselines in {@code testkit}; see journal/cuts-instead-of-rounds.md.
 */
public interface MergeProtocol {
  /** Creates the protocol of one replica. It must not call {@code dispatcher} before it returns. */
  interface Factory {
    MergeProtocol createProtocol(ChainStore chains, CutDispatcher dispatcher, ViewHolder views);
  }

  /** Returns whether one cluster's batches are the cuts, which the other clusters accept. */
  boolean hasCoordinator();

  /** Returns whether the child of {@code parent} must wait for batches of other clusters. */
  boolean isChildBlocked(BatchHeader parent);

  /**
   * Plans the child of {@code parent}, or returns null if this replica is too far behind.
   *
   * @param complainedTerm the highest term that f + 1 complaints in the child reach, or 0
   * @param importAll whether to import also the chains that the order does not wait for
   */
  @Nullable MergePlan createPlan(BatchHeader parent, long complainedTerm, boolean importAll);

  /**
   * Checks the imports, which this replica holds, and the merge fields of a proposed header.
   *
   * @throws VerificationException if a correct leader cannot have proposed them
   */
  void verifyHeader(BatchHeader header, BatchHeader parent, Topology topology, long complainedTerm);

  /** Reports a certified header that this replica now holds. */
  void recordHeader(BatchHeader header);

  /** Reports that a certified snapshot proves the commit of {@code cut}, which need not be held. */
  void recordCommitted(CutId cut);

  /** Returns committed cuts that follow {@code lastCut}, oldest first and without a gap. */
  List<Cut> findCommittedCuts(Topology topology, CutId lastCut);
}
