package io.kestrel.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.BankNetwork;
import io.kestrel.cli.CommandResult;
import io.kestrel.cli.PaymentHistory;
import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SetArchive;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.server.local.Polling;
import io.kestrel.storage.AgreedSnapshot;
import io.kestrel.storage.Backup;
import io.kestrel.storage.FileStorage;
import io.kestrel.storage.RecoveredRuns;
import io.kestrel.storage.archive.ArchiveScanner;
import io.kestrel.storage.archive.ObjectStore;
import io.kestrel.storage.archive.ObjectStores;
import io.kestrel.storage.archive.TestBuckets;
import io.kestrel.storage.disk.ByteRangeSource;
import io.kestrel.storage.disk.FileNames;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.entries.SealedSegmentWriter;
import io.kestrel.storage.entries.SegmentLayout;
import io.kestrel.testkit.network.LocalReplica;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/archive.md on real processes, with enough entries for the real ranges. */
@Timeout(900)
class ArchiveCommandTest {
  private static final int TRANSFER_COUNT = 1_100_000;
  private static final int DROPPED_COUNT = 14 << 16;
  private static final LocalDate LAST_DATE = LocalDate.of(2026, 3, 2);

  @TempDir Path directory;
  private final List<Object> operatorOptions = new ArrayList<>();

  @Test
  void archivesToADirectory() throws Exception {
    archiveAndReadHistory(
        Files.createDirectory(directory.resolve("archive")).toString(),
        "--allow-mutable-store=true");
  }

  @Test
  @EnabledIfEnvironmentVariable(
      named = TestBuckets.ENDPOINT_VARIABLE,
      matches = TestBuckets.LOOPBACK_ENDPOINT)
  void archivesToAWriteOnceBucket() throws Exception {
    String bucket = "test-" + UUID.randomUUID();
    TestBuckets.createBucket(bucket, /* isVersioned= */ true);
    archiveAndReadHistory(TestBuckets.getLocation(bucket).text(), "--allow-mutable-store=false");
  }

  private void archiveAndReadHistory(String location, String storeOption) throws Exception {
    try (BankNetwork network =
        new BankNetwork(
            directory,
            Collections.nCopies(4, BankNetwork.FIRST_REGION),
            new PaymentHistory(TRANSFER_COUNT, LAST_DATE))) {
      List<String> expectedStatements = readStatements(network);
      enableArchive(network, location, storeOption);
      assertThat(
              Polling.waitUntil(
                  () ->
                      network.getReplicas().stream()
                          .allMatch(ArchiveCommandTest::hasDroppedHistory),
                  Duration.ofMinutes(5)))
          .as(() -> runAsOperator("archive", "status").toString())
          .isTrue();

      assertThat(runAsOperator("archive", "status").output())
          .contains(location, String.valueOf(DROPPED_COUNT));
      assertThat(readStatements(network)).isEqualTo(expectedStatements);
      assertThat(network.runAsBank(1, "transfer", "get", "--id", new UUID(0, 100)).exitCode())
          .isZero();
      CommandResult returned = network.runAsBank(3, "return", "submit", 102, "--amount=0.01");
      assertThat(returned.exitCode()).as("%s", returned).isZero();

      Path data = network.getReplicas().getFirst().getDataDirectory();
      Path backup = directory.resolve("backup");
      EmbeddedNetwork.runCommand("backup", "create", backup, "--config", data.getParent());
      assertThat(FileStorage.scanEntries(backup, (_, _) -> {})).isGreaterThan(TRANSFER_COUNT);
      EmbeddedNetwork.runCommand(
          "audit", "--data-directory", data, "--genesis", network.getGenesisFile());
      assertRecoverableFromTheArchiveAlone(network, location);
      assertRecoverableWithoutReplay(network);
      assertLaterObjectIsEvidenceOfLoss(network, location);
      assertDamagedCopyIsSkipped(network);
      assertUnreachableStoreMayHideEntries(network, backup, location);
    }
  }

  private void assertRecoverableFromTheArchiveAlone(BankNetwork network, String location) {
    network.getReplicas().forEach(LocalReplica::kill);
    Path credentials =
        network
            .getReplicas()
            .getFirst()
            .getDataDirectory()
            .resolveSibling(ObjectStores.CREDENTIALS_FILE_NAME);
    ObjectStore store = new ObjectStores(credentials).openStore(new ArchiveLocation(location));
    store.createObject("segment-0.damaged", ByteRangeSource.wrap(new byte[100]));
    Function<Path, CommandResult> extract =
        target ->
            CommandResult.runCommand(
                "recover",
                "extract",
                location,
                "--genesis",
                network.getGenesisFile(),
                "--credentials",
                credentials,
                "--output",
                target);
    Path extracted = directory.resolve("extracted");

    assertThat(extract.apply(extracted).output()).contains("Wrote 1048502 entries");
    assertThat(
            EmbeddedNetwork.runCommand(
                "recover", "inspect", "--genesis", network.getGenesisFile(), extracted))
        .contains("1048502 further entries pass the audit");

    assertThat(new ArchiveScanner(store, SegmentLayout.DEFAULT).countCatalogedSegments())
        .isEqualTo(16);

    store.createObject("segment-0.forged", ByteRangeSource.wrap(createForgedSegment()));
    assertThat(extract.apply(directory.resolve("ambiguous")).errorOutput())
        .contains("segment-0.forged", "hold different entries");
  }

