package io.kestrel.client.internal.submission;

import io.kestrel.client.Outcome;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * The one path by which an outcome reaches the application. It refuses no ID that another
 * submission may record, and returns no receipt that a restart of the client would forget. Refusals
 * may be reported on any thread, and all else on the connection's.
 */
public final class OutcomeReporter {
  private static final String STORE_TIMEOUT = "the store did not answer before the deadline";

  /** An outcome that is decided at the deadline gets this many ticks for its write. */
  private static final int STORE_GRACE_TICK_COUNT = 3;

  /** An outcome that waits for the store. */
  private record PendingOutcome(
      Submission submission, Outcome outcome, CompletableFuture<Outcome> result, long tickNumber) {}

  private final TrustedState trustedState;
  private final SentIdRecorder sentIds;
  private final Diagnostics diagnostics;
  private final AtomicInteger outstandingCount = new AtomicInteger();
  private final AtomicInteger unwithdrawnCount = new AtomicInteger();
  private final OpenIdCounts openCounts = new OpenIdCounts();
  private final Queue<PendingOutcome> pendingOutcomes = new ConcurrentLinkedQueue<>();
  private final AtomicReference<String> lastLoggedFailure = new AtomicReference<>("");

  /** No pending outcome has an earlier deadline. Under overload, a scan per tick is expensive. */
  private final AtomicLong nextDeadlineNanos = new AtomicLong(Long.MAX_VALUE);

  private final AtomicLong tickCount = new AtomicLong();

  public OutcomeReporter(
      TrustedState trustedState, SentIdRecorder sentIds, Diagnostics diagnostics) {
    this.trustedState = trustedState;
    this.sentIds = sentIds;
    this.diagnostics = diagnostics;
  }

  void addOutstanding(Submission submission) {
    for (UUID id : submission.getIds()) {
      holdKey(submission.getBankId(), id);
    }
    unwithdrawnCount.incrementAndGet();
    outstandingCount.incrementAndGet();
  }

  /**
   * Returns by how many submissions {@code maxCount} is exceeded. As many refusals again may wait
   * for the store, or those at the limit would keep the connection there.
   */
  int countExcess(int maxCount) {
    return Math.max(unwithdrawnCount.get(), outstandingCount.get() - maxCount) - maxCount;
  }

  /** Prevents a refusal of {@code key} until {@link #releaseKey}. */
  void holdKey(int bankId, UUID key) {
    openCounts.incrementCount(bankId, key);
  }

  void releaseKey(int bankId, UUID key) {
    openCounts.decrementCount(bankId, key);
  }

  /**
   * Returns whether one of its IDs may be recorded although {@code submission} is never sent again.
   */
  boolean mayBeRecorded(Submission submission) {
    // Any submission that is open beside a withdrawn one began after its refusal was decided.
    return mayBeRecorded(submission, id -> submission.isWithdrawn() ? Integer.MAX_VALUE : 1);
  }

  /** Does the same if {@code countUnsent} open submissions of each ID are never sent again. */
  boolean mayBeRecorded(Submission submission, ToIntFunction<UUID> countUnsent) {
    // In this order no submission is missed that is sent and ends meanwhile.
    if (submission.isResubmission()) {
      return true;
    }
    for (UUID id : submission.getIds()) {
      if (openCounts.getCount(submission.getBankId(), id) > countUnsent.applyAsInt(id)) {
        return true;
      }
    }
    return sentIds.findOpenExpiryMillis(submission) > 0;
  }

  /** Stops {@code submission}, which is never sent again, from preventing a refusal of its ID. */
  void withdrawSubmission(Submission submission) {
    if (!submission.isWithdrawn()) {
      submission.markWithdrawn();
      unwithdrawnCount.decrementAndGet();
      for (UUID id : submission.getIds()) {
        releaseKey(submission.getBankId(), id);
      }
    }
  }

