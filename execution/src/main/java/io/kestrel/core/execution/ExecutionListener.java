package io.kestrel.core.execution;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Payload;

/** Observes a {@link CutExecutor}, on the execution stage. */
public interface ExecutionListener {
  /**
   * Reports one batch of a cut.
   *
   * @param firstPosition the position of the batch's first transfer that is not a duplicate; the
   *     others follow it without a gap
   */
  default void onBatchExecuted(BatchHeader header, Payload payload, long firstPosition) {}

  /** Reports the end of a cut, which is a state that every replica passes through. */
  default void onCutExecuted(BatchHeader cut, boolean endsNetworkEpoch) {}

  /** Reports that the ledger and the chains were restored from a snapshot. */
  default void onRestored() {}
}
