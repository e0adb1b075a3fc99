package io.kestrel.client;

import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One call of {@link BankClient#submit}. After the inbox, only the connection's thread uses it. */
final class Submission {
  /** An outcome that is decided at the deadline gets this many ticks for its write. */
  private static final int STORE_GRACE_TICK_COUNT = 3;

  private final BankQueue bank;
  private final Transfer transfer;
  private final long timeoutNanos;
  private final OutcomeReporter reporter;
  private final CompletableFuture<Outcome> future = new CompletableFuture<>();
  private long startNanos;
  private long waitCounter;
  private @Nullable Failure waitFailure;
  private long refusalSequence;
  private int readGapCount;
  private int storeTickCount;
  private boolean isWithdrawn;
  private boolean isSent;
  private boolean isResubmission;
  private boolean isFinished;

  Submission(
      BankQueue bank,
      Transfer transfer,
      long timeoutNanos,
      boolean isResubmission,
      OutcomeReporter reporter) {
    this.bank = bank;
    this.transfer = transfer;
    this.timeoutNanos = timeoutNanos;
    this.isResubmission = isResubmission;
    this.reporter = reporter;
  }

  BankQueue getBank() {
    return bank;
  }

  Transfer getTransfer() {
    return transfer;
  }

  int getBankId() {
    return bank.getBankId();
  }

  UUID getId() {
    return transfer.id();
  }

  TransferKey getKey() {
    return TransferKey.create(getBankId(), getId());
  }

  /** Returns whether another client may have submitted the ID. */
  boolean isResubmission() {
    return isResubmission;
  }

  void markResubmission() {
    isResubmission = true;
  }

  boolean isSent() {
    return isSent;
  }

  void markSent() {
    isSent = true;
  }

  long getRefusalSequence() {
    return refusalSequence;
  }

  int getReadGapCount() {
    return readGapCount;
  }

  void setBaseline(SentIdRecorder.Baseline baseline) {
    refusalSequence = baseline.refusalSequence();
    readGapCount = baseline.readGapCount();
    waitFailure = baseline.lockFailure();
  }

  /** Returns whether {@link OutcomeReporter#withdrawSubmission} has run. */
  boolean isWithdrawn() {
    return isWithdrawn;
  }

  void markWithdrawn() {
    isWithdrawn = true;
  }

  /** Returns the value that {@link SentIdRecorder#recordWaiting} has set, or 0. */
  long getWaitCounter() {
    return waitCounter;
  }

  void setWaitCounter(long counter) {
    waitCounter = counter;
  }

  void setWaitFailure(Failure failure) {
    waitFailure = failure;
  }

  /** Another process may have refused the ID of a submission that lacked its lock or record. */
  void refuseIfWaitFailed() {
    if (waitFailure != null) {
      refuse(waitFailure);
    }
  }

  CompletableFuture<Outcome> getFuture() {
    return future;
  }

  long getTimeoutNanos() {
    return timeoutNanos;
  }

  void startTimeout(long nowNanos) {
    startNanos = nowNanos;
  }

  long getAgeNanos(long nowNanos) {
    return nowNanos - startNanos;
  }

  long getRemainingNanos(long nowNanos) {
    return timeoutNanos - getAgeNanos(nowNanos);
  }

  /** Called once per tick while the outcome waits for the store. */
  boolean isStoreOverdue(long nowNanos) {
    return ++storeTickCount > STORE_GRACE_TICK_COUNT && getRemainingNanos(nowNanos) <= 0;
  }

  boolean isFinished() {
    return isFinished;
  }

  void refuse(Failure failure) {
    finish(new Outcome.Refused(failure.getCode(), failure.getMessage()));
  }

  /** Reports the outcome, unless one has been reported. */
  void finish(Outcome outcome) {
    if (!isFinished) {
      isFinished = true;
      reporter.reportOutcome(this, outcome);
    }
  }
}
