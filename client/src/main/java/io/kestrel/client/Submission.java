package io.kestrel.client;

import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.transfer.Transfer;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** One call of {@link BankClient#submit}. After the inbox, only the connection's thread uses it. */
final class Submission {
  private final BankQueue bank;
  private final Transfer transfer;
  private final long timeoutNanos;
  private final OutcomeReporter reporter;
  private final CompletableFuture<Outcome> future = new CompletableFuture<>();
  private long startNanos;
  private long expiryMillis;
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

  /** Returns whether another client may have submitted the ID. */
  boolean isResubmission() {
    return isResubmission;
  }

  void markResubmission() {
    isResubmission = true;
  }

  /** Returns the latest expiry of all requests that have carried this submission, or 0. */
  long getExpiryMillis() {
    return expiryMillis;
  }

  void extendExpiry(long requestExpiryMillis) {
    expiryMillis = Math.max(expiryMillis, requestExpiryMillis);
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
