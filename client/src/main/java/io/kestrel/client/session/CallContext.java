package io.kestrel.client.session;

import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call of the application, or of the SDK itself, which may take many calls to replicas. */
public final class CallContext {
  private final Supplier<? extends @Nullable Principal> principalSupplier;
  private final int spreadOffset;
  private @Nullable Failure lastFailure;
  private boolean isFinished;

  /** Creates a context. Its principal, which a key rotation changes, is null for any. */
  public CallContext(Supplier<? extends @Nullable Principal> principalSupplier) {
    this(principalSupplier, 0);
  }

  /** Creates a context that starts {@code spreadOffset} voters after its principal's usual one. */
  public CallContext(Supplier<? extends @Nullable Principal> principalSupplier, int spreadOffset) {
    this.principalSupplier = principalSupplier;
    this.spreadOffset = spreadOffset;
  }

  int getSpreadIndex() {
    Principal principal = getPrincipal();
    return spreadOffset + (principal == null ? 0 : principal.getSpreadIndex());
  }

  public @Nullable Principal getPrincipal() {
    return principalSupplier.get();
  }

  /** Returns why the latest attempt failed, which explains a missed deadline. */
  public @Nullable Failure getLastFailure() {
    return lastFailure;
  }

  public void recordFailure(Failure failure) {
    lastFailure = failure;
  }

  public boolean isFinished() {
    return isFinished;
  }

  /** Stops all retries. The futures of its open calls never complete. */
  public void finish() {
    isFinished = true;
  }

  /** Repeats {@code step}, {@code delayNanos} apart, until it gives a value or fails. */
  public <T> CompletableFuture<T> repeatUntilPresent(
      Scheduler scheduler, long delayNanos, Supplier<CompletableFuture<Optional<T>>> step) {
    CompletableFuture<T> result = new CompletableFuture<>();
    runStep(scheduler, delayNanos, step, result);
    return result;
  }

  /** Evaluates {@code condition}, {@code delayNanos} apart, until it gives a value. */
  public <T> CompletableFuture<T> waitUntilPresent(
      Scheduler scheduler, long delayNanos, Supplier<Optional<T>> condition) {
    return repeatUntilPresent(
        scheduler, delayNanos, () -> CompletableFuture.completedFuture(condition.get()));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private <T> void runStep(
      Scheduler scheduler,
      long delayNanos,
      Supplier<CompletableFuture<Optional<T>>> step,
      CompletableFuture<T> result) {
    if (isFinished) {
      return;
    }
    step.get()
        .whenComplete(
            (value, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else if (value.isPresent()) {
                result.complete(value.get());
              } else {
                scheduler.schedule(delayNanos, () -> runStep(scheduler, delayNanos, step, result));
              }
            });
  }
}
