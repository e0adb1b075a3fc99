package io.kestrel.gateway;

import static io.kestrel.cli.Version1Network.startWithRulesVersion1;
import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.RegionConnection;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.gateway.GatewayProcess.Reply;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A bank pays under the keys of earlier releases, migrates with {@code --uetr-only}, and resends.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class UetrOnlyResendTest {
  private static final String SUBMIT = "transfer submit --from 1 --to 2 --amount 1 --currency EUR";
  private static final String SUBMIT_OTHER_AMOUNT = SUBMIT.replace("--amount 1", "--amount 2");
  private static final String OLD_UETR = "3f2b8c1e-5d4a-4b6f-9a7c-000000000001";
  private static final UUID OLD_ID = PaymentKeys.deriveFromTransactionId("OLD");
  private static final String LETTER_UUID = "a0000000-0000-4000-8000-00000000000b";
  private static final UUID NAME_KEY =
      PaymentKeys.deriveKey("id", "A000000000004000800000000000000B");
  private static final String EXPECTED_ERROR =
      "with result=ok; for that payment, pass only the ID " + OLD_ID;

  private EmbeddedNetwork network;
  private Path profileFile;

  @BeforeAll
  void payAndMigrate(@TempDir Path directory) throws IOException {
    network = new EmbeddedNetwork(directory);
    startWithRulesVersion1(network);
    profileFile =
        network.admitBank(
            1, "bank", "lagos", "--account=1", "--count=2", "--credit-limit=unlimited");
    network.writeProfile("bank", "lagos", "bank_id = 1\nstate_file = 'operator.state'");
    assertCommand(SUBMIT + " --id " + OLD_ID, 0, "result ok");
    assertCommand(SUBMIT + " --id " + NAME_KEY, 0, "result ok");
    assertCommand(
        SUBMIT_OTHER_AMOUNT + " --id " + OLD_UETR + " --reference " + "0a".repeat(16),
        0,
        "result ok");
    assertCommand(
        SUBMIT.replace("--amount 1", "--amount 0.50")
            + " --id "
            + PaymentKeys.deriveFromTransactionId("MONTHLY")
            + " --reference "
            + "0b".repeat(16),
        0,
        "result ok");
    network.runApprovedCommand("rules", "activate", 4);
    network.runApprovedCommand(
        "directory", "set", 1, "--agent", "AAAADEF0", "--agent", "FFFFAUS0", "--account", 2);
    runCommand("bank", "migrate", "--uetr-only", "--profile", profileFile);
  }

  @AfterAll
  void stopNetwork() {
    network.close();
  }

  @Test
  void commandsRejectTheResendUntilTheTxIdIsOmitted() {
    String idOption = " --id " + UUID.randomUUID();

    assertCommand(SUBMIT + idOption + " --tx-id OLD", 1, EXPECTED_ERROR);
    assertCommand("transfer cancel" + idOption + " --tx-id OLD", 1, EXPECTED_ERROR);

    assertCommand("transfer get" + idOption, 1, "only the IDs that bank 1 submitted");
    assertCommand("transfer cancel --id " + OLD_ID, 1, "Not cancelled");
    assertCommand(SUBMIT + idOption, 0, "result ok");
    assertCommand(SUBMIT + idOption + " --tx-id OLD", 0, "result ok");
  }

  @Test
  void commandsRejectAResendOfAnUnrecordedTxIdUntilItIsConfirmed() {
    String idOptions = " --tx-id UNRECORDED --id " + UUID.randomUUID();

    assertCommand(SUBMIT_OTHER_AMOUNT + idOptions, 1, OLD_UETR);
    assertCommand("transfer cancel" + idOptions, 1, OLD_UETR);

    assertCommand(SUBMIT_OTHER_AMOUNT + idOptions + " --confirm-new", 0, "result ok");
    String digits = "1b".repeat(16);
    assertCommand("transfer cancel --id " + digits, 2, "pass the payment's UETR");
    assertCommand(SUBMIT_OTHER_AMOUNT + " --id " + digits, 0, "result ok");
  }

  @Test
  void gatewayRejectsAResendOfAnUnrecordedTxIdUntilItIsConfirmed()
      throws IOException, InterruptedException {
    String keys = "{'transfer_id':'" + UUID.randomUUID() + "','tx_id':'UNRECORDED'";
    String content = ",'payer_account':1,'payee_account':2,'amount':'2','currency':'EUR'}";
    try (GatewayProcess gateway = new GatewayProcess(profileFile)) {
      gateway.waitUntilReady();

      assertPost(gateway, "/v1/transfers", keys + content, 400, OLD_UETR);
      assertPost(gateway, "/v1/cancellations", keys + "}", 400, OLD_UETR);
      assertPost(
          gateway, "/v1/transfers", keys + ",'confirm_new':'no'" + content, 400, "true or false");
      assertPost(gateway, "/v1/transfers", keys + ",'confirm_new':true" + content, 200, "saved");
    }
  }

  @Test
  void doesNotPayAHexadecimalTxIdAgainAsTransferId() throws IOException, InterruptedException {
    String transactionId = "2c".repeat(16);
    String keys = "{'transfer_id':'" + UUID.randomUUID() + "','tx_id':'" + transactionId + "'";
    String content = ",'payer_account':1,'payee_account':2,'amount':'3','currency':'EUR'}";
    String resend = "{'transfer_id':'" + transactionId + "'" + content;
    try (GatewayProcess gateway = new GatewayProcess(profileFile)) {
      gateway.waitUntilReady();
      assertPost(gateway, "/v1/transfers", keys + content, 200, "saved");

      Reply reply = gateway.sendPost("/v1/transfers", resend.replace('\'', '"'));

      // No key leads to the first payment, so status 200 means a second one.
      assertThat(reply.status()).as(reply.text()).isIn(400, 409);
      String reuse = "{'transfer_id':'" + UUID.randomUUID() + "','tx_id':'" + transactionId + "'";
      assertPost(gateway, "/v1/transfers", reuse + content, 200, "saved");
    }
  }

  /** The SDK records no marker, like release 0.4.0. */
  @Test
  @ExpectedToFail(
      value = "The first payment's entry has no trace of its TxId.",
      withExceptions = AssertionError.class)
  void doesNotPayAHexadecimalTxIdOfTheSdkAgain() throws IOException {
    String digits = "4e".repeat(16);
    ClientProfile profile = ClientProfile.read(profileFile);
    try (RegionConnection connection = profile.openConnection(ClientSettings.DEFAULT)) {
      connection
          .openBank(1, 0, profile.readSigner())
          .withKeyPolicy(KeyPolicy.UETR_ONLY)
          .withConfirmedNew()
          .submit(
              new Transfer(UUID.randomUUID(), 1, 2, 100, "EUR", new byte[0])
                  .withAlternateId(PaymentKeys.deriveFromTransactionId(digits)))
          .thenApply(Outcome.Saved.class::cast)
          .join();
    }

    assertCommand(SUBMIT + " --id " + digits, 2, "pass the payment's UETR");
  }

  @Test
  void doesNotPayTheHexadecimalTxIdOfAMessageAgain(@TempDir Path directory) throws IOException {
    String digits = "3D".repeat(16);
    Path file =
        Files.writeString(
            directory.resolve("message.xml"),
            createMessage(UUID.randomUUID())
                .replace("<UETR>", "<TxId>" + digits + "</TxId><UETR>"));
    assertCommand("transfer submit --file " + file, 0, "");

    assertCommand(SUBMIT + " --id " + digits, 2, "pass the payment's UETR");
    assertCommand(SUBMIT + " --id " + PaymentKeys.findUuid(digits), 0, "result ok");
    assertCommand(SUBMIT + " --id " + digits, 0, "result ok");
  }

  /** The bank pays itself, so it is the payee too. */
  @Test
  void payeeMatchesAPaymentThatReusesAnEarlierTxId(@TempDir Path directory) throws IOException {

    Path file =
        Files.writeString(
            directory.resolve("message.xml"),
            createMessage(UUID.randomUUID()).replace("<UETR>", "<TxId>MONTHLY</TxId><UETR>"));
    assertCommand("transfer submit --file " + file, 0, "");

    assertCommand("transfer submit --match --file " + file, 0, "1 ACSC");
  }

  @Test
  void matchOfAnEarlierReleasesPaymentIsNoConflict(@TempDir Path directory) throws IOException {

    Path file =
        Files.writeString(
            directory.resolve("message.xml"),
            createMessage(UUID.fromString(OLD_UETR)).replace(">1.00<", ">2.00<"));

    assertCommand("transfer submit --match --file " + file, 1, "1 PDNG");
  }

  @Test
  void suspendedBankGetsARefusalForAHexadecimalTxId() {
    network.runApprovedCommand("bank", "suspend", 1);
    try {
      assertCommand(
          SUBMIT + " --id " + UUID.randomUUID() + " --tx-id " + "4e".repeat(16),
          1,
          "Refused (bank_suspended)");
    } finally {
      network.runApprovedCommand("bank", "resume", 1);
    }
  }

  @Test
  void cancelledUetrDoesNotHideTheOldPayment() {
    String cancellation = "transfer cancel --id " + UUID.randomUUID();
    assertCommand(cancellation, 0, "Cancelled");

    assertCommand(cancellation + " --tx-id OLD", 1, OLD_ID.toString());
  }

  @Test
  void gatewayRejectsTheResendAndPaysAnotherTxId() throws IOException, InterruptedException {
    String content = ",'payer_account':1,'payee_account':2,'amount':'1','currency':'EUR'}";
    String oldKeys = "{'transfer_id':'" + UUID.randomUUID() + "','tx_id':'OLD'";
    String newPayment = "{'transfer_id':'" + UUID.randomUUID() + "','tx_id':'NEW'" + content;
    String batch = "{'transfers':[" + newPayment + "," + oldKeys + content + "]}";
    try (GatewayProcess gateway = new GatewayProcess(profileFile)) {
      gateway.waitUntilReady();

      assertPost(gateway, "/v1/transfers", oldKeys + content, 400, EXPECTED_ERROR);
      assertPost(gateway, "/v1/cancellations", oldKeys + "}", 400, EXPECTED_ERROR);
      assertPost(gateway, "/v1/batches", batch, 200, EXPECTED_ERROR);
      assertPost(gateway, "/v1/transfers", newPayment, 200, "saved");
    }
  }

  @Test
  void uuidThatTheFirstReleasePaidWithoutHyphensHasThatOutcome()
      throws IOException, InterruptedException {
    assertCommand("transfer get --id " + LETTER_UUID, 0, "result ok");
    assertCommand(SUBMIT + " --id " + LETTER_UUID, 0, NAME_KEY.toString());
    assertCommand("transfer cancel --id " + LETTER_UUID, 1, "Not cancelled");
    assertCommand(SUBMIT + " --id " + LETTER_UUID.replace("-", ""), 0, NAME_KEY.toString());
    assertCommand("transfer cancel --id " + LETTER_UUID.replace("-", ""), 1, "Not cancelled");
    try (GatewayProcess gateway = new GatewayProcess(profileFile)) {
      gateway.waitUntilReady();
      String body =
          "{'transfer_id':'"
              + LETTER_UUID
              + "','payer_account':1,'payee_account':2,'amount':'1','currency':'EUR'}";

      assertPost(gateway, "/v1/transfers", body, 200, NAME_KEY.toString());
    }
  }

  @Test
  void gatewayComparesPacs008WithTheEarlierPayments() throws IOException, InterruptedException {
    String message = createMessage(UUID.fromString(LETTER_UUID));
    String newId = UUID.randomUUID().toString();
    try (GatewayProcess gateway = new GatewayProcess(profileFile)) {
      gateway.waitUntilReady();

      assertPost(
          gateway,
          "/v1/iso20022",
          IsoMessages.createMessage("pacs028", OLD_ID)
              .replaceAll("<OrgnlUETR>.*", "<OrgnlTxId>OLD</OrgnlTxId>"),
          400,
          OLD_ID.toString());
      assertPost(gateway, "/v1/iso20022", message, 200, NAME_KEY.toString().replace("-", ""));
      assertPost(
          gateway,
          "/v1/iso20022",
          message.replace(LETTER_UUID, newId),
          200,
          newId.replace("-", ""));
    }
  }

  private static String createMessage(UUID uetr) throws IOException {
    return IsoMessages.createMessage("pacs008", uetr)
        .replace("10.00", "1.00")
        .replace(
            "<CdtrAgt>", "<DbtrAgtAcct><Id><Othr><Id>1</Id></Othr></Id></DbtrAgtAcct><CdtrAgt>")
        .replace("<Cdtr>", "<CdtrAgtAcct><Id><Othr><Id>2</Id></Othr></Id></CdtrAgtAcct><Cdtr>");
  }

  private void assertCommand(String command, int expectedExitCode, String expectedText) {
    CommandResult result =
        CommandResult.runCommand(
            Stream.concat(Stream.of(command.split(" ", -1)), Stream.of("--profile=" + profileFile))
                .toArray());
    assertThat(result.output() + result.errorOutput()).as(command).contains(expectedText);
    assertThat(result.exitCode()).as(command).isEqualTo(expectedExitCode);
  }

  /** {@code body} is JSON with single quotes. */
  private static void assertPost(
      GatewayProcess gateway, String path, String body, int expectedStatus, String expectedText)
      throws IOException {
    Reply reply = gateway.sendPost(path, body.replace('\'', '"'));
    assertThat(reply.text()).contains(expectedText);
    assertThat(reply.status()).as(reply.text()).isEqualTo(expectedStatus);
  }
}