  private static void assertLaterObjectIsEvidenceOfLoss(BankNetwork network, String location) {
    Path disk = network.getReplicas().getFirst().getDataDirectory();
    Object[] command = {"recover", "inspect", "--genesis", network.getGenesisFile(), disk};
    String warning = "the archive at " + location + " lists later entries";
    assertThat(EmbeddedNetwork.runCommand(command)).doesNotContain(warning);

    ObjectStores.createForDataDirectory(disk)
        .openStore(new ArchiveLocation(location))
        .createObject("segment-18.later", ByteRangeSource.wrap(new byte[100]));

    assertThat(EmbeddedNetwork.runCommand(command)).contains(warning);
    assertThat(inspectSources(network, "--lost-archive", location, disk)).contains(warning);
  }

  /** The directory is moved away, and the credentials of a bucket are deleted. */
  private void assertUnreachableStoreMayHideEntries(
      BankNetwork network, Path backup, String location) throws IOException {
    Path disk = network.getReplicas().get(1).getDataDirectory();
    Files.delete(disk.resolveSibling(ObjectStores.CREDENTIALS_FILE_NAME));
    Path archive = directory.resolve("archive");
    String warning = "the archive at " + location + " does not answer";
    if (Files.exists(archive)) {
      Files.move(archive, directory.resolve("moved-archive"));
      assertThat(inspectSources(network, backup, disk)).contains(warning);
      // An absent volume leaves an empty mount point.
      Files.createDirectory(archive);
    }

    assertThat(inspectSources(network, backup)).contains(warning);
    assertThat(inspectSources(network, backup, disk)).contains(warning);
    assertThat(inspectSources(network, "--lost-archive=/other", backup, disk)).contains(warning);
    assertThat(inspectSources(network, "--lost-archive", location, backup, disk))
        .doesNotContain(warning);
  }

  private static String inspectSources(BankNetwork network, Object... arguments) {
    return EmbeddedNetwork.runCommand(
        Stream.concat(
                Stream.of("recover", "inspect", "--genesis", network.getGenesisFile()),
                Stream.of(arguments))
            .toArray());
  }

  /** Returns a first segment that is consistent, but has another root. */
  private static byte[] createForgedSegment() {
    ByteArrayOutputStream forged = new ByteArrayOutputStream();
    SealedSegmentWriter.writeSegment(
        SegmentLayout.DEFAULT, 0, _ -> Collections.nCopies(128, new byte[1]), forged);
    return forged.toByteArray();
  }

  private void assertRecoverableWithoutReplay(BankNetwork network) throws IOException {
    Path first = network.getReplicas().getFirst().getDataDirectory();
    Path last = network.getReplicas().getLast().getDataDirectory();
    String genesis = "--genesis=" + network.getGenesisFile();
    String report = EmbeddedNetwork.runCommand("recover", "inspect", genesis, first, last);
    assertThat(report).contains("Replayed from position 1100");
    assertThat(
            EmbeddedNetwork.runCommand("recover", "inspect", genesis, "--full-audit", first, last))
        .isEqualTo(report.replaceFirst("Replayed.*\n", ""));
    assertThat(AgreedSnapshot.findNewest(network.getPlan().getGenesis(), List.of(first, first)))
        .isNull();

    // Each disk lacks another retained segment.
    Map<Path, Path> movedFiles = new HashMap<>();
    for (Path disk : List.of(first, last)) {
      Path entries = disk.resolve("entries");
      Path file =
          entries.resolve(
              new FileSystemDirectory(entries).listFiles(".segment").get(movedFiles.size()));
      movedFiles.put(file, Files.move(file, directory.resolve(file.getFileName())));
    }
    assertThat(EmbeddedNetwork.runCommand("recover", "inspect", genesis, first, last))
        .isEqualTo(report);
    // The archive has the first of them, although the disk has not dropped it.
    assertThat(EmbeddedNetwork.runCommand("recover", "inspect", genesis, first))
        .contains("further entries pass the audit");
    for (Map.Entry<Path, Path> moved : movedFiles.entrySet()) {
      Files.move(moved.getValue(), moved.getKey());
    }

    Path damaged = first.resolve("id-runs");
    List<String> names = new FileSystemDirectory(damaged).listFiles(".run");
    byte[] bytes = Files.readAllBytes(damaged.resolve(names.getFirst()));
    bytes[bytes.length - 1] ^= 1;
    // The replicas share the file by hard links.
    Files.delete(damaged.resolve(names.getFirst()));
    Files.write(damaged.resolve(names.getFirst()), bytes);
    Path recovered = directory.resolve("recovered");
    RecoveredRuns.copyRuns(
        Backup.open(last).getSnapshot().ledgerState(), List.of(first, last), recovered);
    assertThat(names)
        .hasSize(4)
        .allSatisfy(
            name ->
                assertThat(recovered.resolve("id-runs", name))
                    .hasSameBinaryContentAs(last.resolve("id-runs", name)));
  }

