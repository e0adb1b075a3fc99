package io.kestrel.auditor;

import io.kestrel.command.OutputOptions;
import io.kestrel.command.ProgressBar;
import io.kestrel.storage.FileStorage;
import io.kestrel.storage.IndexUpgrade;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** {@code kestrel ledger index}. */
@Command(
    name = "index",
    description = {
      "Build the transfer ID runs before an upgrade from 0.3.0 or earlier.",
      "The earlier release may be running. Run this as the replica's user; it writes only id-runs/."
          + " A second run continues after the first."
    },
    footer = "%nExample:%n  kestrel ledger index --genesis genesis.toml --data-directory data")
final class IndexCommand implements Callable<Integer> {
  private static final int PROGRESS_ENTRY_COUNT = 1 << 16;

  private record Result(long entryCount) {}

  @Mixin private DataDirectoryOptions source;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Path dataDirectory = source.getDataDirectory();
    long estimatedCount = FileStorage.estimateEntryCount(dataDirectory);
    long entryCount;
    try (ProgressBar progress = output.startProgressBar("index")) {
      entryCount =
          IndexUpgrade.buildRuns(
              dataDirectory,
              position -> {
                if (position % PROGRESS_ENTRY_COUNT == 0) {
                  progress.update(position, estimatedCount);
                }
              });
    }
    output.print(new Result(entryCount), "Indexed %d entries.".formatted(entryCount));
    return ExitCode.OK;
  }
}
