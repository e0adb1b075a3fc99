package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts the results of one run. */
final class SubmissionSummary {
  /**
   * The JSON form.
   *
   * @param settledCount includes {@code alreadySettledCount}
   * @param pendingCount includes {@code heldCount}
   * @param isMixed whether some rows may have been paid by another file, whose IDs this one may
   *     have reused
   * @param earlierCount the settled and failed transfers that were recorded before this run
   */
  record Counts(
      int transferCount,
      int settledCount,
      int alreadySettledCount,
      int partlySettledCount,
      int failedCount,
      int cancelledCount,
      int conflictCount,
      int refusedCount,
      int reservedCount,
      int pendingCount,
      int heldCount,
      int earlierCount,
      boolean isMixed,
      Path resultFile) {}

  private final long initialLedgerSize;
  private final int[] statusCounts = new int[InstructionResult.Status.values().length];
  private final Map<InstructionResult.Status, InstructionResult> firstResults =
      new EnumMap<>(InstructionResult.Status.class);
  private @Nullable InstructionResult firstHeldResult;
  private int heldCount;
  private int transferCount;
  private int earlierCount;
  private boolean hasRowOfThisFile;
  private boolean hasRowOfOtherFile;

  private boolean hasRowOfUnknownFile;

  SubmissionSummary(long initialLedgerSize) {
    this.initialLedgerSize = initialLedgerSize;
  }

  void addResult(InstructionResult result) {
    transferCount++;
    if (result.detail().startsWith(InstructionResult.HOLD_PREFIX)) {
      heldCount++;
      firstHeldResult = requireNonNullElse(firstHeldResult, result);
      return;
    }
    statusCounts[result.status().ordinal()]++;
    firstResults.putIfAbsent(result.status(), result);
    if (result
        .findOwnReceipt()
        .filter(receipt -> receipt.getPosition() < initialLedgerSize)
        .isPresent()) {
      earlierCount++;
    }
    hasRowOfThisFile |= result.match() == Match.SAME_FILE;
    if (result.status() == InstructionResult.Status.ALREADY_SETTLED) {
      hasRowOfOtherFile |= result.match() == Match.OTHER_FILE || result.match() == Match.UNVERIFIED;
      hasRowOfUnknownFile |= result.match() == Match.UNTAGGED;
    }
  }

  /** Returns whether every row is paid or reserved, and by runs of one file. */
  boolean isFullyPaid() {
    return getPaidCount() + getCount(InstructionResult.Status.RESERVED) == transferCount
        && !isMixed();
  }

  boolean hasPendingRow() {
    return getCount(InstructionResult.Status.PENDING) + heldCount > 0;
  }

  private boolean isMixed() {
    return hasRowOfOtherFile || (hasRowOfUnknownFile && hasRowOfThisFile);
  }

  private int getPaidCount() {
    return getCount(InstructionResult.Status.SETTLED)
        + getCount(InstructionResult.Status.ALREADY_SETTLED);
  }

  Counts getCounts(Path resultFile) {
    return new Counts(
        transferCount,
        getPaidCount(),
        getCount(InstructionResult.Status.ALREADY_SETTLED),
        getCount(InstructionResult.Status.PARTLY_SETTLED),
        getCount(InstructionResult.Status.FAILED),
        getCount(InstructionResult.Status.CANCELLED),
        getCount(InstructionResult.Status.CONFLICT),
        getCount(InstructionResult.Status.REFUSED),
        getCount(InstructionResult.Status.RESERVED),
        getCount(InstructionResult.Status.PENDING) + heldCount,
        heldCount,
        earlierCount,
        isMixed(),
        resultFile);
  }

  String formatText(Path resultFile) {
    StringBuilder text =
        new StringBuilder(
            "%d of %d transfers are settled%s. Results: %s\n"
                .formatted(
                    isMixed() ? getCount(InstructionResult.Status.SETTLED) : getPaidCount(),
                    transferCount,
                    isMixed() ? " by this run" : "",
                    resultFile));
    if (earlierCount > 0) {
      text.append(
          "%d were recorded before this run, and were not paid again.\n".formatted(earlierCount));
    }
    appendProblem(
        text,
        InstructionResult.Status.ALREADY_SETTLED,
        (isMixed() ? "The ledger does not show that this file paid them. " : "")
            + "If they are new payments, they are unpaid: submit only them, with new IDs or a new"
            + " --batch.");
    appendProblem(
        text,
        InstructionResult.Status.PARTLY_SETTLED,
        "That is final: the rest of each amount is released, and not paid.");
    appendProblem(
        text,
        InstructionResult.Status.FAILED,
        "That is final: to pay them, fix the cause and submit only them, with new IDs.");
    appendProblem(
        text,
        InstructionResult.Status.CANCELLED,
        "That is final: they are never paid under these IDs.");
    appendProblem(
        text,
        InstructionResult.Status.CONFLICT,
        "Check the recorded transfer before you give one a new ID or a new --batch.");
    appendProblem(
        text,
        InstructionResult.Status.REFUSED,
        "Correct them or the directory, and submit them again with the same IDs.");
    appendProblem(
        text,
        InstructionResult.Status.RESERVED,
        "They are not paid yet. Run the same command again for the payees' answers.");
    appendProblem(
        text,
        InstructionResult.Status.PENDING,
        "They may be recorded. Run the same command again: it pays nothing twice.");
    if (firstHeldResult != null) {
      text.append(
          "pending: %d, the first at line %d: %s\n  A repeat does not send them. Take the step that each result names.\n"
              .formatted(
                  heldCount, firstHeldResult.instruction().line(), firstHeldResult.detail()));
    }
    return text.toString();
  }

  private void appendProblem(StringBuilder text, InstructionResult.Status status, String nextStep) {
    InstructionResult first = firstResults.get(status);
    if (first != null) {
      text.append(
          "%s: %d, the first at line %d: %s\n  %s\n"
              .formatted(
                  status.getName(),
                  getCount(status),
                  first.instruction().line(),
                  first.detail(),
                  nextStep));
    }
  }

  private int getCount(InstructionResult.Status status) {
    return statusCounts[status.ordinal()];
  }
}
