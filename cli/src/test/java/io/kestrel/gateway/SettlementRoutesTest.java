package io.kestrel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.BankNetwork;
import io.kestrel.cli.CommandResult;
import io.kestrel.client.GroupProposal;
import io.kestrel.client.Signer;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.gateway.GatewayProcess.Reply;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.support.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Bank 1 uses its gateway, and bank 2 in another region the command line. */
class SettlementRoutesTest extends GatewayTestBase {
  SettlementRoutesTest() {
    super(List.of(BankNetwork.FIRST_REGION, "lagos"));
  }

  @Test
  void holdsFundsUntilThePayeeRejects() throws IOException {
    String body =
        "{'transfer_id': 'hold-1', 'payer_account': 100, 'payee_account': 200, 'amount': '12.50',"
            + " 'currency': 'EUR', 'expires_in_ms': 3600000}";
    Reply reserved = sendJson("/v1/reservations", body);
    assertReply(reserved, 200, "/transfer/result", "reserved");
    assertThat(sendJson("/v1/reservations", body)).isEqualTo(reserved);
    assertReply(gateway.sendGet("/v1/accounts/100/balance"), 200, "/held", "12.50");
    assertThat(sendJson("/v1/cancellations", "{'transfer_id': 'hold-1'}").status()).isEqualTo(409);
    long position = reserved.getJson().at("/transfer/position").longValue();
    Path receipt =
        gateway.downloadFile(
            "/v1/entries/" + position + "/receipt", directory.resolve("hold.receipt"));
    CommandResult verification = network.runAsBank(2, "receipt", "verify", receipt);
    assertThat(verification.exitCode()).isEqualTo(1);
    assertThat(verification.output()).startsWith("Reserved, which is not a payment");

    submitAsOtherBank("reservation", "reject", position);

    Reply state = gateway.sendGet("/v1/reservations/" + position);
    assertReply(state, 200, "/state", "rejected");
    assertSchema(state, "Reservation");
    assertReply(gateway.sendGet("/v1/accounts/100/balance"), 200, "/held", "0.00");
  }

  @Test
  void commitsAReservationOnce() throws IOException {
    String path =
        "/v1/reservations/"
            + submitAsOtherBank(
                "reservation",
                "create",
                "--from=200",
                "--to=100",
                "--amount=20",
                "--currency=EUR",
                "--expires-in=1h");

    assertReply(
        sendJson(path + "/commit", "{'transfer_id': 'c1', 'amount': null}"),
        400,
        "/code",
        "malformed");
    assertReply(
        sendJson(path + "/commit", "{'transfer_id': 'c1', 'amuont': '1'}"),
        400,
        "/code",
        "malformed");
    assertReply(
        sendJson(path + "/commit", "{'transfer_id': 'c1', 'amount': '21'}"),
        422,
        "/transfer/result",
        "amount_exceeds_reservation");
    Reply commit = sendJson(path + "/commit", "{'transfer_id': 'c2', 'amount': '15'}");
    assertReply(commit, 200, "/transfer/result", "ok");
    assertThat(sendJson(path + "/commit", "{'transfer_id': 'c2', 'amount': '15'}"))
        .isEqualTo(commit);
    assertReply(
        sendJson(path + "/reject", "{'transfer_id': 'c3'}"),
        422,
        "/transfer/result",
        "reservation_not_open");
    assertReply(gateway.sendGet(path), 200, "/paid_amount", "15.00");
  }

  @Test
  void returnsAtMostTheOriginal() throws IOException {
    long position =
        submitAsOtherBank(
            "transfer", "submit", "--from=200", "--to=100", "--amount=100", "--currency=EUR");
    String path = "/v1/entries/" + position;

    assertReply(
        sendJson(path + "/return", "{'transfer_id': 'r1', 'amount': '60'}"),
        200,
        "/transfer/kind",
        "return");
    assertReply(
        sendJson(path + "/return", "{'transfer_id': 'r1', 'amount': '40'}"),
        409,
        "/status",
        "conflict");
    assertReply(
        sendJson(path + "/return", "{'transfer_id': 'r2'}"),
        422,
        "/transfer/result",
        "return_exceeds_original");
    String payment =
        "{'transfer_id': '"
            + UUID.randomUUID()
            + "', 'payer_account': 100, 'payee_account': 200, 'currency': 'EUR',";
    assertReply(sendJson("/v1/transfers", payment + " 'amount': '1'}"), 200, "/status", "saved");
    String addedId = UUID.randomUUID().toString();
    String resend = payment + " 'amount': '2', 'alternate_id': '" + addedId + "'}";
    assertReply(sendJson("/v1/transfers", resend), 409, "/transfer/amount", "1.00");
    assertReply(
        sendJson(path + "/return", "{'transfer_id': '" + addedId + "', 'amount': '1'}"),
        409,
        "/transfer/amount",
        "1.00");
    Reply totals = gateway.sendGet(path + "/returns");
    assertReply(totals, 200, "/returnable_amount", "40.00");
    assertSchema(totals, "Returns");
    assertReply(gateway.sendGet("/v1/reservations/" + position), 404, "/code", "not_found");
  }

