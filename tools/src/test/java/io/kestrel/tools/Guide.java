package io.kestrel.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/**
 * Runs a page's {@code sh} blocks as one script that stops at the first failure. Commands that
 * cannot run here go in a block of another language, such as {@code bash}.
 */
final class Guide {
  private static final Pattern BLOCK = Pattern.compile("(?ms)^ *```sh\n(.*?)^ *```$");
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int LOG_TAIL_LINE_COUNT = 40;

  /** Waits for the page's processes, which would otherwise write while JUnit deletes files. */
  private static final String PROLOGUE =
      """
      stop_processes() {
        for job in $(jobs -pr); do kill "$job" || true; done
        wait
        for file in */sandbox.toml; do
          if [[ -f $file ]]; then kestrel dev down --directory "$(dirname "$file")"; fi
        done
      }
      trap stop_processes EXIT
      export PATH=$PWD/bin:$PATH
      set -euxo pipefail
      """;

  private Guide() {}

  /**
   * Returns what the commands of {@code page} printed. They run in {@code directory}, which gets
   * {@code bin/kestrel}, also on the PATH, and copies of the checkout's sample files.
   */
  static String runCommands(
      String page, Path directory, Map<String, String> environment, String... wrapperCommand)
      throws IOException, InterruptedException {
    String script =
        BLOCK
            .matcher(Files.readString(KestrelProcess.CHECKOUT.resolve(page)))
            .results()
            .map(block -> block.group(1).stripIndent())
            .collect(Collectors.joining());
    assertThat(script).as("the sh blocks of " + page).isNotEmpty();
    prepareDirectory(directory);
    Path outputFile = directory.resolve("guide.output");
    Path traceFile = directory.resolve("guide.trace");
    ProcessBuilder builder =
        new ProcessBuilder(
                Stream.concat(Stream.of(wrapperCommand), Stream.of("bash", "-c", PROLOGUE + script))
                    .toList())
            .directory(directory.toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(traceFile.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("KESTREL_"));
    builder.environment().putAll(environment);
    Process shell = builder.start();
    shell.getOutputStream().close();
    int exitCode = awaitExit(shell, directory);
    String output = Files.readString(outputFile);
    assertThat(exitCode)
        .as(
            "%s printed:%n%s%n%s%n%s",
            page, output, Files.readString(traceFile), readLogTails(directory))
        .isZero();
    return output;
  }

  private static int awaitExit(Process shell, Path directory)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(TIMEOUT);
    try (SandboxPortLocks locks = new SandboxPortLocks(directory.resolve("sandbox"))) {
      while (!shell.waitFor(POLL_INTERVAL)) {
        locks.lockReleasedPorts();
        if (Instant.now().isAfter(deadline)) {
          shell.descendants().forEach(ProcessHandle::destroy);
          shell.destroy();
          break;
        }
      }
    }
    return shell.waitFor();
  }

  private static String readLogTails(Path directory) throws IOException {
    StringBuilder tails = new StringBuilder();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(path -> path.endsWith("server.log")).sorted().toList()) {
        List<String> lines = Files.readAllLines(file);
        tails.append("The end of %s:%n".formatted(directory.relativize(file)));
        lines.stream()
            .skip(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT))
            .forEach(line -> tails.append(line).append('\n'));
      }
    }
    return tails.toString();
  }

  private static void prepareDirectory(Path directory) throws IOException {
    String command =
        KestrelProcess.createCommand().stream()
            .map(word -> "'" + word.replace("'", "'\\''") + "'")
            .collect(Collectors.joining(" "));
    Path launcher = Files.createDirectory(directory.resolve("bin")).resolve("kestrel");
    Files.writeString(launcher, "#!/bin/sh\nexec " + command + " \"$@\"\n");
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    for (String name : List.of("examples", "workloads")) {
      PathUtils.copyDirectory(KestrelProcess.CHECKOUT.resolve(name), directory.resolve(name));
    }
  }
}
