package io.kestrel.auditor;

import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.ProgressBar;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.storage.Backup;
import io.kestrel.storage.BackupPrefix;
import io.kestrel.storage.DataOwnership;
import io.kestrel.storage.FileStorage;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Checks that a backup restores a correct replica. */
public final class BackupVerifier {
  /** A valid backup, of which {@code skipped} was not read. */
  public record VerifiedBackup(Backup backup, BackupPrefix skipped, List<Finding> keyFindings) {}

  private final Backup backup;
  private final Hash networkId;
  private final boolean requiresAllProofs;
  private final OutputOptions output;
  private List<Configuration> previouslyProved = List.of();

  private BackupVerifier(
      Backup backup, Hash networkId, boolean requiresAllProofs, OutputOptions output) {
    this.backup = backup;
    this.networkId = networkId;
    this.requiresAllProofs = requiresAllProofs;
    this.output = output;
  }

  /** {@code requiresAllProofs} is false for a restore, since a replica fetches missing proofs. */
  public static VerifiedBackup openVerified(
      Path directory,
      Genesis genesis,
      boolean requiresAllProofs,
      IncrementalAuditOptions audit,
      OutputOptions output)
      throws IOException {
    if (!FileStorage.isDataDirectory(directory)) {
      throw new InputException(
          directory + " holds no ledger, expected a directory from 'kestrel backup create'");
    }
    new DataOwnership(directory).requireNetwork(genesis.getNetworkId());
    Backup backup = Backup.open(directory);
    backup.requireSegmentFiles();
    BackupVerifier verifier =
        new BackupVerifier(backup, genesis.getNetworkId(), requiresAllProofs, output);
    try {
      // A backup must restore what the network has certified, even if that repeats a key.
      AuditReport report =
          audit.auditLedger(
              DirectorySource.open(genesis, backup),
              backup.hasCertificate(),
              output,
              verifier::checkSnapshot);
      return new VerifiedBackup(
          backup,
          new BackupPrefix(
              report.resumed() == null ? 0 : report.resumed().firstReadPosition(),
              verifier.previouslyProved),
          report.keyFindings());
    } catch (AuditFailure failure) {
      throw new CommandFailure(
          failure.getMessage()
              + "\nCheck that the genesis is this network's, or use another backup.",
          failure);
    }
  }

  private List<Configuration> checkSnapshot(
      AuditReport report, Ledger replayed, List<Configuration> proved) {
    Snapshot snapshot = backup.getSnapshot();
    compareState(replayed, snapshot);
    if (!report.ledgerRoot().equals(snapshot.frontier().getRoot())) {
      throw new CommandFailure(
          "the entries have root=%s, expected the snapshot's root=%s; use another backup"
              .formatted(report.ledgerRoot(), snapshot.frontier().getRoot()));
    }
    if (report.resumed() != null) {
      verifyChecksums();
    }
    previouslyProved = backup.selectStoredConfigurations(proved);
    return verifyProofs(previouslyProved) ? Backup.listConfigurations(snapshot) : proved;
  }

  /** An earlier audit has passed these files, which may have been damaged since. */
  private void verifyChecksums() {
    try {
      backup.verifyChecksums();
    } catch (DecodeException | VerificationException | UncheckedIOException exception) {
      throw new CommandFailure(
          "%s is damaged: %s; create a new backup in another directory"
              .formatted(backup.getDirectory(), exception.getMessage()),
          exception);
    }
  }

  private static long countEpochs(List<Configuration> configurations) {
    return configurations.stream().mapToLong(Configuration::epoch).sum();
  }

  private static void compareState(Ledger replayed, Snapshot snapshot) {
    if (!Arrays.equals(replayed.captureSnapshot().toBytes(), snapshot.ledgerState().toBytes())) {
      throw new CommandFailure(
          "the state after the backup's %d entries differs from its snapshot of size=%d; check that the genesis is this network's, or use another backup"
              .formatted(replayed.getSize(), snapshot.ledgerState().getSize()));
    }
    List<Hash> expectedHashes =
        replayed.getTopology().clusterIds().stream()
            .sorted()
            .map(clusterId -> replayed.getConfiguration(clusterId).computeHash())
            .toList();
    List<Hash> actualHashes =
        snapshot.point().chains().stream()
            .map(chain -> chain.nextConfiguration().computeHash())
            .toList();
    if (snapshot.sequence() != Snapshot.BACKUP_SEQUENCE && !actualHashes.equals(expectedHashes)) {
      throw new CommandFailure(
          "the snapshot's chains have configurationHashes=%s, expected the ledger's %s; use another backup"
              .formatted(actualHashes, expectedHashes));
    }
  }

  /** Returns whether no proof is missing. */
  private boolean verifyProofs(List<Configuration> proved) {
    List<String> gaps;
    long totalCount =
        countEpochs(Backup.listConfigurations(backup.getSnapshot())) - countEpochs(proved);
    AtomicLong proofCount = new AtomicLong();
    try (ProgressBar progress = output.startProgressBar("proofs")) {
      gaps =
          backup.verifyProofs(
              networkId, proved, () -> progress.update(proofCount.incrementAndGet(), totalCount));
      var _ = backup.verifyCheckpoint(networkId);
    } catch (DecodeException | VerificationException exception) {
      throw new CommandFailure(exception.getMessage() + "; use another backup", exception);
    }
    if (requiresAllProofs && !gaps.isEmpty()) {
      throw new CommandFailure(
          "the backup lacks %s, which a restored replica must fetch from its peers; create a new backup"
              .formatted(gaps.getFirst()));
    }
    return gaps.isEmpty();
  }
}
