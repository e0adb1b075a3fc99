package io.kestrel.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.testkit.history.LedgerTable;
import io.kestrel.testkit.history.TransferFields;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SettlementCheckTest {
  private final LedgerTable ledger = new LedgerTable(8);

  @Test
  void detectsASecondEndOfAReservation() {
    addEntry(TransferKind.RESERVATION, ResultCode.RESERVED, 1, 100);
    addEntry(TransferKind.EXPIRY, ResultCode.EXPIRED, 1, 100);
    addEntry(TransferKind.COMMIT, ResultCode.OK, 1, 100);
    assertViolation("position=2 ends a reservation that is not open");
  }

  @Test
  void detectsAPartialGroup() {
    addEntry(TransferKind.GROUP, ResultCode.GROUP_SETTLED, 1, 100);
    addEntry(TransferKind.LEG, ResultCode.OK, 1, 100);
    addEntry(TransferKind.LEG, ResultCode.GROUP_FAILED, 2, 50);
    assertViolation("position=2 settles a group in part");
  }

  @Test
  void detectsReturnsAboveTheOriginal() {
    addEntry(TransferKind.PAYMENT, ResultCode.OK, 1, 100);
    addEntry(TransferKind.RETURN, ResultCode.OK, 2, 60);
    addEntry(TransferKind.RETURN, ResultCode.OK, 2, 60);
    assertViolation("position=2 returns more than its original paid");
  }

  @ParameterizedTest
  @EnumSource(names = {"RETURN_EXCEEDS_ORIGINAL", "RETURN_CONFLICT", "INVALID_AMOUNT"})
  void detectsAValidReturnThatFails(ResultCode result) {
    addEntry(TransferKind.PAYMENT, ResultCode.OK, 1, 100);
    addEntry(TransferKind.RETURN, result, 2, 60);
    assertViolation("position=1 fails a valid return");
  }

  /** Adds an entry between the accounts 1 and 2, whose related position is 0. */
  private void addEntry(TransferKind kind, ResultCode result, long payer, long amount) {
    int row = ledger.getRowCount();
    ledger.addTransfer(
        row, 0, 0, result, new TransferFields(1, 0, row, payer, 3 - payer, amount, 0, 0, kind));
  }

  private void assertViolation(String expectedDetail) {
    ViolationList violations = new ViolationList();
    new SettlementCheck(ledger, violations).checkEntries();
    assertThat(violations.toList()).extracting(Violation::detail).containsExactly(expectedDetail);
  }
}
