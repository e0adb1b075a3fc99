package io.kestrel.cli.audit;

import io.kestrel.cli.common.OutputOptions;
import io.kestrel.cli.common.ProgressBar;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.server.export.LedgerCsvWriter;
import io.kestrel.storage.FileStorage;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
    Path dataDirectory = source.getDataDirectory();
    OutputStream file = Files.newOutputStream(outputFile, StandardOpenOption.CREATE_NEW);
    long entryCount;
    try (file;
        ProgressBar progress = output.startProgressBar("export")) {
      LedgerCsvWriter csv = new LedgerCsvWriter(genesis, file);
      entryCount = writeRows(dataDirectory, csv, progress);
      csv.flush();
    } catch (IOException | RuntimeException exception) {
      // A truncated export would pass for a shorter ledger.
      Files.delete(outputFile);
      throw exception;
    }
    output.print(
        new Result(outputFile, entryCount),
        "Wrote %d entries to %s.".formatted(entryCount, outputFile));
    return ExitCode.OK;
  }

  private static long writeRows(Path dataDirectory, LedgerCsvWriter csv, ProgressBar progress) {
    long estimatedCount = FileStorage.estimateEntryCount(dataDirectory);
    return FileStorage.scanEntries(
        dataDirectory,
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
