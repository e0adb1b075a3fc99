package io.kestrel.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.kestrel.cli.BankNetwork;
import io.kestrel.cli.CommandResult;
import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.RegionConnection;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.gateway.GatewayProcess.Reply;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A payment's identifiers across the gateway and the command line, on real processes. */
class PaymentIdentityTest extends GatewayTestBase {
  private static final String SUBMIT =
      "transfer submit --from 100 --to 200 --amount 1 --currency EUR ";

  PaymentIdentityTest() {
    super(Collections.nCopies(3, BankNetwork.FIRST_REGION));
  }

  @Test
  void findsThePaymentUnderEverySpellingOfEachKey() throws IOException {
    String uetr = UUID.randomUUID().toString();
    Reply first = submitPayment("'tx_id':'TX/7 ä+%'");
    Reply resend = submitPayment("'transfer_id':'" + uetr + "','tx_id':'TX/7 ä+%'");

    assertReply(resend, 200, first.getJson().path("transfer").toString());
    for (String id :
        List.of(uetr, uetr.toUpperCase(Locale.ROOT).replace("-", ""), "TX%2F7%20%C3%A4+%25")) {
      assertReply(
          gateway.sendGet("/v1/transfers/" + id), 200, first.getJson().path("transfer").toString());
    }
    assertCommand(1, "transfer get --id " + uetr, 0, "result ok");
    assertCommand(1, "transfer cancel --id " + uetr, 1, "Not cancelled");
    assertReply(cancelPayment("'tx_id':'TX/7 ä+%'"), 409, "\"result\":\"ok\"");
    assertCommand(1, "feed", 0, "result duplicate_alternate_id, id " + uetr);
  }

  @Test
  void paysANameOnceInBothInterfaces() throws IOException {
    Reply paid = submitPayment("'transfer_id':'PAY-0001'");
    String position = "position " + paid.getJson().at("/transfer/position") + ":";

    assertCommand(1, SUBMIT + "--id pay-0001", 0, position);
    assertCommand(1, SUBMIT + "--tx-id PAY-0001", 0, position);
    assertCommand(1, "transfer get --id Pay-0001", 0, position);
  }

  @Test
  void paysNothingUnderEitherKeyOfACancelledPayment() throws IOException {
    UUID id = UUID.randomUUID();
    UUID alternateId = UUID.randomUUID();

    assertCommand(
        1, "transfer cancel --id " + id + " --alternate-id " + alternateId, 0, "Cancelled");

    assertReply(
        submitPayment("'transfer_id':'" + alternateId + "'"), 410, "\"result\":\"cancelled\"");
    assertReply(cancelPayment("'transfer_id':'" + id + "'"), 200, "\"kind\":\"cancellation\"");
    Path receipt = directory.resolve("cancellation.receipt");
    assertCommand(1, SUBMIT + "--id " + id + " --receipt-file " + receipt, 1, "result cancelled");
    assertCommand(1, "receipt verify " + receipt, 1, "Not paid");
  }

  @Test
  void doesNotCancelAPaidTxIdThatSpellsAUuid() throws IOException {
    String text = "a" + UUID.randomUUID().toString().replace("-", "").substring(1);
    assertReply(
        submitPayment("'transfer_id':'" + UUID.randomUUID() + "','tx_id':'" + text + "'"),
        200,
        "saved");

    assertCommand(1, "transfer cancel --id " + text, 1, "Not cancelled");
    assertCommand(1, "transfer get --id " + text, 0, "result ok");
  }

  @ParameterizedTest
  @ValueSource(strings = {"7", "c"})
  void paysAHexadecimalTxIdOnceInEitherOrder(String firstDigit) throws IOException {
    for (boolean isTxIdFirst : List.of(true, false)) {
      String text = firstDigit + UUID.randomUUID().toString().replace("-", "").substring(1);
      String transaction = "'transfer_id':'" + UUID.randomUUID() + "','tx_id':'" + text + "'";
      String soleId = "'transfer_id':'" + text + "'";

      String payment =
          submitPayment(isTxIdFirst ? transaction : soleId).getJson().path("transfer").toString();

      assertReply(submitPayment(isTxIdFirst ? soleId : transaction), 200, payment);
      assertReply(gateway.sendGet("/v1/transfers/" + text), 200, payment);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"7", "c"})
  void findsAnAlternateIdWithoutItsHyphens(String firstDigit) throws IOException {
    String alternateId = firstDigit + UUID.randomUUID().toString().substring(1);
    Reply paid =
        submitPayment(
            "'transfer_id':'" + UUID.randomUUID() + "','alternate_id':'" + alternateId + "'");

    assertReply(
        submitPayment("'transfer_id':'" + alternateId.replace("-", "") + "'"),
        200,
        paid.getJson().path("transfer").toString());
  }

