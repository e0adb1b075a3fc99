package io.kestrel.gateway;

import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.cli.SoftHsmToken;
import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.client.pkcs11.Pkcs11Signer;
import io.kestrel.gateway.GatewayProcess.Reply;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.server.local.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

/** The SDK, the commands and the gateway with keys in SoftHSM. */
@Timeout(300)
@ResourceLock(SoftHsmToken.RESOURCE)
class HsmTest {
  private static final String WRONG_PIN = "mistyped-secret";

  @TempDir private Path directory;
  private SoftHsmToken token;

  @BeforeEach
  void createToken() throws IOException {
    token = new SoftHsmToken(directory);
  }

  @Test
  void signsLikeTheKeyFileFromConcurrentThreads() throws IOException {
    Path keyFile = directory.resolve("bank.key");
    String expectedPublicKey = runCommand("keygen", "--output", keyFile);
    PrivateKey key = KeyFiles.readPrivateKey(keyFile);

    try (Pkcs11Signer signer = Pkcs11Signer.openKey(token.importKey(keyFile))) {
      assertThat(signer.getPublicKey()).hasToString(expectedPublicKey);
      IntStream.rangeClosed(1, 100)
          .parallel()
          .mapToObj(index -> new byte[index * 1000])
          .forEach(
              message ->
                  assertThat(signer.sign(message)).isEqualTo(Ed25519.INSTANCE.sign(key, message)));
    }
  }

  @Test
  void signsAgainOnceTheKeyFollowsItsToken() throws Exception {
    Path keyFile = directory.resolve("bank.key");
    runCommand("keygen", "--output", keyFile);
    try (Pkcs11Signer signer = Pkcs11Signer.openKey(token.importKey(keyFile))) {
      token.removeKeys();
      assertThat(Polling.waitUntil(() -> !signer.isAvailable(), Duration.ofMinutes(1))).isTrue();

      token.restoreKeys();

      assertThat(Polling.waitUntil(signer::isAvailable, Duration.ofSeconds(30))).isTrue();
    }
  }

  @Test
  void reportsConfigurationErrorsWithoutThePin() throws IOException {
    String uri = token.formatUri("bank");
    String publicKey = runCommand("keygen", "--output", uri);

    assertFailure(2, "already exists", "keygen", "--output", uri);
    assertFailure(2, "no Ed25519 private key", "keygen", "--show", token.formatUri("absent"));
    assertFailure(1, "not present", "keygen", "--show", uri.replace("token=", "token=absent"));
    assertFailure(2, "cannot load module-path", "keygen", "--show", uri.replace(".so&", ".x&"));
    String uriWithoutPin = uri.substring(0, uri.indexOf("&pin-source"));
    assertFailure(2, "add pin-source", "keygen", "--show", uriWithoutPin);
    assertFailure(
        2,
        "no existing file",
        "keygen",
        "--show",
        uriWithoutPin + "&pin-source=" + SoftHsmToken.PIN);
    String uriWithPin = uriWithoutPin + "&pin-value=" + SoftHsmToken.PIN;
    assertFailure(2, "exposes the PIN", "keygen", "--show", uriWithPin);
    assertFailure(2, "exposes the PIN", "recover", "sign", "file", "--sign-with", uriWithPin);
    assertFailure(2, "exposes the PIN", "status", "--profile", writeProfile("pin", uriWithPin, ""));
    token.writePinFile(WRONG_PIN);
    assertFailure(2, "CKR_PIN_INCORRECT", "keygen", "--show", uri);
    Files.setPosixFilePermissions(token.getPinFile(), PosixFilePermissions.fromString("rw-r--r--"));
    assertFailure(2, "chmod 600", "keygen", "--show", uri);

    token.writePinFile(SoftHsmToken.PIN);
    assertThat(runCommand("keygen", "--show", uri)).isEqualTo(publicKey);
  }

  @Test
  void operatorsAndBanksSignWithTheToken() throws Exception {
    try (EmbeddedNetwork network = new EmbeddedNetwork(directory)) {
      network.start("lagos");
      String operatorUri = token.importKey(network.getFile("cosigner.key"));
      Path operatorProfile = writeProfile("cosigner", operatorUri, "state_file = 'operator.state'");
      Path proposal = network.getFile("proposal.toml");
      runCommand(
          network.addProfile("auditor", "add", network.createKey("first"), "--propose", proposal));
      runCommand("proposal", "sign", proposal, "--key", operatorUri);
      assertThat(runCommand("proposal", "submit", proposal, "--profile", operatorProfile))
          .startsWith("Recorded at position");
      assertThat(
              runCommand(
                  network.addProfile(
                      "auditor", "add", network.createKey("second"), "--sign-with", operatorUri)))
          .startsWith("Recorded at position");

      Path cosigner = admitBank(network);
      Path submitter = network.admitBank(8, "other", "lagos", "--account=3", "--credit-limit=100");
      Path group = network.getFile("swap.group");
      runCommand(
          "group",
          "create",
          group,
          "--leg=1,3,5,EUR",
          "--leg=3,2,4,EUR",
          "--expires-in=10m",
          "--profile",
          submitter);
      runCommand("group", "sign", group, "--profile", cosigner);
      runCommand("group", "submit", group, "--profile", submitter);
      assertThat(runCommand("account", "balance", 1, "--profile", cosigner)).contains("-5.00 EUR");
    }
  }