  @Test
  void submitsAGroupThatTheCommandLineSigned() throws IOException {
    String body =
        "{'group_id': 'g1', 'expires_in_ms': 3600000, 'legs': [{'payer_account': 200,"
            + " 'payee_account': 100, 'amount': '3', 'currency': 'EUR'}]}";
    Path file =
        gateway.downloadPostReply(
            "/v1/groups/create",
            convertQuotes(body).getBytes(UTF_8),
            directory.resolve("g1.group"));
    assertThat(network.runAsBank(2, "group", "sign", file).exitCode()).isZero();
    byte[] altered = Files.readAllBytes(file);
    altered[altered.length - 9] ^= 1;

    assertReply(
        gateway.sendFile(
            "/v1/groups/submit", Files.write(directory.resolve("altered.group"), altered)),
        400,
        "/code",
        "malformed");
    assertReply(
        gateway.sendFile("/v1/groups/submit", file), 200, "/transfer/result", "group_settled");
    assertThat(network.runAsBank(2, "group", "get", file).output()).contains("is settled");
  }

  @Test
  void signsAGroupThatTheCommandLineSubmits() throws IOException {
    Path file = directory.resolve("g2.group");
    network.runAsBank(2, "group", "create", file, "--leg=100,200,4,EUR", "--expires-in=1h");
    Path signed =
        gateway.downloadPostReply(
            "/v1/groups/sign", Files.readAllBytes(file), directory.resolve("signed.group"));
    assertReply(gateway.sendFile("/v1/groups/status", file), 200, "/state", "pending");
    assertReply(gateway.sendFile("/v1/groups/submit", signed), 400, "/code", "malformed");

    long position = submitAsOtherBank("group", "submit", signed);

    Reply state = gateway.sendFile("/v1/groups/status", file);
    assertReply(state, 200, "/state", "settled");
    assertSchema(state, "GroupStatus");
    Reply leg = gateway.sendGet("/v1/entries/" + (position + 1));
    assertReply(leg, 200, "/transfer/result", "ok");
    assertThat(leg.getJson().at("/transfer/transfer_id").isNull()).isTrue();
  }

  @Test
  void repeatsARecordedGroupWhoseCopiesHaveOneBanksSignaturesUnderTwoKeys() throws IOException {
    Path file = directory.resolve("g3.group");
    network.runAsBank(1, "group", "create", file, "--leg=200,100,5,EUR", "--expires-in=1h");
    assertThat(network.runAsBank(2, "group", "sign", file).exitCode()).isZero();
    GroupProposal signed = GroupProposal.fromBytes(Files.readAllBytes(file));
    Signer otherKey = ClientProfile.read(network.getProfileFile(1)).readSigner();
    SigningContext signing = new SigningContext(Ed25519.INSTANCE, signed.networkId());
    Path copies =
        Files.write(
            directory.resolve("copies.group"), signed.addSignature(signing, 2, otherKey).toBytes());
    Files.write(copies, signed.toBytes(), StandardOpenOption.APPEND);
    assertReply(gateway.sendFile("/v1/groups/submit", copies), 400, "/code", "malformed");
    assertThat(network.runAsBank(1, "group", "submit", copies).exitCode()).isEqualTo(2);
    assertReply(gateway.sendFile("/v1/groups/status", copies), 200, "/state", "pending");

    assertThat(network.runAsBank(1, "group", "submit", file).exitCode()).isZero();

    assertReply(
        gateway.sendFile("/v1/groups/submit", copies), 200, "/transfer/result", "group_settled");
    assertThat(network.runAsBank(1, "group", "submit", copies).exitCode()).isZero();
    assertThat(network.runAsBank(2, "group", "get", copies).output()).contains("is settled");
  }

  /** Returns the position of the command's entry. */
  private long submitAsOtherBank(Object... arguments) {
    CommandResult result =
        network.runAsBank(2, Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray());
    assertThat(result.exitCode()).as(result.toString()).isZero();
    return Json.parseLeniently(result.output()).at("/transfer/position").longValue();
  }

  private Reply sendJson(String path, String body) throws IOException {
    return gateway.sendPost(path, convertQuotes(body));
  }

  private static String convertQuotes(String text) {
    return text.replace('\'', '"');
  }

  private static void assertReply(Reply reply, int status, String pointer, String expected) {
    assertThat(reply.status()).as(reply.text()).isEqualTo(status);
    assertThat(reply.getJson().at(pointer).asString()).as(reply.text()).isEqualTo(expected);
  }

  private void assertSchema(Reply reply, String schema) throws IOException {
    JsonNode properties =
        gateway
            .sendGet("/openapi.json")
            .getJson()
            .at("/components/schemas/" + schema + "/properties");
    assertThat(reply.getJson().propertyNames())
        .containsExactlyElementsOf(properties.propertyNames());
  }
}
