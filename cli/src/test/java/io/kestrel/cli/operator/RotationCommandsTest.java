package io.kestrel.cli.operator;

import static io.kestrel.cli.operator.OperatorTestBase.assertFailure;
import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The commands of docs/rotation.md, with good and bad input. */
class RotationCommandsTest extends OperatorTestBase {
  @Test
  void retiresAVoterAndRefusesBadInput() throws Exception {
    assertRetirementFails("lagos-1", "no_rotation_policy");
    assertFailure(2, "maxChangesPerHour=0", approve(createPolicy("0", "1m")));
    assertFailure(2, "unreachableMillis=100,", approve(createPolicy("20", "100ms")));
    runCommand(approve(createPolicy("20", "1m")));
    assertRetirementFails("lagos-1", "no_spare_left");

    Path revoked = network.createReplica("lagos", "lagos-5");
    Path used = network.createReplica("lagos", "lagos-6");
    network.startReplica("lagos-6");
    assertFailure(2, "expected threshold=2", network.addProfile("spare", "approve", used));
    network.runApprovedCommand("spare", "approve", revoked, used, "--region=lagos");
    assertThat(runCommand(network.addProfile("spare", "list")))
        .containsSubsequence("lagos-5", "lagos-6");
    runCommand(network.addProfile("spare", "revoke", "lagos-5"));
    assertFailure(1, "unknown_spare", network.addProfile("spare", "revoke", "lagos-5"));
    assertFailure(1, "was revoked", approve("spare", "approve", revoked));
    waitUntil(() -> readStatus().contains("lagos-6 (warm)"));
    assertRetirementFails("lagos-6", "expected a voter");

    runCommand(network.addProfile("rotation", "pause"));
    assertFailure(1, "paused already", network.addProfile("rotation", "pause"));
    waitUntil(() -> readStatus().contains("PAUSED"));
    assertRetirementFails("lagos-1", "is paused");
    network.runApprovedCommand("rotation", "resume");
    waitUntil(() -> fetchPage("lagos-1", "/metrics").body().contains("kestrel_rotation_paused 0"));

    assertThat(runCommand("member", "retire", "--config", network.getFile("lagos-1")))
        .contains("may be switched off and wiped");
    network.stopReplica("lagos-1");
    waitUntil(() -> readStatus().matches("(?s).*lagos-1 +\\w{8} +retirement +may be wiped.*"));
    assertFailure(1, "is or was a voter", approve("spare", "approve", used));
    assertRetirementFails("lagos-1", "no replica answers");
  }

  /** The last spare has the name of a former voter, and knows only addresses that are gone. */
  @Test
  void spareWithAReusedNameFindsARegionWhoseFirstVotersHaveAllLeft() throws Exception {
    runCommand(approve(createPolicy("20", "1m")));
    for (int number = 1; number <= 4; number++) {
      String spareName = "spare-" + number;
      network.runApprovedCommand("spare", "approve", network.createReplica("lagos", spareName));
      network.startReplica(spareName);
      waitUntil(() -> readStatus().contains(spareName + " (warm)"));
      runCommand("member", "retire", "--config", network.getFile("lagos-" + number));
      network.stopReplica("lagos-" + number);
    }
    Files.move(network.getFile("lagos-1"), network.getFile("wiped"));
    network.runApprovedCommand("spare", "approve", network.createReplica("lagos", "lagos-1"));
    network.startReplica("lagos-1");
    waitUntil(() -> readStatus().contains("lagos-1 (warm)"));
  }

  private static Object[] createPolicy(String rate, String timeout) {
    return new Object[] {
      "rotation", "set", "--max-changes-per-hour", rate, "--replace-unreachable-after", timeout
    };
  }

  private Object[] approve(Object... arguments) {
    return Stream.concat(
            Stream.of(network.addProfile(arguments)),
            Stream.of("--sign-with", network.getFile("cosigner.key")))
        .toArray();
  }

  private String readStatus() {
    return CommandResult.runCommand(network.addProfile("status")).output();
  }

  private void assertRetirementFails(String name, String expectedText) {
    assertFailure(
        1, expectedText, "member", "retire", "--config", network.getFile(name), "--timeout=3s");
  }
}
