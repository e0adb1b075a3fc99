package io.kestrel.cli.operator;

import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.CommandResult;
import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.core.runtime.PinnedConfiguration;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.server.ServerHooks;
import io.kestrel.server.config.GenesisFile;
import io.kestrel.server.config.MemberFile;
import io.kestrel.server.local.Polling;
import io.kestrel.server.local.PortReservations;
import io.kestrel.server.monitoring.Json;
import io.kestrel.storage.disk.Directory;
import io.kestrel.testkit.byzantine.Liar;
import io.kestrel.testkit.emulation.SyncDelay;
import io.kestrel.testkit.workload.Action.Behavior;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** Runs the procedures of docs/operations.md against replicas on real sockets and disks. */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class OperatorCommandsTest {
  private EmbeddedNetwork network;

  @BeforeEach
  void startNetwork(@TempDir Path directory) throws Exception {
    network = new EmbeddedNetwork(directory);
    network.start("lagos");
  }

  @AfterEach
  void stopNetwork() {
    network.close();
  }

  @Test
  void recordsProposalOnceAndOnlyWithEnoughSignatures() throws IOException {
    String key = network.createKey("auditor");
    Path file = network.getFile("proposal.toml");
    assertFailure(2, "expected threshold=2", network.addProfile("auditor", "add", key));

    runCommand(network.addProfile("auditor", "add", key, "--propose", file));
    assertThat(runCommand("proposal", "show", file)).contains("AddAuditor", key);
    assertFailure(1, "too_few_signatures", network.addProfile("proposal", "submit", file));

    Path copy = Files.copy(file, network.getFile("copy.toml"));
    runCommand("proposal", "sign", copy, "--key", network.getFile("cosigner.key"));
    String result = runCommand(network.addProfile("proposal", "submit", file, copy));
    assertThat(result).startsWith("Recorded at position");
    assertThat(runCommand(network.addProfile("proposal", "submit", copy))).isEqualTo(result);

    Files.writeString(copy, Files.readString(copy).replace(key, network.createKey("other")));
    assertFailure(2, "changed after it was signed", "proposal", "show", copy);
  }

  @Test
  void pendingProposalsExecuteInAnyOrderUnlessWithdrawnOrExpired() throws InterruptedException {
    Path expired = createSignedProposal("expired", "1ms");
    Path first = createSignedProposal("first", "1h");
    Path second = createSignedProposal("second", "1h");
    Path withdrawn = createSignedProposal("withdrawn", "1h");

    network.runApprovedCommand(
        "proposal", "withdraw", showProposal(withdrawn).path("command_hash").asString());
    runCommand(network.addProfile("proposal", "submit", second));
    runCommand(network.addProfile("proposal", "submit", first));

    assertFailure(1, "command_withdrawn", network.addProfile("proposal", "submit", withdrawn));
    long expiryMillis =
        Instant.parse(showProposal(expired).path("expiry").asString()).toEpochMilli();
    waitUntil(
        () ->
            Json.parseLeniently(runCommand(network.addProfile("status", "--json")))
                .at("/0/voters")
                .valueStream()
                .allMatch(
                    voter ->
                        voter.at("/details/ordering/chain_time_millis").asLong(0) > expiryMillis));
    assertFailure(1, "command_expired", network.addProfile("proposal", "submit", expired));
  }

  @Test
  void rotationNeedsTheNewKeyAndSucceedsWithoutTheProfilesKey() {
    String key = network.createKey("successor");
    Path file = network.getFile("rotation.toml");
    assertThatThrownBy(
            () ->
                network.runApprovedCommand(
                    "operator", "rotate", "--operator", key, "--threshold=1"))
        .hasMessageContaining("proof of possession");
    network.runApprovedCommand(
        "operator", "rotate", "--operator", key, "--threshold=1", "--propose", file);
    assertFailure(1, "new_key_unsigned", network.addProfile("proposal", "submit", file));

    runCommand("proposal", "sign", file, "--key", network.getFile("successor.key"));

    assertThat(runCommand(network.addProfile("proposal", "submit", file)))
        .startsWith("Recorded at position");
  }

  @Test
  void appliesLimitsSuspensionsAndRevocationsToTransfers() throws IOException {
    Path profile = admitBank("lagos");
    network.runApprovedCommand(
        "bank", "limit", 7, "--currency=EUR", "--per-transfer=5.00", "--per-day=unlimited");
    assertThat(submitTransfer(profile, "5.00")).contains("result ok");
    assertThat(submitTransfer(profile, "5.01")).contains("transfer_limit_exceeded");

    network.runApprovedCommand("bank", "credit-limit", 1, "--minor-units=600");
    assertThat(submitTransfer(profile, "1.01")).contains("insufficient_funds");

    network.runApprovedCommand("bank", "suspend", 7);
    assertThat(submitTransfer(profile, "1")).containsIgnoringCase("bank_suspended");
    network.runApprovedCommand("bank", "resume", 7);

    network.runApprovedCommand("bank", "add-key", 7, "--key", network.createKey("second"));
    network.runApprovedCommand("bank", "revoke-key", 7, "--key-id=0");
    Path secondProfile = network.writeProfile("second", "lagos", "bank_id = 7\nkey_id = 1");
    assertThat(submitTransfer(secondProfile, "1")).contains("result ok");
    assertThat(submitTransfer(profile, "1")).containsIgnoringCase("key_revoked");
  }

  @Test
  void hungDiskIsNamedAndCountsNeitherAsReadyNorTowardTheMargin() throws Exception {
    SyncDelay delay = new SyncDelay();
    network.stopReplica("lagos-2");
    network.startReplica(
        "lagos-2",
        new ServerHooks() {
          @Override
          public Directory decorateDirectory(Directory dataDirectory) {
            return delay.wrapDirectory(dataDirectory);
          }
        });
    runCommand(network.addProfile("status", "--wait=1m"));

    delay.setDelayNanos(SyncDelay.HUNG_NANOS);
    try {
      waitUntil(
          () ->
              fetchPage("/metrics")
                  .body()
                  .contains("kestrel_voter_problem{cause=\"hung_disk\",voter=\"lagos-2\"} 1"));
      waitUntil(() -> fetchPage("/metrics").body().contains("kestrel_quorum_margin 0"));
      assertThat(fetchPage("lagos-2", "/readyz").statusCode()).isEqualTo(503);
      assertThat(CommandResult.runCommand(network.addProfile("status")).output())
          .containsPattern("lagos-2 .* hung disk");
      assertFailure(1, "hung disk", network.addProfile("status", "--wait=1ms"));
    } finally {
      delay.setDelayNanos(0);
    }
    runCommand(network.addProfile("status", "--wait=1m"));
  }

  @Test
  void movesTheLeader() {
    assertThat(runCommand(network.addProfile("move", "leader")))
        .containsPattern("lagos-(\\d) leads lagos instead of lagos-(?!\\1)");
    assertThat(runCommand(network.addProfile("move", "coordinator", "lagos")))
        .contains("lagos coordinates");
    assertFailure(2, "region=paris is unknown", network.addProfile("move", "coordinator", "paris"));
    assertFailure(
        1, "expected at most", network.addProfile("move", "coordinator", "lagos", "--for=721h"));
  }

  @Test
  void listsBanksKeysLimitsAndAccounts() throws IOException {
    admitBank("lagos");
    String key = network.createKey("second");
    network.runApprovedCommand("bank", "add-key", 7, "--key", key);
    network.runApprovedCommand("bank", "revoke-key", 7, "--key-id=0");
    network.runApprovedCommand("bank", "suspend", 7);
    network.runApprovedCommand(
        "bank", "limit", 7, "--currency=EUR", "--per-transfer=5", "--per-day=unlimited");
    network.admitBank(8, "large", "lagos", "--account=100", "--count=140000");
    network.runApprovedCommand("bank", "open-account", 7, "--account=3", "--currency=JPY");
    network.runApprovedCommand("bank", "credit-limit", 2, "--credit-limit=250");
    network.runApprovedCommand("bank", "credit-limit", 3, "--credit-limit=250");

    assertThat(runCommand(network.addProfile("bank", "list")).replaceAll(" +", " "))
        .contains(
            "7 bank lagos suspended",
            "8 large lagos active",
            "7 0 revoked",
            "7 1 valid " + key,
            "7 EUR 5.00 unlimited");
    assertThat(
            runCommand(network.addProfile("bank", "accounts", 7))
                .replaceAll(" +", " ")
                .lines()
                .skip(1))
        .containsExactly("1 7 EUR 100.00", "2 7 EUR 250.00", "3 7 JPY 250");
    assertThat(runCommand(network.addProfile("bank", "accounts")).lines().distinct().count())
        .isEqualTo(1 + 140_003);
    assertFailure(2, "bankId=9 is unknown", network.addProfile("bank", "accounts", 9));
    assertFailure(
        2,
        "at most 0 decimals",
        network.addProfile("bank", "credit-limit", 3, "--credit-limit=2.50"));
  }

  @Test
  void changesAddressesOfAVoterOnceItIsReachedThere() throws Exception {
    Path memberFile = network.getFile("lagos-2/member.toml");
    try (PortReservations ports = new PortReservations()) {
      Member member = MemberFile.read(memberFile).member();
      String peerAddress = ports.reserveAddress();
      String apiAddress = ports.reserveAddress();
      for (Path file : List.of(memberFile, network.getFile("lagos-2/replica.toml"))) {
        Files.writeString(
            file,
            Files.readString(file)
                .replace(member.peerAddress(), peerAddress)
                .replace(member.apiAddress(), apiAddress));
      }
      network.runApprovedCommand("member", "set-addresses", memberFile, "--no-wait");
      waitUntil(() -> listMembers().contains("fewer than 2 voters reach lagos-2"));
      assertThat(listMembers()).contains(member.apiAddress());
      network.runApprovedCommand("member", "cancel", "lagos-2");

      network.stopReplica("lagos-2");
      network.startReplica("lagos-2");
      assertThat(network.runApprovedCommand("member", "set-addresses", memberFile))
          .contains("lagos-2 has its new addresses");

      assertThat(listMembers())
          .contains(peerAddress, apiAddress)
          .doesNotContain(member.apiAddress());
      assertThat(runCommand(network.addProfile("status", "--wait=2m")))
          .contains("4 of 4 voters answer");
      network.stopReplica("lagos-3");
      assertThat(submitTransfer(admitBank("lagos"), "1")).contains("result ok");
    }
  }

  @Test
  void correctsTheAddressOfAWaitingLearner() throws Exception {
    Path memberFile = startLearner("lagos-5");
    try (PortReservations ports = new PortReservations()) {
      Path mistyped =
          Files.writeString(
              network.getFile("mistyped.toml"),
              Files.readString(memberFile)
                  .replace(
                      MemberFile.read(memberFile).member().apiAddress(), ports.reserveAddress()));
      network.runApprovedCommand("member", "add", mistyped, "--no-wait");
      waitUntil(() -> listMembers().contains("fewer than 2 voters reach lagos-5"));

      network.runApprovedCommand("member", "set-addresses", memberFile);
    }

    waitUntil(() -> listMembers().matches("(?s).*lagos-5 +voter.*"));
    assertThat(runCommand(network.addProfile("status", "--wait=2m")))
        .contains("5 of 5 voters answer");
  }

  @Test
  void cancelsStalledChangeAndReplacesVoter() throws IOException {
    network.runApprovedCommand(
        "member", "add", network.createReplica("lagos", "stalled"), "--no-wait");
    assertThat(runCommand(network.addProfile("member", "list"))).contains("stalled", "learner");
    network.runApprovedCommand("member", "cancel", "stalled");
    assertFailure(1, "too_few_voters", network.addProfile("member", "remove", "lagos-1"));

    String output =
        network.runApprovedCommand("member", "replace", "lagos-1", startLearner("lagos-5"));

    assertThat(output).contains("lagos-5 is a voter", "lagos-1 has left");
    JsonNode history =
        Json.parseLeniently(runCommand(network.addProfile("member", "history", "--json")));
    assertThat(history.at("/0/voters").valueStream().map(JsonNode::asString))
        .containsExactly("lagos-2", "lagos-3", "lagos-4", "lagos-5");
    assertThat(PinnedConfiguration.parse(history.at("/0/pin").asString()).epoch())
        .isEqualTo(history.at("/0/epoch").asLong());
  }

  @Test
  void addsRegionThenRetiresItAndItsBankFollows() throws Exception {
    addNairobi();
    Path profile = admitBank("nairobi");
    assertThat(submitTransfer(profile, "1")).contains("result ok");

    network.runApprovedCommand("region", "retire", "nairobi", "--successor=lagos");

    assertThat(runCommand(network.addProfile("region", "list")))
        .containsPattern("nairobi +retired");
    assertThat(submitTransfer(profile, "1")).contains("result ok");
  }

  @Test
  void refusesRegionWithUnknownEngine() {
    Path memberFile =
        network.createReplica("nairobi", "nairobi-1", "--first-voter", "--cluster-id=1");
    String key = network.createKey("nairobi");

    assertFailure(
        2,
        "--engine=raft, expected one of",
        network.addProfile(
            "region",
            "add",
            "nairobi",
            memberFile,
            "--engine=raft",
            "--operator",
            key,
            "--threshold=1"));
  }

  @Test
  void exportsEvidenceOfAddedRegionThatVerifiesOfflineAndSurvivesRestarts() throws Exception {
    addNairobi();
    Path directory = network.getFile("evidence");
    Object[] export =
        network.addProfile(
            "evidence", "export", "--region=nairobi", "--output-directory", directory);
    assertThat(runCommand(export)).isEqualTo("No evidence was exported.");
    Path memberFile = network.createReplica("nairobi", "nairobi-5", "--cluster-id=1");
    network.startReplica("nairobi-5");
    addNairobiVoter(memberFile);
    Liar liar = new Liar(GenesisFile.read(network.getGenesisFile()), 1);
    liar.setBehaviors(Set.of(Behavior.EQUIVOCATE));
    network.stopReplica("nairobi-3");
    network.startReplica("nairobi-3", liar);
    // Only the leader collects votes, so the test learns which replica holds the evidence.
    waitUntil(() -> findEvidenceHolder().isPresent());
    String holder = findEvidenceHolder().orElseThrow();
    network.stopReplica("nairobi-3");
    network.stopReplica(holder);
    network.startReplica(holder);

    waitUntil(
        () ->
            CommandResult.runCommand(network.addProfile("status"))
                .output()
                .lines()
                .anyMatch(line -> line.matches("nairobi +" + holder + " .* nairobi-3\\b.*")));
    assertThat(fetchPage(holder, "/metrics").body()).contains("\nkestrel_equivocators 1\n");
    assertThat(runCommand(export)).containsOnlyOnce("signed two");
    Path file = directory.resolve("nairobi-3-1.evidence");
    Object[] verify = {"evidence", "verify", file, "--genesis", network.getGenesisFile()};
    assertThat(runCommand(verify))
        .startsWith("Valid.")
        .contains("nairobi-3 of nairobi", "epoch=1", "addition to the network is signed by lagos");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertFailure(1, "is not valid evidence", verify);
  }

  @Test
  void newClientStartsFromStateFileOnceGenesisRegionsAreGone() throws Exception {
    Path profile = admitBank("lagos");
    replaceLagosWithNairobi();

    Files.copy(network.getFile("operator.state"), network.getFile("bank.state"));
    network.writeProfile("bank", "lagos", "bank_id = 7\nstate_file = 'bank.state'");
    Path receipt = network.getFile("payment.receipt");
    runCommand(
        "transfer",
        "submit",
        "--from=1",
        "--to=2",
        "--currency=EUR",
        "--amount=1",
        "--profile",
        profile,
        "--receipt-file",
        receipt);

    assertThat(runCommand("receipt", "verify", receipt, "--genesis", network.getGenesisFile()))
        .contains("Valid: 2 voters of nairobi", "addition to the network is signed by lagos");
    ReceiptFile file = ByteReader.decode(Files.readAllBytes(receipt), ReceiptFile::decode);
    ReceiptFile selfSigned =
        new ReceiptFile(file.networkId(), file.receipt(), file.configurationProofs());
    Receipt unsigned = new Receipt(file.receipt().checkpoint(), file.addition().receipt().range());
    for (ReceiptFile addition :
        Arrays.asList(null, selfSigned, file.addition().withReceipt(unsigned))) {
      Files.write(
          receipt,
          new ReceiptFile(file.networkId(), file.receipt(), file.configurationProofs(), addition)
              .toBytes());
      assertFailure(
          1,
          "expected a cluster of the genesis",
          "receipt",
          "verify",
          receipt,
          "--genesis",
          network.getGenesisFile());
    }
  }

  @Test
  void newReplicaStartsFromBackupOnceGenesisRegionsAreGone() throws Exception {
    replaceLagosWithNairobi();
    Path backup = network.getFile("backup");
    runCommand("backup", "create", backup, "--config", network.getFile("nairobi-1"));
    Path memberFile = network.createReplica("nairobi", "nairobi-5", "--cluster-id=1");
    runCommand("backup", "restore", backup, "--config", network.getFile("nairobi-5"));
    network.startReplica("nairobi-5");

    assertThat(addNairobiVoter(memberFile)).contains("nairobi-5 is a voter");
  }

  @Test
  void statusNamesUnknownRegionAndUnregisteredKey() throws IOException {
    assertFailure(2, "region=lagoz is unknown", network.addProfile("status", "--region=lagoz"));
    network.createKey("unregistered");
    assertFailure(
        1,
        "error: UNKNOWN_KEY",
        "status",
        "--profile",
        network.writeProfile("unregistered", "lagos", ""));
  }

  @Test
  void reportsSuccessOfRotationThatRemovesItsOwnKey() {
    assertThat(
            network.runApprovedCommand(
                "operator",
                "rotate",
                "--of-region=lagos",
                "--operator",
                network.createKey("regional"),
                "--sign-with=" + network.getFile("regional.key"),
                "--threshold=1"))
        .contains("Recorded");
    assertThat(
            network.runApprovedCommand(
                "operator",
                "rotate",
                "--operator",
                network.createKey("successor"),
                "--sign-with=" + network.getFile("successor.key"),
                "--threshold=1"))
        .contains("Recorded");
  }

  @Test
  void rotatesOperatorsOfOneRegion() {
    String key = network.createKey("successor");

    network.runApprovedCommand(
        "operator",
        "rotate",
        "--of-region=lagos",
        "--operator",
        key,
        "--threshold=1",
        "--sign-with",
        network.getFile("successor.key"));

    assertThat(runCommand(network.addProfile("operator", "list")))
        .containsPattern("region lagos +1 +" + key);
    Path memberFile = network.createReplica("lagos", "lagos-5");
    assertFailure(2, "signatureCount=0", network.addProfile("member", "add", memberFile));
  }

  @Test
  void lostQuorumFailsReadinessButNotLiveness() throws Exception {
    assertThat(runCommand(network.addProfile("status", "--wait=2m")))
        .contains("4 of 4 voters answer");

    network.stopReplica("lagos-1");
    network.stopReplica("lagos-2");

    waitUntil(() -> fetchPage("/readyz").statusCode() == 503);
    assertThat(fetchPage("/livez").statusCode()).isEqualTo(200);
    assertThat(fetchPage("/metrics").body()).contains("\nkestrel_ready 0\n");
    assertFailure(1, "2 of 4 voters answer", network.addProfile("status", "--region=lagos"));

    network.startReplica("lagos-1");
    waitUntil(() -> fetchPage("/readyz").statusCode() == 200);
  }

  @Test
  void exportsEveryMetricThatDocsAlertsAndDashboardName() throws IOException {
    String metrics = fetchPage("/metrics").body();

    for (String file :
        List.of("docs/operations.md", "deploy/alerts.yml", "deploy/grafana-dashboard.json")) {
      List<String> names =
          Pattern.compile("kestrel_[a-z_]+")
              .matcher(Files.readString(Path.of("..", file)))
              .results()
              .map(MatchResult::group)
              .toList();
      assertThat(names)
          .isNotEmpty()
          .allSatisfy(
              name -> assertThat(metrics).containsPattern("(?m)^(# TYPE )?" + name + "[ {]"));
    }
  }

  @Test
  void refusesSecondReplicaOnOneDataDirectory() {
    assertThatThrownBy(() -> network.startReplica("lagos-1")).hasMessageContaining("is in use");
  }

  private Path createSignedProposal(String name, String lifetime) {
    Path file = network.getFile(name + ".proposal");
    network.runApprovedCommand(
        "auditor", "add", network.createKey(name), "--propose", file, "--expires-in", lifetime);
    return file;
  }

  private static JsonNode showProposal(Path file) {
    return Json.parseLeniently(runCommand("proposal", "show", file, "--json"));
  }

  private String listMembers() {
    return runCommand(network.addProfile("member", "list"));
  }

  private Path startLearner(String name) throws IOException {
    Path memberFile = network.createReplica("lagos", name);
    network.startReplica(name);
    return memberFile;
  }

  private void replaceLagosWithNairobi() throws IOException {
    addNairobi();
    network.runApprovedCommand(
        "region", "retire", "lagos", "--successor=nairobi", "--region=nairobi");
    for (int number = 1; number <= 4; number++) {
      network.stopReplica("lagos-" + number);
    }
    runCommand(network.addProfile("member", "history"));
  }

  private void addNairobi() throws IOException {
    List<Object> arguments = new ArrayList<>(List.of("region", "add", "nairobi"));
    for (int number = 1; number <= 4; number++) {
      arguments.add(
          network.createReplica("nairobi", "nairobi-" + number, "--first-voter", "--cluster-id=1"));
      network.startReplica("nairobi-" + number);
    }
    arguments.addAll(List.of("--operator", network.createKey("nairobi"), "--threshold=1"));
    assertThat(network.runApprovedCommand(arguments.toArray())).contains("nairobi is active");
    runCommand(network.addProfile("status", "--wait=2m"));
  }

  private String addNairobiVoter(Path memberFile) {
    return runCommand(
        network.addProfile(
            "member",
            "add",
            memberFile,
            "--region=nairobi",
            "--sign-with",
            network.getFile("nairobi.key")));
  }

  private Path admitBank(String region) throws IOException {
    return network.admitBank(7, "bank", region, "--account=1", "--count=2", "--credit-limit=100");
  }

  private static String submitTransfer(Path profile, String amount) {
    CommandResult result =
        CommandResult.runCommand(
            "transfer",
            "submit",
            "--from=1",
            "--to=2",
            "--currency=EUR",
            "--amount",
            amount,
            "--profile",
            profile);
    return result.output() + result.errorOutput();
  }

  private static void assertFailure(
      int expectedExitCode, String expectedText, Object... arguments) {
    CommandResult result = CommandResult.runCommand(arguments);
    assertThat(result.output() + result.errorOutput())
        .contains(expectedText)
        .doesNotContain("\tat ");
    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    assertThat(Polling.waitUntil(condition, Duration.ofMinutes(1))).isTrue();
  }

  private Optional<String> findEvidenceHolder() {
    return Stream.of("nairobi-1", "nairobi-2", "nairobi-4", "nairobi-5")
        .filter(name -> network.getFile(name + "/data/evidence/accusations").toFile().length() > 0)
        .findFirst();
  }

  private HttpResponse<String> fetchPage(String path) {
    return fetchPage("lagos-4", path);
  }

  private HttpResponse<String> fetchPage(String replicaName, String path) {
    URI uri =
        URI.create(
            "http://" + network.readConfiguration(replicaName).metricsListenAddress() + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .sendAsync(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
          .join();
    }
  }
}
