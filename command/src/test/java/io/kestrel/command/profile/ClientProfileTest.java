package io.kestrel.command.profile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientProfileTest {
  @ParameterizedTest
  @CsvSource({"'', bank.toml.state", "state_file = \"other.state\", other.state"})
  void alwaysHasStateFile(String line, String expectedName, @TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("bank.toml"),
            "genesis = 'genesis.toml'\nregion = 'lagos'\nkey_file = 'bank.key'\n" + line);

    assertThat(ClientProfile.read(file).stateFile()).isEqualTo(directory.resolve(expectedName));
  }
}
