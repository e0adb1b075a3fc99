package io.kestrel.testkit.baseline;

import io.kestrel.core.merge.MergePlan;
import io.kestrel.core.merge.MergeProtocol;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.genesis.Topology;

/**
 * A merge without a coordinator, over a fixed set of clusters. The order waits for every chain, so
 * each cluster makes a batch at every batch interval, also when it has no requests.
 */
abstract class LeaderlessMerge implements MergeProtocol {
  /** Returns the imports of the child of {@code parent}. */
  abstract ChainHeights selectImports(BatchHeader parent);

  /** Throws {@link VerificationException} if {@code header} must not have its imports. */
  abstract void verifyImports(BatchHeader header, BatchHeader parent);

  static CutId createCutId(long sequence) {
    return new CutId(0, 0, 0, sequence);
  }

  @Override
  public final boolean hasCoordinator() {
    return false;
  }

  @Override
  public final MergePlan createPlan(BatchHeader parent, long complainedTerm, boolean importAll) {
    return new MergePlan(
        selectImports(parent), MergeFields.INITIAL, /* urgent= */ true, /* full= */ true);
  }

  @Override
  public final void verifyHeader(
      BatchHeader header, BatchHeader parent, Topology topology, long complainedTerm) {
    if (!header.merge().equals(MergeFields.INITIAL)) {
      throw new VerificationException(
          "%s, expected %s".formatted(header.merge(), MergeFields.INITIAL));
    }
    verifyImports(header, parent);
  }

  @Override
  public final void recordHeader(BatchHeader header) {
    // The chains hold all that the commit rules read.
  }

  @Override
  public final void recordCommitted(CutId cut) {
    // A cut is committed as soon as its batches are held.
  }
}
