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
import org.junit.jupiter.params.provider.ValueSource;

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
                new byte[0]),
            new Transfer(
                UUID.fromString("a650f9b8-1cd0-bced-ad93-8cc385f67dbb"),
                1,
                11,
                12_50,
                "EUR",
                new byte[0]));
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
        ">12.50|>12,50|line 32: CdtTrfTxInf/IntrBkSttlmAmt violates the schema",
        ">12.50|>12.505|line 27: amount=\"12.505\"",
        ">12.50|>1E999999999|1E999999999' is not a valid value for 'decimal'",
        "Dt>2025|Dt>2925|no future date",
        "Dt>2025-01-07|Dt>07.01.2925|07.01.2925",
        "<TxId>TX-20250107-0002</TxId>|''|UETR is missing",
        "<TxId>TX-20250107-0002</TxId>|<UETR>3f2b8c1e-5d4a-4b6f-9a7c-0e1d2c3b4a59</UETR>|the ID is"
            + " that of line 12",
        "<Othr><Id>11</Id></Othr>|<IBAN>DE001</IBAN>|CdtrAgtAcct/Id/Othr/Id is missing",
        "<ChrgBr>|<IntrBkSttlmAmt Ccy=\"EUR\">1</IntrBkSttlmAmt><ChrgBr>|IntrBkSttlmAmt violates",
        "UETR>|Uetr>|Uetr",
        "CLRG|COVE|line 4: SttlmInf/SttlmMtd=\"COVE\"",
        "CLRG|INGA|SttlmMtd=\"INGA\"",
        "CLRG|cove|SttlmMtd",
        "<SttlmMtd>|<SttlmMtd>COVE</SttlmMtd><SttlmMtd>|SttlmMtd violates",
        "Dt>2025-01-07|Dt>2025-01-08|line 4: IntrBkSttlmDt=\"2025-01-08\"",
        "EUR\">262|USD\">262|line 4: TtlIntrBkSttlmAmt/@Ccy=\"USD\"",
        "-4b6f-|-1b6f-|UUIDv4",
        "-9a7c-|-1a7c-|UUIDv4",
        "</GrpHdr>|</GrpHdr><GrpHdr/>|GrpHdr violates",
        "Dt>2025-01-07|Dt>2024-02-30|2024-02-30' is not a valid value for 'date'",
        ">12.50|>125E-1|125E-1' is not a valid value for 'decimal'",
        "<ChrgBr>SLEV</ChrgBr>|''|ChrgBr",
        "<Othr><Id>11|<IBAN>DE001</IBAN><Othr><Id>11|CdtrAgtAcct/Id/Othr violates",
        "AAAADEF0|AAAA|BICFI violates",
        "version=\"1.0\"|version=\"1.1\"|XML version=1.1",
        "MSG-0001|' '|MsgId is missing",
        "</Document>|''|invalid XML"
      })
  void namesTheCauseOfInvalidMessage(String original, String replacement, String expectedText) {
    assertError(sample.replace(original, replacement), expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          <ChrgBr> | <SttlmTmReq><FrTm>22:00:01</FrTm></SttlmTmReq> | from 2025-01-08T01:00:01Z on
          <ChrgBr> | <SttlmTmReq><FrTm>21:00:00-05:00</FrTm></SttlmTmReq> | from 2025-01-08T02:00:00Z on
          <ChrgBr> | <SttlmTmReq><FrTm>24:00:00</FrTm></SttlmTmReq> | from 2025-01-08T03:00:00Z on
          <ChrgBr> | <SttlmTmReq><RjctTm>23:00:00</RjctTm></SttlmTmReq> | RjctTm="23:00:00", expected no deadline
          <ChrgBr> | <SttlmTmReq><TillTm>09:00:00Z</TillTm></SttlmTmReq> | TillTm="09:00:00Z"
          <ChrgBr> | <SttlmTmReq><CLSTm>09:00:00Z</CLSTm></SttlmTmReq> | CLSTm="09:00:00Z"
          <ChrgBr> | <SttlmTmIndctn><CdtDtTm>2025-01-07T09:00:00Z</CdtDtTm></SttlmTmIndctn> | already occurred
          <Dbtr> | <IntrmyAgt1><FinInstnId/></IntrmyAgt1> | CdtTrfTxInf has IntrmyAgt1
          </CdtrAgtAcct> | <Ccy>USD</Ccy> | CdtrAgtAcct/Ccy="USD"
          </SttlmInf> | <InstdRmbrsmntAgt><FinInstnId/></InstdRmbrsmntAgt> | SttlmInf has InstdRmbrsmntAgt
          </SttlmInf> | <SttlmAcct><Id><Othr><Id>7</Id></Othr></Id></SttlmAcct> | SttlmAcct/Id/Othr/Id="7"
          </AppHdr> | <CpyDplct>COPY</CpyDplct> | only for information
          </AppHdr> | <CpyDplct>DUPL</CpyDplct> | only for information
          </Envelope> | <Hdr><CpyDplct>CODU</CpyDplct></Hdr> | only for information
          </AppHdr> | <BizPrcgDt>2025-01-08T01:00:01Z</BizPrcgDt> | no future time
          </AppHdr> | <MsgDefIdr>camt.056.001.08</MsgDefIdr> | MsgDefIdr="camt.056.001.08"
          </Envelope> | <CdtTrfTxInf/> | expected one message
          </Envelope> | <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"/> | expected one message
          </Envelope> | <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10"/> | expected one message
          """)
  void rejectsTermThatTheLedgerCannotHonour(String nextTag, String element, String expectedText) {
    assertError(insertElement(nextTag, element), expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          <ChrgBr> | <SttlmPrty>URGT</SttlmPrty><SttlmTmReq><FrTm>22:00:00</FrTm></SttlmTmReq>
          <ChrgBr> | <SttlmTmReq><FrTm>23:59:00Z</FrTm></SttlmTmReq>
          </DbtrAgtAcct> | <Ccy>EUR</Ccy>
          </SttlmInf> | <SttlmAcct><Id><Othr><Id>001</Id></Othr></Id></SttlmAcct>
          </AppHdr> | <MsgDefIdr>pacs.008.001.08</MsgDefIdr><BizPrcgDt>2025-01-07T22:00:00</BizPrcgDt>
          </AppHdr> | <PssblDplct>true</PssblDplct>
          </AppHdr> | <Rltd><MsgDefIdr>pacs.028.001.03</MsgDefIdr><CpyDplct>COPY</CpyDplct></Rltd>
          <AppHdr> | <Document xmlns="urn:example"/>
          </Envelope> | <Document xmlns="urn:example"/>
          </FIToFICstmrCdtTrf> | <SplmtryData><Envlp><Document xmlns="urn:example"><CdtTrfTxInf/><CpyDplct/></Document></Envlp></SplmtryData>
          </CdtTrfTxInf> | <SplmtryData><Envlp><GrpHdr><Amt Ccy="EUR">none</Amt></GrpHdr></Envlp></SplmtryData>
          """)
  void acceptsElementThatDoesNotChangeTheSettlement(String nextTag, String element)
      throws IOException {
    assertThat(readTransfers(insertElement(nextTag, element))).isEqualTo(readTransfers(sample));
  }

  @ParameterizedTest
  @ValueSource(strings = {"12.5", "+12.500", " 012.50\n"})
  void readsEverySpellingOfAnAmount(String amount) throws IOException {
    assertThat(readTransfers(sample.replace(">12.50", ">" + amount)))
        .isEqualTo(readTransfers(sample));
  }

  @Test
  void comparesDecimalsInDetailsByValue() throws IOException {
    String message =
        insertElement(
            "</RmtInf>", "<Strd><RfrdDocAmt><RmtdAmt Ccy='EUR'>%1$s</RmtdAmt></RfrdDocAmt></Strd>");

    assertThat(readFirstTag(message.formatted("100.50")))
        .isEqualTo(readFirstTag(message.formatted("100.5")))
        .isEqualTo(readFirstTag(message.formatted("+0100.500")))
        .isNotEqualTo(readFirstTag(message.formatted("100.05")));
  }

  @Test
  void readsAnyNumberOfEscapedCharacters() throws IOException {
    String notes = ("<Note>" + "&amp;".repeat(1_000) + "</Note>").repeat(101);

    assertThat(readTransfers(insertElement("<AppHdr>", notes))).hasSize(2);
  }

  @Test
  void countsLengthInCodePoints() throws IOException {
    String character = Character.toString(0x20BB7);

    assertThat(readTransfers(sample.replace("INVOICE-4711", character.repeat(35)))).hasSize(2);
    assertError(sample.replace("INVOICE-4711", character.repeat(36)), "Max35Text");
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

  /** Returns the sample in an envelope, with {@code element} before each {@code nextTag}. */
  private String insertElement(String nextTag, String element) {
    String document = sample.substring(sample.indexOf("<Document"));
    return ("<Envelope><AppHdr></AppHdr>" + document + "</Envelope>")
        .replace(nextTag, element + nextTag);
  }

  private static FileTag readFirstTag(String text) throws IOException {
    try (InstructionSpool spool = new InstructionSpool()) {
      readMessage(text, spool);
      spool.startReading();
      return FileTag.createForRow(spool.readInstruction(), 0);
    }
  }

  static ResultWriter.Factory readMessage(String text, InstructionSpool spool) throws IOException {
    return new MessageReader(
            new RecordLimitInputStream(new ByteArrayInputStream(text.getBytes(UTF_8))),
            spool,
            CLOCK)
        .readMessage();
  }

  private static void assertError(String text, String expectedText) {
    assertThatThrownBy(() -> readTransfers(text))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(expectedText);
  }

  private static List<Transfer> readTransfers(String text) throws IOException {
    try (InstructionSpool spool = new InstructionSpool()) {
      readMessage(text, spool);
      if (!spool.listDeferredErrors().isEmpty()) {
        throw new InputException(spool.listDeferredErrors().getFirst().formatText());
      }
      return Spools.readTransfers(spool);
    }
  }
}
