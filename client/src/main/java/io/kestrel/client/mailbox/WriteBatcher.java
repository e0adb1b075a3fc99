package io.kestrel.client.mailbox;

import io.kestrel.client.KestrelException;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.protocol.api.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Groups the writes that arrive while earlier ones are in progress, so an idle writer adds no
 * delay. Thread-safe.
 */
public final class WriteBatcher<T> {
  public static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_QUEUED_BYTES = 64 << 20;

  private record Write<T>(T value, int sizeBytes, CompletableFuture<Void> result) {}

  private final int maxOpenBatchCount;
  private final Function<List<T>, CompletableFuture<?>> writer;

  // Guarded by this.
  private final Queue<Write<T>> queue = new ArrayDeque<>();
  private int queuedBytes;
  private int openBatchCount;

  public WriteBatcher(int maxOpenBatchCount, Function<List<T>, CompletableFuture<?>> writer) {
    this.maxOpenBatchCount = maxOpenBatchCount;
    this.writer = writer;
  }

  /**
   * Completes when {@code value} is written. A failed batch also fails the queued writes, since
   * each further batch could wait for a timeout. A full queue fails with {@code OVERLOADED}.
   */
  public CompletableFuture<Void> addWrite(T value, int sizeBytes) {
    Write<T> write = new Write<>(value, sizeBytes, new CompletableFuture<>());
    synchronized (this) {
      if (queuedBytes + sizeBytes > MAX_QUEUED_BYTES) {
        return CompletableFuture.failedFuture(
            new KestrelException(
                Failures.create(
                    ErrorCode.OVERLOADED,
                    "the messages that wait to be stored have reached the limit of %d bytes; retry later"
                        .formatted(MAX_QUEUED_BYTES))));
      }
      queue.add(write);
      queuedBytes += sizeBytes;
    }
    startBatch();
    return write.result;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startBatch() {
    List<Write<T>> batch;
    synchronized (this) {
      if (queue.isEmpty() || openBatchCount == maxOpenBatchCount) {
        return;
      }
      openBatchCount++;
      batch = removeWrites(MAX_BATCH_BYTES);
    }
    CompletableFuture.completedFuture(batch.stream().map(Write::value).toList())
        .thenCompose(values -> writer.apply(values).thenApply(ignored -> true))
        .whenComplete((ignored, failure) -> finishBatch(batch, failure));
  }

  private synchronized List<Write<T>> removeWrites(int maxBytes) {
    List<Write<T>> writes = new ArrayList<>();
    int endBytes = queuedBytes - maxBytes;
    while (!queue.isEmpty()
        && (writes.isEmpty() || queuedBytes - queue.element().sizeBytes >= endBytes)) {
      queuedBytes -= queue.element().sizeBytes;
      writes.add(queue.remove());
    }
    return writes;
  }

  private void finishBatch(List<Write<T>> batch, @Nullable Throwable failure) {
    synchronized (this) {
      openBatchCount--;
      if (failure != null) {
        batch.addAll(removeWrites(MAX_QUEUED_BYTES));
      }
    }
    startBatch();
    for (Write<T> write : batch) {
      if (failure == null) {
        write.result.complete(null);
      } else {
        write.result.completeExceptionally(failure);
      }
    }
  }
}
