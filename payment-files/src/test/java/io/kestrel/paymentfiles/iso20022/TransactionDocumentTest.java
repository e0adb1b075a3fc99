package io.kestrel.paymentfiles.iso20022;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xml.sax.SAXException;

class TransactionDocumentTest {
  private static final String ORIGINAL_NAME = "<OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId>";

  @Test
  void answerOmitsTheOnlyGroupIfItNamesAnother() throws IOException, SAXException {
    List<String> prefixes =
        listPrefixes(
            """
            <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>
            <GrpHdr><MsgId>1</MsgId><CreDtTm>2025-01-07T09:30:00Z</CreDtTm></GrpHdr>
            <OrgnlGrpInfAndSts><OrgnlMsgId>FIRST</OrgnlMsgId>%s<GrpSts>RJCT</GrpSts>
            <StsRsnInf><AddtlInf>Okafor</AddtlInf></StsRsnInf></OrgnlGrpInfAndSts>
            <TxInfAndSts>%s</TxInfAndSts><TxInfAndSts>%s</TxInfAndSts><TxInfAndSts/>
            </FIToFIPmtStsRpt></Document>
            """
                .formatted(ORIGINAL_NAME, formatGroup("FIRST"), formatGroup("SECOND")));

    assertThat(prefixes.get(0)).contains("Okafor");
    assertThat(prefixes.get(1)).doesNotContain("Okafor", "FIRST").contains("<GrpSts>RJCT<");
    assertThat(prefixes.get(2)).isEqualTo(prefixes.get(0));
  }

  @Test
  void returnOmitsTheGroupIfItNamesAnother() throws IOException, SAXException {
    String amount = "<RtrdIntrBkSttlmAmt Ccy=\"EUR\">1.00</RtrdIntrBkSttlmAmt>";
    List<String> prefixes =
        listPrefixes(
            """
            <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10"><PmtRtr>
            <GrpHdr><MsgId>1</MsgId><CreDtTm>2025-01-07T09:30:00Z</CreDtTm><NbOfTxs>2</NbOfTxs>
            <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
            <OrgnlGrpInf><OrgnlMsgId>FIRST</OrgnlMsgId>%s
            <RtrRsnInf><AddtlInf>Okafor</AddtlInf></RtrRsnInf></OrgnlGrpInf>
            <TxInf>%s</TxInf><TxInf>%s</TxInf></PmtRtr></Document>
            """
                .formatted(
                    ORIGINAL_NAME, formatGroup("FIRST") + amount, formatGroup("SECOND") + amount));

    assertThat(prefixes.get(0)).contains("Okafor");
    assertThat(prefixes.get(1)).doesNotContain("Okafor", "FIRST");
  }

  private static String formatGroup(String messageId) {
    return "<OrgnlGrpInf><OrgnlMsgId>%s</OrgnlMsgId>%s</OrgnlGrpInf>"
        .formatted(messageId, ORIGINAL_NAME);
  }

  private static List<String> listPrefixes(String xml) throws IOException, SAXException {
    List<String> prefixes = new ArrayList<>();
    List<TransactionDocument> documents = new ArrayList<>();
    MessageParser.Listener listener =
        new MessageParser.Listener() {
          @Override
          public void startMessage(MessageType type) {
            documents.add(new TransactionDocument(type));
          }

          @Override
          public void acceptHeaderField(MessageElement field) {}

          @Override
          public void acceptGroupRecord(MessageElement record) {
            documents.getFirst().addGroupRecord(record);
          }

          @Override
          public void acceptTransaction(MessageElement transaction) {
            prefixes.add(documents.getFirst().getPrefix(transaction));
          }

          @Override
          public void reportViolation(int line, String message) {
            throw new AssertionError("line=%d: %s".formatted(line, message));
          }
        };
    new MessageParser(() -> {}, listener).parseInput(new ByteArrayInputStream(xml.getBytes(UTF_8)));
    return prefixes;
  }
}
