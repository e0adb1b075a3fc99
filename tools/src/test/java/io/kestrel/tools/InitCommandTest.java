package io.kestrel.tools;

import static io.kestrel.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitCommandTest {
  @TempDir Path directory;

  private CommandResult runInit(String name, Object... options) {
    Stream<Object> arguments =
        Stream.of(
            "init",
            "--directory=" + directory.resolve("replica"),
            "--region=lagos",
            "--name=" + name,
            "--peer-address=127.0.0.1:7100",
            "--api-address=127.0.0.1:7200");
    return runCommand(Stream.concat(arguments, Stream.of(options)).toArray());
  }

  @Test
  void repeatedCallKeepsTheReplica() throws Exception {
    assertThat(runInit("lagos-1", "--first-voter").exitCode()).isZero();
    Path keyFile = directory.resolve("replica/identity.key");
    String key = Files.readString(keyFile);

    assertThat(runInit("lagos-1", "--first-voter").output()).contains("Kept the unchanged");
    assertThat(runInit("lagos-1", "--identity-key-file", keyFile).exitCode()).isZero();
    assertThat(keyFile).hasContent(key);
  }

  @Test
  void repeatedCallForAnotherReplicaFails() throws Exception {
    Path keyFile = directory.resolve("other.key");
    runCommand("keygen", "--output", keyFile);
    runInit("lagos-1");
    Files.createDirectory(directory.resolve("replica/data"));

    assertThat(runInit("lagos-2").errorOutput()).contains("name=lagos-1, expected lagos-2");
    assertThat(runInit("lagos-1", "--first-voter").errorOutput()).contains("first_voter=false");
    CommandResult result = runInit("lagos-1", "--identity-key-file", keyFile);
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("identity_key=");
  }

  @Test
  void suppliedIdentityNeverBecomesAFirstVoter() {
    Path keyFile = directory.resolve("supplied.key");
    String publicKey = runCommand("keygen", "--output", keyFile).output().strip();

    assertThat(runInit("lagos-1", "--identity-key-file", keyFile, "--first-voter").exitCode())
        .isEqualTo(2);
    assertThat(directory.resolve("replica")).doesNotExist();
    assertThat(runInit("lagos-1", "--identity-key-file", keyFile).output()).contains(publicKey);
    assertThat(directory.resolve("replica/data")).doesNotExist();
  }
}