  /**
   * A disk's snapshot names a new store with a damaged first segment, and the intact former one.
   */
  private void assertDamagedCopyIsSkipped(BankNetwork network) throws IOException {
    Path data = network.getReplicas().getLast().getDataDirectory();
    Path copy = Files.createDirectory(directory.resolve("copy"));
    Genesis genesis = network.getPlan().getGenesis();
    Snapshot last = Backup.open(data).getSnapshot();
    Ledger ledger = new Ledger(genesis, Ed25519.INSTANCE, (_, _, _) -> {});
    ledger.restore(last.ledgerState());
    ArchivedRange range = ledger.getClusters().getFirst().getHistory().archive().findRange(0);
    Files.write(copy.resolve(range.formatObjectName("segment-0")), new byte[100]);
    var settings =
        new SetArchive(
            new ArchiveLocation(copy.toString()), 150_000, /* allowsMutableStore= */ true);
    EncodedCommand command =
        network
            .getPlan()
            .getKeys()
            .createCommandSigner(genesis)
            .signCommand(new Command(new Scope.RegionScope(0), 1, List.of(settings)))
            .toEncodedCommand();
    ledger.executeBatch(
        last.point().chains().getFirst().header(),
        new Payload(List.of(), List.of(command), List.of(), List.of(), null));
    assertThat(ledger.getClusters().getFirst().getHistory().formerArchive()).isNotNull();
    Snapshot next =
        new Snapshot(
            last.sequence() + 1,
            last.timestampMillis(),
            last.point(),
            last.frontier(),
            ledger.captureSnapshot());
    try (FileStorage files = FileStorage.open(data, Runnable::run, _ -> {})) {
      files.getStorage().snapshots().write(next.sequence(), next.toBytes());
    }

    assertThat(FileStorage.scanEntries(data, (_, _) -> {})).isGreaterThan(TRANSFER_COUNT);

    Files.write(copy.resolve(range.formatObjectName("segment-0")), createForgedSegment());
    MerkleFrontier frontier = new MerkleFrontier();
    FileStorage.scanEntries(
        data,
        new PositionRange(0, last.frontier().getSize()),
        (_, entry) -> frontier.append(entry));
    assertThat(frontier.getTreeHead()).isEqualTo(last.frontier().getTreeHead());
  }

  private void enableArchive(BankNetwork network, String location, String storeOption)
      throws IOException {
    List<PrivateKey> keys = network.getPlan().getKeys().getOperatorKeys(new Scope.RegionScope(0));
    operatorOptions.add(
        "--profile="
            + network.writeProfile("operator", BankNetwork.FIRST_REGION, keys.getFirst(), ""));
    KeyFiles.writePrivateKey(directory.resolve("cosigner.key"), keys.getLast());
    for (LocalReplica replica : network.getReplicas()) {
      Files.writeString(
          replica.getDataDirectory().resolveSibling(ObjectStores.CREDENTIALS_FILE_NAME),
          TestBuckets.formatCredentials("default", "replica", "secret"));
    }
    EmbeddedNetwork.runCommand(
        "archive",
        "init",
        location,
        "--config",
        network.getReplicas().getFirst().getDataDirectory().getParent());
    CommandResult result =
        runAsOperator(
            "archive",
            "set",
            location,
            "--retained-entries=150000",
            storeOption,
            "--sign-with",
            directory.resolve("cosigner.key"));
    assertThat(result.exitCode()).as("%s", result).isZero();
  }

  /**
   * Returns the first day's statement of a busy and of a sparse account, without its checkpoint.
   */
  private static List<String> readStatements(BankNetwork network) {
    List<String> lines = new ArrayList<>();
    for (int bankId : List.of(3, 4)) {
      CommandResult result =
          network.runAsBank(
              bankId,
              "account",
              "statement",
              100 * bankId,
              "--date",
              LAST_DATE.minusDays(1),
              "--timeout=4m");
      assertThat(result.exitCode()).as(result.errorOutput()).isZero();
      result.output().lines().filter(line -> !line.contains("erified")).forEach(lines::add);
    }
    return lines;
  }

  private static boolean hasDroppedHistory(LocalReplica replica) {
    return new FileSystemDirectory(replica.getDataDirectory().resolve("entries"))
        .listFiles(".segment")
        .getFirst()
        .startsWith(FileNames.formatName(DROPPED_COUNT, "-"));
  }

  private CommandResult runAsOperator(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), operatorOptions.stream()).toArray());
  }
}
