package io.kestrel.client;

import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.internal.submission.OpenCall;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One call of the application that reads before it submits. It begins once: all reads and
 * submissions of {@link #getClient} share one deadline, and no refusal of its keys since its start
 * is contradicted by it. Thread-safe.
 */
public final class BankCall implements AutoCloseable {
  private final BankClient client;
  private final OpenCall call;

  BankCall(BankClient client, OpenCall call) {
    this.client = client;
    this.call = call;
  }

  /** Returns the client for the call's steps. */
  public BankClient getClient() {
    return client;
  }

  /**
   * Runs {@code steps} on this thread, and closes the call when their future completes. If the
   * deadline passes, the home refuses writes, or a read fails transiently, before they have
   * submitted a key, their reads fail and they can submit nothing. The result is then {@code
   * mapUnsent} of a refused or unknown outcome. Cancelling the future does not stop the steps.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public <T> CompletableFuture<T> runSteps(
      Function<BankClient, CompletableFuture<T>> steps, Function<Outcome, T> mapUnsent) {
    CompletableFuture<T> result = new CompletableFuture<>();
    result.whenComplete((value, failure) -> close());
    call.getUnsentOutcome()
        .thenApply(mapUnsent)
        .whenComplete((value, failure) -> completeResult(result, value, failure));
    try {
      steps
          .apply(client)
          .whenComplete(
              (value, failure) -> {
                if (failure == null || !endIfTransient(failure)) {
                  completeResult(result, value, failure);
                }
              });
    } catch (RuntimeException exception) {
      if (!endIfTransient(exception)) {
        close();
        throw exception;
      }
    }
    return result.copy();
  }

  /**
   * Returns whether the call has ended unsent, which explains {@code failure}. A transient failure
   * of a read is subject to the rules of a refusal, since an earlier call may record a key.
   */
  private boolean endIfTransient(Throwable failure) {
    if (client.core.getScheduler().getMonotonicNanos() - call.getDeadlineNanos() >= 0) {
      call.endAtDeadline(Failures.describeCause(failure));
    }
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof KestrelException exception && isTransient(exception.getFailure())) {
        call.endUnsent(
            new Outcome.Refused(exception.getCode(), exception.getFailure().getMessage()));
      }
    }
    return call.hasEndedUnsent();
  }

  private static boolean isTransient(Failure failure) {
    return failure.getCode() == ErrorCode.SIGNER_FAILED || !Failures.isPermanent(failure);
  }

  private static <T> void completeResult(
      CompletableFuture<T> result, T value, @Nullable Throwable failure) {
    if (failure == null) {
      result.complete(value);
    } else {
      result.completeExceptionally(failure);
    }
  }

  /**
   * Ends a call that has submitted none of its keys. The outcome is {@code refusal}, or unknown if
   * another submission of a key may be recorded.
   */
  public CompletableFuture<Outcome> refuseUnsent(Outcome.Refused refusal) {
    return reportRecorded(refusal);
  }

  /** Does the same with the cause of a failed read. */
  public CompletableFuture<Outcome> refuseUnsent(KestrelException cause) {
    return refuseUnsent(new Outcome.Refused(cause.getCode(), cause.getFailure().getMessage()));
  }

  /** Ends the call with the outcome that a look-up of its key has proved. */
  CompletableFuture<Outcome> reportRecorded(Outcome outcome) {
    call.endUnsent(outcome);
    return call.getUnsentOutcome();
  }

  /** Releases the keys that the call has not submitted. Its submissions go on. */
  @Override
  public void close() {
    call.close();
  }
}
