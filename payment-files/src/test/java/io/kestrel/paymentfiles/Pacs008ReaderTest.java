package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.support.InputException;
import io.kestrel.testkit.fixture.ByteMutator;
import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Pacs008ReaderTest {
  /** The local date is 2025-01-07. */
  private static final Clock CLOCK =
      Clock.fixed(Instant.parse("2025-01-08T01:00:00Z"), ZoneId.of("America/Sao_Paulo"));

  private final String sample =
      Files.readString(KestrelProcess.CHECKOUT.resolve("examples/payments.xml"));

  Pacs008ReaderTest() throws IOException {}

  /**
   * The expected hashes come from another SHA-256 implementation. A change would make old files pay
   * again.
   */
  @Test
  void putsOnlyAccountsAmountsAndHashesInTransfers() throws IOException {
    assertThat(readTransfers(sample))
        .containsExactly(
            new Transfer(
                UUID.fromString("3f2b8c1e-5d4a-4b6f-9a7c-0e1d2c3b4a59"),
                1,
                3,
                250_00,
                "EUR",
                "e5c787f9d944eef25fa055c89110fa51".getBytes(UTF_8)),
            new Transfer(
                UUID.fromString("a650f9b8-1cd0-bced-ad93-8cc385f67dbb"),
                1,
                11,
                12_50,
                "EUR",
                "8f3efe22f3374a4865082814e1cbdcd2".getBytes(UTF_8)));
  }

  @Test
  void readsTheSameTransfersFromAnotherFormOfTheMessage() throws IOException {
    String document = sample.substring(sample.indexOf("<Document"));
    List<Transfer> expected = readTransfers(sample);

    assertThat(
            readTransfers(
                "\uFEFF" + document.replaceAll(">\\s+<", "><").replace("MSG-0001", "MSG-0002")))
        .isEqualTo(expected);
    assertThat(readTransfers(document.replaceAll("<(/?)", "<$1p:").replace("xmlns", "xmlns:p")))
        .isEqualTo(expected);
    assertThat(
            readTransfers(
                "<Envelope><AppHdr><BizMsgIdr>1</BizMsgIdr></AppHdr>" + document + "</Envelope>"))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "001.08|001.02|pacs.008.001.08",
        "<NbOfTxs>2|<NbOfTxs>3|line 4: NbOfTxs=\"3\"",
        "262.50|262.51|the sum of the amounts, 262.50",
        ">12.50|>12,50|decimal point",
        ">12.50|>12.505|line 27: amount=\"12.505\"",
        ">12.50|>1E999999999|amount=\"1E+999999999\"",
        "Dt>2025|Dt>2925|no future date",
        "Dt>2025-01-07|Dt>07.01.2925|07.01.2925",
        "<TxId>TX-20250107-0002</TxId>|''|UETR is missing",
        "<TxId>TX-20250107-0002</TxId>|<UETR>3f2b8c1e-5d4a-4b6f-9a7c-0e1d2c3b4a59</UETR>|the ID is"
            + " that of line 12",
        "<Othr><Id>11</Id></Othr>|<IBAN>DE00</IBAN>|CdtrAgtAcct/Id/Othr/Id is missing",
        "<ChrgBr>|<IntrBkSttlmAmt Ccy=\"EUR\">1</IntrBkSttlmAmt><ChrgBr>|IntrBkSttlmAmt occurs"
            + " twice",
        "UETR>|Uetr>|Uetr",
        "CLRG|COVE|line 4: SttlmInf/SttlmMtd=\"COVE\"",
        "CLRG|INGA|SttlmMtd=\"INGA\"",
        "CLRG|cove|SttlmMtd",
        "<SttlmMtd>|<SttlmMtd>COVE</SttlmMtd><SttlmMtd>|SttlmMtd occurs twice",
        "Dt>2025-01-07|Dt>2025-01-08|line 4: IntrBkSttlmDt=\"2025-01-08\"",
        "EUR\">262|USD\">262|line 4: TtlIntrBkSttlmAmt/@Ccy=\"USD\"",
        "-4b6f-|-1b6f-|a version 4 UUID",
        "-9a7c-|-1a7c-|a version 4 UUID",
        "</GrpHdr>|</GrpHdr><GrpHdr/>|a second GrpHdr",
        "</Document>|''|invalid XML"
      })
  void namesTheCauseOfInvalidMessage(String original, String replacement, String expectedText) {
    assertError(sample.replace(original, replacement), expectedText);
  }

  @Test
  void rejectsEntitiesWithoutReadingThem(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("entity.txt"), "MSG-0001");
    for (String definition : List.of("\"MSG-0001\"", "SYSTEM \"" + file.toUri() + "\"")) {
      assertError(
          sample
              .replace("MSG-0001", "&id;")
              .replace(
                  "<Document", "<!DOCTYPE Document [<!ENTITY id " + definition + ">]><Document"),
          "DOCTYPE");
    }
  }

  @Test
  void boundsTheSizeOfOneTransaction() {
    assertError(sample.replace("Rent", "x".repeat(1 << 20)), "has over 262144 bytes");
  }

  @Test
  void refusesMutatedInputOnlyWithInputException() {

    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 1_000; count++) {
      String text = ByteMutator.mutateText(sample, random);
      Throwable failure = catchThrowable(() -> readTransfers(text));
      if (failure != null) {
        assertThat(failure).as(text).isInstanceOf(InputException.class);
      }
    }
  }

  private static void assertError(String text, String expectedText) {
    assertThatThrownBy(() -> readTransfers(text))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(expectedText);
  }

  private static List<Transfer> readTransfers(String text) throws IOException {
    try (InstructionSpool spool = new InstructionSpool()) {
      new Pacs008Reader(
              new RecordLimitInputStream(new ByteArrayInputStream(text.getBytes(UTF_8))),
              spool,
              CLOCK)
          .readInstructions();
      return Spools.readTransfers(spool);
    }
  }
}
