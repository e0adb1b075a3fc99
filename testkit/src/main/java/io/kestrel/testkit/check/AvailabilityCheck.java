package io.kestrel.testkit.check;

import io.kestrel.testkit.check.Violation.Promise;
import io.kestrel.testkit.history.AvailabilityInterval;
import io.kestrel.testkit.history.ReceiptTimes;
import io.kestrel.testkit.history.RunRecord;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.history.SubmissionTable.Status;

/** P6: a cluster that cannot commit refuses new writes, and every other one gives receipts. */
final class AvailabilityCheck {
  private static final long DEADLINE_MICROS = 10_000_000;

  /** A write that arrives this close to the end of an outage may be served after it. */
  private static final long RECOVERY_MARGIN_MICROS = 3_000_000;

  private AvailabilityCheck() {}

  static void checkOutages(RunRecord run, ViolationList violations) {
    if (run.outages().isEmpty()) {
      return;
    }
    for (SubmissionTable table : run.submissions()) {
      ReceiptTimes receipts = new ReceiptTimes(table);
      for (AvailabilityInterval outage : run.outages()) {
        if (outage.lostRegions().contains(table.getRegion())) {
          checkRefusals(table, outage, violations);
        } else if (outage.healthyRegions().contains(table.getRegion())) {
          checkProgress(table, receipts, outage, violations);
        }
      }
    }
  }

  private static void checkProgress(
      SubmissionTable table,
      ReceiptTimes receipts,
      AvailabilityInterval outage,
      ViolationList violations) {
    // A later submission's deadline falls into the next interval, where other faults may apply.
    long endMicros = outage.endMicros() - DEADLINE_MICROS;
    long stallMicros =
        receipts.findLongestStallMicros(
            outage.startMicros(),
            endMicros,
            row -> !outage.lostRegions().isEmpty() || isReceiptDue(table, row));
    if (stallMicros > DEADLINE_MICROS) {
      violations.addViolation(
          Promise.P6,
          "region=%s stalled %s with lostRegions=%s, expected at most %d ms",
          table.getRegion(),
          stallMicros == ReceiptTimes.INFINITE ? "for good" : "for " + stallMicros / 1000 + " ms",
          outage.lostRegions(),
          DEADLINE_MICROS / 1000);
    }
  }

  /** After a refusal, only a later submission can get a receipt. */
  private static boolean isReceiptDue(SubmissionTable table, int row) {
    return table.getStatus(row) != Status.REFUSED
        || table.getScheduledMicros(row) + DEADLINE_MICROS
            < table.getScheduledMicros(table.getRowCount() - 1);
  }

  private static void checkRefusals(
      SubmissionTable table, AvailabilityInterval outage, ViolationList violations) {
    for (int row = 0; row < table.getRowCount(); row++) {
      long scheduled = table.getScheduledMicros(row);
      if (table.getKind(row) != SubmissionTable.Kind.NEW || scheduled < outage.startMicros()) {
        continue;
      }
      Status status = table.getStatus(row);
      boolean isSavedTooEarly =
          status == Status.SAVED && table.getCompletedMicros(row) < outage.endMicros();
      boolean mustBeRefused =
          scheduled >= outage.startMicros() + DEADLINE_MICROS
              && scheduled < outage.endMicros() - RECOVERY_MARGIN_MICROS;
      if (isSavedTooEarly || (mustBeRefused && status != Status.REFUSED)) {
        violations.addViolation(
            Promise.P6,
            "region=%s could not commit from %d to %d us, but a write with scheduled_us=%d has"
                + " status=%s, expected REFUSED",
            table.getRegion(),
            outage.startMicros(),
            outage.endMicros(),
            scheduled,
            status);
      }
    }
  }
}
