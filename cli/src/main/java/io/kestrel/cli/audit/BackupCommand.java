package io.kestrel.cli.audit;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.GenesisOption;
import io.kestrel.cli.common.OutputOptions;
import io.kestrel.cli.common.ProgressBar;
import io.kestrel.cli.common.ReplicaOption;
import io.kestrel.core.ledger.Ledger;
import io.kestrel.core.sync.Snapshot;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.server.config.GenesisFile;
import io.kestrel.server.config.InputException;
import io.kestrel.server.config.ReplicaConfiguration;
import io.kestrel.server.local.Polling;
import io.kestrel.storage.Backup;
import io.kestrel.storage.DataOwnership;
import io.kestrel.storage.FileStorage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code kestrel backup}. */
@Command(name = "backup", description = "Create, verify and restore backups of the ledger.")
public final class BackupCommand {
  private static final Duration FIRST_SNAPSHOT_TIMEOUT = Duration.ofSeconds(15);

  /** The ledger that a backup holds. {@code time} is the chain time of its snapshot. */
  private record Result(Path directory, long ledgerSize, Hash ledgerRoot, String time) {
    static Result create(Path directory, Snapshot snapshot) {
      return new Result(
          directory,
          snapshot.frontier().getSize(),
          snapshot.frontier().getRoot(),
          Instant.ofEpochMilli(snapshot.timestampMillis()).toString());
    }

    String formatText(String summary) {
      return "%s\nsize: %d\nroot: %s\ntime: %s".formatted(summary, ledgerSize, ledgerRoot, time);
    }
  }

  @Command(
      name = "create",
      description = {
        "Copy a replica's ledger up to its newest snapshot. The replica may be running.",
        "The copy holds every bank's transfers, and no private key."
      },
      footer =
          "%nExample:%n  kestrel backup create /backup/monday --config"
              + " /var/lib/kestrel/replica.toml")
  void createBackup(
      @Parameters(paramLabel = "DIR", description = "An absent or empty directory for the backup.")
          Path directory,
      @Mixin ReplicaOption replica,
      @Mixin OutputOptions output)
      throws IOException {
    ReplicaConfiguration configuration = replica.readConfiguration();
    new DataOwnership(configuration.dataDirectory())
        .requireNetwork(GenesisFile.read(configuration.genesisFile()).getNetworkId());
    awaitFirstSnapshot(configuration.dataDirectory());
    Backup backup = Backup.open(configuration.dataDirectory());
    Result result = copyBackup(backup, directory, output);
    output.print(result, result.formatText("Wrote the backup to " + directory + "."));
  }

  @Command(
      name = "verify",
      description = {
        "Audit a backup from the genesis, with no network access.",
        "Also checks that its entries produce the state in its snapshot."
      },
      footer = "%nExample:%n  kestrel backup verify /backup/monday --genesis genesis.toml")
  void verifyBackup(
      @Parameters(paramLabel = "DIR", description = "The backup.") Path directory,
      @Mixin GenesisOption genesisOption,
      @Mixin AuditOptions audit,
      @Mixin OutputOptions output)
      throws IOException {
    Backup backup = openVerified(directory, genesisOption.readGenesis(), audit, output);
    Result result = Result.create(directory, backup.getSnapshot());
    output.print(result, result.formatText("The backup is valid."));
  }

  @Command(
      name = "restore",
      description = {
        "Verify a backup, and copy it to a stopped replica's empty data directory.",
        "Once started, the replica fetches the rest from its peers before it votes."
      },
      footer =
          "%nExample:%n  kestrel backup restore /backup/monday --config"
              + " /var/lib/kestrel/replica.toml")
  void restoreBackup(
      @Parameters(paramLabel = "DIR", description = "A backup of any replica of the network.")
          Path directory,
      @Mixin ReplicaOption replica,
      @Mixin AuditOptions audit,
      @Mixin OutputOptions output)
      throws IOException {
    ReplicaConfiguration configuration = replica.readConfiguration();
    Path target = configuration.dataDirectory();
    Backup.requireEmptyTarget(target);
    Backup backup =
        openVerified(directory, GenesisFile.read(configuration.genesisFile()), audit, output);
    Result result = copyBackup(backup, target, output);
    output.print(result, result.formatText("Restored " + target + ". Now start the replica."));
  }

  private static Result copyBackup(Backup backup, Path target, OutputOptions output)
      throws IOException {
    Result result = Result.create(target, backup.getSnapshot());
    try (ProgressBar progress = output.startProgressBar("copy")) {
      backup.copyTo(target, count -> progress.update(count, result.ledgerSize()));
    }
    return result;
  }

  /** A new replica commits a few seconds before it writes its first snapshot. */
  private static void awaitFirstSnapshot(Path dataDirectory) throws InterruptedIOException {
    try {
      var _ = Polling.waitUntil(() -> Backup.find(dataDirectory) != null, FIRST_SNAPSHOT_TIMEOUT);
    } catch (InterruptedException _) {
      throw new InterruptedIOException(
          "interrupted while waiting for a snapshot in " + dataDirectory);
    }
  }

  private static Backup openVerified(
      Path directory, Genesis genesis, AuditOptions audit, OutputOptions output)
      throws IOException {
    if (!FileStorage.isDataDirectory(directory)) {
      throw new InputException(
          directory + " holds no ledger, expected a directory from 'kestrel backup create'");
    }
    new DataOwnership(directory).requireNetwork(genesis.getNetworkId());
    Backup backup = Backup.open(directory);
    if (!backup.areProofsIntact()) {
      throw new CommandFailure(
          "the configuration proofs in " + directory + " are damaged; use another backup");
    }
    Snapshot snapshot = backup.getSnapshot();
    try {
      AuditReport report =
          audit.auditLedger(
              new DirectorySource(genesis, directory),
              output,
              ledger -> compareState(ledger, snapshot));
      if (!report.ledgerRoot().equals(snapshot.frontier().getRoot())) {
        throw new CommandFailure(
            "the entries have root=%s, expected the snapshot's root=%s; use another backup"
                .formatted(report.ledgerRoot(), snapshot.frontier().getRoot()));
      }
    } catch (AuditFailure failure) {
      throw new CommandFailure(
          failure.getMessage()
              + "\nCheck that the genesis is this network's, or use another backup.",
          failure);
    }
    return backup;
  }

  private static void compareState(Ledger replayed, Snapshot snapshot) {
    if (!Arrays.equals(replayed.captureSnapshot().toBytes(), snapshot.ledgerState().toBytes())) {
      throw new CommandFailure(
          "the state after the backup's %d entries differs from its snapshot of size=%d; check that the genesis is this network's, or use another backup"
              .formatted(replayed.getSize(), snapshot.ledgerState().getSize()));
    }
  }
}
