package io.kestrel.testkit.preload;

import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.sync.index.IndexGaps;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Fills one cluster's ID index in large inserts, which overlap with the caller's work. */
final class IndexLoader {
  private static final int KEY_COUNT_PER_INSERT = 1 << 18;

  private final TransferIdIndex index;
  private List<TransferKey> keys = new ArrayList<>();
  private final long[] positions = new long[KEY_COUNT_PER_INSERT];
  private CompletableFuture<?> runningInsert = CompletableFuture.completedFuture(true);

  IndexLoader(TransferIdIndex index) {
    this.index = index;
  }

  void addRequest(Request request, long firstPosition) {
    for (int transfer = 0; transfer < request.getTransferCount(); transfer++) {
      positions[keys.size()] = firstPosition + transfer;
      keys.add(request.getTransferKey(transfer));
      if (keys.size() == KEY_COUNT_PER_INSERT) {
        startInsert();
      }
    }
  }

  /** Inserts the remaining keys. The result completes once the index is durable. */
  CompletableFuture<?> finishLoad(int clusterId, long ledgerSize) {
    startInsert();
    byte[] coverage = IndexGaps.encodeWithoutGaps(clusterId, ledgerSize);
    return runningInsert.thenCompose(
        _ -> {
          CompletableFuture<Boolean> durable = new CompletableFuture<>();
          index.flush(coverage, () -> durable.complete(true));
          return durable;
        });
  }

  private void startInsert() {
    List<TransferKey> insertedKeys = keys;
    long[] insertedPositions = Arrays.copyOf(positions, keys.size());
    keys = new ArrayList<>();
    runningInsert.join();
    runningInsert =
        CompletableFuture.runAsync(
            () -> index.insertAll(insertedKeys, insertedPositions),
            task -> Thread.ofPlatform().name("preload-index").start(task));
  }
}
