package io.kestrel.client.internal.session;

import io.kestrel.client.internal.session.RetryBudget.CallKind;

/** Charges the retries of one {@link FailoverCall} or {@link VoterPoll} to the budget. */
final class ReadRetries {
  private final CallContext callContext;
  private final RetryBudget budget;
  private final CallKind kind;
  private int chargedCount;

  /** Counts the call's first attempt. */
  ReadRetries(CallContext callContext, RetryBudget budget) {
    this.callContext = callContext;
    this.budget = budget;
    this.kind =
        callContext.isApplicationRead() ? CallKind.APPLICATION_READ : CallKind.INTERNAL_READ;
    budget.recordFirstAttempt(kind);
  }

  /**
   * Returns whether one further call to a replica may be sent now.
   *
   * @param suggestsOverload whether the previous call timed out, or failed for the replica's load
   */
  boolean tryRetry(boolean suggestsOverload) {
    if (callContext.isFinished()) {
      return false;
    }
    if (kind == CallKind.INTERNAL_READ && !suggestsOverload) {
      return true;
    }
    boolean isAcquired = budget.tryAcquire(kind);
    chargedCount += isAcquired ? 1 : 0;
    return isAcquired;
  }

  /** Reports that a retry has decided the call, so that leaving a faulty voter is free. */
  void refundRetries() {
    budget.refundRetries(kind, chargedCount);
    chargedCount = 0;
  }
}
