package io.kestrel.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.storage.archive.ObjectStore;
import io.kestrel.storage.archive.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store whose {@code owner} object names only a region, as 0.4.0 wrote it. */
class LegacyStoreOwnerTest {
  @TempDir private Path directory;
  private CommandResult secondInitialization;

  @BeforeEach
  void initializeStoreInTwoNetworks() throws IOException {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    ObjectStore store =
        ObjectStores.createForDataDirectory(directory.resolve("data"))
            .openStore(new ArchiveLocation(archive.toString()));
    assertThat(ObjectStores.assignStore(store, "lagos")).isEqualTo("lagos");
    EmbeddedNetwork.runCommand("archive", "init", archive, "--config", createNetwork("first"));

    secondInitialization =
        CommandResult.runCommand("archive", "init", archive, "--config", createNetwork("second"));
  }

  @Test
  void secondNetworkCannotInitializeTheStore() {
    assertThat(secondInitialization.exitCode()).as("%s", secondInitialization).isNotZero();
  }

  @Test
  void storeWithSegmentsOfAnUnknownNetworkIsNotInitialized() throws IOException {
    Path archive = Files.createDirectory(directory.resolve("used"));
    Files.writeString(archive.resolve("owner"), "lagos");
    Files.writeString(archive.resolve("segment-0.name"), "");

    CommandResult result =
        CommandResult.runCommand("archive", "init", archive, "--config", createNetwork("third"));

    assertThat(result.exitCode()).as("%s", result).isNotZero();
    assertThat(archive.resolve("network")).doesNotExist();
  }

  /** Writes the genesis of a network with the region lagos, and returns a replica's directory. */
  private Path createNetwork(String name) throws IOException {
    try (var network = new EmbeddedNetwork(Files.createDirectory(directory.resolve(name)))) {
      List<Object> arguments =
          new ArrayList<>(List.of("genesis", "--name", name, "--output", network.getGenesisFile()));
      arguments.add("--operator=" + network.createKey("operator"));
      for (int number = 1; number <= 4; number++) {
        arguments.add(network.createReplica("lagos", "lagos-" + number, "--first-voter"));
      }
      EmbeddedNetwork.runCommand(arguments.toArray());
      return network.getFile("lagos-1");
    }
  }
}
