package io.kestrel.testkit.simulator;

import static io.kestrel.protocol.entry.ResultCode.OK;

import io.kestrel.client.Outcome;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.Transfer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A bank cancels an unpaid payment that has its own UETR, and the TxId of a settled one. */
final class ConflictingCancellationTest extends PaymentScenario {
  private Outcome outcome;

  ConflictingCancellationTest() {
    super(Rules.LATEST);
  }

  @BeforeEach
  void cancelPaymentWithReusedTxId() {
    assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);
    simulation.getBanks().recordSigned(Transfer.createCancellation(UETR, TX_ID));
    assertConflict(await(bank.cancelTransfer(createPayment(UETR, 11, "").withAlternateId(TX_ID))));
    outcome = findOutcome(UETR);
  }

  @Test
  @ExpectedToFail(
      value = "A cancellation stores no content that a look-up could compare.",
      withExceptions = AssertionError.class)
  void lookupOfTheUetrReportsTheConflict() {
    assertConflict(outcome);
  }
}
