package io.kestrel.cli.operator;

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
  }
}
