package io.kestrel.cli.operator;

import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.CommandResult;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.message.SyncFrame;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.server.ServerHooks;
import io.kestrel.support.GenesisFile;
import io.kestrel.testkit.byzantine.Liar;
import io.kestrel.testkit.workload.Action.Behavior;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Added and retired regions, with their receipts, backups and evidence. */
class RegionCommandsTest extends OperatorTestBase {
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
  void addsANonAcceptorAndPromotesItOnceTheBoundRenews() throws Exception {
    addRegion("nairobi", 1, "--non-acceptor");
    assertThat(runCommand(network.addProfile("region", "list")))
        .containsPattern("lagos .* yes")
        .containsPattern("nairobi .* no");
    assertFailure(
        1,
        "no_acceptor_left",
        network.addProfile("region", "retire", "lagos", "--successor=nairobi"));

    assertThat(network.runApprovedCommand("region", "set-acceptors", "nairobi"))
        .contains("has renewed. The acceptors are nairobi.");
    assertThat(runCommand(network.addProfile("status", "--wait=2m")))
        .contains("the loss of 0 of them, and of all other regions");

    assertThat(
            network.runApprovedCommand(
                "region", "retire", "nairobi", "--successor=lagos", "--acceptors=lagos"))
        .contains("has renewed. The acceptors are lagos.");
  }

  @Test
  void successorDoesNotAnswerForARetiredRegion() throws Exception {
    replaceLagosWithNairobi();

    assertFailure(
        1,
        "lagos is retired; its successor is nairobi",
        network.addProfile("status", "--region=lagos"));
    assertFailure(1, "lagos is retired", network.addProfile("move", "leader", "--region=lagos"));
    assertFailure(1, "lagos is retired", network.addProfile("member", "list", "--region=lagos"));
    assertThat(runCommand(network.addProfile("status", "--wait=2m"))).doesNotContain("lagos");
  }

  @Test
  void replicaOfARetiredRegionNamesTheRetirementAndIsNoVoter() throws Exception {
    addNairobi();
    network.runApprovedCommand(
        "region", "retire", "lagos", "--successor=nairobi", "--region=nairobi");

    waitUntil(() -> fetchPage("lagos-1", "/readyz").body().contains("region=lagos is retired"));

    assertThat(fetchPage("lagos-1", "/metrics").body()).contains("\nkestrel_is_voter 0");
    assertThat(fetchPage("nairobi-1", "/metrics").body()).contains("\nkestrel_is_voter 1");
  }

  /** Each voter's first view is old, and only one voter reports the later network epoch. */
  @Test
  void statusConfirmsItsViewIfOneVoterReportsALaterOne() throws Exception {
    addNairobi();
    Set<String> pendingNames = ConcurrentHashMap.newKeySet();
    List<String> names = List.of("lagos-1", "lagos-2", "lagos-3", "lagos-4");
    AtomicBoolean hidesEpoch = new AtomicBoolean();
    for (String name : names) {
      restartReplica(
          name,
          createEditingHooks(
              frame -> {
                if (frame.hasMembership() && pendingNames.remove(name)) {
                  frame.getMembershipBuilder().setNetworkEpoch(0).removeClusters(1);
                } else if (frame.hasOperatorStatus()
                    && hidesEpoch.get()
                    && !name.equals("lagos-1")) {
                  String details = frame.getOperatorStatus().getDetailsJson();
                  frame
                      .getOperatorStatusBuilder()
                      .setDetailsJson(
                          details.replaceAll("network_epoch\\D+\\d+", "network_epoch\":0"));
                }
              }));
    }
    runCommand(network.addProfile("status", "--wait=2m"));
    pendingNames.addAll(names);
    hidesEpoch.set(true);

    assertThat(CommandResult.runCommand(network.addProfile("status")).output())
        .contains("nairobi-1");
  }

  @Test
  void refusesRegionWhoseMemberFilesNameNoClusterId() throws Exception {
    List<Path> memberFiles = createNairobiReplicas("nairobi", 1);
    for (Path file : memberFiles) {
      Files.writeString(file, Files.readString(file).replace("cluster_id = 1\n", ""));
    }

    assertThatThrownBy(() -> proposeNairobi("first", memberFiles, network.createKey("nairobi")))
        .hasMessageContaining("no cluster_id");
  }

