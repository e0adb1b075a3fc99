package io.kestrel.cli.server;

import io.kestrel.auditor.BackupVerifier;
import io.kestrel.auditor.Finding;
import io.kestrel.auditor.IncrementalAuditOptions;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.GenesisOption;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.ProgressBar;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.server.config.ReplicaConfiguration;
import io.kestrel.server.local.Polling;
import io.kestrel.storage.Backup;
import io.kestrel.storage.BackupPrefix;
import io.kestrel.storage.BackupWriter;
import io.kestrel.storage.DataOwnership;
import io.kestrel.storage.FileStorage;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.Json;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel backup}. */
@Command(name = "backup", description = "Create, verify and restore backups of the ledger.")
public final class BackupCommand {
  private static final Duration FIRST_SNAPSHOT_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration CERTIFICATE_TIMEOUT = Duration.ofSeconds(3);
  private static final long MIN_WRITE_ALLOWANCE_MILLIS = 10_000;

  /**
   * The ledger that a backup holds.
   *
   * @param time the chain time of its snapshot
   * @param certified whether it has a checkpoint that f + 1 voters signed
   * @param firstReadPosition the entries below it were not read
   * @param firstReadEpochs by cluster ID, the epoch below which no proof was read
   */
  private record Result(
      Path directory,
      long ledgerSize,
      Hash ledgerRoot,
      String time,
      boolean certified,
      long firstReadPosition,
      Map<Integer, Long> firstReadEpochs) {
    static Result create(Path directory, Backup backup, BackupPrefix skipped) {
      Snapshot snapshot = backup.getSnapshot();
      Map<Integer, Long> epochs = new TreeMap<>();
      skipped
          .configurations()
          .forEach(configuration -> epochs.put(configuration.clusterId(), configuration.epoch()));
      return new Result(
          directory,
          snapshot.frontier().getSize(),
          snapshot.frontier().getRoot(),
          Instant.ofEpochMilli(snapshot.timestampMillis()).toString(),
          backup.hasCertificate(),
          skipped.entryCount(),
          epochs);
    }

    /** {@code skippedFormat} takes the description of what was skipped. */
    String formatText(String summary, String skippedFormat) {
      String text =
          "%s\nsize: %d\nroot: %s\ntime: %s\ncertified: %s"
              .formatted(
                  summary,
                  ledgerSize,
                  ledgerRoot,
                  time,
                  certified ? "yes" : "no; it has no checkpoint that f + 1 voters signed");
      List<String> skipped = new ArrayList<>();
      if (firstReadPosition > 0) {
        skipped.add("the entries below position " + firstReadPosition);
      }
      firstReadEpochs.forEach(
          (clusterId, epoch) ->
              skipped.add(
                  "the configuration proofs of cluster %d below epoch %d"
                      .formatted(clusterId, epoch)));
      return skipped.isEmpty()
          ? text
          : text + "\n" + skippedFormat.formatted(String.join("; ", skipped));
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
      @Option(
              names = "--incremental",
              description = "If DIR holds a backup, add only what it lacks.")
          boolean isIncremental,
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
        FIRST_SNAPSHOT_TIMEOUT,
        backup -> !isRunning || findStaleness(backup, genesis, clusterId, Instant.now()) == null);
    if (isRunning) {
      awaitSnapshot(source, CERTIFICATE_TIMEOUT, Backup::hasCertificate);
    }
    Backup backup = Backup.open(source);
    String staleness = findStaleness(backup, genesis, clusterId, Instant.now());
    Result result =
        Result.create(
            directory,
            backup,
            copyBackup(
                backup,
                genesis,
                output,
                writer ->
                    isIncremental
                        ? writer.extendCopy(directory)
                        : writer.writeCopy(directory, /* requiresAllProofs= */ true)));
    String text =
        result.formatText(
            "Wrote the backup to " + directory + ".",
            "Not reread: %s.\n'kestrel backup verify' checks this copy of them.");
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
    Topology topology = backup.getSnapshot().ledgerState().getTopology();
    return findStaleness(backup, genesis, topology, clusterId, now);
  }

