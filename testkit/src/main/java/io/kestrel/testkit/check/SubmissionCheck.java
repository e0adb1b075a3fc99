package io.kestrel.testkit.check;

import io.kestrel.testkit.check.Violation.Promise;
import io.kestrel.testkit.history.LedgerTable;
import io.kestrel.testkit.history.RunRecord;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.history.SubmissionTable.Status;
import io.kestrel.testkit.history.TransferFields;
import java.util.BitSet;

/**
 * Matches submissions and entries in both directions: every receipt holds (P1), a conflict is
 * reported exactly when the content differs (P4), and every recorded transfer was submitted (P7)
 * and not refused each time (P6). Every submission has an outcome (P8).
 */
final class SubmissionCheck {
  private final RunRecord run;
  private final LedgerTable ledger;
  private final TransferIndex index;
  private final ViolationList violations;
  private final BitSet acceptedRows = new BitSet();
  private final BitSet refusedRows = new BitSet();

  SubmissionCheck(RunRecord run, TransferIndex index, ViolationList violations) {
    this.run = run;
    this.ledger = run.ledger();
    this.index = index;
    this.violations = violations;
  }

  void checkSubmissions() {
    for (SubmissionTable table : run.submissions()) {
      for (int row = 0; row < table.getRowCount(); row++) {
        checkSubmission(table, row);
      }
    }
    for (int row = acceptedRows.nextClearBit((int) run.setupSize());
        row < ledger.getRowCount();
        row = acceptedRows.nextClearBit(row + 1)) {
      if (ledger.isTransfer(row) && !SettlementCheck.isDerived(ledger.getTransfer(row).kind())) {
        reportUnexplainedEntry(row);
      }
    }
  }

  private void checkSubmission(SubmissionTable table, int row) {
    TransferFields transfer = table.getTransfer(row);
    Status status = table.getStatus(row);
    int ledgerRow = index.findRow(transfer);
    boolean isRecorded = ledgerRow != TransferIndex.ABSENT;
    boolean hasSameContent = isRecorded && ledger.getTransfer(ledgerRow).equals(transfer);
    if (hasSameContent) {
      (status == Status.REFUSED ? refusedRows : acceptedRows).set(ledgerRow);
    }
    if (status == Status.UNKNOWN) {
      violations.addViolation(
          Promise.P8,
          "%s has no outcome, expected a receipt or a refusal",
          describeTransfer(transfer));
    }
    if (!status.hasReceipt()) {
      return;
    }
    if (!isRecorded
        || ledgerRow != table.getPosition(row)
        || ledger.getResult(ledgerRow) != table.getResult(row)) {
      violations.addViolation(
          Promise.P1,
          "%s has a receipt with position=%d result=%s, but the ledger has %s",
          describeTransfer(transfer),
          table.getPosition(row),
          table.getResult(row),
          isRecorded
              ? "position=" + ledgerRow + " result=" + ledger.getResult(ledgerRow)
              : "no such entry");
    } else if (hasSameContent != (status == Status.SAVED)) {
      violations.addViolation(
          Promise.P4,
          "%s has status=%s, but the entry at position=%d has %s content",
          describeTransfer(transfer),
          status,
          ledgerRow,
          hasSameContent ? "the same" : "other");
    }
  }

  private void reportUnexplainedEntry(int row) {
    String description = describeTransfer(ledger.getTransfer(row));
    if (refusedRows.get(row)) {
      violations.addViolation(
          Promise.P6, "%s was refused each time, but is at position=%d", description, row);
    } else {
      violations.addViolation(
          Promise.P7, "%s is at position=%d, but no bank submitted it", description, row);
    }
  }

  private static String describeTransfer(TransferFields transfer) {
    return "bank=%d transfer_id=%s amount=%d"
        .formatted(transfer.bankId(), transfer.getId(), transfer.amount());
  }
}
