package io.kestrel.testkit.check;

import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.testkit.check.Violation.Promise;
import io.kestrel.testkit.history.LedgerTable;
import io.kestrel.testkit.history.TransferFields;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * P7 for the entries that follow from another: each reservation ends at most once, a group's legs
 * all settle or all fail, and returns never exceed their original.
 */
final class SettlementCheck {
  /** The runner's groups have this many legs. */
  private static final int LEG_COUNT = 2;

  private final LedgerTable ledger;
  private final ViolationList violations;
  private final BitSet endedRows = new BitSet();
  private final BitSet rowsWithReturn = new BitSet();
  private final Map<Integer, Long> returnedAmountByRow = new HashMap<>();

  SettlementCheck(LedgerTable ledger, ViolationList violations) {
    this.ledger = ledger;
    this.violations = violations;
  }

  /**
   * Returns whether an entry of {@code kind} follows from another, and has no planned submission.
   */
  static boolean isDerived(TransferKind kind) {
    return kind.endsReservation() || kind == TransferKind.RETURN || kind == TransferKind.LEG;
  }

  void checkEntries() {
    int groupRow = -1 - LEG_COUNT;
    for (int row = 0; row < ledger.getRowCount(); row++) {
      TransferKind kind =
          ledger.isTransfer(row) ? ledger.getTransfer(row).kind() : TransferKind.PAYMENT;
      boolean isInGroup = row - groupRow <= LEG_COUNT;
      if (isInGroup || kind == TransferKind.LEG) {
        require(
            isInGroup
                && kind == TransferKind.LEG
                && (ledger.getResult(row) == ResultCode.OK)
                    == (ledger.getResult(groupRow) == ResultCode.GROUP_SETTLED),
            row,
            "settles a group in part");
      } else if (kind == TransferKind.GROUP) {
        groupRow = row;
      } else if (kind.endsReservation() && ledger.getResult(row).isSuccess()) {
        checkReservationEnd(row, ledger.getRelatedPosition(row));
      } else if (kind == TransferKind.RETURN && ledger.getResult(row) == ResultCode.OK) {
        checkReturn(row, ledger.getRelatedPosition(row));
      } else if (kind == TransferKind.RETURN) {
        checkFailedReturn(row, ledger.getRelatedPosition(row));
      }
      if (kind == TransferKind.RETURN) {
        rowsWithReturn.set(ledger.getRelatedPosition(row));
      }
    }
  }

  private void checkReservationEnd(int row, int reservationRow) {
    if (require(
        reservationRow < row
            && ledger.getResult(reservationRow) == ResultCode.RESERVED
            && !endedRows.get(reservationRow),
        row,
        "ends a reservation that is not open")) {
      endedRows.set(reservationRow);
      TransferFields end = ledger.getTransfer(row);
      TransferFields reserved = ledger.getTransfer(reservationRow);
      require(
          end.payerAccount() == reserved.payerAccount()
              && end.payeeAccount() == reserved.payeeAccount()
              && end.amount() <= reserved.amount(),
          row,
          "differs from its reservation");
    }
  }

  private void checkReturn(int row, int originalRow) {
    if (require(
        originalRow < row
            && ledger.isTransfer(originalRow)
            && ledger.getResult(originalRow) == ResultCode.OK,
        row,
        "returns an entry that paid nothing")) {
      TransferFields returned = ledger.getTransfer(row);
      TransferFields original = ledger.getTransfer(originalRow);
      long total = returnedAmountByRow.merge(originalRow, returned.amount(), Long::sum);
      require(
          returned.payerAccount() == original.payeeAccount()
              && returned.payeeAccount() == original.payerAccount()
              && total <= original.amount(),
          row,
          "returns more than its original paid");
    }
  }

  /** The runner returns only settled payments, between open accounts without limits. */
  private void checkFailedReturn(int row, int originalRow) {
    long total =
        returnedAmountByRow.getOrDefault(originalRow, 0L) + ledger.getTransfer(row).amount();
    boolean hasCause =
        switch (ledger.getResult(row)) {
          case RETURN_EXCEEDS_ORIGINAL -> total > ledger.getTransfer(originalRow).amount();
          case RETURN_CONFLICT -> rowsWithReturn.get(originalRow);
          case INSUFFICIENT_FUNDS -> true; // BalanceCheck has the funds.
          default -> false;
        };
    require(hasCause, row, "fails a valid return");
  }

  private boolean require(boolean condition, int row, String problem) {
    if (!condition) {
      violations.addViolation(Promise.P7, "position=%d %s", row, problem);
    }
    return condition;
  }
}
