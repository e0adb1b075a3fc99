package io.kestrel.command.profile;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;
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

  @Test
  void namesTheResendIndexEquallyInEveryLocale(@TempDir Path directory) throws IOException {
    ClientProfile profile =
        ClientProfile.read(
            Files.writeString(
                directory.resolve("bank.toml"),
                "genesis = 'genesis.toml'\nregion = 'lagos'\nkey_file = 'bank.key'\nbank_id = 12"));
    Locale locale = Locale.getDefault(Locale.Category.FORMAT);
    Locale.setDefault(Locale.Category.FORMAT, Locale.forLanguageTag("fa-IR"));
    try {
      assertThat(
              ProfileConnection.deriveResendIndexFile(profile, Hash.fromBytes(new byte[Hash.SIZE])))
          .hasFileName("resend-index-0000000000000000-12");
    } finally {
      Locale.setDefault(Locale.Category.FORMAT, locale);
    }
  }
}
