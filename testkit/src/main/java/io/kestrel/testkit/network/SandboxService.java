package io.kestrel.testkit.network;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A background process of a {@link Sandbox}: a replica, a mailbox, the dashboard or the bootstrap
 * proxy. It carries its directory on its command line, so no file of process IDs can go stale.
 *
 * @param arguments those of the {@code kestrel} command
 */
record SandboxService(ReplicaFiles files, List<String> arguments) {
  private static final String MARKER_PREFIX = "-Dkestrel.sandbox.directory=";

  static List<ProcessHandle> findProcesses(List<SandboxService> services) {
    List<String> markers =
        services.stream().map(service -> " " + service.getMarker() + " ").toList();
    return ProcessHandle.allProcesses()
        .filter(
            process -> markers.stream().anyMatch(process.info().commandLine().orElse("")::contains))
        .toList();
  }

  String getName() {
    return String.valueOf(files.directory().path().getFileName());
  }

  /** Returns how often a replica has logged that it listens on all its addresses. */
  long countStarts() {
    try (Stream<String> lines = Files.lines(files.logFile(), ISO_8859_1)) {
      return lines.filter(line -> line.contains(" event=server_started ")).count();
    } catch (NoSuchFileException _) {
      return 0;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  Process startProcess(JavaLauncher launcher, String mainClass) throws IOException {
    ProcessBuilder builder =
        launcher.createBuilder(
            Stream.concat(Stream.of(mainClass), arguments.stream()).toList(), files);
    // The system reports only the start of a long command line.
    builder.command().add(1, getMarker());
    // A session of its own keeps the terminal's signals away; macOS has no setsid.
    builder.command().addFirst(Files.isExecutable(Path.of("/usr/bin/setsid")) ? "setsid" : "nohup");
    files.resetTemporaryDirectory();
    return builder
        .redirectInput(new File("/dev/null"))
        .redirectOutput(Redirect.appendTo(files.logFile().toFile()))
        .start();
  }

  private String getMarker() {
    return MARKER_PREFIX + files.directory().path();
  }
}
