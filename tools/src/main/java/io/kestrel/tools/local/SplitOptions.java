package io.kestrel.tools.local;

import io.kestrel.command.OutputOptions;
import io.kestrel.testkit.runner.HostLayout;
import io.kestrel.testkit.runner.SplitRun;
import io.kestrel.testkit.workload.Workload;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The arguments that all commands of a split run must share. */
final class SplitOptions extends WorkloadOptions {
  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "FILE",
      description = "Which machine runs which replicas and banks.")
  private Path hostsFile;

  SplitRun createRun(OutputOptions output) {
    Workload workload = readWorkload();
    return new SplitRun(workload, HostLayout.read(hostsFile, workload), createRunOptions(output));
  }
}
