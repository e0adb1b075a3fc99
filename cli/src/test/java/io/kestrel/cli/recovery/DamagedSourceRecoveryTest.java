package io.kestrel.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.kestrel.cli.CommandResult;
import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.server.local.Polling;
import io.kestrel.storage.Backup;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.log.LogRecovery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup and one later disk survive. The disk has snapshots, and entries after them. */
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
class DamagedSourceRecoveryTest {
  private static final int SNAPSHOT_ENTRY_COUNT = 300;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private EmbeddedNetwork network;
  private Path disk;
  private Path backup;
  private String expectedLine;

  @BeforeAll
  void createSources(@TempDir Path directory) throws Exception {
    try (EmbeddedNetwork started = new EmbeddedNetwork(directory)) {
      network = started;
      disk = network.getFile("lagos-1/data");
      backup = network.getFile("backup");
      network.start(
          List.of("--snapshot-entries=" + SNAPSHOT_ENTRY_COUNT, "--snapshot-ms=86400000"), "lagos");
      network.admitBank(7, "bank", "lagos", "--account=1", "--count=2", "--credit-limit=unlimited");
      submitPayments("FIRST", SNAPSHOT_ENTRY_COUNT);
      waitForCertifiedSnapshot(SNAPSHOT_ENTRY_COUNT);
      EmbeddedNetwork.runCommand("backup", "create", backup, "--config", disk.getParent());
      submitPayments("SECOND", SNAPSHOT_ENTRY_COUNT + 10);
      waitForCertifiedSnapshot(2 * SNAPSHOT_ENTRY_COUNT);
      submitPayments("THIRD", 140);
      // Two commands precede the payments.
      expectedLine = "any entry from position %d on".formatted(2 * SNAPSHOT_ENTRY_COUNT + 152);
      assertThat(
              Polling.waitUntil(
                  () -> inspectSources(disk).output().contains(expectedLine), TIMEOUT))
          .as(() -> inspectSources(disk).toString())
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void keepsEveryEntryDespiteAFaultInAnyOneFile(long seed) throws IOException {
    injectEachFault(
        seed,
        List.of(backup, disk),
        (_, result) -> assertThat(result.output()).contains(expectedLine));
  }

  /** The log and the segment files each have every entry. */
  @ParameterizedTest
  @ValueSource(longs = {3, 4})
  void keepsEveryEntryOfTheOnlyDisk(long seed) throws IOException {
    injectEachFault(
        seed, List.of(disk), (_, result) -> assertThat(result.output()).contains(expectedLine));
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 6, 7, 8})
  void keepsEveryEntryOfTheOnlyBackupOrSaysWhyNot(long seed) throws IOException {
    String intactLine =
        "any entry from position %d on"
            .formatted(Backup.open(backup).getSnapshot().frontier().getSize());
    injectEachFault(
        seed,
        List.of(backup),
        (file, result) -> {
          if (!file.getParent().endsWith("entries")) {
            assertThat(result.output()).contains(intactLine);
          } else if (!result.output().contains(intactLine)) {
            assertThat(result.exitCode()).isEqualTo(1);
            assertThat(result.errorOutput()).contains("no source has an intact entry at position=");
          }
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {9, 10, 11, 12})
  void keepsEveryEntryOfADiskWithoutItsLogOrSaysWhyNot(long seed, @TempDir Path copy)
      throws IOException {
    PathUtils.copyDirectory(disk, copy);
    PathUtils.deleteDirectory(copy.resolve("log"));
    injectEachFault(
        seed,
        List.of(backup, copy),
        (file, result) -> {
          if (!file.getParent().equals(copy.resolve("entries"))) {
            assertThat(result.output()).contains(expectedLine);
          } else if (!result.output().contains(expectedLine)) {
            assertThat(result.output() + result.errorOutput())
                .containsAnyOf(
                    "no source has an intact entry at position=",
                    "shows entries up to",
                    "may have held further entries");
          }
        });
  }

  /** Inspects {@code sources} with each file deleted, truncated, and changed in one bit. */
  private void injectEachFault(long seed, List<Path> sources, BiConsumer<Path, CommandResult> check)
      throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<Path> files = new ArrayList<>();
    for (Path source : sources.reversed()) {
      files.addAll(listFiles(source, _ -> true));
    }
    for (Path file : files) {
      byte[] intact = Files.readAllBytes(file);
      int usedLength = intact.length;
      while (usedLength > 0 && intact[usedLength - 1] == 0) {
        usedLength--;
      }
      if (usedLength == 0) {
        continue;
      }
      int offset = random.nextInt(usedLength);
      byte[] flipped = intact.clone();
      flipped[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      try {
        for (byte[] content : Arrays.asList(null, Arrays.copyOf(intact, offset), flipped)) {
          Files.deleteIfExists(file);
          if (content != null) {
            Files.write(file, content);
          }

          CommandResult result = inspectSources(sources.toArray(Path[]::new));

          assertThatCode(() -> check.accept(file, result))
              .as("%s at offset=%d: %s", file, offset, result)
              .doesNotThrowAnyException();
        }
      } finally {
        Files.write(file, intact);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "entries", "snapshots", "configurations", "epoch-keys"})
  void keepsEveryEntryOfTheOnlyDiskWithoutOneDirectory(String name, @TempDir Path copy)
      throws IOException {
    PathUtils.copyDirectory(disk, copy);
    PathUtils.deleteDirectory(copy.resolve(name));

    CommandResult result = inspectSources(copy);

    assertThat(result.output()).as("%s", result).contains(expectedLine);
  }

  @ParameterizedTest
  @ValueSource(strings = {".partial.damaged", ".detached"})
  void keepsEveryEntryOfAQuarantinedLastFile(String suffix, @TempDir Path copy) throws IOException {
    PathUtils.copyDirectory(disk, copy);
    PathUtils.deleteDirectory(copy.resolve("log"));
    Path file = listFiles(copy, name -> name.endsWith(".partial")).getFirst();
    Files.move(file, Path.of(file.toString().replace(".partial", suffix)));

    CommandResult result = inspectSources(backup, copy);

    assertThat(result.output()).as("%s", result).contains(expectedLine);
  }

  /** A region that has installed a snapshot has such disks until its backfill ends. */
  @Test
  void keepsTheEntriesBeforeAGapOnlyByAnExplicitDecision(@TempDir Path directory)
      throws IOException {
    Path first = directory.resolve("lagos-1");
    Path second = directory.resolve("lagos-2");
    for (Path copy : List.of(first, second)) {
      PathUtils.copyDirectory(network.getFile(copy.getFileName() + "/data"), copy);
      PathUtils.deleteDirectory(copy.resolve("log"));
      Path file = listFiles(copy, name -> name.endsWith(".partial")).getFirst();
      Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) * 2 / 3));
    }
    // A request ends at this size, and the next one may reach beyond the gap.
    long backupSize = Backup.open(backup).getSnapshot().frontier().getSize();

    try (EmbeddedNetwork next =
        RecoverCommandTest.createSuccessor(network, directory.resolve("next"))) {
      CommandResult refused = RecoverCommandTest.prepareRecovery(network, next, first, second);
      CommandResult accepted =
          RecoverCommandTest.prepareRecovery(network, next, first, second, "--accept-loss");

      assertThat(refused.errorOutput()).contains("has a gap", "--accept-loss");
      assertThat(accepted.output())
          .as("%s", accepted)
          .contains("after a gap are void")
          .doesNotContainPattern("Proved: the first [67]\\d\\d ");
      assertThat(Backup.open(next.getFile("recovery/ledger")).getSnapshot().frontier().getSize())
          .isBetween(backupSize, 2L * SNAPSHOT_ENTRY_COUNT - 1);
    }
  }

  @Test
  void namesALogThatHasLostItsLastRecords(@TempDir Path copy) throws IOException {
    PathUtils.copyDirectory(disk, copy);
    assertThat(inspectSources(copy).output()).doesNotContain("Warning");
    long[] lastAddress = {0};
    LogRecovery.scanRecords(
        new FileSystemDirectory(copy.resolve("log")), (address, _) -> lastAddress[0] = address);
    Path file = listFiles(copy, name -> name.endsWith(".log")).getFirst();
    byte[] bytes = Files.readAllBytes(file);
    // The lower half of an address is the offset in its file.
    Arrays.fill(bytes, (int) lastAddress[0] / 2, bytes.length, (byte) 0);
    Files.write(file, bytes);

    assertThat(inspectSources(copy).output()).contains("the log of " + copy + " is damaged");
  }

  @Test
  void namesADamagedCheckpoint(@TempDir Path copy) throws IOException {
    PathUtils.copyDirectory(disk, copy);
    Path file = listFiles(copy, name -> name.endsWith(".checkpoint")).getLast();
    Files.write(file, new byte[100]);

    assertThat(inspectSources(copy).output()).contains(expectedLine, file + " is damaged");
  }

  @Test
  void provesABackupWithoutItsSnapshotByItsCheckpoint(@TempDir Path copy) throws IOException {
    PathUtils.copyDirectory(backup, copy);
    Files.delete(listFiles(copy, name -> name.endsWith(".snapshot")).getLast());

    assertThat(inspectSources(copy).output())
        .contains(
            "Proved: the first %d entries"
                .formatted(Backup.open(backup).getSnapshot().frontier().getSize()));
  }

  private static List<Path> listFiles(Path directory, Predicate<String> isSelected)
      throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(path -> Files.isRegularFile(path) && isSelected.test(path.toString()))
          .sorted()
          .toList();
    }
  }

  private void submitPayments(String prefix, int count) throws IOException {
    List<String> lines = new ArrayList<>(List.of("id,from,to,amount,currency"));
    IntStream.range(0, count)
        .forEach(index -> lines.add("%s-%d,1,2,0.01,EUR".formatted(prefix, index)));
    EmbeddedNetwork.runCommand(
        "transfer",
        "submit",
        "--file=" + Files.write(network.getFile(prefix + ".csv"), lines),
        "--profile=" + network.getFile("bank.toml"));
  }

  private void waitForCertifiedSnapshot(long minSize) throws InterruptedException {
    assertThat(
            Polling.waitUntil(
                () -> {
                  Backup newest = Backup.find(disk);
                  return newest != null
                      && newest.hasCertificate()
                      && newest.getSnapshot().frontier().getSize() >= minSize;
                },
                TIMEOUT))
        .isTrue();
  }

  private CommandResult inspectSources(Path... sources) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of("recover", "inspect", "--genesis", network.getGenesisFile()),
                Stream.of(sources))
            .toArray());
  }
}