  @Test
  void replacementThatIsSubmittedThroughAnotherRegionEndsWithItsHandover() throws Exception {
    addNairobi();
    Path file = network.getFile("replacement.proposal");
    Path memberFile = network.createReplica("lagos", "lagos-5");
    network.startReplica("lagos-5");
    network.runApprovedCommand("member", "replace", "lagos-1", memberFile, "--propose", file);

    assertThat(
            runCommand(
                network.addProfile(
                    "proposal", "submit", file, "--region=nairobi", "--wait-timeout=2m")))
        .contains("lagos-5 is a voter", "lagos-1 has left");
  }

  @Test
  void statusWaitsForARegionThatIsBehindTheOthers() throws Exception {
    addNairobi();
    restartWithEditedReplies(
        "nairobi",
        frame -> {
          if (frame.hasOperatorStatus()) {
            frame.getOperatorStatusBuilder().getStateBuilder().setLedgerSize(1);
          }
        });

    waitUntil(
        () -> {
          CommandResult result =
              CommandResult.runCommand(network.addProfile("status", "--wait=1s"));
          assertThat(result.exitCode()).isEqualTo(1);
          return result.output().contains("behind: expected ledger_size=");
        });
    assertFailure(1, "nairobi", network.addProfile("status", "--region=nairobi", "--wait=1s"));
  }

  @Test
  void statusListsARegionThatTheHomesViewLacks() throws Exception {
    addNairobi();
    addRegion("accra", 2);
    restartWithEditedReplies(
        "lagos",
        frame -> {
          if (frame.hasMembership() && frame.getMembership().getClustersCount() == 3) {
            frame.getMembershipBuilder().setNetworkEpoch(1).removeClusters(2);
          }
        });

    assertThat(runCommand(network.addProfile("status", "--wait=2m"))).contains("accra-1");
  }

  @Test
  void statusWaitsForTheBalanceIndex() throws Exception {
    AtomicBoolean isIndexing = new AtomicBoolean();
    restartWithEditedReplies(
        "lagos",
        frame -> {
          if (frame.hasOperatorStatus() && isIndexing.get()) {
            String details = frame.getOperatorStatus().getDetailsJson();
            frame
                .getOperatorStatusBuilder()
                .setDetailsJson(
                    details.replaceAll("balance_index\\D+\\d+", "balance_index\":1000000"));
          }
        });
    runCommand(network.addProfile("status", "--wait=2m"));

    isIndexing.set(true);

    waitUntil(
        () -> {
          CommandResult result =
              CommandResult.runCommand(network.addProfile("status", "--wait=1s"));
          assertThat(result.exitCode()).isEqualTo(1);
          return result.output().contains("indexing");
        });
  }

  @Test
  void staleMemberHistoryFails() throws Exception {
    addNairobi();
    for (int number = 1; number <= 4; number++) {
      network.stopReplica("nairobi-" + number);
    }

    assertFailure(1, "may be stale", network.addProfile("member", "history", "--region=nairobi"));
  }

  @Test
  void onlyRegionWithTheWholeHistoryIsNotRetired() throws Exception {
    addNairobi();
    AtomicBoolean isBackfilling = restartAsBackfilling("nairobi");

    assertThatThrownBy(
            () ->
                network.runApprovedCommand(
                    "region", "retire", "lagos", "--successor=nairobi", "--region=nairobi"))
        .hasMessageContaining("none of the remaining regions=[nairobi] confirms");
    isBackfilling.set(false);
    assertThat(
            network.runApprovedCommand(
                "region", "retire", "lagos", "--successor=nairobi", "--region=nairobi"))
        .contains("Recorded");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void votersRetireTheLastSourceOfTheHistoryOnlyWithTheOption(boolean isProposal) throws Exception {
    addNairobi();
    restartRegion(
        "nairobi",
        new ServerHooks() {
          @Override
          public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
            return environment.withNetwork(new ConfirmationDroppingNetwork(environment.network()));
          }
        });
    runCommand(network.addProfile("status", "--wait=2m"));
    Path file = network.getFile("retirement.proposal");
    String option = "--allow-incomplete-history";

    assertThatThrownBy(
            () -> network.runApprovedCommand("region", "retire", "lagos", "--successor=nairobi"))
        .hasMessageContaining("none of the remaining regions confirms");

    if (isProposal) {
      network.runApprovedCommand(
          "region", "retire", "lagos", "--successor=nairobi", option, "--propose", file);
      runCommand(network.addProfile("proposal", "submit", file, "--region=nairobi", option));
    } else {
      network.runApprovedCommand(
          "region", "retire", "lagos", "--successor=nairobi", "--region=nairobi", option);
    }
    assertThat(runCommand(network.addProfile("region", "list", "--region=nairobi")))
        .containsPattern("lagos +retired");
  }

