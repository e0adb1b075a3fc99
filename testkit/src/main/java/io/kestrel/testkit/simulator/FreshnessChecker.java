package io.kestrel.testkit.simulator;

import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** P3: a read that is not stale includes every earlier receipt of its cluster, to any client. */
final class FreshnessChecker {
  private final Diagnostics diagnostics;
  private final Map<Integer, Long> receiptSizeByClusterId = new HashMap<>();

  FreshnessChecker(Diagnostics diagnostics) {
    this.diagnostics = diagnostics;
  }

  void recordReceipt(TransferReceipt receipt) {
    receiptSizeByClusterId.merge(
        receipt.getCheckpoint().clusterId(), receipt.getPosition() + 1, Math::max);
  }

  /** Returns the check for the answer to a read that begins now. */
  Consumer<Verified<?>> startRead() {
    Map<Integer, Long> minSizes = Map.copyOf(receiptSizeByClusterId);
    return answer -> {
      Checkpoint checkpoint = answer.checkpoint();
      long minSize = minSizes.getOrDefault(checkpoint.clusterId(), 0L);
      diagnostics.countEvent(answer.freshness().isStale() ? "read_stale" : "read_current");
      SimulationFailure.check(
          answer.freshness().isStale() || checkpoint.size() >= minSize,
          "P3",
          "a current read has %s, expected at least size=%d of an earlier receipt",
          checkpoint,
          minSize);
    };
  }
}
