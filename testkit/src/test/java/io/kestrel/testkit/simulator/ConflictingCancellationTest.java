package io.kestrel.testkit.simulator;

import static io.kestrel.protocol.entry.ResultCode.OK;

import io.kestrel.client.Outcome;
import io.kestrel.protocol.genesis.Rules;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bank cancels an unpaid payment that has its own UETR, and the TxId of a settled one. */
final class ConflictingCancellationTest extends PaymentScenario {
  private Outcome outcome;

  ConflictingCancellationTest() {
    super(Rules.LATEST);
  }

  @BeforeEach
  void cancelPaymentWithReusedTxId() {
    assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);
    assertConflict(cancelPayment(createPayment(UETR, 11, "").withAlternateId(TX_ID)));
    outcome = findOutcome(UETR);
  }

  @Test
  void lookupOfTheUetrReportsTheConflict() {
    assertConflict(outcome);
  }

  @Test
  void cancellationByTheSameKeysReportsTheConflict() {
    assertConflict(cancelKeys(UETR, TX_ID));
  }

  @Test
  void cancelledUetrExcludesNoTrueResend() {
    assertSaved(submitTransfer(createPayment(OTHER_UETR, TX_ID)), OK);
    assertSaved(findOutcome(OTHER_UETR), OK);
  }

  @Test
  void cancellationWithThePaymentsContentLinksItsUetr() {
    assertSaved(cancelPayment(createPayment(OTHER_UETR, TX_ID)), OK);
    assertSaved(findOutcome(OTHER_UETR), OK);
  }
}
