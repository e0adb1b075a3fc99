package io.kestrel.tools.local;

import io.kestrel.command.OutputOptions;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel bench-host}. */
@Command(
    name = "bench-host",
    description = "Run this machine's part of a workload that is split over several machines.",
    footer = {
      "%nExample, on each machine:",
      "  kestrel bench-host peak.toml --hosts hosts.toml --host node7 \\",
      "    --start-at 2030-01-01T12:00:00Z --output-directory node7"
    })
public final class BenchHostCommand implements Callable<Integer> {
  @Mixin private SplitOptions options;
  @Mixin private OutputOptions output;

  @Option(
      names = "--host",
      required = true,
      paramLabel = "NAME",
      description = "This machine's name in the hosts file.")
  private String host;

  @Option(
      names = "--start-at",
      required = true,
      paramLabel = "TIME",
      description = "When the warm-up starts, the same on every machine. Allow for the set-up.")
  private Instant warmupStart;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String timeTables = options.createRun(output).runHost(host, warmupStart);
    output.print(
        Map.of("host", host),
        timeTables
            + "Wrote the record of "
            + host
            + ". Pass every host's directory to 'kestrel bench-merge'.");
    return ExitCode.OK;
  }
}
