package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.server.ReplicaDirectory;
import io.kestrel.server.config.MemberFile;
import io.kestrel.server.config.ReplicaConfiguration;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import io.kestrel.testkit.fixture.ByteMutator;
import io.kestrel.testkit.workload.WorkloadParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mutated file either parses, or is refused with an {@link InputException}. */
class TextFileFuzzTest {
  private static final int MUTATION_COUNT = Integer.getInteger("fuzz.mutationCount", 1_500);

  @TempDir private Path directory;

  @Test
  void refusesMutatedFilesOfANetwork() throws IOException {
    try (EmbeddedNetwork network = new EmbeddedNetwork(directory)) {
      List<Object> arguments =
          new ArrayList<>(List.of("genesis", "--name=fuzz", "--output", network.getGenesisFile()));
      arguments.addAll(List.of("--operator", network.createKey("bank")));
      for (int number = 1; number <= 4; number++) {
        arguments.add(network.createReplica("lagos", "lagos-" + number, "--first-voter"));
      }
      EmbeddedNetwork.runCommand(arguments.toArray());
      ReplicaDirectory replica = new ReplicaDirectory(network.getFile("lagos-1"));

      fuzzFile(network.getGenesisFile(), GenesisFile::read);
      fuzzFile(replica.getMemberFile(), MemberFile::read);
      fuzzFile(replica.getConfigurationFile(), ReplicaConfiguration::read);
      fuzzFile(
          network.writeProfile("bank", "lagos", "bank_id = 7\nkey_id = 0\n"), ClientProfile::read);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"smoke", "byzantine", "regions", "churn"})
  void refusesMutatedWorkload(String name) throws IOException {
    fuzzFile(Path.of("../workloads", name + ".toml"), WorkloadParser::parseFile);
  }

  private void fuzzFile(Path validFile, Consumer<Path> parser) throws IOException {
    String valid = Files.readString(validFile).replaceAll("(?m)^#.*\n", "");
    Path file = directory.resolve("mutated.toml");
    // Otherwise every mutation could be refused for the same reason.
    parser.accept(Files.writeString(file, valid));
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < MUTATION_COUNT; count++) {
      String text = ByteMutator.mutateText(valid, random);
      Files.writeString(file, text);
      Throwable failure = catchThrowable(() -> parser.accept(file));
      if (failure != null) {
        assertThat(failure).as(text).isInstanceOf(InputException.class);
      }
    }
  }
}
