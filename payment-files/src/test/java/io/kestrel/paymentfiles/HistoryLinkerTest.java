package io.kestrel.paymentfiles;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.paymentfiles.migration.HistoryLinker;
import io.kestrel.protocol.transfer.Transfer;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The resends are single transfers, which consult no history themselves. */
class HistoryLinkerTest extends FileScenario {
  private static final UUID TX_ID = PaymentKeys.deriveFromTransactionId("TX-1");

  @Test
  void hexadecimalIdOfTheFourthReleaseIsNotPaidAgainAsATxId() {
    String digits = "ab".repeat(16);
    UUID uuid = PaymentKeys.findUuid(digits);
    PaymentKeys keys = new PaymentKeys(uuid, PaymentKeys.findFirstReleaseKey(uuid));
    submitPayment(keys.id(), keys.alternateId());

    linkHistory();

    for (String text : List.of(digits, digits.toUpperCase(Locale.ROOT))) {
      assertThat(submitPayment(PaymentKeys.deriveFromTransactionId(text), null))
          .isInstanceOf(Outcome.Saved.class);
    }
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @Test
  void claimedUetrExcludesAnother() {
    recordSecondReleaseTransaction("TX-1", null, "rent");
    nextClient.submitLegacyTransfer(LegacyRun.createClaim(UETR, "alias/" + TX_ID));

    linkHistory();

    assertThat(submitPayment(OTHER_UETR, TX_ID)).isInstanceOf(Outcome.Conflict.class);
    assertThat(submitPayment(UETR, TX_ID)).isInstanceOf(Outcome.Saved.class);
    assertThat(submitTransaction("TX-1", UETR, "rent")).endsWith("already_settled");
  }

  @Test
  void claimOfAnUnpaidTargetIsNotCancelled() {
    nextClient.submitLegacyTransfer(LegacyRun.createClaim(UETR, "alias/" + TX_ID));

    linkHistory();

    assertThat(nextClient.findEntries(List.of(TX_ID))).isEmpty();
  }

  private Outcome submitPayment(UUID id, UUID alternateId) {
    return nextClient
        .submit(new Transfer(id, 1, 3, 5_00, "EUR", new byte[0]).withAlternateId(alternateId))
        .join();
  }

  private void linkHistory() {
    long ledgerSize = nextClient.readStatus().ledgerSize();
    ledger.readFeed(
        0, ledgerSize, new HistoryLinker(nextClient::findEntries, nextClient::submit)::linkEntries);
  }
}
