package io.kestrel.paymentfiles;

import io.kestrel.client.Outcome;
import io.kestrel.command.ErrorCodes;
import io.kestrel.command.Retries;
import io.kestrel.protocol.api.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Submits a file's rows with a bounded number open, and returns their outcomes in order. After the
 * first one without a final outcome it sends no more, since each would wait for a timeout.
 */
final class SubmissionWindow {
  /** Half of what a replica's pool holds for one bank, which leaves room for its other traffic. */
  static final int MAX_OPEN_COUNT = 16_384;

  private static final int MAX_OPEN_CHARACTER_COUNT = 4 * InstructionSpool.MAX_PAGE_CHARACTER_COUNT;

  /** {@code outcome} is null for a row that was not sent. */
  record Answer(RowPlan plan, @Nullable Outcome outcome) {}

  private record Submission(RowPlan plan, @Nullable CompletableFuture<Outcome> outcome) {
    @Nullable Outcome awaitOutcome() {
      return outcome == null ? null : outcome.join();
    }
  }

  private final InstructionSpool spool;
  private final Function<List<Instruction>, List<RowPlan>> planner;
  private final Function<Instruction, CompletableFuture<Outcome>> submitter;
  private final Duration retryTimeout;
  private final WindowLimit limit;
  private final Deque<RowPlan> unsentPlans = new ArrayDeque<>();
  private final Deque<Submission> openSubmissions = new ArrayDeque<>();
  private int openCharacterCount;
  private boolean isStopped;

  /** {@code retryTimeout} limits how long a row is repeated while its region refuses writes. */
  SubmissionWindow(
      InstructionSpool spool,
      Function<List<Instruction>, List<RowPlan>> planner,
      Function<Instruction, CompletableFuture<Outcome>> submitter,
      Duration retryTimeout,
      WindowLimit limit) {
    this.limit = limit;
    this.spool = spool;
    this.planner = planner;
    this.submitter = submitter;
    this.retryTimeout = retryTimeout;
  }

  void stopSending() {
    isStopped = true;
  }

  /** Waits for the next row's outcome. Call it once for each instruction of the spool. */
  Answer awaitNextAnswer() throws IOException, InterruptedException {
    fillWindow();
    long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    while (!isStopped
        && isTransientRefusal(openSubmissions.element().awaitOutcome())
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(Retries.INTERVAL);
      resubmitRefused();
    }
    Submission oldest = openSubmissions.remove();
    openCharacterCount -= oldest.plan.row().details().getCharacterCount();
    Outcome outcome = oldest.awaitOutcome();
    isStopped |= outcome != null && !isFinal(outcome);
    return new Answer(oldest.plan, outcome);
  }

  private void fillWindow() throws IOException {
    while (openSubmissions.size() < limit.getMaxOpenCount()
        && openCharacterCount < MAX_OPEN_CHARACTER_COUNT) {
      if (unsentPlans.isEmpty() && spool.hasUnreadInstructions()) {
        unsentPlans.addAll(planner.apply(spool.readPage()));
      }
      RowPlan plan = unsentPlans.peek();
      if (plan == null || (plan instanceof RowPlan.SendLast && !openSubmissions.isEmpty())) {
        return;
      }
      openSubmissions.add(submitPlan(unsentPlans.remove()));
      openCharacterCount += plan.row().details().getCharacterCount();
    }
  }

  private void resubmitRefused() {
    for (int count = openSubmissions.size(); count > 0; count--) {
      Submission submission = openSubmissions.remove();
      boolean isRefused =
          submission.outcome != null
              && submission.outcome.isDone()
              && isTransientRefusal(submission.awaitOutcome());
      openSubmissions.add(isRefused ? submitPlan(submission.plan) : submission);
    }
  }

  private Submission submitPlan(RowPlan plan) {
    return new Submission(
        plan,
        switch (plan) {
          case RowPlan.Sent sent -> CompletableFuture.completedFuture(sent.outcome());
          case RowPlan.Withhold _, RowPlan.Refuse _ -> null;
          case RowPlan.SendLast last -> isStopped ? null : submitLastRow(last.row(), last.endKey());
          case RowPlan.Send send ->
              isStopped ? null : limit.measureLatency(() -> submitter.apply(send.row()));
        });
  }

  /** A concurrent run of a sorted copy may have recorded {@code endKey} with another row. */
  private CompletableFuture<Outcome> submitLastRow(Instruction row, UUID endKey) {
    return submitter
        .apply(row.withKeys(row.transfer().id(), endKey))
        .thenCompose(
            outcome ->
                outcome instanceof Outcome.Conflict
                    ? submitter.apply(row)
                    : CompletableFuture.completedFuture(outcome));
  }

  static boolean isFinal(Outcome outcome) {
    return !(outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown);
  }

  static boolean isTransientRefusal(@Nullable Outcome outcome) {
    return outcome instanceof Outcome.Refused(ErrorCode code, _) && !ErrorCodes.isCallerError(code);
  }
}
