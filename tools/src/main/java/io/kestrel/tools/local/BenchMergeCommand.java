package io.kestrel.tools.local;

import io.kestrel.command.OutputOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code kestrel bench-merge}. */
@Command(
    name = "bench-merge",
    description = "Merge, check and report the records that 'kestrel bench-host' wrote.",
    footer =
        "%nExample:%n  kestrel bench-merge peak.toml node* --hosts hosts.toml --output-directory"
            + " results")
public final class BenchMergeCommand implements Callable<Integer> {
  @Mixin private SplitOptions options;
  @Mixin private OutputOptions output;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "HOST_DIR",
      description = "The output directory of each host.")
  private List<Path> hostDirectories;

  @Override
  public Integer call() throws IOException {
    return options.printReport(options.createRun(output).mergeRecords(hostDirectories), output);
  }
}
