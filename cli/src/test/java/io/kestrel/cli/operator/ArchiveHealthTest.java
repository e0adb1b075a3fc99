package io.kestrel.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.cli.training.EmbeddedNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ArchiveHealthTest extends OperatorTestBase {
  @Test
  void statusFailsWhileTheArchiveIsUnusable() throws Exception {
    Path archive = Files.createDirectory(network.getFile("archive"));
    network.runApprovedCommand("archive", "set", archive, "--allow-mutable-store");
    waitUntil(
        () ->
            CommandResult.runCommand(network.addProfile("archive", "status"))
                .output()
                .contains("no owner"));

    assertFailure(1, "archive: the store has no owner", network.addProfile("status", "--wait=1s"));

    EmbeddedNetwork.runCommand("archive", "init", archive, "--config", network.getFile("lagos-1"));
    EmbeddedNetwork.runCommand(network.addProfile("status", "--wait=2m"));
    assertThat(Files.readString(archive.resolve("owner"))).matches("lagos@[0-9a-f]{64}");
  }

  @Test
  void storeOfAnotherNetworkIsRefused() throws Exception {
    Path archive = Files.createDirectory(network.getFile("foreign-archive"));
    Files.writeString(archive.resolve("owner"), "lagos@" + "0".repeat(64));

    assertFailure(
        2, "each network", "archive", "init", archive, "--config", network.getFile("lagos-1"));
  }
}
