package io.kestrel.paymentfiles;

import io.kestrel.client.BankClient;
import io.kestrel.client.TransferReceipt;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Merges the look-ups of concurrent messages. Each payment of a bank with history from before 0.4.0
 * needs one, so separate look-ups would limit it to its read quota. Thread-safe.
 */
final class LookupBatcher {
  private record Batch(Set<UUID> keys, CompletableFuture<Map<UUID, TransferReceipt>> entries) {}

  private final Function<List<UUID>, Map<UUID, TransferReceipt>> reader;
  private final Executor delayedExecutor;

  /** The batch whose read has not started. Guarded by this. */
  private @Nullable Batch openBatch;

  /**
   * {@code reader} blocks. The delay of {@code delayedExecutor}, which runs it, is how long a batch
   * collects keys.
   */
  LookupBatcher(Function<List<UUID>, Map<UUID, TransferReceipt>> reader, Executor delayedExecutor) {
    this.reader = reader;
    this.delayedExecutor = delayedExecutor;
  }

  /**
   * Finds the entries of at most {@link BankClient#MAX_LOOKUP_COUNT} keys, by a read that starts
   * after this call.
   */
  synchronized CompletableFuture<Map<UUID, TransferReceipt>> findEntries(List<UUID> keys) {
    if (openBatch == null || openBatch.keys.size() + keys.size() > BankClient.MAX_LOOKUP_COUNT) {
      Batch batch = new Batch(new HashSet<>(), new CompletableFuture<>());
      openBatch = batch;
      delayedExecutor.execute(() -> readBatch(batch));
    }
    openBatch.keys.addAll(keys);
    return openBatch.entries.thenApply(
        entries ->
            keys.stream()
                .distinct()
                .filter(entries::containsKey)
                .collect(Collectors.toMap(key -> key, entries::get)));
  }

  private void readBatch(Batch batch) {
    synchronized (this) {
      if (batch.equals(openBatch)) {
        openBatch = null;
      }
    }
    try {
      batch.entries.complete(reader.apply(List.copyOf(batch.keys)));
    } catch (RuntimeException exception) {
      batch.entries.completeExceptionally(exception);
    }
  }
}
