package io.kestrel.auditor;

import io.kestrel.command.OutputOptions;
import io.kestrel.command.ProgressBar;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.server.export.LedgerCsvWriter;
import io.kestrel.storage.FileStorage;
import io.kestrel.support.PartialFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel ledger export}. */
@Command(
    name = "export",
    description = {
      "Write every entry as a row of a CSV file.",
      "The replica may be running; then its newest entries may not be on disk yet."
    },
    footer = "%nExample:%n  " + ExportCommand.EXAMPLE)
final class ExportCommand implements Callable<Integer> {
  static final String EXAMPLE =
      "kestrel ledger export --genesis genesis.toml --data-directory data --output ledger.csv";

  private record Result(Path file, long entryCount) {}

  @Mixin private DataDirectoryOptions source;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The CSV file to create.")
  private Path outputFile;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Genesis genesis = source.readGenesis();
    if (Files.exists(outputFile)) {
      throw new FileAlreadyExistsException(outputFile.toString());
    }
    // A truncated export would pass for a shorter ledger, so only a whole one gets the name.
    long entryCount;
    try (PartialFile partialFile = new PartialFile(outputFile);
        ProgressBar progress = output.startProgressBar("export")) {
      partialFile.getPath().toFile().deleteOnExit();
      LedgerCsvWriter csv =
          new LedgerCsvWriter(
              genesis, partialFile.openOutputStream(), /* hasCommandColumns= */ true);
      entryCount = writeRows(genesis, csv, progress);
      csv.flush();
      partialFile.publishAs(outputFile);
    }
    output.print(
        new Result(outputFile, entryCount),
        "Wrote %d entries to %s.".formatted(entryCount, outputFile));
    return ExitCode.OK;
  }

  private long writeRows(Genesis genesis, LedgerCsvWriter csv, ProgressBar progress)
      throws IOException {
    long estimatedCount = FileStorage.estimateEntryCount(source.getDataDirectory());
    return ExportVerifier.scanEntries(
        genesis,
        source.getDataDirectory(),
        (position, bytes) -> {
          try {
            csv.writeEntry(bytes);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
          progress.update(position, Math.max(position, estimatedCount));
        });
  }
}
