package io.kestrel.command;

import io.kestrel.client.BankClient;
import io.kestrel.client.TransferReceipt;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Merges the look-ups of concurrent calls. Most payments need one, so separate look-ups would limit
 * a bank's payments to its read quota. Thread-safe.
 */
public final class LookupBatcher {
  /** Limits a gateway to 500 look-ups a second that are not full, a quarter of the read quota. */
  private static final long LINGER_MILLIS = 2;

  private record Batch(Set<UUID> keys, CompletableFuture<Map<UUID, TransferReceipt>> entries) {}

  private final Function<List<UUID>, Map<UUID, TransferReceipt>> reader;
  private final Executor delayedExecutor;

  /** The batch whose read has not started. Guarded by this. */
  private @Nullable Batch openBatch;

  /** {@code reader} blocks, and gets at most {@link BankClient#MAX_LOOKUP_COUNT} keys. */
  public LookupBatcher(Function<List<UUID>, Map<UUID, TransferReceipt>> reader) {
    this(
        reader,
        CompletableFuture.delayedExecutor(
            LINGER_MILLIS, TimeUnit.MILLISECONDS, Thread::startVirtualThread));
  }

  /**
   * {@code reader} blocks. The delay of {@code delayedExecutor}, which runs it, is how long a batch
   * collects keys.
   */
  LookupBatcher(Function<List<UUID>, Map<UUID, TransferReceipt>> reader, Executor delayedExecutor) {
    this.reader = reader;
    this.delayedExecutor = delayedExecutor;
  }

  /** Finds the entries of any number of keys, by reads that start after this call. */
  public CompletableFuture<Map<UUID, TransferReceipt>> findEntries(List<UUID> keys) {
    return keys.stream()
        .gather(Gatherers.windowFixed(BankClient.MAX_LOOKUP_COUNT))
        .map(this::addPage)
        .reduce((left, right) -> left.thenCombine(right, LookupBatcher::mergeEntries))
        .orElseGet(() -> CompletableFuture.completedFuture(Map.of()));
  }

  private static Map<UUID, TransferReceipt> mergeEntries(
      Map<UUID, TransferReceipt> left, Map<UUID, TransferReceipt> right) {
    Map<UUID, TransferReceipt> entries = new HashMap<>(left);
    entries.putAll(right);
    return entries;
  }

  private synchronized CompletableFuture<Map<UUID, TransferReceipt>> addPage(List<UUID> keys) {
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
