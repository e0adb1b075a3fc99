package io.kestrel.tools.local;

import io.kestrel.command.OutputOptions;
import io.kestrel.testkit.runner.PacketRun;
import io.kestrel.testkit.runner.RunOptions;
import io.kestrel.testkit.runner.WorkloadRunner;
import io.kestrel.testkit.workload.PacketConditions;
import io.kestrel.testkit.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code kestrel bench}. */
@Command(
    name = "bench",
    description = "Run a workload file on real processes, and check and report the outcome.",
    footer = "%nExample:%n  kestrel bench workloads/smoke.toml --output-directory results")
public final class BenchCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private WorkloadOptions options;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = options.readWorkload();
    RunOptions runOptions = options.createRunOptions(output);
    PacketConditions packets = workload.topology().packets();
    if (packets == null) {
      return options.printReport(WorkloadRunner.runWorkload(workload, runOptions), output);
    }
    List<String> hostArguments =
        new ArrayList<>(List.of(command.root().userObject().getClass().getName(), "bench-host"));
    hostArguments.addAll(options.listWorkloadArguments());
    return options.printReport(
        new PacketRun(workload, runOptions, hostArguments).runWorkload(packets), output);
  }
}
