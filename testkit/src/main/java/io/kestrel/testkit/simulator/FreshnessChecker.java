package io.kestrel.testkit.simulator;

import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * P3: a read that is not stale includes every earlier receipt of its home cluster, to any client.
 * The answer's checkpoint does not identify the home: a fallback cluster may sign it if the home
 * fails after it has confirmed the read.
 */
final class FreshnessChecker {
  private final Diagnostics diagnostics;
  private final List<Entry> canonicalEntries;
  private final Map<Integer, Long> receiptSizeByClusterId = new HashMap<>();

  FreshnessChecker(Diagnostics diagnostics, List<Entry> canonicalEntries) {
    this.diagnostics = diagnostics;
    this.canonicalEntries = canonicalEntries;
  }

  void recordReceipt(TransferReceipt receipt) {
    receiptSizeByClusterId.merge(
        receipt.getCheckpoint().clusterId(), receipt.getPosition() + 1, Math::max);
  }

  /** Returns the check for a read that begins now, on a connection to {@code genesisClusterId}. */
  Consumer<Verified<?>> startRead(int genesisClusterId) {
    Map<Integer, Long> minSizes = Map.copyOf(receiptSizeByClusterId);
    return answer -> {
      Checkpoint checkpoint = answer.checkpoint();
      long minSize = computeMinSize(minSizes, genesisClusterId, checkpoint.size());
      diagnostics.countEvent(answer.freshness().isStale() ? "read_stale" : "read_current");
      SimulationFailure.check(
          answer.freshness().isStale() || checkpoint.size() >= minSize,
          "P3",
          "a current read has %s, expected at least size=%d of an earlier receipt of its home"
              + " (genesisClusterId=%d)",
          checkpoint,
          minSize,
          genesisClusterId);
    };
  }

  /** Returns the maximum over the home and its successors in the first {@code readSize} entries. */
  private long computeMinSize(Map<Integer, Long> minSizes, int genesisClusterId, long readSize) {
    int homeClusterId = genesisClusterId;
    long minSize = minSizes.getOrDefault(homeClusterId, 0L);
    for (Entry entry : canonicalEntries.subList(0, (int) readSize)) {
      if (entry instanceof TopologyEntry change) {
        for (TopologyEntry.Retirement retirement : change.retirements()) {
          if (retirement.clusterId() == homeClusterId) {
            homeClusterId = retirement.successorId();
            minSize = Math.max(minSize, minSizes.getOrDefault(homeClusterId, 0L));
          }
        }
      }
    }
    return minSize;
  }
}
