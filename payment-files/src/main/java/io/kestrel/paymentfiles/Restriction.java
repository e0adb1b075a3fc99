package io.kestrel.paymentfiles;

import java.util.function.Predicate;

/**
 * Why a run sends no payment, and which of its results that changes.
 *
 * @param status of the affected rows: a conflict only if no submitted file can pay them any more
 */
record Restriction(
    InstructionResult.Status status, String detail, Predicate<InstructionResult> isAffected) {
  /** A row that {@code hasLookupFailed} may have left without its entry stays pending. */
  InstructionResult restrictResult(InstructionResult result, boolean hasLookupFailed) {
    if (hasLookupFailed && result.receipt() == null && status != InstructionResult.Status.PENDING) {
      return result;
    }
    return isAffected.test(result)
        ? InstructionResult.createUnsent(result.instruction(), status, detail)
        : result;
  }
}