  @Test
  void comparesAReferenceThatResemblesThatOfAnEarlierRelease() throws IOException {
    String reference = ",'reference':'" + "0a".repeat(16) + "'";
    String plainId = "'transfer_id':'" + UUID.randomUUID() + "'";
    String referencedId = "'transfer_id':'" + UUID.randomUUID() + "'";
    assertReply(submitPayment(plainId), 200, "saved");
    assertReply(submitPayment(referencedId + reference), 200, "saved");

    assertReply(submitPayment(plainId + reference), 409, "conflict");
    assertReply(submitPayment(referencedId), 409, "conflict");
    assertReply(
        submitPayment(
            referencedId + reference + "," + plainId.replace("transfer_id", "alternate_id")),
        409,
        "conflict");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lookupAgreesWithACorrectedResend(boolean isUetrAdded) throws IOException {
    UUID id = UUID.randomUUID();
    UUID alternateId = UUID.randomUUID();
    String keys = "'transfer_id':'" + id + "','alternate_id':'" + alternateId + "'";
    String lookupPath = "/v1/transfers/" + (isUetrAdded ? id : alternateId);
    assertReply(
        submitPayment("'transfer_id':'" + (isUetrAdded ? alternateId : id) + "'"), 200, "saved");
    assertReply(submitPayment(keys + ",'reference':'wrong'"), 409, "conflict");
    assertReply(gateway.sendGet(lookupPath), 409, "conflict");

    assertReply(submitPayment(keys), 200, "saved");

    assertReply(gateway.sendGet(lookupPath), 200, "\"result\":\"ok\"");
  }

  @Test
  void txIdFindsWhatTheFourthReleasePaidUnderItsText() throws IOException {
    String text = "c" + UUID.randomUUID().toString().replace("-", "").substring(1);
    UUID id = PaymentKeys.findUuid(text);
    Reply paid =
        submitPayment(
            "'transfer_id':'"
                + id
                + "','alternate_id':'"
                + PaymentKeys.findFirstReleaseKey(id)
                + "'");

    assertReply(
        cancelPayment("'tx_id':'" + text + "'"), 409, paid.getJson().path("transfer").toString());
  }

  @Test
  void rejectsTheIdOfALink() throws IOException {
    String id = "ff554554-524c-4b00-9a41-5fe74b795b8e";

    assertReply(submitPayment("'transfer_id':'" + id + "'"), 400, "reserved prefix");
    assertReply(
        cancelPayment("'transfer_id':'" + UUID.randomUUID() + "','alternate_id':'" + id + "'"),
        400,
        "reserved prefix");
    assertReply(gateway.sendGet("/v1/transfers/" + id), 400, "reserved prefix");
    for (String name : List.of("pacs008", "pacs028", "pacs004")) {
      assertReply(
          gateway.sendPost("/v1/iso20022", IsoMessages.createMessage(name, UUID.fromString(id))),
          400,
          "FF01");
    }
    assertCommand(1, SUBMIT + "--id " + id, 2, "reserved prefix");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> callSdk(1, bank -> bank.cancelTransfer(UUID.fromString(id))));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> callSdk(1, bank -> bank.findTransfer(UUID.fromString(id))));
  }

  @Test
  void reportsOtherDetailsAndASecondUetrAsConflicts() throws IOException {
    String keys = "'transfer_id':'" + UUID.randomUUID() + "','tx_id':'REUSED'";
    UUID secondUetr = UUID.randomUUID();
    assertReply(
        submitPayment(keys + ",'details_hash':'" + "ab".repeat(32) + "'"), 200, "ab".repeat(32));

    assertReply(submitPayment(keys), 200, "saved");
    assertCommand(1, SUBMIT + "--tx-id REUSED --details-hash " + "cd".repeat(32), 1, "Conflict");
    assertReply(
        submitPayment("'transfer_id':'" + secondUetr + "','tx_id':'REUSED'"), 409, "conflict");
    assertReply(gateway.sendGet("/v1/transfers/" + secondUetr), 409, "conflict");
    assertReply(gateway.sendGet("/v1/transfers/" + secondUetr + "/receipt"), 409, "conflict");
    assertCommand(1, "transfer get --id " + secondUetr, 1, "Conflict");
  }

  @Test
  void namesBothPaymentsOfATextThatIsAnIdAndATxId() throws IOException {
    assertReply(submitPayment("'transfer_id':'42'"), 200, "saved");
    assertReply(submitPayment("'tx_id':'042'"), 200, "saved");

    assertReply(gateway.sendGet("/v1/transfers/042"), 409, "different payments, at positions");
  }

  @Test
  void tellsThePayeeWhatAnAbsenceCovers() throws IOException {
    UUID id = UUID.randomUUID();
    assertCommand(
        2, "transfer submit --from 200 --to 100 --amount 1 --currency EUR --id " + id, 0, "Saved");

    assertCommand(1, "transfer get --id " + id, 1, "only the IDs that bank 1 submitted");
    assertReply(gateway.sendGet("/v1/transfers/" + id), 404, "only the IDs that bank 1 submitted");
  }

  @Test
  void showsAClaimOfAnEarlierReleaseAsNoPayment() throws IOException {
    UUID id = UUID.randomUUID();
    Transfer claim =
        new Transfer(UUID.randomUUID(), 0, 0, 0, "XXX", ("alias/" + id).getBytes(US_ASCII));
    callSdk(1, bank -> bank.submit(claim));
    assertReply(submitPayment("'transfer_id':'" + id + "'"), 200, "saved");

    assertCommand(1, "transfer get --id " + claim.id(), 0, "result ok, id " + id);
    assertCommand(1, "feed", 0, "claim, result not_a_payment, id " + claim.id());
  }

  @Test
  void answersNothingByTxIdForABankThatKeysOnUetrs() throws IOException {
    callSdk(3, bank -> bank.migrateBank(KeyPolicy.UETR_ONLY));
    String submission = SUBMIT.replace("100", "300") + "--tx-id DAILY";

    for (UUID uetr : List.of(UUID.randomUUID(), UUID.randomUUID())) {
      assertCommand(3, submission + " --id " + uetr, 0, "result ok, id " + uetr);
    }
    for (String command :
        List.of(
            submission,
            "transfer get --id DAILY",
            "transfer cancel --id DAILY",
            "transfer cancel --id " + "c7".repeat(16),
            "transfer get --id " + "7c".repeat(16),
            submission.replace("--tx-id", "--id"),
            "transfer cancel --tx-id DAILY")) {
      assertCommand(3, command, 2, "pass the payment's UETR");
    }
    assertCommand(
        3, SUBMIT.replace("100", "300") + "--id " + PaymentKeys.findId("ROW-1"), 0, "Saved");
    assertCommand(3, "transfer cancel --id ROW-1", 1, "Not cancelled");
  }

  private void callSdk(int bankId, Function<BankClient, CompletableFuture<?>> call)
      throws IOException {
    ClientProfile profile = ClientProfile.read(network.getProfileFile(bankId));
    try (RegionConnection connection = profile.openConnection(ClientSettings.DEFAULT)) {
      call.apply(connection.openBank(bankId, 0, profile.readSigner())).join();
    }
  }

  /** {@code fields} is JSON with single quotes. */
  private Reply submitPayment(String fields) throws IOException {
    String body =
        "{" + fields + ",'payer_account':100,'payee_account':200,'amount':'1','currency':'EUR'}";
    return gateway.sendPost("/v1/transfers", body.replace('\'', '"'));
  }

  private Reply cancelPayment(String fields) throws IOException {
    return gateway.sendPost("/v1/cancellations", "{" + fields.replace('\'', '"') + "}");
  }

  private void assertCommand(
      int bankId, String command, int expectedExitCode, String expectedText) {
    CommandResult result = network.runAsBank(bankId, (Object[]) command.split(" ", -1));
    assertThat(result.output() + result.errorOutput()).as(command).contains(expectedText);
    assertThat(result.exitCode()).as(command).isEqualTo(expectedExitCode);
  }

  private static void assertReply(Reply reply, int expectedStatus, String expectedText) {
    assertThat(reply.text()).contains(expectedText);
    assertThat(reply.status()).as(reply.text()).isEqualTo(expectedStatus);
  }
}
