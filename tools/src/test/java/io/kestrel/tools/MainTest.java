package io.kestrel.tools;

import static io.kestrel.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.cli.Main;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

class MainTest {
  static Stream<String> listLeafCommands() {
    return listLeaves(Main.createCommandLine());
  }

  private static Stream<String> listLeaves(CommandLine command) {
    return command.getSubcommands().isEmpty()
        ? Stream.of(command.getCommandSpec().qualifiedName())
        : command.getSubcommands().values().stream().flatMap(MainTest::listLeaves);
  }

  @ParameterizedTest
  @MethodSource("listLeafCommands")
  void helpOfEveryCommandHasAnExample(String name) {
    CommandResult result = runCommand(Stream.of((name + " --help").split(" ")).skip(1).toArray());

    assertThat(result.exitCode()).isZero();
    assertThat(result.output()).containsSubsequence("Example", name);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          statsu                          | Did you mean: kestrel status
          member                          | Missing required subcommand
          status --timeout soon           | expected a positive duration
          status --profile absent.toml    | absent.toml: no such file
          server --config absent.toml     | absent.toml: no such file
          auditor add 1234                | expected the 64 hexadecimal digits
          init --peer-address example.net | expected host:port
          transfer submit --file a.csv --batch Löhne | printable ASCII
          transfer submit --from 1 --to 3 --amount 1 --currency EUR --reference L\uFFFDhne | LC_ALL
          """)
  void userErrorExitsWithTwoAndNoStackTrace(String commandLine, String expectedError) {
    CommandResult result = runCommand(Stream.of(commandLine.split(" ")).toArray());

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains(expectedError).doesNotContain("\tat ");
  }

  @Test
  void explainsWhyKeyFileIsRefused(@TempDir Path directory) throws Exception {
    Path keyFile = directory.resolve("operator.key");
    runCommand("keygen", "--output", keyFile);
    Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-r--r--"));

    CommandResult result = runCommand("keygen", "--show", keyFile);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("chmod");
  }

  @Test
  void initNeverFormatsTheEmptiedDiskOfAnExistingReplica(@TempDir Path directory) throws Exception {
    Object[] arguments = {
      "init",
      "--directory",
      directory,
      "--region=lagos",
      "--name=lagos-1",
      "--first-voter",
      "--peer-address=127.0.0.1:7100",
      "--api-address=127.0.0.1:7200"
    };
    assertThat(runCommand(arguments).exitCode()).isZero();
    Files.move(directory.resolve("data"), directory.resolve("lost"));

    CommandResult result = runCommand(arguments);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("identity.key exists");
    assertThat(directory.resolve("data")).doesNotExist();
  }
}
