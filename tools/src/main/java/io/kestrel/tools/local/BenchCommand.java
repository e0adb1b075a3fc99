package io.kestrel.tools.local;

import io.kestrel.cli.common.OutputOptions;
import io.kestrel.testkit.report.Report;
import io.kestrel.testkit.runner.WorkloadRunner;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code kestrel bench}. */
@Command(
    name = "bench",
    description = "Run a workload file on real processes, and check and report the outcome.",
    footer = "%nExample:%n  kestrel bench workloads/smoke.toml --output-directory results")
public final class BenchCommand implements Callable<Integer> {
  @Mixin private WorkloadOptions options;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Report report =
        WorkloadRunner.runWorkload(options.readWorkload(), options.createRunOptions(output));
    return options.printReport(report, output);
  }
}
