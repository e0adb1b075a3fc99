package io.kestrel.cli.server;

import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.cli.CommandResult;
import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.core.chain.LogRecord;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.execution.snapshot.SnapshotCertificate;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.stage.ExecutionPoint.ChainPoint;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.local.Polling;
import io.kestrel.storage.Backup;
import io.kestrel.storage.FileStorage;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.disk.RecordFile;
import io.kestrel.storage.entries.SegmentCopier;
import io.kestrel.storage.entries.SegmentScanner;
import io.kestrel.support.GenesisFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests one backup of over a segment, which is taken from a replica under load. */
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BackupCommandTest {
  private static final int TRANSFER_COUNT = 70_000;
  private static final int WINDOW_SIZE = 2_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Path GO_LIBRARIES = Path.of("/usr/share/gocode");

  private EmbeddedNetwork network;
  private RegionConnection connection;
  private BankClient bank;
  private TransferReceipt firstReceipt;
  private TransferReceipt lastReceipt;
  private Path backup;

  /** Backups from before the change of epoch, of less and of more than a segment. */
  private final List<Path> earlierBackups = new ArrayList<>();

  @BeforeAll
  void createBackup(@TempDir Path directory) throws Exception {
    network = new EmbeddedNetwork(directory);
    network.start("lagos");
    ClientProfile profile =
        ClientProfile.read(
            network.admitBank(
                7, "bank", "lagos", "--account=1", "--count=2", "--credit-limit=unlimited"));
    connection = profile.openConnection(ClientSettings.DEFAULT.withTimeout(TIMEOUT));
    bank = connection.openBank(7, 0, profile.readSigner());
    firstReceipt = settleTransfers(1);
    createEarlierBackup("lagos-10", 1);
    for (int count = 0; count < TRANSFER_COUNT; count += WINDOW_SIZE) {
      lastReceipt = settleTransfers(WINDOW_SIZE);
    }
    createEarlierBackup("lagos-11", TRANSFER_COUNT);
    // This gives the backup a configuration proof, and each admission causes a snapshot.
    Path memberFile = network.createReplica("lagos", "lagos-5");
    network.startReplica("lagos-5");
    network.runApprovedCommand("member", "replace", "lagos-4", memberFile);
    network.stopReplica("lagos-4");
    network.runApprovedCommand(
        "member", "add", network.createReplica("lagos", "lagos-6"), "--no-wait");
    assertThat(
            Polling.waitUntil(
                () ->
                    readSnapshot("lagos-1").point().chains().getFirst().nextConfiguration().epoch()
                        > 0,
                TIMEOUT))
        .isTrue();

    backup = network.getFile("backup");
    CompletableFuture<String> creation =
        CompletableFuture.supplyAsync(
            () -> runCommand("backup", "create", backup, "--config", network.getFile("lagos-1")));
    while (!creation.isDone()) {
      settleTransfers(WINDOW_SIZE);
    }
    assertThat(creation.join()).startsWith("Wrote the backup");
  }

  private void createEarlierBackup(String learnerName, long minSize) throws Exception {
    network.runApprovedCommand(
        "member", "add", network.createReplica("lagos", learnerName), "--no-wait");
    assertThat(
            Polling.waitUntil(
                () ->
                    Stream.ofNullable(Backup.find(network.getFile("lagos-1/data")))
                        .anyMatch(newest -> newest.getSnapshot().frontier().getSize() > minSize),
                TIMEOUT))
        .isTrue();

    network.runApprovedCommand("member", "cancel", learnerName, "--no-wait");
    earlierBackups.add(network.getFile("backup-" + minSize));
    runCommand(
        "backup",
        "create",
        earlierBackups.getLast(),
        "--incremental",
        "--config",
        network.getFile("lagos-1"));
  }

  @AfterAll
  void stopNetwork() {
    connection.close();
    network.close();
  }

  @Test
  void holdsCertifiedLedgerAndNoKeyOrVoteState() {
    assertThat(backup.toFile().list())
        .containsExactlyInAnyOrder("configurations", "entries", "label", "lock", "snapshots");
    Checkpoint checkpoint = firstReceipt.getCheckpoint();

    assertThat(
            runCommand(
                "backup",
                "verify",
                backup,
                "--genesis",
                network.getGenesisFile(),
                "--checkpoint",
                checkpoint.size() + ":" + checkpoint.root()))
        .startsWith("The backup is valid")
        .contains("certified: yes");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void extendsAndVerifiesABackupIncrementally(
      int backupIndex, @TempDir Path copy, @TempDir Path state) throws IOException {
    PathUtils.copyDirectory(earlierBackups.get(backupIndex), copy);
    Object[] verification = {
      "backup", "verify", copy, "--genesis", network.getGenesisFile(), "--state-directory", state
    };
    assertThat(runCommand(verification)).doesNotContain("Only compared");

    assertThat(extendBackup(copy).output().contains("Not reread: the entries below position 65536"))
        .isEqualTo(backupIndex == 1);

    assertThat(runCommand(verification)).contains("certified: yes").doesNotContain("proofs of");
    assertThat(runCommand(verification))
        .contains(
            "Only compared with their checksums: the configuration proofs of cluster 0 below"
                + " epoch");
    assertThat(runCommand("backup", "verify", copy, "--genesis", network.getGenesisFile()))
        .doesNotContain("Only compared");
    assertThat(Backup.open(copy).getSnapshot().sequence())
        .isGreaterThanOrEqualTo(Backup.open(backup).getSnapshot().sequence());
  }

  @Test
  void repeatsAFirstBackupThatFailedBeforeItsLabel(@TempDir Path target) throws IOException {
    Files.createFile(target.resolve("lock"));
    Files.createFile(target.resolve("label.incomplete"));

    assertThat(extendBackup(target).output()).startsWith("Wrote the backup");
  }

  @Test
  void extendsABackupWithoutALabel(@TempDir Path copy) throws IOException {
    PathUtils.copyDirectory(earlierBackups.getLast(), copy);
    Files.delete(copy.resolve("label"));

    assertThat(extendBackup(copy).output())
        .contains("Not reread: the entries below position 65536");
    runCommand("backup", "verify", copy, "--genesis", network.getGenesisFile());
  }

  @Test
  void interruptedExtensionLeavesThePreviousBackup(@TempDir Path copy) throws IOException {
    PathUtils.copyDirectory(earlierBackups.getFirst(), copy);
    Object[] verification = {"backup", "verify", copy, "--genesis", network.getGenesisFile()};
    String previous = runCommand(verification);
    // This fails the write of the snapshot, which follows those of the entries and the proofs.
    Path obstacle = Files.createDirectories(copy.resolve("snapshots/incomplete/file"));

    assertThat(extendBackup(copy).exitCode()).isNotZero();
    Files.write(findFile(copy, "proofs"), new byte[] {1, 2, 3}, StandardOpenOption.APPEND);
    assertThat(runCommand(verification)).isEqualTo(previous);

    Files.delete(obstacle);
    assertThat(extendBackup(copy).exitCode()).isZero();
    assertThat(runCommand(verification)).isNotEqualTo(previous);
  }

  @Test
  void extendsNoBackupThatLacksASegment(@TempDir Path copy) throws IOException {
    PathUtils.copyDirectory(earlierBackups.getLast(), copy);
    Files.delete(findFile(copy, ".segment"));

    assertThat(extendBackup(copy).errorOutput()).contains("lacks the file with position=0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsNoProofThatTheBackupHasLost(
      boolean keepsLocations, @TempDir Path copy, @TempDir Path state) throws IOException {
    PathUtils.copyDirectory(backup, copy);
    Object[] verification = {
      "backup", "verify", copy, "--genesis", network.getGenesisFile(), "--state-directory", state
    };
    runCommand(verification);
    Files.delete(findFile(copy, "proofs"));
    if (!keepsLocations) {
      PathUtils.deleteDirectory(copy.resolve("configurations"));
    }

    assertThat(List.of(extendBackup(copy), CommandResult.runCommand(verification)))
        .allSatisfy(
            result -> {
              assertThat(result.errorOutput()).contains("configuration proof");
              assertThat(result.exitCode()).isEqualTo(1);
            });
  }

  /** That file is only an index of the proofs, so the backup is still whole. */
  @Test
  void losesNoProofByDamagedLocations(@TempDir Path copy, @TempDir Path state) throws IOException {
    PathUtils.copyDirectory(backup, copy);
    Object[] verification = {
      "backup", "verify", copy, "--genesis", network.getGenesisFile(), "--state-directory", state
    };
    runCommand(verification);
    Path file = findFile(copy, "locations");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1] ^= 1;
    Files.write(file, bytes);
    Path replica = network.createReplica("lagos", "lagos-31").getParent();

    runCommand(verification);
    runCommand("backup", "restore", copy, "--config", replica);

    assertThat(readProofs(replica.resolve("data"))).isNotEmpty().hasSameSizeAs(readProofs(backup));
    assertThat(extendBackup(copy).exitCode()).isZero();
    runCommand(verification);
  }

  @Test
  void copiesAReplicaThatStartedAfterAFailedRestore(@TempDir Path target) throws IOException {
    Path replica = network.createReplica("lagos", "lagos-12").getParent();
    Path data = replica.resolve("data");
    PathUtils.copyDirectory(backup, data);
    // The marker of a restore that had copied no proof yet.
    Files.write(
        data.resolve("writing"),
        Frames.encode(0, body -> body.writeLong(0).writeLong(0)).toByteArray());
    try (FileStorage files = FileStorage.open(data, Runnable::run, Assertions::fail)) {
      WriteAheadLog log = files.getStorage().log();
      var _ = log.replay((_, _) -> {});
      var _ = log.append(new LogRecord.VoteState(new byte[0]));
      log.sync(() -> {});
    }

    runCommand("backup", "create", target, "--config", replica);

    assertThat(readProofs(target)).isNotEmpty().hasSameSizeAs(readProofs(backup));
  }

  @Test
  void extendsNoBackupOfOtherEntries(@TempDir Path copy) throws IOException {
    PathUtils.copyDirectory(earlierBackups.getFirst(), copy);
    MerkleFrontier other = new MerkleFrontier();
    other.append(new byte[1]);
    try (SegmentCopier copier =
        new SegmentCopier(
            SegmentScanner.createRangeScanner(new FileSystemDirectory(backup.resolve("entries"))),
            new FileSystemDirectory(copy.resolve("entries")))) {
      TreeHead head = Backup.open(backup).getSnapshot().frontier().getTreeHead();
      assertThatThrownBy(() -> copier.copyEntries(other, head, _ -> {}))
          .hasMessageContaining("expected the existing backup's");
    }
    assertThat(copy.resolve("entries").toFile().list()).hasSize(1);
  }

  @Test
  void rejectsACheckpointWithoutItsSignatures(@TempDir Path copy) throws IOException {
    PathUtils.copyDirectory(backup, copy);
    SnapshotCertificate genuine = requireNonNull(Backup.open(copy).findCertificate());
    SnapshotCertificate forged =
        new SnapshotCertificate(
            new Certified<>(genuine.checkpoint().statement(), new SignatureSet(List.of())),
            genuine.proofs(),
            genuine.consistencyProof());
    Files.write(
        findFile(copy, ".checkpoint"),
        Frames.encode(Backup.open(copy).getSnapshot().sequence(), forged).toByteArray());

    assertThat(
            CommandResult.runCommand(
                    "backup", "verify", copy, "--genesis", network.getGenesisFile())
                .exitCode())
        .isEqualTo(1);
  }

  private CommandResult extendBackup(Path directory) {
    return CommandResult.runCommand(
        "backup", "create", directory, "--incremental", "--config", network.getFile("lagos-1"));
  }

  @ParameterizedTest
  @ValueSource(ints = {-60, 60})
  void snapshotIsStaleUnlessItsFileIsRecent(int offsetMinutes, @TempDir Path directory)
      throws IOException {
    PathUtils.copyDirectory(
        backup.resolve("snapshots"), Files.createDirectory(directory.resolve("snapshots")));
    Path file = findFile(directory.resolve("snapshots"), ".snapshot");
    Genesis genesis = GenesisFile.read(network.getGenesisFile());
    Instant now =
        Instant.ofEpochMilli(Backup.open(directory).getSnapshot().timestampMillis())
            .minus(Duration.ofHours(1));

    Files.setLastModifiedTime(file, FileTime.from(now.minusSeconds(5)));
    assertThat(BackupCommand.findStaleness(Backup.open(directory), genesis, 0, now)).isNull();

    Files.setLastModifiedTime(file, FileTime.from(now.plus(Duration.ofMinutes(offsetMinutes))));
    assertThat(BackupCommand.findStaleness(Backup.open(directory), genesis, 0, now))
        .contains("the backup is stale");
  }

  /** Cluster 0 is the replica's own, and cluster 1 the coordinator. */
  @ParameterizedTest
  @CsvSource({
    "slow coordinator, 5 125 5, false",
    "slow coordinator of two regions, 5 125, false",
    "own region without a quorum, 125 5 5, false",
    "lagging replica, 125 125 125, true",
    "lagging replica and fast coordinator, 125 5 125, true"
  })
  void ageOfASnapshotDoesNotDependOnTheClocksOfTheCoordinator(
      String scenario, String chainAgesSeconds, boolean isStale, @TempDir Path directory)
      throws IOException {
    Genesis genesis = GenesisFile.read(network.getGenesisFile());
    Snapshot original = Backup.open(backup).getSnapshot();
    Instant now = Instant.ofEpochMilli(original.timestampMillis());
    List<ChainPoint> chains = new ArrayList<>();
    for (String ageSeconds : chainAgesSeconds.split(" ", -1)) {
      Instant chainTime = now.minusSeconds(Long.parseLong(ageSeconds));
      chains.add(copyChainPoint(original.point().chains().getFirst(), chains.size(), chainTime));
    }
    copyWithChains(directory, chains, chains.get(1).header().timestampMillis());
    Files.setLastModifiedTime(
        findFile(directory.resolve("snapshots"), ".snapshot"), FileTime.from(now));

    Topology topology = new Topology(0, IntStream.range(0, chains.size()).boxed().toList());
    assertThat(
            BackupCommand.findStaleness(Backup.open(directory), genesis, topology, 0, now) != null)
        .as(scenario)
        .isEqualTo(isStale);
  }

  private static ChainPoint copyChainPoint(ChainPoint chain, int clusterId, Instant chainTime) {
    BatchHeader header = chain.header();
    return new ChainPoint(
        new BatchHeader(
            header.networkId(),
            clusterId,
            header.epoch(),
            header.configurationHash(),
            header.height(),
            header.parentHash(),
            chainTime.toEpochMilli(),
            header.payloadHash(),
            header.nextConfigurationHash(),
            header.imports(),
            header.merge()),
        chain.nextConfiguration());
  }

  @Test
  void restoredReplicaVotesAndKnowsOldIds(@TempDir Path forged) throws IOException {
    var _ = copyWithOriginHeader(forged);
    network.stopReplica("lagos-2");
    Files.move(network.getFile("lagos-2/data"), network.getFile("lost"));
    runCommand("backup", "restore", forged, "--config", network.getFile("lagos-2"));
    assertThat(readSnapshot("lagos-2").frontier().getSize()).isGreaterThan(TRANSFER_COUNT);
    network.startReplica("lagos-2");
    runCommand(network.addProfile("status", "--wait=3m"));

    assertThat(network.getFile("lagos-2/data/entries")).isDirectoryNotContaining("glob:**.damaged");

    // Every quorum now includes the restored replica.
    network.stopReplica("lagos-3");

    Transfer first = firstReceipt.getTransfer();
    assertThat(awaitReceipt(first, bank.submit(first)).getPosition())
        .isEqualTo(firstReceipt.getPosition());
    assertThat(settleTransfers(1).getPosition()).isGreaterThan(lastReceipt.getPosition());
  }

  /** Version 0.1.0 wrote no label. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoresIntoTheDirectoryOfAFirstVoterThatHasNeverRun(
      boolean hasLabel, @TempDir Path directory) throws IOException {
    Path replica = directory.resolve("lima-1");
    runCommand(
        "init",
        "--directory",
        replica,
        "--region=lima",
        "--name=lima-1",
        "--first-voter",
        "--cluster-id=1",
        "--genesis",
        network.getGenesisFile(),
        "--peer-address=127.0.0.1:7100",
        "--api-address=127.0.0.1:7200");
    if (!hasLabel) {
      Files.delete(replica.resolve("data/label"));
    }

    runCommand("backup", "restore", backup, "--config", replica);

    assertThat(List.of("epoch-keys", "log", "snapshots", "entries"))
        .allSatisfy(
            name -> assertThat(replica.resolve("data").resolve(name)).isNotEmptyDirectory());
    assertThat(
            CommandResult.runCommand("backup", "restore", backup, "--config", replica).exitCode())
        .isEqualTo(2);
  }

  @Test
  void neverOverwritesDataDirectory() {
    CommandResult result =
        CommandResult.runCommand(
            "backup", "restore", backup, "--config", network.getFile("lagos-1"));

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("expected an absent or empty directory");
  }

  @ParameterizedTest
  @CsvSource({
    ".segment, missing or damaged",
    ".partial, checksum",
    ".snapshot, no intact snapshot",
    "proofs, proofs"
  })
  void refusesToRestoreChangedByte(String suffix, String expectedError, @TempDir Path copy)
      throws IOException {
    PathUtils.copyDirectory(backup, copy);
    Path file = findFile(copy, suffix);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);

    CommandResult result =
        CommandResult.runCommand("backup", "restore", copy, "--config", network.getFile("lagos-6"));

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains(expectedError).doesNotContain("\tat ");
    assertThat(network.getFile("lagos-6/data")).doesNotExist();
  }

  @Test
  void detectsMissingLastFile(@TempDir Path copy) throws IOException {
    PathUtils.copyDirectory(backup, copy);
    Files.delete(findFile(copy, ".partial"));

    assertThat(
            CommandResult.runCommand(
                    "backup", "verify", copy, "--genesis", network.getGenesisFile())
                .exitCode())
        .isEqualTo(1);
  }

  @Test
  void exportAndAuditDetectMissingFiles(@TempDir Path copy) throws IOException {
    PathUtils.copyDirectory(backup, copy);
    Files.delete(findFile(copy, ".partial"));

    CommandResult result =
        CommandResult.runCommand(
            "ledger",
            "export",
            "--data-directory",
            copy,
            "--genesis",
            network.getGenesisFile(),
            "--output",
            copy.resolve("ledger.csv"));

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("expected at least the snapshot's size");

    // The segment may end inside a request. Without it, only the snapshot shows the loss.
    Files.delete(findFile(copy, ".segment"));
    assertThat(
            CommandResult.runCommand(
                    "audit", "--data-directory", copy, "--genesis", network.getGenesisFile())
                .output())
        .contains("the ledger ends here");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exportAndAuditRefuseAnInterruptedBackup(boolean hasLog, @TempDir Path copy)
      throws IOException {
    PathUtils.copyDirectory(backup, copy);
    PathUtils.cleanDirectory(copy.resolve("snapshots"));
    if (hasLog) {
      Files.createDirectory(copy.resolve("log"));
    }
    Path genesisFile = network.getGenesisFile();
    Path csv = copy.resolve("ledger.csv");

    CommandResult export =
        CommandResult.runCommand(
            "ledger",
            "export",
            "--data-directory",
            copy,
            "--genesis",
            genesisFile,
            "--output",
            csv);
    CommandResult audit =
        CommandResult.runCommand("audit", "--data-directory", copy, "--genesis", genesisFile);

    assertThat(List.of(export.exitCode(), audit.exitCode())).containsOnly(1);
    assertThat(export.errorOutput()).contains("no intact snapshot");
    assertThat(audit.output()).contains("no intact snapshot");
    assertThat(csv).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsAProofWithoutItsCertificate(boolean followsSnapshot, @TempDir Path copy)
      throws IOException {
    PathUtils.copyDirectory(backup, copy);
    Snapshot snapshot = Backup.open(copy).getSnapshot();
    List<ConfigurationProof> proofs = readProofs(copy);
    ConfigurationProof last = followsSnapshot ? proofs.getLast() : proofs.removeLast();
    proofs.add(
        new ConfigurationProof(
            followsSnapshot ? snapshot.point().chains().getFirst().header() : last.header(),
            new Certificate(0, new SignatureSet(List.of())),
            last.nextConfiguration()));
    writeProofs(copy, 0, proofs);

    CommandResult result =
        CommandResult.runCommand("backup", "verify", copy, "--genesis", network.getGenesisFile());

    assertThat(result.errorOutput()).contains("the configuration proof of clusterId=0", "invalid");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void copiesTheProofsThatFollowATornWrite(@TempDir Path target) throws IOException {
    Path replica = network.createReplica("lagos", "lagos-7").getParent();
    PathUtils.copyDirectory(backup, replica.resolve("data"));
    writeProofs(replica.resolve("data"), 400, readProofs(backup));

    runCommand("backup", "create", target, "--config", replica);

    assertThat(readProofs(target)).isNotEmpty().hasSameSizeAs(readProofs(backup));
  }

  @Test
  void missingProofsFailCreationAndVerificationButNotARestore(@TempDir Path directory)
      throws IOException {
    Path copy = directory.resolve("copy");
    PathUtils.copyDirectory(backup, copy);
    writeProofs(copy, 0, List.of());
    Path replica = network.createReplica("lagos", "lagos-8").getParent();

    runCommand("backup", "restore", copy, "--config", replica);

    assertThat(
            List.of(
                CommandResult.runCommand(
                    "backup", "verify", copy, "--genesis", network.getGenesisFile()),
                CommandResult.runCommand(
                    "backup", "create", directory.resolve("new"), "--config", replica)))
        .allSatisfy(
            result -> {
              assertThat(result.errorOutput()).contains("proof of clusterId=0 epoch=0");
              assertThat(result.exitCode()).isEqualTo(1);
            });
  }

  @Test
  void rejectsASnapshotWhoseChainHasOtherVotersThanItsLedger(@TempDir Path copy)
      throws IOException {
    Configuration first = GenesisFile.read(network.getGenesisFile()).getConfigurations().getFirst();
    copyWithChainPoint(copy, chain -> new ChainPoint(chain.header(), first));

    CommandResult result =
        CommandResult.runCommand("backup", "verify", copy, "--genesis", network.getGenesisFile());

    assertThat(result.errorOutput()).contains("chains");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void restoresNoForgedChainPosition(@TempDir Path copy) throws IOException {
    BatchHeader origin = copyWithOriginHeader(copy);
    Path replica = network.createReplica("lagos", "lagos-9").getParent();

    var _ = CommandResult.runCommand("backup", "restore", copy, "--config", replica);

    assertThat(Stream.ofNullable(Backup.find(replica.resolve("data"))))
        .flatMap(restored -> restored.getSnapshot().point().chains())
        .noneMatch(chain -> chain.header().equals(origin));
  }

  private BatchHeader copyWithOriginHeader(Path copy) throws IOException {
    Genesis genesis = GenesisFile.read(network.getGenesisFile());
    BatchHeader origin =
        BatchHeader.createOrigin(genesis.getNetworkId(), genesis.getConfigurations().getFirst());
    copyWithChainPoint(copy, chain -> new ChainPoint(origin, chain.nextConfiguration()));
    return origin;
  }

  private void copyWithChainPoint(Path copy, UnaryOperator<ChainPoint> edit) throws IOException {
    Snapshot snapshot = Backup.open(backup).getSnapshot();
    copyWithChains(
        copy, snapshot.point().chains().stream().map(edit).toList(), snapshot.timestampMillis());
  }

  private void copyWithChains(Path copy, List<ChainPoint> chains, long cutTimeMillis)
      throws IOException {
    PathUtils.copyDirectory(backup, copy);
    Snapshot snapshot = Backup.open(copy).getSnapshot();
    ExecutionPoint point = snapshot.point();
    Snapshot forged =
        new Snapshot(
            snapshot.sequence(),
            cutTimeMillis,
            new ExecutionPoint(
                point.cut(),
                point.networkEpochStart(),
                chains,
                point.termHistory(),
                point.dayHistory()),
            snapshot.frontier(),
            snapshot.ledgerState());
    try (FileStorage storage = FileStorage.open(copy, Runnable::run, Assertions::fail)) {
      storage.getStorage().snapshots().write(forged.sequence(), forged.toBytes());
    }
  }

  private static List<ConfigurationProof> readProofs(Path directory) throws IOException {
    List<ConfigurationProof> proofs = new ArrayList<>();
    RecordFile.visitRecords(
        Files.readAllBytes(findFile(directory, "proofs")),
        frame -> {
          frame.skip(1);
          proofs.add(ConfigurationProof.decode(frame));
        });
    return proofs;
  }

  private static void writeProofs(Path directory, int tornBytes, List<ConfigurationProof> proofs)
      throws IOException {
    ByteWriter content = new ByteWriter().writeRaw(new byte[tornBytes]);
    for (ConfigurationProof proof : proofs) {
      content.writeRaw(
          Frames.encode(content.getSize(), body -> body.writeByte(1).write(proof)).toByteArray());
    }
    Files.write(findFile(directory, "proofs"), content.toByteArray());
  }

  @Test
  void independentMerkleLibraryComputesCertifiedRoot() throws Exception {
    assumeTrue(
        Files.isDirectory(GO_LIBRARIES.resolve("src/golang.org/x/mod"))
            && Files.isDirectory(GO_LIBRARIES.resolve("src/github.com/klauspost/compress")),
        "needs golang-golang-x-mod-dev and golang-github-klauspost-compress-dev");
    Checkpoint checkpoint = lastReceipt.getCheckpoint();
    ProcessBuilder builder =
        new ProcessBuilder(
                "go",
                "run",
                "../examples/merkle-root.go",
                backup.toString(),
                Long.toString(checkpoint.size()))
            .redirectErrorStream(true);
    builder
        .environment()
        .putAll(
            Map.of(
                "GO111MODULE",
                "off",
                "GOPATH",
                GO_LIBRARIES.toString(),
                "GOCACHE",
                network.getFile("go-cache").toString()));

    assertThat(builder.start().getInputStream()).hasContent(checkpoint.root().toString());
  }

  private TransferReceipt settleTransfers(int count) {
    List<Transfer> transfers =
        Stream.generate(() -> new Transfer(UUID.randomUUID(), 1, 2, 1, "EUR", new byte[0]))
            .limit(count)
            .toList();
    List<CompletableFuture<Outcome>> attempts = transfers.stream().map(bank::submit).toList();
    return IntStream.range(0, count)
        .mapToObj(index -> awaitReceipt(transfers.get(index), attempts.get(index)))
        .toList()
        .getLast();
  }

  /**
   * A refusal means that the region was briefly without a leader; the transfer is then repeated.
   */
  private TransferReceipt awaitReceipt(Transfer transfer, CompletableFuture<Outcome> attempt) {
    Outcome outcome = attempt.join();
    while (outcome instanceof Outcome.Refused) {
      connection.awaitReady().join();
      outcome = bank.submit(transfer).join();
    }
    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
    return ((Outcome.Saved) outcome).receipt();
  }

  private Snapshot readSnapshot(String replicaName) {
    try {
      return Backup.open(network.readConfiguration(replicaName).dataDirectory()).getSnapshot();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static Path findFile(Path directory, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).findFirst().orElseThrow();
    }
  }
}