  private record ConfirmationDroppingNetwork(Network delegate) implements Network {
    @Override
    public void start(NetworkListener listener) {
      delegate.start(listener);
    }

    @Override
    public void send(PublicKey peer, Topic topic, byte[] message) {
      if (topic != Topic.SYNC
          || !(SyncFrame.fromBytes(message).message() instanceof SyncResponse.Stored)) {
        delegate.send(peer, topic, message);
      }
    }

    @Override
    public void connectToSeed(String address) {
      delegate.connectToSeed(address);
    }
  }

  @Test
  void cancelledAdditionIsNotTakenForALaterRegionOfItsName() throws Exception {
    String key = network.createKey("nairobi");
    List<Path> memberFiles = createNairobiReplicas("nairobi", 3);
    List<Path> cancelledFiles = new ArrayList<>();
    cancelledFiles.add(proposeNairobi("other-members", createNairobiReplicas("unused", 1), key));
    replaceClusterId(memberFiles, 3, 2);
    cancelledFiles.add(proposeNairobi("other-operators", memberFiles, network.createKey("other")));
    replaceClusterId(memberFiles, 2, 3);
    Path file = proposeNairobi("final", memberFiles, key);
    for (Path cancelled : cancelledFiles) {
      runCommand(network.addProfile("proposal", "submit", cancelled, "--no-wait"));
      network.runApprovedCommand("region", "cancel", "nairobi");
    }
    Consumer<Path> assertCancelled =
        cancelled ->
            assertFailure(
                1,
                "was cancelled",
                network.addProfile("proposal", "submit", cancelled, "--no-wait"));

    assertThat(runCommand(network.addProfile("proposal", "submit", file, "--no-wait")))
        .contains("cluster_id=3");
    cancelledFiles.forEach(assertCancelled);

    for (int number = 1; number <= 4; number++) {
      network.startReplica("nairobi-" + number);
    }
    assertThat(runCommand(network.addProfile("proposal", "submit", file))).contains("is active");
    cancelledFiles.forEach(assertCancelled);

    runCommand(network.addProfile("status", "--wait=2m"));
    network.runApprovedCommand("region", "retire", "nairobi", "--successor=lagos");
    assertThat(runCommand(network.addProfile("proposal", "submit", file)))
        .contains("retired since");
    cancelledFiles.forEach(assertCancelled);
  }

  @Test
  void commandsOnARegionThatHasNeverBeenActiveDoNotTimeOut() {
    Path file =
        proposeNairobi("addition", createNairobiReplicas("nairobi", 1), network.createKey("lost"));
    runCommand(network.addProfile("proposal", "submit", file, "--no-wait"));
    String key = network.createKey("successor");

    network.runApprovedCommand(
        "operator",
        "rotate",
        "--of-region=nairobi",
        "--approved-by-network",
        "--threshold=1",
        "--operator=" + key,
        "--sign-with=" + network.getFile("successor.key"));

    assertThat(runCommand(network.addProfile("operator", "list")))
        .containsPattern("region nairobi +1 +" + key);
    assertFailure(1, "region=nairobi is pending", network.addProfile("status", "--region=nairobi"));
    assertFailure(
        1,
        "region=nairobi is pending",
        network.addProfile("status", "--region=nairobi", "--wait=1s"));
    network.runApprovedCommand("region", "cancel", "nairobi");
    assertThat(runCommand(network.addProfile("operator", "list"))).doesNotContain("nairobi");
    assertFailure(
        1, "region=nairobi is cancelled", network.addProfile("move", "coordinator", "nairobi"));
  }

