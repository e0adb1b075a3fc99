package io.kestrel.core.stage;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.Payload;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A committed cut with all that its execution needs.
 *
 * @param restoreCount how many restores ordering had seen when it sent the cut. Execution discards
 *     a cut from before its last restore, and ordering sends it again if it is still due.
 * @param header the batch whose timestamp is the cut's time
 * @param batches those that the cut covers and its parent does not, by cluster ID and then height
 */
public record CommittedCut(
    long restoreCount, CutId id, BatchHeader header, List<CoveredBatch> batches) {
  /**
   * One batch of a cut.
   *
   * @param certificate null if only a hash proves the batch
   * @param payload decodes ordering's cached copy, or reads the log. One cut can cover the backlogs
   *     of all chains, which need not fit in memory together.
   * @param arrivalNanos when a batch of the own chain was certified; null for another chain's, or
   *     for one from the log
   */
  public record CoveredBatch(
      BatchHeader header,
      @Nullable Certificate certificate,
      Supplier<Payload> payload,
      @Nullable Long arrivalNanos) {}

  public CommittedCut {
    batches = List.copyOf(batches);
  }
}