  @Test
  void gatewayReportsTrueOutcomesWhileTheTokenDisappearsAndReturns() throws Exception {
    try (EmbeddedNetwork network = new EmbeddedNetwork(directory)) {
      network.start("lagos");
      Path profile = admitBank(network);
      Queue<Reply> replies = new ConcurrentLinkedQueue<>();
      try (GatewayProcess gateway = new GatewayProcess(profile)) {
        gateway.waitUntilReady();
        assertThat(gateway.getTokenFile()).hasFileName("bank.toml.token");
        AtomicBoolean isStopped = new AtomicBoolean();
        Runnable sender =
            () -> {
              while (!isStopped.get()) {
                replies.add(postTransfer(gateway, UUID.randomUUID()));
              }
            };
        List<CompletableFuture<Void>> senders =
            Stream.generate(() -> CompletableFuture.runAsync(sender, Thread::startVirtualThread))
                .limit(4)
                .toList();
        try {
          interruptToken(gateway, replies);
        } finally {
          isStopped.set(true);
        }
        senders.forEach(CompletableFuture::join);
      }

      assertThat(replies).extracting(Reply::status).containsOnly(200, 503);
      long settledCount = replies.stream().filter(reply -> reply.status() == 200).count();
      assertThat(runCommand("account", "balance", 1, "--profile", profile))
          .contains("-" + settledCount + ".00 EUR");
      assertThat(directory.resolve("bank.toml.log"))
          .content()
          .doesNotContain(SoftHsmToken.PIN, WRONG_PIN);
    }
  }

  private void interruptToken(GatewayProcess gateway, Queue<Reply> replies) throws Exception {
    UUID settledId = UUID.randomUUID();
    UUID refusedId = UUID.randomUUID();
    replies.add(waitForReply(gateway, settledId, "\"saved\""));

    token.removeToken();
    Reply refusal = postTransfer(gateway, refusedId);
    assertThat(refusal.text()).contains("signer_failed", "the token is not present");
    assertThat(refusal.status()).isEqualTo(503);
    assertThat(postTransfer(gateway, settledId).text()).containsAnyOf("\"saved\"", "\"unknown\"");

    HttpRequest.Builder probe = gateway.createRequest("/readyz");
    assertThat(
            Polling.waitUntil(
                () -> gateway.sendRequest(probe).status() == 503, Duration.ofMinutes(1)))
        .isTrue();

    token.writePinFile(WRONG_PIN);
    token.restoreToken();
    waitForReply(gateway, refusedId, "CKR_PIN_INCORRECT");
    token.writePinFile(SoftHsmToken.PIN);
    gateway.waitUntilReady();
    replies.add(waitForReply(gateway, refusedId, "\"saved\""));
  }

  private static Reply waitForReply(GatewayProcess gateway, UUID id, String expectedText)
      throws InterruptedException {
    Polling.waitUntil(
        () -> postTransfer(gateway, id).text().contains(expectedText), Duration.ofMinutes(1));
    Reply reply = postTransfer(gateway, id);
    assertThat(reply.text()).contains(expectedText);
    return reply;
  }

  private static Reply postTransfer(GatewayProcess gateway, UUID id) {
    String body =
        """
        {"transfer_id":"%s","payer_account":1,"payee_account":2,"amount":"1","currency":"EUR"}
        """
            .formatted(id);
    try {
      return gateway.sendPost("/v1/transfers", body);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Path admitBank(EmbeddedNetwork network) throws IOException {
    String uri = token.formatUri("bank");
    network.runApprovedCommand(
        "bank",
        "admit",
        7,
        "--name=bank",
        "--home=lagos",
        "--key",
        runCommand("keygen", "--output", uri));
    network.runApprovedCommand(
        "bank",
        "open-account",
        7,
        "--currency=EUR",
        "--account=1",
        "--count=2",
        "--credit-limit=10000000");
    return writeProfile("bank", uri, "bank_id = 7");
  }

  private Path writeProfile(String name, String uri, String furtherLine) throws IOException {
    return Files.writeString(
        directory.resolve(name + ".toml"),
        "genesis = 'genesis.toml'\nregion = 'lagos'\nkey_file = '%s'\n%s"
            .formatted(uri, furtherLine));
  }

  private static void assertFailure(
      int expectedExitCode, String expectedText, Object... arguments) {
    CommandResult result = CommandResult.runCommand(arguments);
    assertThat(result.output() + result.errorOutput())
        .contains(expectedText)
        .doesNotContain("\tat ", SoftHsmToken.PIN, WRONG_PIN);
    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
  }
}
