package io.kestrel.cli.server;

import io.kestrel.auditor.AuditOptions;
import io.kestrel.auditor.BackupVerifier;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.GenesisOption;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.ProgressBar;
import io.kestrel.core.merge.DayHistory;
import io.kestrel.core.merge.ExecutionPoint;
import io.kestrel.core.sync.snapshot.Snapshot;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.server.config.ReplicaConfiguration;
import io.kestrel.server.local.Polling;
import io.kestrel.storage.Backup;
import io.kestrel.storage.DataOwnership;
import io.kestrel.storage.FileStorage;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.Json;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code kestrel backup}. */
@Command(name = "backup", description = "Create, verify and restore backups of the ledger.")
public final class BackupCommand {
  private static final Duration FIRST_SNAPSHOT_TIMEOUT = Duration.ofSeconds(15);
  private static final long MIN_WRITE_ALLOWANCE_MILLIS = 10_000;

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
    Genesis genesis = GenesisFile.read(configuration.genesisFile());
    Path source = configuration.dataDirectory();
    new DataOwnership(source).requireNetwork(genesis.getNetworkId());
    boolean isRunning = FileStorage.isInUse(source);
    int clusterId = configuration.resolveClusterId(genesis);
    awaitSnapshot(
        source,
        backup -> !isRunning || findStaleness(backup, genesis, clusterId, Instant.now()) == null);
    Backup backup = Backup.open(source);
    String staleness = findStaleness(backup, genesis, clusterId, Instant.now());
    Result result = copyBackup(backup, directory, genesis, /* requiresAllProofs= */ true, output);
    String text = result.formatText("Wrote the backup to " + directory + ".");
    if (staleness != null && isRunning) {
      throw new CommandFailure(
          "wrote %s, but %s; unless this machine's clock is wrong, the replica has left or does not execute, so back up a current one"
              .formatted(directory, staleness));
    }
    output.print(
        Json.createTree(result).put("stale", staleness != null),
        staleness == null ? text : text + "\nWarning: " + staleness + "; the replica is stopped");
  }

  /**
   * A replica delays the write of a snapshot by up to a third of the interval. Chain time stays
   * ahead long after a clock fault, so the file must be recent too. A modification time in the
   * future is from a wrong clock, and proves no age.
   */
  static @Nullable String findStaleness(
      Backup backup, Genesis genesis, int clusterId, Instant now) {
    long intervalMillis = genesis.getSnapshotInterval().durationMillis();
    long maxAgeMillis = intervalMillis + Math.max(MIN_WRITE_ALLOWANCE_MILLIS, intervalMillis / 3);
    long ageMillis = now.toEpochMilli() - estimateTimeMillis(backup.getSnapshot(), clusterId);
    if (ageMillis > maxAgeMillis) {
      return "the backup is stale: its snapshot has ageMillis=%d, expected at most %d"
          .formatted(ageMillis, maxAgeMillis);
    }
    return Math.abs(now.toEpochMilli() - backup.getWriteTimeMillis()) <= maxAgeMillis
        ? null
        : "the backup is stale: its snapshot was written at %s, expected within %d ms of %s"
            .formatted(Instant.ofEpochMilli(backup.getWriteTimeMillis()), maxAgeMillis, now);
  }

  /**
   * Returns when the snapshot's cut was made. Its own timestamp has the clocks of the coordinator
   * alone, which may be wrong. The chain of {@code clusterId} has those of this machine's region,
   * but stops while that region lacks a quorum, so the time of a majority of the chains counts too.
   */
  private static long estimateTimeMillis(Snapshot snapshot, int clusterId) {
    List<BatchHeader> headers =
        snapshot.point().chains().stream().map(ExecutionPoint.ChainPoint::header).toList();
    if (headers.isEmpty()) {
      return snapshot.timestampMillis();
    }
    long majorityMillis =
        DayHistory.selectMajorityTime(
            headers.stream().mapToLong(BatchHeader::timestampMillis).toArray());
    return headers.stream()
        .filter(header -> header.clusterId() == clusterId)
        .mapToLong(BatchHeader::timestampMillis)
        .reduce(majorityMillis, Math::max);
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
    Backup backup =
        BackupVerifier.openVerified(
            directory, genesisOption.readGenesis(), /* requiresAllProofs= */ true, audit, output);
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
    Genesis genesis = GenesisFile.read(configuration.genesisFile());
    Backup backup =
        BackupVerifier.openVerified(
            directory, genesis, /* requiresAllProofs= */ false, audit, output);
    Result result =
        copyBackup(
            backup.removeChainPositions(), target, genesis, /* requiresAllProofs= */ false, output);
    output.print(result, result.formatText("Restored " + target + ". Now start the replica."));
  }

  private static Result copyBackup(
      Backup backup, Path target, Genesis genesis, boolean requiresAllProofs, OutputOptions output)
      throws IOException {
    Result result = Result.create(target, backup.getSnapshot());
    try (ProgressBar progress = output.startProgressBar("copy")) {
      backup.copyTo(
          target,
          genesis.getNetworkId(),
          requiresAllProofs,
          count -> progress.update(count, result.ledgerSize()));
    }
    return result;
  }

  /** A new or restarted replica commits a few seconds before it writes its first snapshot. */
  private static void awaitSnapshot(Path dataDirectory, Predicate<Backup> condition)
      throws InterruptedIOException {
    try {
      var _ =
          Polling.waitUntil(
              () -> Optional.ofNullable(Backup.find(dataDirectory)).filter(condition).isPresent(),
              FIRST_SNAPSHOT_TIMEOUT);
    } catch (InterruptedException _) {
      throw new InterruptedIOException(
          "interrupted while waiting for a snapshot in " + dataDirectory);
    }
  }
}
