package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.kestrel.client.internal.lookup.FormerKeys;
import io.kestrel.protocol.transfer.Transfer;
import java.util.Locale;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected keys come from {@code sha256sum}. */
class PaymentKeysTest {
  private static final UUID NAME_KEY = UUID.fromString("c77a65a1-65a2-7e6c-3d13-e3ef62c9057b");
  private static final UUID TRANSACTION_KEY =
      UUID.fromString("d2449de9-544d-7ae7-e6a1-ad2391c7ff1e");

  @Test
  void derivesTheKeysOfEarlierReleases() {
    assertThat(PaymentKeys.parseId("PAY-0001"))
        .isEqualTo(new PaymentKeys(NAME_KEY, TRANSACTION_KEY, true));
    assertThat(PaymentKeys.findId("pay-0001")).isEqualTo(NAME_KEY);
    assertThat(PaymentKeys.findId("007")).hasToString("21506491-33db-269e-17a9-6053eeab8f0c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ac9e6679-7425-40de-944b-e07fc1f90ae7", "7c9e6679-7425-40de-944b-e07fc1f90ae7"})
  void givesEverySpellingOfUuidOneId(String text) {
    assertThat(PaymentKeys.parseId(text).toList()).containsExactly(UUID.fromString(text));
    assertThat(PaymentKeys.parseId(text.replace("-", "").toUpperCase(Locale.ROOT)).id())
        .hasToString(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ac9e6679742540de944be07fc1f90ae7", "7C9E6679742540DE944BE07FC1F90AE7"})
  void recordsTheTxIdKeyOfUuidWithoutHyphens(String text) {
    assertThat(PaymentKeys.parseId(text))
        .isEqualTo(
            new PaymentKeys(
                PaymentKeys.findUuid(text), PaymentKeys.deriveFromTransactionId(text), true));
  }

  @Test
  void looksUpTheNameKeyOfUuidWithoutHyphens() {
    PaymentKeys keys = PaymentKeys.parseId("ac9e6679742540de944be07fc1f90ae7");
    Transfer transfer =
        Transfer.createCancellation(keys.id(), keys.alternateId())
            .withDerivedId(keys.hasDerivedId());

    assertThat(FormerKeys.create(transfer, null).nameKey())
        .hasToString("74bfb557-6000-a0e4-e4e4-4c98a35a0512");
  }

  @Test
  void keysTransactionOnItsUetrAndTxId() {
    UUID uetr = UUID.randomUUID();
    assertThat(PaymentKeys.createForTransaction(uetr, "PAY-0001").toList())
        .containsExactly(uetr, TRANSACTION_KEY);
    assertThat(PaymentKeys.createForTransaction(null, "PAY-0001").toList())
        .containsExactly(TRANSACTION_KEY);
    assertThat(PaymentKeys.listKeys("2027 #1"))
        .containsExactly(PaymentKeys.deriveFromTransactionId("2027 #1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "1-2-3-4-5",
        "1234567890123456",
        "00000000000000000000000000000007",
        "ff554554-524c-4b0f-9a41-5fe74b795b8e"
      })
  void rejectsTextWithoutExactlyOneReading(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> PaymentKeys.parseId(text));
  }
}
