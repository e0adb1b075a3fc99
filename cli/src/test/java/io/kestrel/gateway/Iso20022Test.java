package io.kestrel.gateway;

import static io.kestrel.gateway.IsoMessages.createMessage;
import static io.kestrel.gateway.IsoMessages.listValues;
import static io.kestrel.gateway.IsoMessages.validateDocument;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.BankNetwork;
import io.kestrel.cli.CommandResult;
import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.RegionConnection;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.gateway.GatewayProcess.Reply;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.server.local.Polling;
import io.kestrel.support.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Bank 1 pays bank 2, in another region, with ISO 20022 messages through gateways and files. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class Iso20022Test {
  private Path directory;
  private BankNetwork network;
  private GatewayProcess payer;
  private GatewayProcess payee;

  @BeforeAll
  void startNetwork(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    network =
        new BankNetwork(
            directory, List.of("frankfurt", "sydney", "frankfurt", "frankfurt", "frankfurt"));
    network.executeCommand(
        IntStream.rangeClosed(1, 4)
            .mapToObj(
                bankId ->
                    new RegistryOperation.OpenAccounts(
                        bankId, 100L * bankId + 1, 1, "USD", 10_000_000_00))
            .toList());
    network.executeCommand(
        List.of(
            new RegistryOperation.OpenAccounts(4, 402, 1, "EUR", 0),
            createEntry(1, "AAAADEF0 USABA:011104238", 100L, 101L),
            createEntry(2, "FFFFAUS0 usaba:021040078", 200L, 201L),
            createEntry(3, "CCCCDEF0 USABA:021307481", 300L, 301L)));
    payer = new GatewayProcess(network.getProfileFile(1));
    payee = new GatewayProcess(network.getProfileFile(2));
    payer.waitUntilReady();
    payee.waitUntilReady();
  }

  @AfterAll
  void stopNetwork() {
    payer.close();
    payee.close();
    network.close();
  }

  @Test
  void paysOnceInEveryVersionAndInterface() throws IOException {
    UUID id = UUID.randomUUID();
    String message = createMessage("pacs008", id);
    List<String> position = listValues(assertPost(payer, "", message, 200, "ACSC"), "ClrSysRef");

    for (String version : List.of("09", "10", "11", "12", "13")) {
      String resend =
          "<Envelope><AppHdr xmlns='urn:iso:std:iso:20022:tech:xsd:head.001.001.02'><MsgDefIdr>pacs.008.001.08</MsgDefIdr></AppHdr>%s</Envelope>"
              .formatted(message.substring(message.indexOf("<Document")))
              .replace("001.08", "001." + version);
      assertThat(listValues(assertPost(payer, "", resend, 200, "ACSC"), "ClrSysRef"))
          .isEqualTo(position);
    }
    assertThat(listValues(assertFile(1, message, 0, "ACSC"), "ClrSysRef")).isEqualTo(position);
    Reply json =
        payer.sendPost(
            "/v1/transfers",
            "{'transfer_id':'%s','payer_account':100,'payee_account':200,'amount':'10.00','currency':'EUR'}"
                .formatted(id)
                .replace('\'', '"'));
    assertThat(json.status()).isEqualTo(200);
    assertThat(json.text())
        .contains("\"position\":" + position.getFirst() + ",", "\"reference\":\"\"");
    assertPost(payer, "", addPayeeAccount(message, 200), 200, "ACSC");
    assertPost(payer, "", message.replace("Chidi", "Ngozi"), 409, "RJCT AM05");
  }

  @ParameterizedTest
  @CsvSource({
    "FFFFAUS0,ZZZZAUS0,RC01",
    "AAAADEF0,CCCCDEF0,RC01",
    "AAAADEF0,ZZZZDEF0,RC01",
    "FFFFAUS0,AAAADEF0,RC01",
    "EUR,CHF,AM03"
  })
  void refusesUnroutablePaymentWithoutUsingItsIds(
      String original, String replacement, String expectedCode) throws IOException {
    String message = createMessage("pacs008", UUID.randomUUID());

    assertPost(payer, "", message.replace(original, replacement), 400, "RJCT " + expectedCode);
    assertPost(payer, "", message, 200, "ACSC");
  }

  @Test
  void refusesAgentThatDisagreesWithItsAccount() throws IOException {
    UUID id = UUID.randomUUID();
    String message = createMessage("pacs008", id);

    assertPost(payer, "", addPayeeAccount(message, 300), 400, "RJCT RC01");
    assertPost(payer, "", addPayeeAccount(message, 999), 400, "RJCT RC01");
    assertPost(payer, "", addPayeeAccount(message, 200).replace("FFFF", "ZZZZ"), 400, "RJCT RC01");
    assertPost(
        payer,
        "",
        addPayeeAccount(message, 200)
            .replace(
                "<Dbtr>",
                "<InstdAgt><FinInstnId><BICFI>ZZZZDEF0</BICFI></FinInstnId></InstdAgt><Dbtr>"),
        400,
        "RJCT RC01");
    assertFile(1, addPayeeAccount(message, 300), 1, "RJCT RC01");
    assertPost(payer, "", createMessage("pacs028", id), 404, "PDNG NOOR");
  }

  @Test
  void resendKeepsItsOutcomeAfterTheDirectoryChanges() throws IOException {
    network.executeCommand(List.of(createEntry(4, "DDDDDEF0", 400L)));
    String message =
        createMessage("pacs008", UUID.randomUUID())
            .replace(
                "<Dbtr>",
                "<InstdAgt><FinInstnId><BICFI>DDDDDEF0</BICFI></FinInstnId></InstdAgt><Dbtr>");
    assertPost(payer, "", message, 200, "ACSC");
    assertPost(payer, "", message.replace("DDDD", "CCCC"), 409, "RJCT AM05");

    network.executeCommand(List.of(createEntry(4, "DDDDDEF0", 402L)));
    assertFile(1, message, 0, "ACSC");
    network.executeCommand(List.of(createEntry(4, "EEEEDEF0", 402L)));
    assertFile(1, message, 0, "ACSC");
    assertThat(network.runAsBank(4, "account", "balance", 402, "--json").output())
        .contains("\"balance\":\"0.00\"");
  }

  @Test
  void recordsTheAddedUetrOfAResendWhosePayeeIsUnlisted() throws IOException {
    network.executeCommand(List.of(createEntry(4, "HHHHDEF0", 400L)));
    UUID id = UUID.randomUUID();
    String resend =
        addTransactionId(createMessage("pacs008", id), "UNLISTED").replace("FFFFAUS0", "HHHHDEF0");
    assertFile(1, resend.replaceAll("<UETR>.*", ""), 0, "ACSC");
    network.executeCommand(List.of(createEntry(4, "IIIIDEF0", 400L)));

    assertThat(assertFile(1, resend, 1, "ACSC")).contains("by another file");

    assertPost(payer, "", createMessage("pacs028", id), 200, "ACSC");
  }

  @Test
  void resendKeepsItsAnswerAfterTheSettlementAccountChanges() throws IOException {
    network.executeCommand(List.of(createEntry(4, "JJJJDEF0", 400L)));
    String resend =
        addTransactionId(createMessage("pacs008", UUID.randomUUID()), "REROUTED")
            .replace("FFFFAUS0", "JJJJDEF0");
    String unfunded =
        createMessage("pacs008", UUID.randomUUID())
            .replace("FFFFAUS0", "JJJJDEF0")
            .replace("10.00", "9000000000000.00");
    assertFile(1, resend.replaceAll("<UETR>.*", ""), 0, "ACSC");
    assertFile(1, unfunded, 1, "RJCT AM04");
    network.executeCommand(List.of(createEntry(4, "JJJJDEF0", 402L)));

    assertThat(assertFile(1, resend, 1, "ACSC")).contains("by another file");
    assertFile(1, unfunded, 1, "RJCT AM04");
  }

  @Test
  void doesNotReportAPaymentToAnotherAccountAsSettled() throws IOException {
    UUID id = UUID.randomUUID();
    String body =
        "{'transfer_id':'%s','payer_account':100,'payee_account':400,'amount':'10.00','currency':'EUR'}"
            .formatted(id);
    assertThat(payer.sendPost("/v1/transfers", body.replace('\'', '"')).status()).isEqualTo(200);

    assertPost(payer, "", createMessage("pacs008", id).replace("FFFF", "ZZZZ"), 409, "RJCT AM05");
  }

  @Test
  void holdsAResendThatOnlyAnEarlierDirectoryCouldCompare() throws IOException {
    UUID id = UUID.randomUUID();
    String body =
        "{'transfer_id':'%s','payer_account':100,'payee_account':400,'amount':'0.10','currency':'EUR'}"
            .formatted(id);
    assertThat(payer.sendPost("/v1/transfers", body.replace('\'', '"')).status()).isEqualTo(200);
    network.executeCommand(List.of(createEntry(4, "NNNNDEF0", 400L)));

    assertFile(
        1,
        createMessage("pacs008", id).replace("FFFF", "ZZZZ").replace("10.00", "0.10"),
        1,
        "PDNG");
  }

  @Test
  void doesNotReportATransactionWithRejectedDetailsAsSettled() throws IOException {
    UUID id = UUID.randomUUID();
    String message = addTransactionId(createMessage("pacs008", id), "LEADING-ZEROS");
    assertPost(
        payer, "", message.replaceAll("<UETR>.*", "").replace("Invoice 4712", "4712"), 200, "ACSC");
    assertPost(payer, "", message.replace("Invoice 4712", "004712"), 409, "RJCT AM05");

    String report = payer.sendPost("/v1/iso20022", createMessage("pacs028", id)).text();

    assertThat(listValues(report, "TxSts")).as(report).containsExactly("RJCT");
  }

  @Test
  void doesNotReportAResendToANeverListedAgentAsSettled() throws IOException {
    String message = createMessage("pacs008", UUID.randomUUID());
    assertPost(payer, "", message, 200, "ACSC");
    network.executeCommand(List.of(createEntry(4, "PPPPDEF0", 400L)));
    String resend =
        message.replace(
            "<Dbtr>",
            "<InstdAgt><FinInstnId><BICFI>ZZZZDEF0</BICFI></FinInstnId></InstdAgt><Dbtr>");

    String report = payer.sendPost("/v1/iso20022", resend).text();

    assertThat(listValues(report, "TxSts")).as(report).singleElement().isIn("RJCT", "PDNG");
  }

  @Test
  void matchesACreditByIdsThatOnlyResendsAdded() throws IOException {
    String message = createMessage("pacs008", UUID.randomUUID());
    String firstResend = addTransactionId(message, "ORIGINAL");
    String secondResend = addTransactionId(message, "REPLACEMENT");
    assertPost(payer, "", firstResend.replaceAll("<UETR>.*", ""), 200, "ACSC");
    assertPost(payer, "", firstResend, 200, "ACSC");
    assertPost(payer, "", secondResend, 200, "ACSC");

    assertPost(payee, "/match", secondResend, 200, "ACSC");
    assertPost(
        payee,
        "",
        createMessage("pacs004", UUID.fromString(listValues(message, "UETR").getFirst())),
        200,
        "ACSC");
  }

  @Test
  void matchesNoCreditByTheIdsOfAConflict() throws IOException {
    String message = addTransactionId(createMessage("pacs008", UUID.randomUUID()), "CONFLICT");
    assertPost(payer, "", message.replaceAll("<UETR>.*", ""), 200, "ACSC");
    assertPost(payer, "", message.replace("Chidi", "Ngozi"), 409, "RJCT AM05");

    assertPost(payee, "/match", message.replaceAll("<TxId>.*", ""), 404, "PDNG NOOR");
  }

  /** The payment has no expiry, like the entry that release 0.4.0 made for a message with one. */
  @Test
  void resendWithAnExpiryKeepsItsOutcome() throws IOException {
    String message = createMessage("pacs009", UUID.randomUUID()).replace("001.08", "001.12");
    String resend =
        message.replace(
            "</IntrBkSttlmAmt>", "</IntrBkSttlmAmt><XpryDtTm>2025-01-01T00:00:00Z</XpryDtTm>");
    assertPost(payer, "", resend, 400, "FF01");
    assertPost(payer, "", message, 200, "ACSC");

    assertPost(payer, "", resend, 200, "ACSC");
    assertFile(1, resend, 0, "ACSC");
    assertFile(2, resend, 0, "ACSC", "--match");
  }

  /** Returns 0.01 EUR as release 0.4.0 did for a pacs.004 with {@code RtrId} RETURN-1. */
  private void returnWithoutBinding(int payerBankId, UUID key) throws IOException {
    ClientProfile profile = ClientProfile.read(network.getProfileFile(2));
    try (RegionConnection connection = profile.openConnection(ClientSettings.DEFAULT)) {
      BankClient bank = connection.openBank(2, 0, profile.readSigner());
      long position =
          bank.findIncomingPayment(payerBankId, key).join().value().orElseThrow().getPosition();
      UUID id = PaymentKeys.deriveKey("return", payerBankId + "," + key + ",id=RETURN-1");
      assertThat(bank.returnTransfer(id, position, 1, new byte[0]).join())
          .isInstanceOf(Outcome.Saved.class);
    }
  }

  @Test
  void unboundReturnActsOnNoLaterPaymentOfTheBicsNewBank() throws IOException {
    network.executeCommand(List.of(createEntry(4, "QQQQDEF0", 400L)));
    UUID uetr = UUID.randomUUID();
    String payment =
        addTransactionId(createMessage("pacs008", uetr), "LATER").replace("AAAA", "QQQQ");
    assertFile(4, payment, 0, "ACSC");
    returnWithoutBinding(4, uetr);
    network.executeCommand(
        List.of(
            createEntry(4, "RRRRDEF0", 400L),
            createEntry(1, "AAAADEF0 USABA:011104238 QQQQDEF0", 100L, 101L)));
    String orderByUetr =
        createMessage("pacs004", uetr).replace("AAAA", "QQQQ").replace("6.00", "0.01");
    String order = orderByUetr.replaceAll("<OrgnlUETR>.*", "<OrgnlTxId>LATER</OrgnlTxId>");

    assertFile(2, order, 1, "PDNG RC01");

    assertFile(1, payment.replaceAll("<UETR>.*", ""), 0, "ACSC");
    assertFile(2, order, 1, "PDNG RC01");
    assertFile(2, order.replace("RETURN-1", "RETURN-2"), 0, "ACSC");
    assertThat(assertFile(2, orderByUetr, 0, "ACSC")).contains("already_settled");
  }

  @Test
  void returnNamesItsOriginalByAnAccountReportWithOneReasonForAll() throws IOException {
    UUID id = UUID.randomUUID();
    assertPost(payer, "", createMessage("pacs008", id), 200, "ACSC");
    String order =
        createMessage("pacs004", id)
            .replaceAll("(?s)<RtrRsnInf>.*</RtrRsnInf>|<OrgnlGrpInf>.*</OrgnlGrpInf>", "")
            .replace(
                "<TxInf>",
                "<OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>camt.053.001.08</OrgnlMsgNmId><RtrRsnInf><Rsn><Cd>AC01</Cd></Rsn></RtrRsnInf></OrgnlGrpInf><TxInf>");

    String position = listValues(assertPost(payee, "", order, 200, "ACSC"), "ClrSysRef").getFirst();

    assertThat(payee.sendGet("/v1/entries/" + position).text()).contains("\"reference\":\"AC01\"");
  }

  /** The return has the ID that a pacs.004 derives and no binding, as one of release 0.4.0 has. */
  @Test
  void holdsAnUnboundReturnAfterTheBicMoves() throws IOException {
    for (int bankId : List.of(1, 4)) {
      assertThat(
              network
                  .runAsBank(
                      bankId,
                      "transfer",
                      "submit",
                      "--from",
                      100 * bankId,
                      "--to",
                      200,
                      "--amount",
                      "0.10",
                      "--currency",
                      "EUR",
                      "--tx-id",
                      "UNBOUND")
                  .exitCode())
          .isZero();
    }
    returnWithoutBinding(4, PaymentKeys.deriveFromTransactionId("UNBOUND"));
    network.executeCommand(List.of(createEntry(4, "OOOODEF0", 400L)));
    String order =
        createMessage("pacs004", UUID.randomUUID())
            .replaceAll("<OrgnlUETR>.*", "<OrgnlTxId>UNBOUND</OrgnlTxId>")
            .replace("6.00", "0.01");

    assertFile(2, order, 1, "PDNG RC01");
  }

  @Test
  void paysANewlyListedBranchAndNotItsHeadOffice() throws IOException {
    for (String branch : List.of("FFFFAUS0100", "FFFFAUS0101", "FFFFAUS0102")) {
      UUID id = UUID.randomUUID();
      assertPost(payer, "", createMessage("pacs008", UUID.randomUUID()), 200, "ACSC");
      network.executeCommand(List.of(createEntry(4, branch, 400L)));

      assertPost(payer, "", createMessage("pacs008", id).replace("FFFFAUS0", branch), 200, "ACSC");

      assertThat(payer.sendGet("/v1/transfers/" + id).text()).contains("\"payee_account\":400");
    }
  }

  @Test
  void repeatedFollowUpsKeepTheirOriginalsAfterTheBicMoves() throws IOException {
    network.executeCommand(List.of(createEntry(4, "KKKKDEF0", 400L)));
    String payment =
        addTransactionId(createMessage("pacs008", UUID.randomUUID()), "MOVED")
            .replaceAll("<UETR>.*", "");
    assertFile(4, payment.replace("AAAA", "KKKK"), 0, "ACSP", "--reserve-for=1h");
    assertFile(1, payment, 0, "ACSP", "--reserve-for=1h");
    String acceptance =
        createMessage("pacs002", UUID.randomUUID())
            .replaceAll("<OrgnlTxId>.*", "<OrgnlTxId>MOVED</OrgnlTxId>")
            .replace("AAAA", "KKKK");
    String order =
        createMessage("pacs004", UUID.randomUUID())
            .replaceAll("<OrgnlUETR>.*", "<OrgnlTxId>MOVED</OrgnlTxId>")
            .replace("AAAA", "KKKK");
    List<String> commitPosition = listValues(assertFile(2, acceptance, 0, "ACSC"), "ClrSysRef");
    List<String> returnPosition = listValues(assertFile(2, order, 0, "ACSC"), "ClrSysRef");

    for (String agents : List.of("AAAADEF0 USABA:011104238 KKKKDEF0", "AAAADEF0 USABA:011104238")) {
      network.executeCommand(
          List.of(createEntry(4, "LLLLDEF0", 400L), createEntry(1, agents, 100L, 101L)));

      assertThat(listValues(assertFile(2, acceptance, 0, "ACSC"), "ClrSysRef"))
          .isEqualTo(commitPosition);
      assertThat(listValues(assertFile(2, order, 0, "ACSC"), "ClrSysRef"))
          .isEqualTo(returnPosition);
    }
    assertFile(1, payment, 0, "ACSP", "--reserve-for=1h");
  }

  @Test
  void rewordedFollowUpsActOnNoOtherBanksPaymentAfterTheBicMoves() throws IOException {
    network.executeCommand(List.of(createEntry(4, "SSSSDEF0", 400L)));
    UUID uetr = UUID.randomUUID();
    String payment =
        addTransactionId(createMessage("pacs008", uetr), "REWORDED").replace("AAAA", "SSSS");
    String otherPayment = payment.replaceAll("<UETR>.*", "").replace("SSSS", "AAAA");
    assertFile(4, payment, 0, "ACSP", "--reserve-for=1h");
    assertFile(1, otherPayment, 0, "ACSP", "--reserve-for=1h");
    String acceptance =
        createMessage("pacs002", uetr)
            .replaceAll("<OrgnlTxId>.*", "<OrgnlTxId>REWORDED</OrgnlTxId>")
            .replace("AAAA", "SSSS");
    List<String> position = listValues(assertFile(2, acceptance, 0, "ACSC"), "ClrSysRef");

    network.executeCommand(
        List.of(
            createEntry(4, "TTTTDEF0", 400L),
            createEntry(1, "AAAADEF0 USABA:011104238 SSSSDEF0", 100L, 101L)));

    assertFile(2, acceptance.replace("<MsgId>", "<MsgId>NEW-"), 1, "PDNG RC01");
    assertFile(1, otherPayment, 0, "ACSP", "--reserve-for=1h");
    for (String message : List.of(payment, payment.replaceAll("<UETR>.*", ""))) {
      assertThat(listValues(assertFile(2, message, 0, "ACSC", "--match"), "ClrSysRef"))
          .isEqualTo(position);
    }
    String returnPosition =
        listValues(
                assertFile(2, createMessage("pacs004", uetr).replace("AAAA", "SSSS"), 0, "ACSC"),
                "ClrSysRef")
            .getFirst();
    assertThat(payee.sendGet("/v1/entries/" + returnPosition).text())
        .contains("\"payee_account\":400");
  }

  @Test
  void findsAHexadecimalTxIdThatTheFourthReleasePaidAsAnId() throws IOException {
    String digits = "c4".repeat(16);
    UUID uuid = PaymentKeys.findUuid(digits);
    PaymentKeys keys = new PaymentKeys(uuid, PaymentKeys.findFirstReleaseKey(uuid));
    String body =
        "{'transfer_id':'%s','alternate_id':'%s','payer_account':100,'payee_account':200,'amount':'1','currency':'EUR'}"
            .formatted(keys.id(), keys.alternateId());
    assertThat(payer.sendPost("/v1/transfers", body.replace('\'', '"')).status()).isEqualTo(200);

    assertPost(
        payer,
        "",
        createMessage("pacs028", keys.id())
            .replaceAll("<OrgnlUETR>.*", "<OrgnlTxId>" + digits + "</OrgnlTxId>"),
        200,
        "ACSC");
  }

  @Test
  void migrationCommandLinksAHexadecimalIdOfTheFourthRelease() throws IOException {
    String digits = "d5".repeat(16);
    UUID uuid = PaymentKeys.findUuid(digits);
    PaymentKeys keys = new PaymentKeys(uuid, PaymentKeys.findFirstReleaseKey(uuid));
    String payment =
        "transfer submit --from 400 --to 200 --amount 0.01 --currency EUR --id %s --alternate-id %s"
            .formatted(keys.id(), keys.alternateId());
    assertThat(network.runAsBank(4, (Object[]) payment.split(" ", -1)).exitCode()).isZero();

    assertThat(network.runAsBank(4, "bank", "migrate").exitCode()).isZero();

    assertThat(
            network
                .runAsBank(
                    4, "transfer", "get", "--id", PaymentKeys.deriveFromTransactionId(digits))
                .output())
        .contains(keys.id().toString());
  }

  @Test
  void notificationOfACommitShowsBothKeysOfItsReservation() throws IOException {
    UUID id = UUID.randomUUID();
    String message =
        addTransactionId(createMessage("pacs008", id), "TX-" + id.getMostSignificantBits());
    assertPost(payer, "?reserve_for_ms=600000", message, 202, "ACSP");
    String position =
        listValues(assertPost(payee, "", createMessage("pacs002", id), 200, "ACSC"), "ClrSysRef")
            .getFirst();

    assertThat(payee.sendGet("/v1/camt054?wait_seconds=30&from=" + position).text())
        .contains("ALTERNATE_ID", "<UETR>" + id);
    assertThat(network.runAsBank(2, "feed", "--camt054", "--from=" + position).output())
        .contains("ALTERNATE_ID", "<UETR>" + id);
  }

  /** The commit has no binding and another ID, like that of release 0.4.0 for another MsgId. */
  @Test
  void unboundAnswerCommitsNoOtherBanksReservationAfterTheBicMoves() throws IOException {
    network.executeCommand(List.of(createEntry(4, "UUUUDEF0", 400L)));
    String payment =
        addTransactionId(createMessage("pacs008", UUID.randomUUID()), "ANSWERED")
            .replaceAll("<UETR>.*", "");
    String position =
        listValues(
                assertFile(4, payment.replace("AAAA", "UUUU"), 0, "ACSP", "--reserve-for=1h"),
                "ClrSysRef")
            .getFirst();
    assertFile(1, payment, 0, "ACSP", "--reserve-for=1h");
    assertThat(network.runAsBank(2, "reservation", "commit", position).exitCode()).isZero();
    network.executeCommand(
        List.of(
            createEntry(4, "VVVVDEF0", 400L),
            createEntry(1, "AAAADEF0 USABA:011104238 UUUUDEF0", 100L, 101L)));

    assertFile(
        2,
        createMessage("pacs002", UUID.randomUUID())
            .replaceAll("<OrgnlTxId>.*", "<OrgnlTxId>ANSWERED</OrgnlTxId>")
            .replace("AAAA", "UUUU"),
        1,
        "PDNG RC01");
    assertFile(1, payment, 0, "ACSP", "--reserve-for=1h");
  }

  @Test
  void unboundAnswerCommitsNoReservationThatTheBicsNewBankMadeSince() throws IOException {
    network.executeCommand(List.of(createEntry(4, "GGGGDEF0", 400L)));
    String payment =
        addTransactionId(createMessage("pacs008", UUID.randomUUID()), "SINCE")
            .replaceAll("<UETR>.*", "")
            .replace("AAAA", "GGGG");
    String position =
        listValues(assertFile(4, payment, 0, "ACSP", "--reserve-for=1h"), "ClrSysRef").getFirst();
    assertThat(network.runAsBank(2, "reservation", "commit", position).exitCode()).isZero();
    network.executeCommand(
        List.of(
            createEntry(4, "HHHHDEF0", 400L),
            createEntry(1, "AAAADEF0 USABA:011104238 GGGGDEF0", 100L, 101L)));
    String laterPosition =
        listValues(assertFile(1, payment, 0, "ACSP", "--reserve-for=1h"), "ClrSysRef").getFirst();
    String answer =
        createMessage("pacs002", UUID.randomUUID())
            .replaceAll("<OrgnlTxId>.*", "<OrgnlTxId>SINCE</OrgnlTxId>")
            .replace("AAAA", "GGGG");

    assertFile(2, answer, 1, "PDNG RC01");

    assertFile(1, payment, 0, "ACSP", "--reserve-for=1h");
    assertFile(
        2,
        answer.replace("</TxSts>", "</TxSts><ClrSysRef>" + laterPosition + "</ClrSysRef>"),
        0,
        "ACSC");
  }

  @Test
  void unboundAnswerThatNamesThePayeeInAnotherWayCommitsNoReservationOfTheBicsNewBank()
      throws IOException {
    network.executeCommand(List.of(createEntry(4, "KLKLDEF0", 400L)));
    String payment =
        addTransactionId(createMessage("pacs008", UUID.randomUUID()), "HEAD-OFFICE")
            .replaceAll("<UETR>.*", "")
            .replace("AAAA", "KLKL");
    String branchPayment = payment.replace("FFFFAUS0", "FFFFAUS0500");
    String position =
        listValues(assertFile(4, branchPayment, 0, "ACSP", "--reserve-for=1h"), "ClrSysRef")
            .getFirst();
    assertThat(network.runAsBank(2, "reservation", "commit", position).exitCode()).isZero();
    network.executeCommand(
        List.of(
            createEntry(4, "KLKLDEF1", 400L),
            createEntry(1, "AAAADEF0 USABA:011104238 KLKLDEF0", 100L, 101L)));
    assertFile(1, payment, 0, "ACSP", "--reserve-for=1h");

    assertFile(
        2,
        createMessage("pacs002", UUID.randomUUID())
            .replaceAll("<OrgnlTxId>.*", "<OrgnlTxId>HEAD-OFFICE</OrgnlTxId>")
            .replace("AAAA", "KLKL"),
        1,
        "PDNG RC01");
  }

  @Test
  void failedUnboundAnswerCommitsNoReservationOfTheBicsNewBankAfterTheUpgradeStep()
      throws IOException {
    String answer = failAnswerAndMoveBic("MARKED", "EMEM");

    assertThat(network.runAsBank(2, "bank", "migrate").exitCode()).isZero();

    assertFile(2, answer, 1, "PDNG RC01");
  }

  @Test
  @ExpectedToFail(
      value = "Before 'bank migrate', no key leads from a reservation to a failed commit of it.",
      withExceptions = AssertionError.class)
  void failedUnboundAnswerCommitsNoReservationOfTheBicsNewBank() throws IOException {
    assertFile(2, failAnswerAndMoveBic("FAILED", "EEEE"), 1, "PDNG RC01");
  }

  /**
   * A commit of bank 4's reservation fails, and has no binding, like that of release 0.4.0 for
   * another MsgId. Bank 1 then gets the BIC, and reserves under the same TxId. Returns the resend.
   */
  private String failAnswerAndMoveBic(String transactionId, String bankCode) throws IOException {
    network.executeCommand(List.of(createEntry(4, bankCode + "DEF0", 400L)));
    String payment =
        addTransactionId(createMessage("pacs008", UUID.randomUUID()), transactionId)
            .replaceAll("<UETR>.*", "")
            .replace("AAAA", bankCode);
    String position =
        listValues(assertFile(4, payment, 0, "ACSP", "--reserve-for=1h"), "ClrSysRef").getFirst();
    network.runAsBank(2, "reservation", "commit", position, "--amount=11.00");
    network.executeCommand(
        List.of(
            createEntry(4, bankCode + "DEF1", 400L),
            createEntry(1, "AAAADEF0 USABA:011104238 " + bankCode + "DEF0", 100L, 101L)));
    assertFile(1, payment, 0, "ACSP", "--reserve-for=1h");
    return createMessage("pacs002", UUID.randomUUID())
        .replaceAll("<OrgnlTxId>.*", "<OrgnlTxId>" + transactionId + "</OrgnlTxId>")
        .replace("AAAA", bankCode);
  }

  @ParameterizedTest
  @CsvSource({"UNANSWERED,false", "LATE,true"})
  void reservationWithoutAnUnboundAnswerHoldsNoOtherBanksEqualTxId(
      String transactionId, boolean hasBoundFailure) throws IOException {
    String payment =
        addTransactionId(createMessage("pacs008", UUID.randomUUID()), transactionId)
            .replaceAll("<UETR>.*", "");
    String answer =
        createMessage("pacs002", UUID.randomUUID())
            .replaceAll("<OrgnlTxId>.*", "<OrgnlTxId>" + transactionId + "</OrgnlTxId>");
    assertFile(3, payment.replace("AAAA", "CCCC"), 0, "ACSP", "--reserve-for=1h");
    if (hasBoundFailure) {
      assertFile(2, answer.replace("AAAA", "CCCC").replace("ACCP", "RJCT"), 0, "RJCT MS03");
      assertFile(2, answer.replace("AAAA", "CCCC"), 1, "RJCT MS03");
    }
    assertThat(network.runAsBank(2, "bank", "migrate").exitCode()).isZero();
    network.executeCommand(List.of(createEntry(4, transactionId.substring(0, 4) + "DEF0", 400L)));
    assertFile(1, payment, 0, "ACSP", "--reserve-for=1h");

    assertFile(2, answer, 0, "ACSC");
  }

  @Test
  void answerToABranchsBankActsOnNoReservationOfItsHeadOfficeAfterTheBicMoves() throws IOException {
    network.executeCommand(List.of(createEntry(4, "AAAADEF0700", 400L)));
    String payment =
        addTransactionId(createMessage("pacs008", UUID.randomUUID()), "TWO-OFFICES")
            .replaceAll("<UETR>.*", "");
    String answer =
        createMessage("pacs002", UUID.randomUUID())
            .replaceAll("<OrgnlTxId>.*", "<OrgnlTxId>TWO-OFFICES</OrgnlTxId>");
    String branchRejection = answer.replace("AAAADEF0", "AAAADEF0700").replace("ACCP", "RJCT");
    assertFile(1, payment, 0, "ACSP", "--reserve-for=1h");
    assertFile(4, payment.replace("AAAADEF0", "AAAADEF0700"), 0, "ACSP", "--reserve-for=1h");
    assertFile(2, answer, 0, "ACSC");
    assertFile(2, branchRejection, 0, "RJCT MS03");

    // The unlisted branch belongs to its head office, which is bank 1.
    network.executeCommand(List.of(createEntry(4, "OFOFDEF0", 400L)));

    assertFile(2, branchRejection.replace("<MsgId>", "<MsgId>NEW-"), 1, "PDNG RC01");
    assertFile(2, branchRejection, 0, "RJCT MS03");
    assertFile(2, answer, 0, "ACSC");
  }

  @Test
  void answerUnderABranchHoldsNoOtherBanksEqualTxId() throws IOException {
    String payment =
        addTransactionId(createMessage("pacs008", UUID.randomUUID()), "BRANCH")
            .replaceAll("<UETR>.*", "");
    String answer =
        createMessage("pacs002", UUID.randomUUID())
            .replaceAll("<OrgnlTxId>.*", "<OrgnlTxId>BRANCH</OrgnlTxId>");
    assertFile(3, payment.replace("AAAADEF0", "CCCCDEF0500"), 0, "ACSP", "--reserve-for=1h");
    assertFile(2, answer.replace("AAAADEF0", "CCCCDEF0500"), 0, "ACSC");
    network.executeCommand(List.of(createEntry(4, "JJJJDEF1", 400L)));
    assertFile(1, payment, 0, "ACSP", "--reserve-for=1h");

    assertFile(2, answer.replace("<MsgId>", "<MsgId>NEW-"), 0, "ACSC");
  }

  @Test
  void referenceThatNamesNoCreditConfirmsNoIdentifier() throws IOException {
    UUID uetr = UUID.randomUUID();
    String conflict = addTransactionId(createMessage("pacs008", uetr), "FOREIGN");
    String payment = conflict.replaceAll("<UETR>.*", "").replace("10.00", "70.00");
    assertFile(1, payment, 0, "ACSP", "--reserve-for=1h");
    assertFile(1, conflict, 1, "RJCT AM05", "--reserve-for=1h");
    String answer =
        createMessage("pacs002", uetr)
            .replaceAll("<OrgnlTxId>.*", "<OrgnlTxId>FOREIGN</OrgnlTxId>")
            .replace("</TxSts>", "</TxSts><ClrSysRef>20270110004711</ClrSysRef>");

    assertFile(
        2, answer.replace("<TxSts>", "<OrgnlUETR>" + uetr + "</OrgnlUETR><TxSts>"), 1, "PDNG NOOR");

    assertFile(1, payment, 0, "ACSP", "--reserve-for=1h");
    assertFile(2, answer, 0, "ACSC");
  }

  @Test
  void resendKeepsItsOutcomeAfterTheLedgerReachesItsForeignReference() throws IOException {
    UUID uetr = UUID.randomUUID();
    String report = assertFile(1, createMessage("pacs008", uetr), 0, "ACSC");
    long reference = Long.parseLong(listValues(report, "ClrSysRef").getFirst()) + 20;
    String order =
        createMessage("pacs004", uetr)
            .replace(
                "</OrgnlUETR>", "</OrgnlUETR><OrgnlClrSysRef>" + reference + "</OrgnlClrSysRef>");
    assertFile(2, order, 0, "ACSC");
    payFortyCredits("CREDIT-");

    assertThat(assertFile(2, order, 0, "ACSC")).contains("already_settled");
    // No binding has this key, as for a return of release 0.4.0.
    assertFile(2, order.replace(">" + reference + "<", ">" + (reference + 1) + "<"), 0, "ACSC");
    assertFile(2, order.replace("RETURN-1", "RETURN-2"), 1, "RJCT AM05");
  }

  @Test
  void answerWithANewMsgIdKeepsItsOutcomeAfterTheLedgerReachesItsForeignReference()
      throws IOException {
    UUID uetr = UUID.randomUUID();
    String report = assertFile(1, createMessage("pacs008", uetr), 0, "ACSP", "--reserve-for=1h");
    long reference = Long.parseLong(listValues(report, "ClrSysRef").getFirst()) + 20;
    String answer =
        createMessage("pacs002", uetr)
            .replaceAll("<OrgnlTxId>.*", "<OrgnlUETR>" + uetr + "</OrgnlUETR>")
            .replace("</TxSts>", "</TxSts><ClrSysRef>" + reference + "</ClrSysRef>");
    assertFile(2, answer, 0, "ACSC");
    payFortyCredits("LATER-CREDIT-");

    assertFile(2, answer.replaceAll("<MsgId>.*", "<MsgId>RESENT-ANSWER</MsgId>"), 0, "ACSC");
  }

  private void payFortyCredits(String idPrefix) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve(idPrefix + "credits.csv"),
            IntStream.range(0, 40)
                .mapToObj(index -> idPrefix + index + ",100,200,0.01,EUR\n")
                .collect(Collectors.joining("", "id,from,to,amount,currency\n", "")));
    assertThat(network.runAsBank(1, "transfer", "submit", "--file=" + file).exitCode()).isZero();
  }

  /** The dates of the two time zones differ at every time of the day. */
  @Test
  void payeeWestOfThePayerMatchesItsPayment() throws Exception {
    try (GatewayProcess eastern =
            new GatewayProcess(network.getProfileFile(4), "-Duser.timezone=GMT+14:00");
        GatewayProcess western =
            new GatewayProcess(network.getProfileFile(1), "-Duser.timezone=GMT-12:00")) {
      network.executeCommand(List.of(createEntry(4, "EASTDEF0", 400L)));
      eastern.waitUntilReady();
      western.waitUntilReady();
      String message =
          addEasternDate(createMessage("pacs008", UUID.randomUUID()))
              .replace("AAAADEF0", "EASTDEF0")
              .replace("FFFFAUS0", "AAAADEF0");
      assertPost(eastern, "", message, 200, "ACSC");

      assertPost(western, "/match", message, 200, "ACSC");
    }
  }

  @Test
  void westernMachineRepeatsOnlyARecordedPayment() throws Exception {
    UUID uetr = UUID.randomUUID();
    String message = addEasternDate(createMessage("pacs008", uetr));
    String newMessage = message.replace(uetr.toString(), UUID.randomUUID().toString());

    assertThat(postInTimeZone(1, "GMT+14:00", message)).containsExactly(200);

    assertThat(postInTimeZone(1, "GMT-12:00", message, newMessage)).containsExactly(200, 400);
  }

  @Test
  void westernMachineRepeatsARecordedReturn() throws Exception {
    UUID uetr = UUID.randomUUID();
    assertFile(1, createMessage("pacs008", uetr), 0, "ACSC");
    String order = addEasternDate(createMessage("pacs004", uetr));
    assertThat(postInTimeZone(2, "GMT+14:00", order)).containsExactly(200);

    String newOrder = order.replace("RETURN-1", "RETURN-2").replace("6.00", "1.00");
    assertThat(postInTimeZone(2, "GMT-12:00", order, newOrder)).containsExactly(200, 400);
  }

  private static String addEasternDate(String message) {
    return message.replace(
        "<SttlmInf>",
        "<IntrBkSttlmDt>%s</IntrBkSttlmDt><SttlmInf>"
            .formatted(LocalDate.now(ZoneOffset.ofHours(14))));
  }

  /** Returns the HTTP statuses that a new gateway of the bank gives {@code messages}. */
  private List<Integer> postInTimeZone(int bankId, String timeZone, String... messages)
      throws IOException, InterruptedException {
    List<Integer> statuses = new ArrayList<>();
    try (GatewayProcess gateway =
        new GatewayProcess(network.getProfileFile(bankId), "-Duser.timezone=" + timeZone)) {
      gateway.waitUntilReady();
      for (String message : messages) {
        statuses.add(gateway.sendPost("/v1/iso20022", message).status());
      }
    }
    return statuses;
  }

  @Test
  void westernMachineRepeatsOnlyRecordedMessagesWithALocalProcessingTime() throws Exception {
    UUID uetr = UUID.randomUUID();
    UUID openUetr = UUID.randomUUID();
    assertFile(1, createMessage("pacs009", uetr), 0, "ACSP", "--reserve-for=1h");
    assertFile(1, createMessage("pacs009", openUetr), 0, "ACSP", "--reserve-for=1h");
    String payment = addEasternProcessingTime("pacs008", UUID.randomUUID());
    String answer = addEasternProcessingTime("pacs002", uetr);
    assertThat(postInTimeZone(1, "GMT+14:00", payment)).containsExactly(200);
    assertThat(postInTimeZone(2, "GMT+14:00", answer)).containsExactly(200);

    assertThat(
            postInTimeZone(
                1, "GMT-12:00", payment, addEasternProcessingTime("pacs008", UUID.randomUUID())))
        .containsExactly(200, 400);
    assertThat(
            postInTimeZone(2, "GMT-12:00", answer, addEasternProcessingTime("pacs002", openUetr)))
        .containsExactly(200, 400);
  }

  private static String addEasternProcessingTime(String exampleName, UUID id) throws IOException {
    String message = createMessage(exampleName, id);
    LocalDateTime time = LocalDateTime.now(ZoneOffset.ofHours(13));
    return "<Envelope><AppHdr xmlns='urn:iso:std:iso:20022:tech:xsd:head.001.001.02'><BizPrcgDt>%s</BizPrcgDt></AppHdr>%s</Envelope>"
        .formatted(
            DateTimeFormatter.ISO_DATE_TIME.format(time),
            message.substring(message.indexOf("<Document")));
  }

  @Test
  void returnOfAnUnrecordedTxIdPaysNoOtherBankAfterTheBicMoves() throws IOException {
    UUID laterUetr = UUID.randomUUID();
    String resend =
        returnAndMoveBic("UNRECORDED", "UOUO", laterUetr, /* statesTransactionId= */ true);

    assertFile(2, resend, 1, "PDNG RC01");

    String uetrElement = "<OrgnlUETR>" + laterUetr + "</OrgnlUETR>";
    assertFile(2, resend.replace("</OrgnlTxId>", "</OrgnlTxId>" + uetrElement), 0, "ACSC");
  }

  /** A first return without the TxId leaves no marker, like every return of release 0.4.0. */
  @Test
  @ExpectedToFail(
      value = "No entry has the TxId of the first original.",
      withExceptions = AssertionError.class)
  void unmarkedReturnOfAnUnrecordedTxIdPaysNoOtherBankAfterTheBicMoves() throws IOException {
    String resend =
        returnAndMoveBic("UNMARKED", "UNUN", UUID.randomUUID(), /* statesTransactionId= */ false);

    assertFile(2, resend, 1, "PDNG RC01");
  }

  /**
   * Bank 4's payment lacks the TxId, as that of a bank that keys on UETRs alone does. After its
   * return, bank 1 gets the BIC, and pays under that TxId. Returns the resend by the TxId alone.
   */
  private String returnAndMoveBic(
      String transactionId, String bankCode, UUID laterUetr, boolean statesTransactionId)
      throws IOException {
    network.executeCommand(List.of(createEntry(4, bankCode + "DEF0", 400L)));
    UUID uetr = UUID.randomUUID();
    assertFile(4, createMessage("pacs008", uetr).replace("AAAA", bankCode), 0, "ACSC");
    String order = createMessage("pacs004", uetr).replace("AAAA", bankCode);
    String element = "<OrgnlTxId>" + transactionId + "</OrgnlTxId>";
    assertFile(
        2,
        statesTransactionId ? order.replace("<OrgnlUETR>", element + "<OrgnlUETR>") : order,
        0,
        "ACSC");
    network.executeCommand(
        List.of(
            createEntry(4, bankCode + "DEF1", 400L),
            createEntry(1, "AAAADEF0 USABA:011104238 " + bankCode + "DEF0", 100L, 101L)));
    String payment = addTransactionId(createMessage("pacs008", laterUetr), transactionId);
    assertFile(1, payment.replace("AAAA", bankCode), 0, "ACSC");
    return order.replaceAll("<OrgnlUETR>.*", element);
  }

  @ParameterizedTest
  @CsvSource({
    "DDDDUSN0,EEEEKYK0",
    "DE89370400440532013000,DE02120300000000202051",
    "123456789,987654321"
  })
  void otherOnwardRouteIsAConflict(String paidValue, String otherValue) throws IOException {
    String message =
        createMessage("pacs008", UUID.randomUUID())
            .replace("FFFFAUS0", "ZZZZBRS0")
            .replace(
                "<Dbtr>",
                "<InstdAgt><FinInstnId><BICFI>FFFFAUS0</BICFI></FinInstnId></InstdAgt>"
                    + "<IntrmyAgt1><FinInstnId><BICFI>DDDDUSN0</BICFI></FinInstnId></IntrmyAgt1>"
                    + "<IntrmyAgt2><FinInstnId><BICFI>GHGHUSN0</BICFI></FinInstnId></IntrmyAgt2>"
                    + "<IntrmyAgt2Acct><Id><Othr><Id>123456789</Id></Othr></Id></IntrmyAgt2Acct><Dbtr>")
            .replace(
                "<Cdtr>",
                "<CdtrAgtAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></CdtrAgtAcct><Cdtr>");
    assertFile(1, message, 0, "ACSC");
    String edited = message.replace(paidValue, otherValue);

    assertFile(2, edited, 1, "RJCT AM05", "--match");
    assertFile(1, edited, 1, "RJCT AM05");

    assertFile(2, message, 0, "ACSC", "--match");
    assertFile(
        1,
        message
            .replace("IntrmyAgt2", "IntrmyAgt3")
            .replace("IntrmyAgt1", "IntrmyAgt2")
            .replace("InstdAgt", "IntrmyAgt1"),
        0,
        "ACSC");
  }

  @Test
  void earlierNumberedPaymentBlocksNoMatchOfAnEqualTxId() throws IOException {
    String message = createMessage("pacs008", payByNumberAndByUetr("1001"));

    assertFile(2, addTransactionId(message, "1001"), 0, "ACSC", "--match");
    String order =
        createMessage("pacs004", UUID.fromString(listValues(message, "UETR").getFirst()))
            .replace("<OrgnlUETR>", "<OrgnlTxId>1001</OrgnlTxId><OrgnlUETR>");
    assertFile(2, order, 0, "ACSC");
    assertFile(2, order.replaceAll("<OrgnlUETR>.*", ""), 1, "PDNG RC01");
  }

  @Test
  void returnOfANumberedPaymentIsNotRepeatedForAnAddedUetr() throws IOException {
    String order =
        createMessage("pacs004", payByNumberAndByUetr("1002"))
            .replace("<OrgnlUETR>", "<OrgnlTxId>1002</OrgnlTxId><OrgnlUETR>");
    String orderByTxId = order.replaceAll("<OrgnlUETR>.*", "");
    String position =
        StringUtils.substringBetween(assertFile(2, orderByTxId, 1, "PDNG RC01"), "position=", ",");
    assertFile(
        2,
        order.replaceAll("<OrgnlUETR>.*", "<OrgnlClrSysRef>" + position + "</OrgnlClrSysRef>"),
        0,
        "ACSC");

    assertFile(2, order, 1, "RJCT AM05");
    assertThat(assertFile(2, orderByTxId, 0, "ACSC")).contains("already_settled");
  }

  @Test
  void returnByUetrIsNotRepeatedForANumberedPaymentWithItsTxId() throws IOException {
    String order = createMessage("pacs004", payByNumberAndByUetr("1003"));
    assertFile(2, order, 0, "ACSC");

    assertFile(2, order.replaceAll("<OrgnlUETR>.*", "<OrgnlTxId>1003</OrgnlTxId>"), 1, "PDNG RC01");
  }

  /** Returns the UETR. Its entry lacks the TxId, as that of a bank that keys on UETRs does. */
  private UUID payByNumberAndByUetr(String number) throws IOException {
    CommandResult numbered =
        network.runAsBank(
            1,
            "transfer",
            "submit",
            "--id=" + number,
            "--from=100",
            "--to=200",
            "--amount=10",
            "--currency=EUR");
    assertThat(numbered.exitCode()).isZero();
    UUID uetr = UUID.randomUUID();
    assertFile(1, createMessage("pacs008", uetr), 0, "ACSC");
    return uetr;
  }

  @Test
  void uetrOutweighsNoAgentThatHasNotMoved() throws IOException {
    UUID uetr = UUID.randomUUID();
    assertFile(1, createMessage("pacs008", uetr), 0, "ACSC");
    network.executeCommand(List.of(createEntry(4, "JJJJDEF0", 400L)));
    String order = createMessage("pacs004", uetr);

    assertFile(2, order.replace("AAAA", "CCCC"), 1, "PDNG RC01");

    assertThat(assertFile(2, order, 0, "ACSC")).doesNotContain("already_settled");
  }

  @Test
  void unrelatedChangeOfTheDirectoryAltersNoFollowUp() throws IOException {
    network.executeCommand(List.of(createEntry(4, "WWWWDEF0", 400L)));
    String payment =
        addTransactionId(createMessage("pacs008", UUID.randomUUID()), "EQUAL")
            .replaceAll("<UETR>.*", "");
    String position = listValues(assertFile(1, payment, 0, "ACSC"), "ClrSysRef").getFirst();
    assertFile(4, payment.replace("AAAA", "WWWW"), 0, "ACSC");
    network.executeCommand(List.of(createEntry(4, "WWWWDEF0 XXXXDEF0", 400L)));
    String order =
        createMessage("pacs004", UUID.randomUUID())
            .replaceAll("<OrgnlUETR>.*", "<OrgnlTxId>EQUAL</OrgnlTxId>");
    String otherOrder = order.replace("AAAA", "WWWW");

    assertFile(
        2,
        otherOrder.replaceAll("<OrgnlTxId>.*", "<OrgnlClrSysRef>" + position + "</OrgnlClrSysRef>"),
        1,
        "RJCT RC01");
    String agent = "<FinInstnId><BICFI>CCCCDEF0</BICFI></FinInstnId>";
    assertFile(
        2,
        payment.replace("<Dbtr>", "<InstgAgt>" + agent + "</InstgAgt><Dbtr>"),
        1,
        "PDNG NOOR",
        "--match");
    assertFile(
        2,
        payment.replace("<Dbtr>", "<InstdAgt>" + agent + "</InstdAgt><Dbtr>"),
        1,
        "RJCT RC01",
        "--match");
    assertFile(2, order, 0, "ACSC");
    assertThat(assertFile(2, otherOrder, 0, "ACSC")).doesNotContain("already_settled");
  }

  @Test
  void answerByUetrAfterTheBicMovesBindsItsAgent() throws IOException {
    network.executeCommand(List.of(createEntry(4, "YYYYDEF0", 400L)));
    UUID uetr = UUID.randomUUID();
    String payment = addTransactionId(createMessage("pacs008", uetr), "BY-UETR");
    assertFile(4, payment.replace("AAAA", "YYYY"), 0, "ACSP", "--reserve-for=1h");
    network.executeCommand(
        List.of(
            createEntry(4, "YYYYDEF1", 400L),
            createEntry(1, "AAAADEF0 USABA:011104238 YYYYDEF0", 100L, 101L)));
    String answer = createMessage("pacs002", uetr).replace("AAAA", "YYYY");
    assertFile(
        2, answer.replaceAll("<OrgnlTxId>.*", "<OrgnlUETR>" + uetr + "</OrgnlUETR>"), 0, "ACSC");
    assertFile(1, payment.replaceAll("<UETR>.*", ""), 0, "ACSP", "--reserve-for=1h");

    assertFile(
        2,
        answer
            .replaceAll("<OrgnlTxId>.*", "<OrgnlTxId>BY-UETR</OrgnlTxId>")
            .replace("<MsgId>", "<MsgId>NEW-"),
        1,
        "PDNG RC01");
  }

  @Test
  void answerToAConflictEndsNoOtherReservation() throws IOException {
    UUID id = UUID.randomUUID();
    String conflict = addTransactionId(createMessage("pacs008", id), "REUSED");
    String reservation = conflict.replaceAll("<UETR>.*", "").replace("10.00", "11.00");
    assertPost(payer, "?reserve_for_ms=600000", reservation, 202, "ACSP");
    assertPost(payer, "?reserve_for_ms=600000", conflict, 409, "RJCT AM05");
    String answer =
        createMessage("pacs002", id)
            .replaceAll(
                "<OrgnlTxId>.*", "<OrgnlTxId>REUSED</OrgnlTxId><OrgnlUETR>" + id + "</OrgnlUETR>");

    assertPost(payee, "", answer, 400, "PDNG NOOR");
    assertPost(payee, "", answer.replace("ACCP", "RJCT"), 400, "PDNG NOOR");

    assertPost(payer, "?reserve_for_ms=600000", reservation, 202, "ACSP");
  }

  @Test
  void executesTheReturnsOfOnePaymentInTheMessagesOrder() throws IOException {
    UUID id = UUID.randomUUID();
    assertPost(payer, "", createMessage("pacs008", id), 200, "ACSC");
    String order = createMessage("pacs004", id);
    String transaction = order.substring(order.indexOf("<TxInf>"), order.indexOf("</PmtRtr>"));
    String message =
        order
            .replace("<NbOfTxs>1", "<NbOfTxs>9")
            .replace(
                transaction,
                IntStream.range(0, 9)
                    .mapToObj(
                        index ->
                            transaction
                                .replace("RETURN-1", "R-" + index % 8)
                                .replace("6.00", "0.0" + (index + 1)))
                    .collect(Collectors.joining()));

    for (int count = 0; count < 2; count++) {
      String report = assertPost(payee, "", message, 207, "ACSC ".repeat(8) + "RJCT AM05");
      assertThat(listValues(report, "ClrSysRef").stream().map(Long::valueOf)).isSorted();
    }
  }

  @Test
  void resendWithAFixedDeadlineReportsTheEnd() throws IOException {
    UUID id = UUID.randomUUID();
    String message = createMessage("pacs009", id);
    String report = assertPost(payer, "?reserve_for_ms=600000", message, 202, "ACSP");
    Instant deadline =
        Instant.parse(listValues(report, "AddtlInf").getFirst().replace("reserved until ", ""));
    assertPost(payee, "", createMessage("pacs002", id).replace("ACCP", "RJCT"), 200, "RJCT MS03");

    for (int marginMillis = 0; marginMillis < 20; marginMillis += 2) {
      long remainingMillis = Duration.between(Instant.now(), deadline).toMillis() - marginMillis;
      assertPost(payer, "?reserve_for_ms=" + remainingMillis, message, 422, "RJCT MS03");
    }
  }

  @Test
  void reportsASettledGroupAsSettled() throws IOException {
    UUID id = UUID.randomUUID();
    ClientProfile profile = ClientProfile.read(network.getProfileFile(1));
    try (RegionConnection connection = profile.openConnection(ClientSettings.DEFAULT)) {
      BankClient bank = connection.openBank(1, 0, profile.readSigner());
      List<Group.Leg> legs =
          List.of(
              new Group.Leg(100, 200, 1, "EUR", new byte[0]),
              new Group.Leg(101, 401, 1, "USD", new byte[0]));
      bank.submitGroup(bank.proposeGroup(id, legs, Instant.now().plusSeconds(600))).join();
    }

    assertPost(payer, "", createMessage("pacs028", id), 200, "ACSC");
  }

  @Test
  void reportsAPartialCommitAsUnpaid() throws IOException {
    UUID id = UUID.randomUUID();
    String message = createMessage("pacs009", id);
    String position =
        listValues(assertFile(1, message, 0, "ACSP", "--reserve-for=1h"), "ClrSysRef").getFirst();
    CommandResult commit =
        network.runAsBank(
            2, "reservation", "commit", position, "--amount", "0.01", "--id", UUID.randomUUID());
    assertThat(commit.exitCode()).as(commit.errorOutput()).isZero();

    assertFile(1, message, 1, "ACWC", "--reserve-for=1h");
    assertPost(payee, "", createMessage("pacs002", id).replace("ACCP", "RJCT"), 409, "ACSC");
    String order =
        createMessage("pacs004", id)
            .replaceAll("<OrgnlUETR>.*", "<OrgnlClrSysRef>" + position + "</OrgnlClrSysRef>")
            .replace("6.00", "0.01")
            .replace(
                "<RtrdIntrBkSttlmAmt",
                "<OrgnlIntrBkSttlmAmt Ccy=\"EUR\">0.01</OrgnlIntrBkSttlmAmt><RtrdIntrBkSttlmAmt");
    assertPost(payee, "", order.replace("0.01</Orgnl", "0.02</Orgnl"), 400, "RJCT AM09");
    assertPost(payee, "", order, 200, "ACSC");
  }

  @Test
  void rejectsInvalidMessageAsAWhole() throws IOException {
    String message = createMessage("pacs008", UUID.randomUUID());
    for (String body :
        List.of(
            "",
            "{}",
            message.replace("CLRG", "COVE"),
            message.replace("<Document", "<!DOCTYPE Document []><Document"),
            "<a>".repeat(50_000),
            message
                .replace("001.08", "001.13")
                .replace("<NbOfTxs>", "<XpryDtTm>2999-01-01T00:00:00Z</XpryDtTm><NbOfTxs>"),
            createMessage("pacs009", UUID.randomUUID())
                .replace("001.08", "001.12")
                .replace(
                    "</IntrBkSttlmAmt>",
                    "</IntrBkSttlmAmt><XpryDtTm>2025-01-01T00:00:00Z</XpryDtTm>"),
            createMessage("pacs004", UUID.randomUUID())
                .replace("<SttlmInf>", "<GrpRtr>true</GrpRtr><SttlmInf>"),
            createMessage("pacs002", UUID.randomUUID()).replace("ACCP", "PDNG"))) {
      assertThat(listValues(assertPost(payer, "", body, 400, "FF01"), "GrpSts"))
          .containsExactly("RJCT");
    }
  }

  @Test
  void returnsOncePerReturnId() throws Exception {
    UUID id = UUID.randomUUID();
    String order = createMessage("pacs004", id);
    assertPost(payee, "", order, 400, "RJCT NOOR");
    String position =
        listValues(assertPost(payer, "", createMessage("pacs008", id), 200, "ACSC"), "ClrSysRef")
            .getFirst();
    waitForReply(payee, "/v1/entries/" + position, id.toString());

    assertPost(payee, "", order.replace("EUR", "USD"), 400, "RJCT AM03");
    assertFile(3, order.replace("FFFFAUS0", "CCCCDEF0"), 1, "RJCT NOOR");
    String report = assertPost(payee, "", order, 200, "ACSC");
    String resend =
        order
            .replace("MSG-0601", "MSG-2")
            .replaceAll("<OrgnlUETR>.*", "<OrgnlClrSysRef>" + position + "</OrgnlClrSysRef>");
    assertThat(report).doesNotContain("already_settled");
    assertThat(assertFile(2, resend, 0, "ACSC"))
        .contains(
            "already_settled", "<ClrSysRef>" + listValues(report, "ClrSysRef").getFirst() + "<");
    assertPost(payee, "", order.replace("RETURN-1", "RETURN-2"), 422, "RJCT AM09");
    assertPost(payee, "", order.replace("6.00", "1.00"), 409, "RJCT AM05");
    String unnamedOrder = order.replaceAll("<RtrId>.*", "").replace("6.00", "1.00");
    assertPost(payee, "", unnamedOrder, 200, "ACSC");
    assertPost(payee, "", unnamedOrder.replace("MSG-0601", "MSG-3"), 200, "ACSC");
    assertThat(payer.sendGet("/v1/entries/" + position + "/returns").text()).contains("\"7.00\"");
    assertThat(
            validateDocument(
                payer
                    .sendGet(
                        "/v1/camt054?from="
                            + listValues(report, "ClrSysRef").getFirst()
                            + "&wait_seconds=30")
                    .text()))
        .contains("<Cd>AC04</Cd>", "<Tp>ORIGINAL_POSITION</Tp><Ref>" + position + "<");
  }

  @ParameterizedTest
  @CsvSource({"ACCP,RJCT,200,409,ACSC", "RJCT,ACCP,422,422,RJCT MS03"})
  void firstAnswerEndsReservation(
      String firstCode,
      String secondCode,
      int expectedPayerStatus,
      int expectedSecondStatus,
      String expectedCodes)
      throws Exception {
    UUID id = UUID.randomUUID();
    String message = createMessage("pacs009", id);
    String answer = createMessage("pacs002", id);
    String position =
        listValues(assertPost(payer, "?reserve_for_ms=600000", message, 202, "ACSP"), "ClrSysRef")
            .getFirst();
    assertFile(1, message, 0, "ACSP", "--reserve-for=1h");
    waitForReply(payee, "/v1/reservations/" + position, "open");
    assertPost(payer, "", message, 202, "ACSP");
    assertPost(payee, "/match", message, 202, "PDNG");

    assertPost(payee, "", answer.replace("ACCP", firstCode), 200, expectedCodes);
    assertFile(2, answer.replace("ACCP", firstCode), 0, expectedCodes);
    assertPost(payee, "", answer.replace("ACCP", secondCode), expectedSecondStatus, expectedCodes);
    waitForReply(payer, "/v1/reservations/" + position, "reservation_position");
    assertPost(payer, "?reserve_for_ms=600000", message, expectedPayerStatus, expectedCodes);
    assertPost(payer, "", message, expectedPayerStatus, expectedCodes);
    assertFile(1, message, expectedPayerStatus == 200 ? 0 : 1, expectedCodes);
    assertPost(
        payer,
        "",
        createMessage("pacs028", id)
            .replaceAll(
                "<OrgnlUETR>.*",
                "<OrgnlTxId>" + listValues(message, "TxId").getFirst() + "</OrgnlTxId>"),
        expectedPayerStatus,
        expectedCodes);
  }

  @Test
  void resendThatAsksForAReservationHasTheStatusOfItsPayment() throws IOException {
    String message = createMessage("pacs008", UUID.randomUUID());
    List<String> position = listValues(assertPost(payer, "", message, 200, "ACSC"), "ClrSysRef");

    String report = assertPost(payer, "?reserve_for_ms=600000", message, 200, "ACSC");

    assertThat(listValues(report, "ClrSysRef")).isEqualTo(position);
    assertFile(1, message, 0, "ACSC", "--reserve-for=1h");
    assertFile(1, message.replace("10.00", "11.00"), 1, "RJCT AM05", "--reserve-for=1h");
  }

  @Test
  void resendWithoutTheReservationOptionAddsItsUetr() throws IOException {
    UUID uetr = UUID.randomUUID();
    String resend = addTransactionId(createMessage("pacs008", uetr), "RESERVED-FIRST");
    assertFile(1, resend.replaceAll("<UETR>.*", ""), 0, "ACSP", "--reserve-for=1h");

    assertPost(payer, "", resend, 202, "ACSP");

    assertPost(payer, "", createMessage("pacs028", uetr), 202, "ACSP");
    assertPost(payer, "", createMessage("pacs008", uetr), 202, "ACSP");
    assertPost(payer, "", resend.replace("Chidi", "Ngozi"), 409, "RJCT AM05");
  }

  @ParameterizedTest
  @CsvSource({"ACCP,200,ACSC", "RJCT,422,RJCT MS03"})
  void onlyTheCommitOfAReservationIsACredit(String code, int expectedStatus, String expectedCodes)
      throws IOException {
    UUID uetr = UUID.randomUUID();
    String message = createMessage("pacs009", uetr);
    assertFile(1, message, 0, "ACSP", "--reserve-for=1h");

    assertThat(assertPost(payee, "/match", message, 202, "PDNG")).doesNotContain("ClrSysRef");
    assertThat(assertFile(2, message, 1, "PDNG", "--match")).doesNotContain("ClrSysRef");
    assertThat(findCreditPositions(message)).isEmpty();

    String answer = createMessage("pacs002", uetr).replace("ACCP", code);
    String report = assertPost(payee, "", answer, 200, expectedCodes);

    List<String> positions = expectedStatus == 200 ? listValues(report, "ClrSysRef") : List.of();
    String match = assertPost(payee, "/match", message, expectedStatus, expectedCodes);
    assertThat(listValues(match, "ClrSysRef")).isEqualTo(positions);
    assertThat(findCreditPositions(message)).isEqualTo(positions);
  }

  private List<String> findCreditPositions(String message) throws IOException {
    UUID key = PaymentKeys.deriveFromTransactionId(listValues(message, "TxId").getFirst());
    ClientProfile profile = ClientProfile.read(network.getProfileFile(2));
    try (RegionConnection connection = profile.openConnection(ClientSettings.DEFAULT)) {
      return connection
          .openBank(2, 0, profile.readSigner())
          .findCredit(1, key)
          .join()
          .value()
          .stream()
          .map(credit -> Long.toString(credit.getPosition()))
          .toList();
    }
  }

  @Test
  void rejectsAMessageAboveTheOpenTransferLimit() throws IOException {
    String message =
        createMessage("pacs028", UUID.randomUUID())
            .replace(
                "<TxInf>", "<TxInf><OrgnlTxId>T</OrgnlTxId></TxInf>".repeat(32_768) + "<TxInf>");

    Reply reply = payer.sendPost("/v1/iso20022", message);

    assertThat(reply.status()).as(reply.text()).isEqualTo(413);
    assertThat(reply.text()).contains("32769 transactions");
  }

  @Test
  void rejectsIdentifiersOfDifferentPayments() throws Exception {
    UUID id = UUID.randomUUID();
    String message = createMessage("pacs008", id);
    assertPost(payer, "", message, 200, "ACSC");
    assertPost(
        payer,
        "",
        message.replace("<UETR>", "<TxId>UNPAID</TxId><UETR>").replace("10.00", "11.00"),
        409,
        "RJCT AM05");
    String otherPosition =
        listValues(
                assertPost(
                    payer, "", message.replaceAll("<UETR>.*", "<TxId>OTHER</TxId>"), 200, "ACSC"),
                "ClrSysRef")
            .getFirst();
    waitForReply(payee, "/v1/entries/" + otherPosition, "10.00");

    for (String transactionId : List.of("UNPAID", "OTHER")) {
      assertPost(
          payer,
          "",
          createMessage("pacs028", id)
              .replace("<OrgnlUETR>", "<OrgnlTxId>" + transactionId + "</OrgnlTxId><OrgnlUETR>"),
          409,
          "RJCT AM05");
    }
    assertPost(
        payer,
        "",
        createMessage("pacs028", UUID.randomUUID())
            .replace("<OrgnlUETR>", "<OrgnlTxId>OTHER</OrgnlTxId><OrgnlUETR>"),
        404,
        "PDNG NOOR");
    String order = createMessage("pacs004", id);
    assertPost(
        payee,
        "",
        order.replace("<OrgnlUETR>", "<OrgnlTxId>OTHER</OrgnlTxId><OrgnlUETR>"),
        409,
        "RJCT AM05");
    assertPost(
        payee,
        "",
        order.replace(
            "</OrgnlUETR>", "</OrgnlUETR><OrgnlClrSysRef>" + otherPosition + "</OrgnlClrSysRef>"),
        409,
        "RJCT AM05");
  }

  @Test
  void returnToUnlistedAgentHasNoFinalStatus() throws IOException {
    assertPost(
        payee,
        "",
        createMessage("pacs004", UUID.randomUUID()).replace("AAAA", "ZZZZ"),
        400,
        "PDNG RC01");
  }

  @Test
  void payeeAsksForTheStatusOfACredit() throws IOException {
    UUID uetr = UUID.randomUUID();
    String payment =
        addTransactionId(createMessage("pacs008", uetr), "TX-" + uetr.getMostSignificantBits());
    String request = createMessage("pacs028", uetr);
    String agent = "<InstdAgt><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></InstdAgt>";
    String addressedRequest = request.replace("</TxInf>", agent + "</TxInf>");
    assertPost(payee, "/match", request, 404, "PDNG NOOR");
    assertPost(payer, "?reserve_for_ms=600000", payment, 202, "ACSP");
    assertPost(payee, "", addressedRequest, 202, "PDNG");
    List<String> position =
        listValues(assertPost(payee, "", createMessage("pacs002", uetr), 200, "ACSC"), "ClrSysRef");

    assertThat(
            List.of(
                assertPost(payee, "", addressedRequest, 200, "ACSC"),
                assertPost(payee, "/match", request, 200, "ACSC"),
                assertFile(2, request, 0, "ACSC", "--match")))
        .allSatisfy(report -> assertThat(listValues(report, "ClrSysRef")).isEqualTo(position));
    // These may ask for the payee's onward payment with that UETR.
    assertThat(assertPost(payee, "", request, 404, "PDNG NOOR")).contains("match");
    assertPost(payee, "", addressedRequest.replace("AAAA", "CCCC"), 404, "PDNG NOOR");
  }

  @Test
  void statusRequestForACreditNamesOnePayer() throws IOException {
    String payment =
        addTransactionId(createMessage("pacs008", UUID.randomUUID()), "TWO-PAYERS")
            .replaceAll("<UETR>.*", "");
    assertPost(payer, "", payment, 200, "ACSC");
    String report = assertFile(3, payment.replace("AAAA", "CCCC"), 0, "ACSC");
    String request =
        createMessage("pacs028", UUID.randomUUID())
            .replaceAll("<OrgnlUETR>.*", "<OrgnlTxId>TWO-PAYERS</OrgnlTxId>");
    String addressedRequest =
        request.replace(
            "</TxInf>",
            "<InstdAgt><FinInstnId><BICFI>CCCCDEF0</BICFI></FinInstnId></InstdAgt></TxInf>");

    assertPost(payee, "/match", request, 400, "PDNG RC01");
    assertPost(payee, "", addressedRequest, 404, "PDNG NOOR");
    assertThat(listValues(assertPost(payee, "/match", addressedRequest, 200, "ACSC"), "ClrSysRef"))
        .isEqualTo(listValues(report, "ClrSysRef"));
  }

  @Test
  void payeeMatchesCreditWithThePayersMessage() throws IOException {
    UUID id = UUID.randomUUID();
    String message = createMessage("pacs008", id);
    assertPost(payee, "/match", message, 404, "PDNG NOOR");
    String position =
        listValues(assertPost(payer, "", message, 200, "ACSC"), "ClrSysRef").getFirst();

    String notification =
        validateDocument(payee.sendGet("/v1/camt054?wait_seconds=30&from=" + position).text());
    assertThat(listValues(notification, "UETR")).containsExactly(id.toString());
    assertThat(
            validateDocument(
                network.runAsBank(2, "feed", "--camt054", "--from", position).output()))
        .endsWith(notification.substring(notification.indexOf("<Ntfctn>")));
    assertThat(payer.sendGet("/v1/camt054?from=" + position).status()).isEqualTo(204);
    assertFile(2, message, 0, "ACSC", "--match");
    assertPost(payee, "/match", message.replace("Chidi", "Ngozi"), 409, "RJCT AM05");
    assertPost(payee, "/match", message.replace("10.00", "11.00"), 409, "RJCT AM05");
    assertPost(payee, "", message, 400, "RJCT RC01");
  }

  @Test
  void deniesEveryMessageOnceItsKeyIsRevoked() throws Exception {
    network.executeCommand(List.of(createEntry(5, "GGGGDEF0", 500L)));
    UUID id = UUID.randomUUID();
    String incoming = createMessage("pacs008", id).replace("FFFFAUS0", "GGGGDEF0");
    try (GatewayProcess revoked = new GatewayProcess(network.getProfileFile(5))) {
      revoked.waitUntilReady();
      assertPost(payer, "", incoming, 200, "ACSC");
      waitForReply(revoked, "/v1/directory", "GGGGDEF0");
      assertPost(revoked, "/match", incoming, 200, "ACSC");

      network.executeCommand(List.of(new RegistryOperation.RevokeBankKey(5, 0)));
      waitForReply(revoked, "/v1/checkpoint", "key_revoked");

      Map<String, Integer> statusByCall = new TreeMap<>();
      statusByCall.put("match", revoked.sendPost("/v1/iso20022/match", incoming).status());
      for (String name : List.of("pacs002", "pacs004", "pacs008", "pacs009", "pacs028")) {
        String ownAgent =
            name.equals("pacs002") || name.equals("pacs004") ? "FFFFAUS0" : "AAAADEF0";
        String message = createMessage(name, id).replace(ownAgent, "GGGGDEF0");
        statusByCall.put(name, revoked.sendPost("/v1/iso20022", message).status());
      }
      String unroutable = createMessage("pacs008", id).replace("AAAADEF0", "ZZZZDEF0");
      statusByCall.put("unroutable", revoked.sendPost("/v1/iso20022", unroutable).status());
      assertThat(statusByCall.values()).as(statusByCall.toString()).containsOnly(403);
    }
  }

  @Test
  void killedGatewayLosesAndRepeatsNoPayment() throws Exception {
    BigDecimal openingBalance = readBalance(3, 300);
    List<UUID> ids = Stream.generate(UUID::randomUUID).limit(1_000).toList();
    Map<UUID, String> firstPositions = new ConcurrentHashMap<>();
    try (GatewayProcess gateway = new GatewayProcess(network.getProfileFile(3))) {
      postPayments(
          gateway,
          ids,
          (id, position) -> {
            firstPositions.put(id, position);
            if (firstPositions.size() >= ids.size() / 3) {
              gateway.killProcess();
            }
          });
    }
    Map<UUID, String> positions = new ConcurrentHashMap<>();
    try (GatewayProcess gateway = new GatewayProcess(network.getProfileFile(3))) {
      postPayments(gateway, ids, positions::put);
    }

    assertThat(firstPositions.size()).isBetween(ids.size() / 3, ids.size() - 1);
    assertThat(positions).containsOnlyKeys(ids).containsAllEntriesOf(firstPositions);
    assertThat(openingBalance.subtract(readBalance(3, 300))).isEqualByComparingTo("10.00");
  }

  private BigDecimal readBalance(int bankId, long account) {
    String output = network.runAsBank(bankId, "account", "balance", account, "--json").output();
    return new BigDecimal(Json.parseLeniently(output).path("balance").stringValue());
  }

  /**
   * Pays 0.01 EUR per ID from bank 3, in concurrent calls, and passes on the position of each
   * settled payment.
   */
  private static void postPayments(
      GatewayProcess gateway, List<UUID> ids, BiConsumer<UUID, String> onSettled)
      throws IOException, InterruptedException {
    gateway.waitUntilReady();
    try (ExecutorService executor = Executors.newFixedThreadPool(64)) {
      for (UUID id : ids) {
        var _ =
            executor.submit(
                () -> {
                  Reply reply =
                      gateway.sendPost(
                          "/v1/iso20022",
                          createMessage("pacs008", id)
                              .replace("AAAA", "CCCC")
                              .replace("10.00", "0.01"));
                  if (reply.status() == 200) {
                    onSettled.accept(id, listValues(reply.text(), "ClrSysRef").getFirst());
                  }
                  return reply;
                });
      }
    }
  }

  /** Three of the payments have one UETR, and two of those have one payer. */
  @Test
  @EnabledIfEnvironmentVariable(named = "KESTREL_ISO20022_VECTORS", matches = ".+")
  void answersPublicSamples() throws Exception {
    network.executeCommand(List.of(createEntry(4, "USABA:231981435", 401L)));
    String request = readSample("CustomerCreditTransfer_Scenario3_Step2_pacs.028");
    String order = readSample("PaymentReturn_Scenario1_Step4_pacs.004");

    assertPost(payer, "", request, 404, "PDNG NOOR");
    String report =
        assertPost(
            payer, "", readSample("CustomerCreditTransfer_Scenario3_Step1_pacs.008"), 200, "ACSC");
    assertFile(1, request, 0, "ACSC");
    assertFile(3, readSample("CustomerCreditTransfer_Scenario5_Step1_pacs.008"), 0, "ACSC");
    assertPost(payer, "", readSample("PaymentReturn_Scenario1_Step1_pacs.008"), 409, "RJCT AM05");
    waitForReply(payee, "/v1/entries/" + listValues(report, "ClrSysRef").getFirst(), "510000.74");
    assertPost(payee, "", order, 200, "ACSC");
    assertFile(2, order, 0, "ACSC");
    assertThat(payee.sendGet("/v1/accounts/201/balance").text()).contains("\"359000.00\"");
  }

  private static String readSample(String name) throws IOException {
    return Files.readString(Path.of(requireNonNull(IsoMessages.VECTOR_DIRECTORY), name + ".xml"));
  }

  /** A receipt of one region does not show that another has executed the entry. */
  private static void waitForReply(GatewayProcess gateway, String path, String expectedText)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = gateway.createRequest(path);
    assertThat(
            Polling.waitUntil(
                () -> gateway.sendRequest(request).text().contains(expectedText),
                Duration.ofMinutes(1)))
        .isTrue();
  }

  private static RegistryOperation createEntry(int bankId, String agents, Long... accounts) {
    return new RegistryOperation.SetDirectoryEntry(
        bankId, Stream.of(agents.split(" ", -1)).map(AgentId::parse).toList(), List.of(accounts));
  }

  private static String addTransactionId(String message, String transactionId) {
    return message.replace("<UETR>", "<TxId>" + transactionId + "</TxId>\n<UETR>");
  }

  private static String addPayeeAccount(String message, long account) {
    return message.replace(
        "<Cdtr>",
        "<CdtrAgtAcct><Id><Othr><Id>" + account + "</Id></Othr></Id></CdtrAgtAcct><Cdtr>");
  }

  private static String assertPost(
      GatewayProcess gateway,
      String pathSuffix,
      String message,
      int expectedStatus,
      String expectedCodes)
      throws IOException {
    Reply reply = gateway.sendPost("/v1/iso20022" + pathSuffix, message);
    assertThat(reply.status()).as(reply.text()).isEqualTo(expectedStatus);
    return assertCodes(reply.text(), expectedCodes);
  }

  private String assertFile(
      int bankId, String message, int expectedExitCode, String expectedCodes, String... options)
      throws IOException {
    String name = UUID.randomUUID().toString();
    Path file = Files.writeString(directory.resolve(name + ".xml"), message);
    CommandResult result =
        network.runAsBank(
            bankId,
            Stream.concat(Stream.of("transfer", "submit", "--file=" + file), Stream.of(options))
                .toArray());
    assertThat(result.exitCode())
        .as(result.output() + result.errorOutput())
        .isEqualTo(expectedExitCode);
    return assertCodes(Files.readString(directory.resolve(name + ".result.xml")), expectedCodes);
  }

  /** {@code expectedCodes} has the statuses, and then the reason codes. */
  private static String assertCodes(String report, String expectedCodes) {
    assertThat(
            Stream.concat(listValues(report, "TxSts").stream(), listValues(report, "Cd").stream()))
        .as(report)
        .containsExactly(expectedCodes.split(" ", -1));
    return validateDocument(report);
  }
}
