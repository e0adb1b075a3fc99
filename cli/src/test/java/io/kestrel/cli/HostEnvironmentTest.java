package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Commands on a full disk, and under another locale. */
@Timeout(300)
class HostEnvironmentTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"No space left on device, 1", "Input/output error, 1", "Not a directory, 2"})
  void reportsAFaultOfTheDiskAsAFailure(String reason, int expectedExitCode) {
    CommandLine command = Main.createCommandLine().setErr(new PrintWriter(new StringWriter()));

    assertThat(
            new ErrorReporter()
                .handleExecutionException(
                    new FileSystemException("file", null, reason), command, command.parseArgs()))
        .isEqualTo(expectedExitCode);
  }

  @Test
  void keygenLeavesNoFileAfterAFailedWrite() throws Exception {
    String output = runInShell("ulimit -f 0", "keygen", "--output", directory.resolve("bank.key"));

    assertThat(output).contains("File too large");
    assertThat(directory).isEmptyDirectory();
  }

  /** The identity key fits into one block, and the member file does not. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void initCanBeRepeatedAfterAFailedWrite(int maxBlockCount) throws Exception {
    Object[] arguments = {
      "init",
      "--directory",
      directory,
      "--region=lagos",
      "--name=lagos-1",
      "--first-voter",
      "--peer-address=localhost:1",
      "--api-address=localhost:2"
    };

    assertThat(runInShell("set -o posix; ulimit -f " + maxBlockCount, arguments))
        .contains("File too large");

    assertThat(directory).isEmptyDirectory();
    assertThat(CommandResult.runCommand(arguments).exitCode()).isZero();
  }

  @Test
  void formatsNumbersWithAsciiDigitsInAnyLocale() throws Exception {
    Path file = Files.writeString(directory.resolve("genesis.toml"), "version = 77");

    String output =
        runInShell(
            "export JAVA_TOOL_OPTIONS='-Duser.language=ar -Duser.country=EG"
                + " -Dstderr.encoding=UTF-8'",
            "recover",
            "inspect",
            "--genesis",
            file,
            directory);

    assertThat(output).contains("expected").doesNotContainPattern("[\\u0660-\\u0669]");
  }

  private static String runInShell(String setup, Object... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of("bash", "-c", "export LC_ALL=C.UTF-8; " + setup + " && exec \"$@\"", "bash"));
    command.addAll(KestrelProcess.createCommand(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isNotZero();
    return output;
  }
}
