package io.kestrel.paymentfiles;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.ErrorCodes;
import io.kestrel.protocol.api.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Submits a spool's instructions with a bounded number open, and returns their outcomes in order.
 * After the first one without a final outcome it sends no more, since each would wait for a
 * timeout.
 */
final class SubmissionWindow {
  /** Half of what a replica's pool holds for one bank, which leaves room for its other traffic. */
  static final int MAX_OPEN_COUNT = 16_384;

  /** {@code outcome} is null for an instruction that was not sent. */
  record Answer(Instruction instruction, @Nullable Outcome outcome) {
    @Nullable TransferReceipt findReceipt() {
      return BankLedger.findReceipt(outcome);
    }
  }

  private record Submission(Instruction instruction, CompletableFuture<Outcome> outcome) {}

  private final InstructionSpool spool;
  private final Function<Instruction, CompletableFuture<Outcome>> submitter;
  private final Duration retryTimeout;
  private final WindowLimit limit;
  private final Deque<Submission> openSubmissions = new ArrayDeque<>();
  private int sentCount;
  private boolean isStopped;

  /**
   * {@code retryTimeout} limits how long an instruction is repeated while its region refuses
   * writes.
   */
  SubmissionWindow(
      InstructionSpool spool,
      Function<Instruction, CompletableFuture<Outcome>> submitter,
      Duration retryTimeout,
      WindowLimit limit) {
    this.limit = limit;
    this.spool = spool;
    this.submitter = submitter;
    this.retryTimeout = retryTimeout;
  }

  void stopSending() {
    isStopped = true;
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Waits for the next instruction's outcome. Call it once for each instruction of the spool. */
  Answer awaitNextAnswer() throws IOException, InterruptedException {
    while (!isStopped
        && sentCount < spool.getInstructionCount()
        && openSubmissions.size() < limit.getMaxOpenCount()) {
      openSubmissions.add(submitInstruction(spool.readInstruction().withoutDetailsText()));
      sentCount++;
    }
    if (openSubmissions.isEmpty()) {
      return new Answer(spool.readInstruction().withoutDetailsText(), null);
    }
    long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    while (!isStopped
        && isTransientRefusal(openSubmissions.element().outcome.join())
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(Retries.INTERVAL);
      resubmitRefused();
    }
    Submission oldest = openSubmissions.remove();
    Outcome outcome = oldest.outcome.join();
    isStopped |= outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown;
    return new Answer(oldest.instruction, outcome);
  }

  private void resubmitRefused() {
    for (int count = openSubmissions.size(); count > 0; count--) {
      Submission submission = openSubmissions.remove();
      boolean isRefused =
          submission.outcome.isDone() && isTransientRefusal(submission.outcome.join());
      openSubmissions.add(isRefused ? submitInstruction(submission.instruction) : submission);
    }
  }

  private Submission submitInstruction(Instruction instruction) {
    return new Submission(instruction, limit.measureLatency(() -> submitter.apply(instruction)));
  }

  static boolean isTransientRefusal(Outcome outcome) {
    return outcome instanceof Outcome.Refused(ErrorCode code, _) && !ErrorCodes.isCallerError(code);
  }
}
