package io.kestrel.client.internal.session;

import io.kestrel.client.internal.session.RetryBudget.CallKind;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call of the application, or of the SDK itself, which may take many calls to replicas. */
public final class CallContext {
  private static final long MIN_POLL_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MAX_POLL_DOUBLINGS = 4;

  private final Supplier<? extends @Nullable Principal> principalSupplier;
  private int spreadOffset;
  private Runnable finishListener = () -> {};
  private BooleanSupplier hasProgressed = () -> false;
  private @Nullable Failure lastFailure;
  private boolean isFinished;
  private boolean isDelivered;
  private @Nullable Future<?> applicationResult;
  private @Nullable RetryBudget retryBudget;

  /** Creates a context. Its principal, which a key rotation changes, is null for any. */
  public CallContext(Supplier<? extends @Nullable Principal> principalSupplier) {
    this(principalSupplier, 0);
  }

  /** Creates a context that starts {@code spreadOffset} voters after its principal's usual one. */
  public CallContext(Supplier<? extends @Nullable Principal> principalSupplier, int spreadOffset) {
    this.principalSupplier = principalSupplier;
    this.spreadOffset = spreadOffset;
  }

  /**
   * Marks a read of the application: all its retries draw on {@code budget}, and it fails at a
   * quota. The calls that transfers and feeds need draw on it only after a timeout or an overload.
   */
  public void limitRetries(RetryBudget budget) {
    retryBudget = budget;
  }

  boolean isOpenApplicationRead() {
    return retryBudget != null && !isFinished();
  }

  boolean isApplicationRead() {
    return retryBudget != null;
  }

  /** Returns whether a poll that gave no value may be repeated now. */
  private boolean tryRepeatPoll() {
    return retryBudget == null || retryBudget.tryAcquire(CallKind.APPLICATION_READ);
  }

  /** Returns whether {@code failure} ends this call once f + 1 voters report it. */
  boolean isFinal(Failure failure) {
    return Failures.isPermanent(failure)
        || (retryBudget != null && failure.getCode() == ErrorCode.QUOTA_EXCEEDED);
  }

  /**
   * Repeats a poll of replicas until it gives a value or fails, with backoff and within the budget.
   */
  public <T> CompletableFuture<T> retryUntilPresent(
      Scheduler scheduler, Supplier<CompletableFuture<Optional<T>>> poll) {
    CompletableFuture<T> result = new CompletableFuture<>();
    runStep(
        scheduler,
        0,
        index -> MIN_POLL_BACKOFF_NANOS << Math.min(index, MAX_POLL_DOUBLINGS),
        index ->
            index == 0 || tryRepeatPoll()
                ? poll.get()
                    .thenApply(
                        value -> {
                          if (retryBudget != null && index > 0 && value.isPresent()) {
                            retryBudget.refundRetries(CallKind.APPLICATION_READ, 1);
                          }
                          return value;
                        })
                : CompletableFuture.completedFuture(Optional.empty()),
        result);
    return result;
  }

  public void setSpreadOffset(int spreadOffset) {
    this.spreadOffset = spreadOffset;
  }

  /** Starts later calls at the next voter. */
  public void advanceSpreadOffset() {
    spreadOffset++;
  }

  /** Starts the call's timeout again each time that {@code condition} holds at its end. */
  public void extendTimeoutWhile(BooleanSupplier condition) {
    hasProgressed = condition;
  }

  public boolean tryExtendTimeout() {
    return hasProgressed.getAsBoolean();
  }

  public void setFinishListener(Runnable listener) {
    finishListener = listener;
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

  /** Sets the future that the application holds, and can cancel or complete on any thread. */
  public void setApplicationResult(Future<?> result) {
    applicationResult = result;
  }

  public boolean isFinished() {
    return isFinished || (applicationResult != null && applicationResult.isDone());
  }

  /** Notes that the application's future has accepted the call's answer. */
  public void markDelivered() {
    isDelivered = true;
  }

  public boolean isDelivered() {
    return isDelivered;
  }

  /** Stops all retries. The futures of its open calls never complete. */
  public void finish() {
    isFinished = true;
    finishListener.run();
  }

  /** Repeats {@code step}, {@code delayNanos} apart, until it gives a value or fails. */
  public <T> CompletableFuture<T> repeatUntilPresent(
      Scheduler scheduler, long delayNanos, Supplier<CompletableFuture<Optional<T>>> step) {
    CompletableFuture<T> result = new CompletableFuture<>();
    runStep(scheduler, 0, index -> delayNanos, index -> step.get(), result);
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
      int index,
      IntToLongFunction getDelayNanos,
      IntFunction<CompletableFuture<Optional<T>>> step,
      CompletableFuture<T> result) {
    if (isFinished) {
      return;
    }
    step.apply(index)
        .whenComplete(
            (value, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else if (value.isPresent()) {
                result.complete(value.get());
              } else {
                scheduler.schedule(
                    getDelayNanos.applyAsLong(index),
                    () -> runStep(scheduler, index + 1, getDelayNanos, step, result));
              }
            });
  }
}
