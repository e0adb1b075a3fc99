package io.kestrel.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.protocol.genesis.BootstrapList;
import io.kestrel.server.local.PortReservations;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Processes that keep running after their membership or their key has ended. */
class FormerMemberTest extends OperatorTestBase {
  @Test
  void replacedReplicaExportsNoViewOfTheVoters() throws Exception {
    Path memberFile = network.createReplica("lagos", "lagos-5");
    network.startReplica("lagos-5");
    network.runApprovedCommand("member", "replace", "lagos-4", memberFile);

    waitUntil(() -> !fetchPage("lagos-4", "/metrics").body().contains("kestrel_quorum_margin"));

    assertThat(fetchPage("lagos-4", "/metrics").body())
        .contains("kestrel_ready")
        .doesNotContain("kestrel_voter_", "kestrel_voters");
    assertThat(fetchPage("lagos-1", "/metrics").body())
        .contains("kestrel_voter_round_trip_seconds{", "kestrel_quorum_margin");
  }

  @Test
  void bootstrapFailsOnceItsKeyIsRevoked() throws Exception {
    Path profile = admitBank("lagos");
    FutureTask<CommandResult> bootstrap =
        new FutureTask<>(() -> CommandResult.runCommand("bootstrap", "--profile", profile));
    try (PortReservations ports = new PortReservations()) {
      Files.writeString(
          network.getGenesisFile().resolveSibling(BootstrapList.FILE_NAME),
          "lagos " + ports.reserveAddress() + "\n");
      Thread.ofPlatform().daemon().start(bootstrap);

      network.runApprovedCommand("bank", "revoke-key", "7", "--key-id=0");

      CommandResult result = assertThat(bootstrap).succeedsWithin(Duration.ofMinutes(1)).actual();
      assertThat(result.errorOutput()).contains("cannot follow the membership");
      assertThat(result.exitCode()).isEqualTo(1);
    } finally {
      bootstrap.cancel(true);
    }
  }
}
