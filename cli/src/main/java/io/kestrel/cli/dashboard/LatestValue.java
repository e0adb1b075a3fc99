package io.kestrel.cli.dashboard;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The last result of a repeated call, of which at most one is in flight. Thread-safe. */
final class LatestValue<T> {
  private volatile @Nullable T value;
  private volatile long arrivalNanos;
  private volatile @Nullable Throwable failure;
  private CompletableFuture<?> call = CompletableFuture.completedFuture(null);

  @Nullable T findValue() {
    return value;
  }

  /** Returns why the last completed call failed, or null if it did not. */
  @Nullable Throwable findFailure() {
    return failure;
  }

  /** Returns the value, or null if it arrived more than {@code maxAgeNanos} ago. */
  @Nullable T findRecentValue(long maxAgeNanos) {
    return System.nanoTime() - arrivalNanos > maxAgeNanos ? null : value;
  }

  /**
   * Starts a call unless one is in flight, and returns that call. A failure keeps the old value.
   */
  synchronized CompletableFuture<?> refreshValue(Supplier<CompletableFuture<T>> source) {
    if (call.isDone()) {
      call =
          source
              .get()
              .thenAccept(
                  result -> {
                    value = result;
                    arrivalNanos = System.nanoTime();
                  })
              .whenComplete(
                  (_, exception) -> failure = exception == null ? null : exception.getCause());
    }
    return call;
  }
}
