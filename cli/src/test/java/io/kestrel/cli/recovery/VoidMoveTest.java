package io.kestrel.cli.recovery;

import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.training.EmbeddedNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A recovery voids a bank's first move, after the bank has changed its profile's region. */
@Timeout(600)
class VoidMoveTest {
  private static final List<String> REGIONS = List.of("lagos", "sydney");

  @Test
  void bankPaysThroughTheRegionThatAdoptNames(@TempDir Path directory) throws Exception {
    try (EmbeddedNetwork old = new EmbeddedNetwork(directory)) {
      old.start(REGIONS.toArray(String[]::new));
      old.admitBank(1, "bank", "lagos", "--account=1", "--count=2", "--credit-limit=unlimited");
      submitPayment(old, "kept");
      copyDiskWithPayment(old);
      old.runApprovedCommand("bank", "move", 1, "--home=sydney");
      old.writeProfile("bank", "sydney", "bank_id = 1");
      submitPayment(old, "void");
      RecoverCommandTest.listReplicaNames(REGIONS).forEach(old::stopReplica);

      try (EmbeddedNetwork next =
          RecoverCommandTest.createSuccessor(old, directory.resolve("next"), REGIONS)) {
        RecoverCommandTest.startRecoveredRegions(
            old, next, REGIONS, old.getFile("disk"), "--keep-uncommitted", "--accept-loss");
        runCommand(next.addProfile("recover", "adopt"));
        runCommand(next.addProfile("status", "--wait=2m"));
        next.runApprovedCommand("recover", "resume");
        String profile = "--profile=" + next.getFile("bank.toml");
        assertThat(runCommand("recover", "adopt", profile, "--json")).contains("sydney");

        runCommand("bank", "migrate", profile);
        submitPayment(next, "void");
        submitPayment(next, "kept");
        assertThat(runCommand("account", "balance", 2, profile)).contains("2.00");

        next.runApprovedCommand("bank", "move", 1, "--home=sydney");
        submitPayment(next, "moved");
        assertThat(runCommand("account", "balance", 2, profile)).contains("3.00");
      }
    }
  }

  private static void copyDiskWithPayment(EmbeddedNetwork network) throws IOException {
    runCommand(network.addProfile("status", "--wait=2m"));
    network.stopReplica("lagos-1");
    PathUtils.copyDirectory(network.getFile("lagos-1/data"), network.getFile("disk"));
    network.startReplica("lagos-1");
    runCommand(network.addProfile("status", "--wait=2m"));
  }

  private static void submitPayment(EmbeddedNetwork network, String id) {
    runCommand(
        "transfer",
        "submit",
        "--from=1",
        "--to=2",
        "--amount=1.00",
        "--currency=EUR",
        "--id=" + id,
        "--profile=" + network.getFile("bank.toml"));
  }
}
