package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.fixture.ByteMutator;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransferParserTest {
  private static final String SAMPLE =
"""
{"transfer_id": "3f2b8c1e-5d4a-4b6f-9a7c-0e1d2c3b4a59", "payer_account": 1, "payee_account": 2,
 "amount": "12.50", "currency": "EUR", "reference": "invoice-7",
 "tx_id": "TX-7", "alternate_id": null, "details_hash": null}
""";

  @Test
  void takesLargeAccountNumberOnlyAsString() {
    assertThat(parseText(SAMPLE.replace(": 2,", ": \"370400440532013042\",")).payeeAccount())
        .isEqualTo(370400440532013042L);
    assertThatThrownBy(() -> parseText(SAMPLE.replace(": 2,", ": 370400440532013060,")))
        .hasMessageContaining(
            "payee_account=370400440532013060, expected an account number as a string");
  }

  @Test
  void rejectsReferenceThatUtf8CannotEncode() {
    assertThatThrownBy(() -> parseText(SAMPLE.replace("invoice", "\\ud83d")))
        .hasMessageContaining("unpaired surrogate");
  }

  private static Transfer parseText(String text) {
    return TransferParser.parseTransfer(text.getBytes(StandardCharsets.UTF_8)).transfer();
  }

  @Test
  void refusesMutatedInputOnlyWithHttpError() {
    assertThat(parseText(SAMPLE).amount()).isEqualTo(1250);
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 5_000; count++) {
      String text = ByteMutator.mutateText(SAMPLE, random);
      Throwable failure =
          catchThrowable(() -> TransferParser.parseTransfer(text.getBytes(StandardCharsets.UTF_8)));
      if (failure != null) {
        assertThat(failure).as(text).isInstanceOf(HttpError.class);
      }
    }
  }

  @Test
  void stopsParsingABodyWithMoreTokensThanAFullBatch() {
    byte[] body = ("[" + "[[]],".repeat(400_000) + "0]").getBytes(StandardCharsets.UTF_8);
    assertThatThrownBy(() -> TransferParser.parseBatch(body))
        .isInstanceOf(HttpError.class)
        .hasMessageContainingAll("Token count", "at most 4096 transfers");
  }

  @Test
  void parsesAFullBatchWithEveryKey() {
    String body =
        IntStream.range(0, TransferParser.MAX_BATCH_COUNT)
            .mapToObj(index -> SAMPLE.replace("3f2b8c1e", "%08x".formatted(index)))
            .collect(Collectors.joining(",", "{\"transfers\": [", "]}"));
    assertThat(TransferParser.parseBatch(body.getBytes(StandardCharsets.UTF_8)))
        .hasSize(TransferParser.MAX_BATCH_COUNT);
  }

  @Test
  void rejectsALongKeyBeforeTheParserCachesIt() {
    assertThatThrownBy(() -> parseText(SAMPLE.replace("reference", "k".repeat(40_000))))
        .isInstanceOf(HttpError.class)
        .hasMessageContaining("Name length");
  }
}
