package io.kestrel.cli.operator;

import static io.kestrel.cli.operator.OperatorTestBase.assertFailure;
import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.runtime.PinnedConfiguration;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.PinList;
import io.kestrel.protocol.membership.Member;
import io.kestrel.server.config.MemberFile;
import io.kestrel.server.config.ReplicaConfiguration;
import io.kestrel.server.local.PortReservations;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Changes of a region's members, their addresses and their roles. */
class MemberCommandsTest extends OperatorTestBase {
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
  void failureToFollowAChangeSaysThatItIsRecorded() throws Exception {
    restartWithEditedReplies(
        "lagos",
        frame -> {
          if (frame.hasMembership()
              && frame.getMembership().getClusters(0).getRequestedChangesCount() > 0) {
            frame.getFailureBuilder().setCode(ErrorCode.MALFORMED);
          }
        });
    runCommand(network.addProfile("status", "--wait=2m"));
    Path memberFile = network.createReplica("lagos", "lagos-5");

    assertFailure(
        1,
        "Recorded at position",
        network.addProfile(
            "member", "add", memberFile, "--sign-with", network.getFile("cosigner.key")));
  }

  @Test
  void replacementOfADeadVoterNamesTheRemovalThatMustFollow() throws IOException {
    network.stopReplica("lagos-2");
    assertThat(network.runApprovedCommand("member", "replace", "lagos-2", startLearner("lagos-5")))
        .contains("wipe its disk", "kestrel member remove lagos-2");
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
    assertPinsAreUsed(PinnedConfiguration.parse(history.at("/0/pin").asString()));
  }

  private void assertPinsAreUsed(PinnedConfiguration expected) throws IOException {
    ReplicaConfiguration replica = network.readConfiguration("lagos-5");
    Path pinFile = replica.genesisFile().resolveSibling(PinList.FILE_NAME);
    Genesis genesis = GenesisFile.read(replica.genesisFile());
    String pins = runCommand(network.addProfile("member", "pins"));

    Files.writeString(pinFile, pins);
    assertThat(replica.createSettings(genesis).pinnedConfiguration()).isEqualTo(expected);
    assertThat(runCommand(network.addProfile("member", "pins"))).isEqualTo(pins);

    Files.writeString(
        pinFile, pins.replace(genesis.getNetworkId().toString(), Hash.ZERO.toString()));
    assertThat(replica.createSettings(genesis).pinnedConfiguration()).isNull();

    Files.writeString(pinFile, pins.substring(0, pins.length() / 2));
    assertThatThrownBy(() -> runCommand(network.addProfile("member", "list")))
        .hasMessageContaining("pins.txt: line 2");

    Files.writeString(pinFile, pins);
    Files.setPosixFilePermissions(pinFile, PosixFilePermissions.fromString("rw-rw-rw-"));
    assertThatThrownBy(() -> runCommand(network.addProfile("member", "list")))
        .hasMessageContaining("any user can change it");
  }

  @Test
  void retiringMemberStaysListedUntilTheVotersStoreTheHistory() throws Exception {
    AtomicBoolean isBackfilling = restartAsBackfilling("lagos");
    network.stopReplica("lagos-1");
    network.runApprovedCommand(
        "member", "replace", "lagos-1", startLearner("lagos-5"), "--no-wait");
    waitUntil(() -> listMembers().contains("retiring"));
    assertThat(listMembers()).containsPattern("retiring +unknown");

    assertThatThrownBy(() -> network.runApprovedCommand("member", "remove", "lagos-1", "--no-wait"))
        .hasMessageContaining("Keep its disk");
    isBackfilling.set(false);
    assertThat(network.runApprovedCommand("member", "remove", "lagos-1"))
        .contains("can be switched off");
  }

  @Test
  void changeThatALaterOneHasUndoneIsNotCalledCancelled() throws IOException {
    Path file = network.getFile("addition.proposal");
    network.runApprovedCommand("member", "add", startLearner("lagos-5"), "--propose", file);
    runCommand(network.addProfile("proposal", "submit", file));
    network.runApprovedCommand("member", "remove", "lagos-5");

    assertThat(runCommand(network.addProfile("proposal", "submit", file)))
        .contains("lagos-5 became a voter, and has left since");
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
  void refusesSecondReplicaOnOneDataDirectory() {
    assertThatThrownBy(() -> network.startReplica("lagos-1")).hasMessageContaining("is in use");
  }

  private String listMembers() {
    return runCommand(network.addProfile("member", "list"));
  }

  private Path startLearner(String name) throws IOException {
    Path memberFile = network.createReplica("lagos", name);
    network.startReplica(name);
    return memberFile;
  }
}
