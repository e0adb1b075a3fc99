package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.BankNetwork;
import io.kestrel.cli.CommandResult;
import io.kestrel.gateway.GatewayProcess.Reply;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.server.local.Polling;
import io.kestrel.support.Json;
import io.kestrel.testkit.network.LocalReplica;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the gateway and the commands say while their region of real processes has no quorum. */
class OutageTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final UUID SETTLED_ID = new UUID(1, 1);
  private static final UUID NEW_ID = new UUID(1, 2);

  @TempDir private Path directory;

  @Test
  void reportsNothingFalseWithoutQuorum() throws Exception {
    try (BankNetwork network =
            new BankNetwork(directory, List.of(BankNetwork.FIRST_REGION, "lagos", "sydney"));
        GatewayProcess gateway = new GatewayProcess(network.getProfileFile(1))) {
      PrivateKey auditorKey = PrivateKey.fromSeed(new byte[32]);
      network.executeCommand(
          List.of(new RegistryOperation.AddAuditor(Ed25519.INSTANCE.derivePublicKey(auditorKey))));
      Path auditorProfile =
          network.writeProfile("auditor", BankNetwork.FIRST_REGION, auditorKey, "");
      Path file =
          Files.writeString(
              directory.resolve("rows.csv"), "id,from,to,amount,currency\nA1,100,200,1,EUR\n");
      waitForReadiness(gateway, 200);
      assertThat(postTransfer(gateway, SETTLED_ID).status()).isEqualTo(200);
      assertThat(network.runAsBank(1, "transfer", "submit", "--file", file).exitCode()).isZero();

      network.getReplicas().subList(0, 2).forEach(LocalReplica::kill);
      waitForReadiness(gateway, 503);

      assertGatewayAnswers(gateway);
      assertCommandAnswers(network);
      assertStaleFailure(CommandResult.runCommand("audit", "--profile", auditorProfile));
      network.runAsBank(1, "transfer", "submit", "--file", file, "--timeout=5s");
      assertThat(directory.resolve("rows.result.csv"))
          .content()
          .contains("settled")
          .doesNotContain("pending");

      network.getReplicas().getFirst().start();
      network.getReplicas().get(1).start();
      waitForReadiness(gateway, 200);
    }
  }

  /** The look-up of the UETR's other spellings needs the home, like the submission. */
  @Test
  void refusesANewMessageWhileTheHomeIsUnreachable() throws Exception {
    try (BankNetwork network =
            new BankNetwork(directory, List.of(BankNetwork.FIRST_REGION, "lagos", "sydney"));
        GatewayProcess gateway = new GatewayProcess(network.getProfileFile(1))) {
      network.executeCommand(
          List.of(
              new RegistryOperation.SetDirectoryEntry(
                  1, List.of(AgentId.parse("AAAADEF0")), List.of(100L)),
              new RegistryOperation.SetDirectoryEntry(
                  2, List.of(AgentId.parse("FFFFAUS0")), List.of(200L))));
      String firstMessage = IsoMessages.createMessage("pacs008", UUID.randomUUID());
      String message = IsoMessages.createMessage("pacs008", UUID.randomUUID());
      repeatUntilPaid(gateway, firstMessage);
      network.getReplicas().subList(0, 4).forEach(replica -> replica.setSuspended(true));
      waitForReadiness(gateway, 503);

      Reply reply = gateway.sendPost("/v1/iso20022", message);

      assertThat(reply.status()).as(reply.text()).isEqualTo(503);
      assertThat(IsoMessages.listValues(reply.text(), "TxSts")).containsExactly("PDNG");
      network.getReplicas().subList(0, 4).forEach(replica -> replica.setSuspended(false));
      waitForReadiness(gateway, 200);
      assertThat(network.runAsBank(1, "account", "balance", 100).output()).contains("-10.00 EUR");
      repeatUntilPaid(gateway, message);
    }
  }

  private static void assertGatewayAnswers(GatewayProcess gateway) throws IOException {
    assertThat(postTransfer(gateway, SETTLED_ID).status()).isEqualTo(200);
    assertThat(postTransfer(gateway, NEW_ID).status()).isEqualTo(503);
    assertThat(gateway.sendGet("/metrics").text())
        .contains(
            "kestrel_gateway_ready 0.0\n",
            "{outcome=\"settled\"} 2.0\n",
            "{outcome=\"refused\"} 1.0\n",
            "{status=\"503\"} 1.0\n",
            "submission_seconds_count 3\n");
    for (String path :
        List.of(
            "checkpoint",
            "accounts/100/balance",
            "accounts/100/statement",
            "transfers/" + SETTLED_ID)) {
      assertThat(gateway.sendGet("/v1/" + path).text()).contains("\"stale\":true,\"age_ms\":");
    }
    for (String path : List.of("transfers/" + NEW_ID, "feed?from=1000")) {
      Reply reply = gateway.sendGet("/v1/" + path);
      assertThat(reply.text()).contains("stale").doesNotContain("not_recorded");
      assertThat(reply.status()).isEqualTo(503);
    }
  }

  private static void assertCommandAnswers(BankNetwork network) {
    assertThat(network.runAsBank(1, "account", "balance", 100).output())
        .contains("-2.00 EUR", "may be stale");

    assertThat(
            network
                .runAsBank(
                    1,
                    "transfer",
                    "submit",
                    "--from=100",
                    "--to=200",
                    "--amount=1",
                    "--currency=EUR",
                    "--id",
                    SETTLED_ID,
                    "--timeout=10s")
                .output())
        .containsPattern("^(Saved|Unknown)");
    CommandResult feed = network.runAsBank(1, "feed");
    assertThat(feed.output().lines()).hasSize(2);
    assertStaleFailure(feed);
  }

  @Test
  void treatsExpiryAsTransient() {
    assertThat(HttpError.selectStatus(ErrorCode.EXPIRED)).isEqualTo(503);
  }

  private static void assertStaleFailure(CommandResult result) {
    assertThat(result.errorOutput()).contains("may be stale");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  private static void waitForReadiness(GatewayProcess gateway, int expectedStatus)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = gateway.createRequest("/readyz").setHeader("Authorization", "");
    assertThat(
            Polling.waitUntil(
                () -> gateway.sendRequest(request).status() == expectedStatus, TIMEOUT))
        .isTrue();
  }

  private static void repeatUntilPaid(GatewayProcess gateway, String message)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        gateway.createRequest("/v1/iso20022").POST(HttpRequest.BodyPublishers.ofString(message));
    assertThat(Polling.waitUntil(() -> gateway.sendRequest(request).status() == 200, TIMEOUT))
        .isTrue();
  }

  private static Reply postTransfer(GatewayProcess gateway, UUID id) throws IOException {
    return gateway.sendPost(
        "/v1/transfers",
        Json.format(
            Map.of(
                "transfer_id",
                id,
                "payer_account",
                100,
                "payee_account",
                200,
                "amount",
                "1",
                "currency",
                "EUR")));
  }
}