  @Test
  void refusesRegionWhoseReplicasHaveAnotherClusterId() {
    Path file =
        proposeNairobi("second", createNairobiReplicas("nairobi", 2), network.createKey("nairobi"));

    assertFailure(1, "cluster_id", network.addProfile("proposal", "submit", file, "--no-wait"));
  }

  @Test
  void additionIsSubmittedOnlyWhileItsClusterIdIsTheNext() {
    String key = network.createKey("nairobi");
    Path first = proposeNairobi("first", createNairobiReplicas("first", 1), key);
    List<Path> lateFiles = createNairobiReplicas("late", 1);
    Path late = proposeNairobi("late", lateFiles, key);
    List<Path> secondFiles = createNairobiReplicas("second", 2);
    Path second = proposeNairobi("second", secondFiles, key);
    runCommand("proposal", "sign", second, "--key", network.getFile("cosigner.key"));
    List<Object> addition =
        new ArrayList<>(
            List.of("region", "add", "nairobi", "--no-wait", "--operator", key, "--threshold=1"));
    addition.addAll(secondFiles);

    assertThatThrownBy(() -> network.runApprovedCommand(addition.toArray()))
        .hasMessageContaining("lower IDs first");
    assertFailure(
        1,
        "lower IDs first",
        network.addProfile("proposal", "submit", second, second, "--no-wait"));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(runCommand(network.addProfile("proposal", "submit", first, "--no-wait")))
          .contains("cluster_id=1");
    }
    network.runApprovedCommand("region", "cancel", "nairobi");

    assertFailure(1, "the next ID, 2", network.addProfile("proposal", "submit", late, "--no-wait"));
    assertThatThrownBy(() -> proposeNairobi("again", lateFiles, key))
        .hasMessageContaining("the next ID, 2");
    addition.add(lateFiles.getFirst());
    assertFailure(2, "cluster_id=[2, 1]", network.addProfile(addition.toArray()));
    assertThat(runCommand(network.addProfile("proposal", "submit", second, "--no-wait")))
        .contains("cluster_id=2");
  }

  private List<Path> createNairobiReplicas(String namePrefix, int clusterId) {
    return Stream.of(1, 2, 3, 4)
        .map(
            number ->
                network.createReplica(
                    "nairobi",
                    namePrefix + "-" + number,
                    "--first-voter",
                    "--cluster-id",
                    clusterId))
        .toList();
  }

  private static void replaceClusterId(List<Path> memberFiles, int oldId, int newId)
      throws Exception {
    for (Path file : memberFiles) {
      Files.writeString(
          file, Files.readString(file).replace("cluster_id = " + oldId, "cluster_id = " + newId));
    }
  }

  private Path proposeNairobi(String proposalName, List<Path> memberFiles, String operatorKey) {
    Path file = network.getFile(proposalName + ".proposal");
    List<Object> arguments = new ArrayList<>(List.of("region", "add", "nairobi"));
    arguments.addAll(memberFiles);
    arguments.addAll(List.of("--operator", operatorKey, "--threshold=1", "--propose", file));
    network.runApprovedCommand(arguments.toArray());
    return file;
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
    assertThat(fetchPage(holder, "/metrics").body()).contains("\nkestrel_equivocators 1.0\n");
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

    assertThat(runCommand(export)).contains("nairobi.nairobi-3-1.evidence");
    assertThat(file).hasBinaryContent(bytes);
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
    addRegion("nairobi", 1);
  }

  private void addRegion(String region, int clusterId, String... options) throws IOException {
    List<Object> arguments = new ArrayList<>(List.of("region", "add", region));
    for (int number = 1; number <= 4; number++) {
      String name = region + "-" + number;
      arguments.add(
          network.createReplica(region, name, "--first-voter", "--cluster-id", clusterId));
      network.startReplica(name);
    }
    arguments.addAll(List.of(options));
    arguments.addAll(List.of("--operator", network.createKey(region), "--threshold=1"));
    assertThat(network.runApprovedCommand(arguments.toArray())).contains(region + " is active");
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

  private Optional<String> findEvidenceHolder() {
    return Stream.of("nairobi-1", "nairobi-2", "nairobi-4", "nairobi-5")
        .filter(name -> network.getFile(name + "/data/evidence/accusations").toFile().length() > 0)
        .findFirst();
  }
}
