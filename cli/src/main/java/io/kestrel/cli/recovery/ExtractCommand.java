package io.kestrel.cli.recovery;

import io.kestrel.cli.operator.ArchiveCommand;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.GenesisOption;
import io.kestrel.command.OutputOptions;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.storage.ArchiveExtraction;
import io.kestrel.storage.Backup;
import io.kestrel.storage.archive.ArchiveScanner;
import io.kestrel.storage.archive.ObjectStores;
import io.kestrel.storage.entries.SegmentLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel recover extract}. */
@Command(
    name = "extract",
    description = "Turn an archive into a source, if no disk or backup is left.",
    footer =
        "%nExample:%n  kestrel recover extract /mnt/archive-lagos --genesis genesis.toml --output"
            + " extracted")
final class ExtractCommand implements Callable<Integer> {
  private record Result(Path directory, long size, long certifiedSize) {}

  @Parameters(
      paramLabel = "LOCATION",
      converter = ArchiveCommand.LocationConverter.class,
      description = "The archive, as for 'kestrel archive set'.")
  private ArchiveLocation location;

  @Option(
      names = "--credentials",
      paramLabel = "FILE",
      description = "The key of a bucket. Default: ${DEFAULT-VALUE}.")
  private Path credentialsFile = Path.of(ObjectStores.CREDENTIALS_FILE_NAME);

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "An absent or empty directory.")
  private Path outputDirectory;

  @Mixin private GenesisOption genesis;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Backup.requireEmptyTarget(outputDirectory);
    ArchiveScanner scanner =
        new ArchiveScanner(
            new ObjectStores(credentialsFile).openStore(location), SegmentLayout.DEFAULT);
    try {
      ArchiveExtraction extraction = new ArchiveExtraction(genesis.readGenesis(), scanner);
      if (extraction.isEmpty()) {
        throw new CommandFailure(location + " has no segment");
      }
      List<String> gaps = extraction.writeBackup(outputDirectory);
      if (!gaps.isEmpty()) {
        throw new CommandFailure(
            "%s has gaps:\n  %s\nWrote %d entries, and the intact blocks after them, to %s. Pass it to 'kestrel recover inspect' with a disk, a backup or another extracted archive that fills the gaps."
                .formatted(
                    location, String.join("\n  ", gaps), extraction.getSize(), outputDirectory));
      }
      output.print(
          new Result(outputDirectory, extraction.getSize(), extraction.getCertifiedSize()),
          "Wrote %d entries to %s. Voters have signed the root of the first %d."
              .formatted(extraction.getSize(), outputDirectory, extraction.getCertifiedSize()));
    } catch (DecodeException | VerificationException exception) {
      throw new CommandFailure(
          location + " has a forged object, or is of another network: " + exception.getMessage(),
          exception);
    }
    return ExitCode.OK;
  }
}
