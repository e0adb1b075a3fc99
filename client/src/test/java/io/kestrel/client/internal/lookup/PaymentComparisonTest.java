package io.kestrel.client.internal.lookup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Transfer;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PaymentComparisonTest {
  private static final String HASH = "0123456789abcdef0123456789abcdef";
  private static final String TAG = "file:0123456789ab:0123456789ab";

  @ParameterizedTest
  @CsvSource({
    "INV-1, INV-1, true",
    "INV-1, INV-2, false",
    "INV-1, '', false",
    TAG + ", '', true",
    HASH + "/" + TAG + ", INV-1, true",
    HASH + ", '', true",
    HASH + ", fedcba9876543210fedcba9876543210, false"
  })
  void comparesOnlyStatedReferences(String left, String right, boolean expected) {
    Transfer recorded = createTransfer(left);
    Transfer stated = createTransfer(right);

    assertThat(PaymentComparison.hasEqualContent(stated, recorded, true)).isEqualTo(expected);
    assertThat(PaymentComparison.hasEqualContent(recorded, stated, true))
        .isEqualTo(left.equals(right));
    assertComparison(recorded, stated, left.equals(right));
  }

  @Test
  void fileRowWithoutAReferenceEqualsAnyReference() {
    UUID fileHash = new UUID(0, 2);

    assertComparison(createTransfer("").withFileHash(fileHash), createTransfer("INV-1"), true);
    assertComparison(
        createTransfer("INV-2").withFileHash(fileHash), createTransfer("INV-1"), false);
  }

  @Test
  void comparesDetailsOnlyIfBothSidesHaveThem() {
    Transfer plain = createTransfer("");
    Hash otherHash = Hash.compute(Domain.TRANSFER, new byte[1], 0, 1);

    assertComparison(plain.withDetailsHash(Hash.ZERO), plain, true);
    assertComparison(plain.withDetailsHash(Hash.ZERO), plain.withDetailsHash(Hash.ZERO), true);
    assertComparison(plain.withDetailsHash(Hash.ZERO), plain.withDetailsHash(otherHash), false);
  }

  @Test
  void comparesActionsWithoutTheFieldsThatARetryChanges() {
    Transfer payment = createTransfer("");
    Transfer reservation = payment.withAction(new Action.Reservation(1));
    Transfer returned = payment.withAction(new Action.Return(7, 10, 0, 0));

    assertComparison(reservation, payment, false);
    assertComparison(reservation, payment.withAction(new Action.Reservation(2)), true);
    assertComparison(returned, payment.withAction(new Action.Return(7, 10, 1, 5)), true);
    assertComparison(returned, payment.withAction(new Action.Return(8, 10, 0, 0)), false);
  }

  private static void assertComparison(Transfer first, Transfer second, boolean expected) {
    assertThat(PaymentComparison.hasEqualContent(first, second, false)).isEqualTo(expected);
    assertThat(PaymentComparison.hasEqualContent(second, first, false)).isEqualTo(expected);
  }

  private static Transfer createTransfer(String reference) {
    return new Transfer(new UUID(0, 1), 1, 2, 5, "EUR", reference.getBytes(US_ASCII));
  }
}
