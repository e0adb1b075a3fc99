package io.kestrel.core.stage;

import io.kestrel.ledger.ReservationDelta;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Payload;
import java.util.List;

/** What execution reports to ordering: exactly one result for each cut and each restore. */
public sealed interface CutResult {
  OrderingView view();

  /** Returns what turns the previous result's open reservations into those of {@link #view}. */
  ReservationDelta reservations();

  /**
   * The result of a cut.
   *
   * @param batches in the order of their execution
   * @param endsNetworkEpoch whether the set of clusters has changed, which voids all later cuts of
   *     the old network epoch
   */
  record Executed(
      OrderingView view,
      ReservationDelta reservations,
      BatchHeader cut,
      List<ExecutedBatch> batches,
      boolean endsNetworkEpoch)
      implements CutResult {}

  /** The state has been replaced with a snapshot's, which may have skipped any number of cuts. */
  record Restored(OrderingView view, ReservationDelta reservations) implements CutResult {}

  /**
   * One batch of a cut.
   *
   * @param payload without its void requests; of another chain, without any, since one cut can
   *     cover the backlogs of all chains
   * @param requestSizeBytes of the requests that executed
   * @param firstPosition the position of its first transfer that is not a duplicate; the others
   *     follow it without a gap
   */
  record ExecutedBatch(
      BatchHeader header, Payload payload, long requestSizeBytes, long firstPosition) {}
}