  static @Nullable String findStaleness(
      Backup backup, Genesis genesis, Topology topology, int clusterId, Instant now) {
    long intervalMillis = genesis.getSnapshotInterval().durationMillis();
    long maxAgeMillis = intervalMillis + Math.max(MIN_WRITE_ALLOWANCE_MILLIS, intervalMillis / 3);
    long ageMillis =
        now.toEpochMilli() - estimateTimeMillis(backup.getSnapshot(), topology, clusterId);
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
  private static long estimateTimeMillis(Snapshot snapshot, Topology topology, int clusterId) {
    List<BatchHeader> headers =
        snapshot.point().chains().stream().map(ExecutionPoint.ChainPoint::header).toList();
    if (headers.isEmpty()) {
      return snapshot.timestampMillis();
    }
    long majorityMillis = topology.findMajorityValue(id -> findTimeMillis(headers, id));
    return Math.max(majorityMillis, findTimeMillis(headers, clusterId));
  }

  private static long findTimeMillis(List<BatchHeader> headers, int clusterId) {
    return headers.stream()
        .filter(header -> header.clusterId() == clusterId)
        .mapToLong(BatchHeader::timestampMillis)
        .findAny()
        .orElse(0);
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
      @Mixin IncrementalAuditOptions audit,
      @Mixin OutputOptions output)
      throws IOException {
    BackupVerifier.VerifiedBackup verified =
        BackupVerifier.openVerified(
            directory, genesisOption.readGenesis(), /* requiresAllProofs= */ true, audit, output);
    Result result = Result.create(directory, verified.backup(), verified.skipped());
    printResult(result, "The backup is valid.", verified.keyFindings(), output);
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
      @Mixin IncrementalAuditOptions audit,
      @Mixin OutputOptions output)
      throws IOException {
    ReplicaConfiguration configuration = replica.readConfiguration();
    Path target = configuration.dataDirectory();
    Backup.requireEmptyTarget(target);
    Genesis genesis = GenesisFile.read(configuration.genesisFile());
    BackupVerifier.VerifiedBackup verified =
        BackupVerifier.openVerified(
            directory, genesis, /* requiresAllProofs= */ false, audit, output);
    Backup backup = verified.backup();
    Result result =
        Result.create(
            target,
            backup,
            copyBackup(
                backup.removeChainPositions(),
                genesis,
                output,
                writer -> writer.writeCopy(target, /* requiresAllProofs= */ false)));
    printResult(
        result, "Restored " + target + ". Now start the replica.", verified.keyFindings(), output);
  }

  private static void printResult(
      Result result, String summary, List<Finding> keyFindings, OutputOptions output) {
    output.print(
        Json.createTree(result).putPOJO("key_findings", keyFindings),
        keyFindings.stream()
            .map(finding -> "\nWarning: " + finding.formatWarning())
            .collect(
                Collectors.joining(
                    "",
                    result.formatText(summary, "Only compared with their checksums: %s."),
                    "")));
  }

  private interface CopyStep {
    BackupPrefix runCopy(BackupWriter writer) throws IOException;
  }

  private static BackupPrefix copyBackup(
      Backup backup, Genesis genesis, OutputOptions output, CopyStep step) throws IOException {
    long ledgerSize = backup.getSnapshot().frontier().getSize();
    try (ProgressBar progress = output.startProgressBar("copy")) {
      return step.runCopy(
          new BackupWriter(
              backup, genesis.getNetworkId(), position -> progress.update(position, ledgerSize)));
    }
  }

  /** A new or restarted replica commits a few seconds before it writes its first snapshot. */
  private static void awaitSnapshot(
      Path dataDirectory, Duration timeout, Predicate<Backup> condition)
      throws InterruptedIOException {
    try {
      var _ =
          Polling.waitUntil(
              () -> Optional.ofNullable(Backup.find(dataDirectory)).filter(condition).isPresent(),
              timeout);
    } catch (InterruptedException _) {
      throw new InterruptedIOException(
          "interrupted while waiting for a snapshot in " + dataDirectory);
    }
  }
}
