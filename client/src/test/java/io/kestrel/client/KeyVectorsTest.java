package io.kestrel.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.transfer.PaymentContent;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.UetrLinks;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** The TypeScript client's tests read the same vectors. */
class KeyVectorsTest {
  @ParameterizedTest
  @CsvFileSource(files = "../docs/key-vectors.txt", delimiter = ' ')
  void derivesTheExpectedKey(String derivation, String input, String expected) {
    String[] fields = input.split(",", -1);
    Object actual =
        switch (derivation) {
          case "uuid" -> findUnreservedUuid(input);
          case "first_release_key" -> PaymentKeys.findFirstReleaseKey(UUID.fromString(input));
          case "link" ->
              UetrLinks.deriveLinkId(UUID.fromString(fields[0]), Integer.parseInt(fields[1]));
          case "correction" -> UetrLinks.deriveCorrectionId(UUID.fromString(input));
          case "content_digest" -> computeDigest(fields);
          case "id" -> PaymentKeys.findId(input);
          case "tx_id" -> PaymentKeys.deriveFromTransactionId(input);
          default -> throw new AssertionError("derivation=" + derivation + " is unknown");
        };

    assertThat(Objects.toString(actual, "none")).isEqualTo(expected);
  }

  private static UUID findUnreservedUuid(String text) {
    try {
      return PaymentKeys.findUuid(text);
    } catch (IllegalArgumentException reserved) {
      return null;
    }
  }

  private static String computeDigest(String[] fields) {
    Transfer payment =
        new Transfer(
                new UUID(0, 1),
                Long.parseLong(fields[0]),
                Long.parseLong(fields[1]),
                Long.parseLong(fields[2]),
                fields[3],
                fields[4].getBytes(US_ASCII))
            .withAlternateId(new UUID(0, 2))
            .withDetailsHash(
                fields[5].isEmpty() ? null : Hash.fromBytes(HexFormat.of().parseHex(fields[5])));
    return HexFormat.of()
        .formatHex(PaymentContent.createCancellation(payment).detailsHash().toBytes());
  }
}