  /**
   * Withdraws {@code submission} for its refusal, and returns true, unless its ID may be recorded.
   */
  boolean tryWithdraw(Submission submission) {
    if (mayBeRecorded(submission)) {
      return false;
    }
    withdrawSubmission(submission);
    return true;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void reportOutcome(Submission submission, Outcome outcome) {
    if (outcome instanceof Outcome.Saved && isOwnId(submission) && trustedState.isSaved()) {
      completeFuture(submission, outcome);
      return;
    }
    CompletableFuture<Outcome> result = storeOutcome(submission, outcome);
    if (!result.isDone()) {
      pendingOutcomes.add(new PendingOutcome(submission, outcome, result, tickCount.get()));
      nextDeadlineNanos.accumulateAndGet(submission.getDeadlineNanos(), Math::min);
    }
    result.thenAccept(stored -> completeFuture(submission, stored));
  }

  /** Ends the submissions whose outcome still waits for the store at their deadline. */
  void expireDeadlines(long nowNanos) {
    long tickNumber = tickCount.incrementAndGet();
    while (!pendingOutcomes.isEmpty() && pendingOutcomes.element().result().isDone()) {
      pendingOutcomes.remove();
    }
    if (nowNanos < nextDeadlineNanos.get()) {
      return;
    }
    nextDeadlineNanos.set(Long.MAX_VALUE);
    pendingOutcomes.removeIf(pending -> pending.result().isDone());
    for (PendingOutcome pending : pendingOutcomes) {
      long deadlineNanos = pending.submission().getDeadlineNanos();
      if (nowNanos >= deadlineNanos && tickNumber - pending.tickNumber() > STORE_GRACE_TICK_COUNT) {
        pending.result().complete(createUnstoredOutcome(pending.outcome(), STORE_TIMEOUT));
      } else {
        nextDeadlineNanos.accumulateAndGet(deadlineNanos, Math::min);
      }
    }
  }

  /** Completes with the outcome for the application, once the store has what that relies on. */
  private CompletableFuture<Outcome> storeOutcome(Submission submission, Outcome outcome) {
    if (isProvedByEntries(outcome)) {
      return awaitWrite(saveReceipt(submission), outcome, () -> outcome);
    }
    if (isImpossibleCancellation(submission, outcome)) {
      return CompletableFuture.completedFuture(outcome);
    }
    if (submission.isResubmission()) {
      return sentIds
          .recordForeignIds(List.of(submission))
          .handle((ignored, failure) -> checkRefusal(submission, outcome));
    }
    // A withdrawn submission has just passed this check, which is repeated after the write.
    Outcome checked = submission.isWithdrawn() ? outcome : checkRefusal(submission, outcome);
    if (!(checked instanceof Outcome.Refused)) {
      return CompletableFuture.completedFuture(checked);
    }
    // Its own refusal would hide another one since the call began.
    if (submission.renewsBaseline() && !sentIds.listCancelled(List.of(submission)).isEmpty()) {
      submission.setRenewsBaseline(false);
    }
    return awaitWrite(
        sentIds.cancelWaiting(submission), outcome, () -> checkRefusal(submission, outcome));
  }

  /**
   * A bank that has not migrated has no earlier cancellation, whatever it has sent under the ID.
   */
  private static boolean isImpossibleCancellation(Submission submission, Outcome outcome) {
    return submission.isCancellation()
        && !submission.isSent()
        && outcome instanceof Outcome.Refused refused
        && refused.code() == ErrorCode.NOT_MIGRATED;
  }

  private static boolean isProvedByEntries(Outcome outcome) {
    return outcome instanceof Outcome.Refused refused
        ? refused.code() == ErrorCode.ID_UNUSABLE
        : !(outcome instanceof Outcome.Unknown);
  }

  private CompletableFuture<Void> saveReceipt(Submission submission) {
    CompletableFuture<Void> stateSave = trustedState.save();
    CompletableFuture<Void> save =
        stateSave.exceptionallyCompose(
            failure -> {
              logSaveFailure(failure);
              return sentIds.recordUnsavedSize(failure);
            });
    return isOwnId(submission)
        ? save
        : CompletableFuture.allOf(save, sentIds.recordForeignIds(List.of(submission)));
  }

  /** A recorded ID that the submission has not sent may be another client's. */
  private static boolean isOwnId(Submission submission) {
    return submission.isSent() && !submission.isResubmission();
  }

  private CompletableFuture<Outcome> awaitWrite(
      CompletableFuture<Void> write, Outcome outcome, Supplier<Outcome> storedOutcome) {
    return write.handle(
        (ignored, failure) -> {
          if (failure == null) {
            return storedOutcome.get();
          }
          logSaveFailure(failure);
          return createUnstoredOutcome(outcome, Failures.describeCause(failure));
        });
  }

  private static Outcome createUnstoredOutcome(Outcome outcome, String cause) {
    if (outcome instanceof Outcome.Unknown) {
      return outcome;
    }
    return new Outcome.Unknown(
        outcome instanceof Outcome.Refused refused
            ? "%s; the client state could not be saved: %s".formatted(describeRetry(refused), cause)
            : "the ID is recorded, but its receipt is withheld until the client state can be saved:"
                + " "
                + cause);
  }

  private Outcome checkRefusal(Submission submission, Outcome outcome) {
    return outcome instanceof Outcome.Refused refused && !tryWithdraw(submission)
        ? new Outcome.Unknown(
            describeRetry(refused)
                + sentIds.findReadFailure(submission).map("; "::concat).orElse(""))
        : outcome;
  }

  private static String describeRetry(Outcome.Refused refused) {
    return "another submission of this ID may be recorded, and this one failed with %s: %s"
        .formatted(refused.code(), refused.detail());
  }

  private void completeFuture(Submission submission, Outcome outcome) {
    withdrawSubmission(submission);
    outstandingCount.decrementAndGet();
    String nextStep =
        submission.isCancellation()
            ? "; cancel the transfer again"
            : "; submit the transfer again with the same ID";
    submission
        .getFuture()
        .complete(
            outcome instanceof Outcome.Unknown unknown
                ? new Outcome.Unknown(unknown.detail() + nextStep)
                : outcome);
  }

  private void logSaveFailure(Throwable failure) {
    String cause = Failures.describeCause(failure);
    if (!cause.equals(lastLoggedFailure.getAndSet(cause))) {
      diagnostics.recordRejection("state_not_saved", "%s", cause);
    }
  }
}
