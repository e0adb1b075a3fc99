package io.kestrel.cli.recovery;

import io.kestrel.auditor.AuditOptions;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.storage.AgreedSnapshot;
import io.kestrel.storage.FileStorage;
import io.kestrel.storage.SurvivingEntries.MissingEntryException;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that name what has survived. */
final class SourceOptions {
  @Parameters(
      arity = "1..*",
      paramLabel = "SOURCE",
      description = "A surviving data directory or backup. It is only read.")
  private List<Path> directories;

  @Option(
      names = "--receipt",
      paramLabel = "FILE",
      description =
          "A bank's receipt file. It proves a prefix, or is reported as lost. Repeatable.")
  private List<Path> receiptFiles = new ArrayList<>();

  @Option(
      names = "--full-audit",
      description = "Audit every entry from the genesis, even if f + 1 voters vouch for it.")
  private boolean isFullAudit;

  @Option(
      names = "--keep-uncommitted",
      description =
          "Add the entries that a log holds without the proof of their commit, as unproved ones."
              + " Omit it if the lost regions went on without that disk's region.")
  private boolean keepsUncommitted;

  @Mixin private ArchiveEvidence archiveEvidence;
  @Mixin private AuditOptions audit;

  List<Path> getDirectories() {
    return directories;
  }

  void requireStoppedReplicas() throws IOException {
    for (Path directory : directories) {
      if (Files.isDirectory(directory) && FileStorage.isInUse(directory)) {
        throw new CommandFailure(
            directory + " is in use; stop every replica of the old network first");
      }
    }
  }

  void requireOutside(Path outputDirectory) throws IOException {
    for (Path directory : directories) {
      if (directory.toRealPath().startsWith(outputDirectory.toRealPath())) {
        throw new InputException(
            "SOURCE=%s is inside --output, expected another directory".formatted(directory));
      }
    }
  }

  /** With {@code acceptsGap}, a ledger with a gap ends there. */
  Inspection inspectSources(Genesis genesis, boolean acceptsGap, OutputOptions output)
      throws IOException {
    try {
      return provePrefix(genesis, /* endsAtGap= */ false, output);
    } catch (CommandFailure failure) {
      // The search for the first gap reads the whole history, so it follows only a failure.
      if (acceptsGap && failure.getCause() instanceof MissingEntryException) {
        return provePrefix(genesis, /* endsAtGap= */ true, output);
      }
      throw failure;
    }
  }

  private Inspection provePrefix(Genesis genesis, boolean endsAtGap, OutputOptions output)
      throws IOException {
    PrefixProver prover = new PrefixProver(genesis, directories, archiveEvidence);
    for (Path file : receiptFiles) {
      prover.addReceipt(file);
    }
    prover.readDirectories(keepsUncommitted, endsAtGap);
    return prover.provePrefix(
        isFullAudit ? null : AgreedSnapshot.findNewest(genesis, directories),
        isFullAudit,
        audit,
        output);
  }
}
