package io.kestrel.testkit.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.log.FileLog;
import io.kestrel.storage.log.LogRecovery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriteAheadLogTest {
  private record Replay(WriteAheadLog log, boolean isIntact, NavigableMap<Long, byte[]> records) {}

  /** What a test has appended and not lost, and how much of that must be on the disk. */
  private final NavigableMap<Long, byte[]> appended = new TreeMap<>();

  private long lastDurableAddress;
  private long pruneAddress;

  @ParameterizedTest
  @MethodSource("io.kestrel.testkit.disk.StorageHarness#listSeeds")
  void crashKeepsAPrefixWithEverySyncedRecordAndIsNotDamage(long seed) {
    StorageHarness harness = new StorageHarness(seed);
    for (int crashCount = 0; crashCount < 12; crashCount++) {
      harness.runUntilCrash(
          200,
          storage -> {
            WriteAheadLog log = checkRecovery(storage);
            while (true) {
              applyRandomOperation(harness, log);
            }
          });
    }
    checkRecovery(harness.openStorage());
  }

  @Test
  void requestedSyncDoesNotWaitForASyncOfTheRecordsSinceThePreviousOne() {
    Queue<Runnable> logTasks = new ArrayDeque<>();
    StorageThreads threads =
        new StorageThreads(name -> name.equals("log") ? logTasks::add : _ -> {}, Runnable::run);
    SimulatedDisk disk = new SimulatedDisk();
    FileLog log =
        new FileLog(disk.getRoot(), getLogDirectory(disk), 8 << 20, threads, new Random(1));
    assertThat(log.replay((_, _) -> {})).isTrue();
    appendRecord(log, new byte[2 << 20]);
    assertThat(logTasks).as("writes of a replica that requests no sync").isNotEmpty();
    log.sync(() -> {});
    while (!logTasks.isEmpty()) {
      logTasks.remove().run();
    }

    appendRecord(log, new byte[2 << 20]);

    assertThat(logTasks).isEmpty();
  }

  @Test
  void dropsTailThatIsTornAtAnyByte() {
    StorageHarness harness = new StorageHarness(1);
    WriteAheadLog log = replayLog(harness.openStorage()).log();
    long syncedAddress = appendAndSync(harness, log, 40);
    SimulatedDisk before = harness.disk.copy();
    long tornAddress = appendRecord(log, harness.createBytes(60));
    log.sync(() -> {});
    harness.runTasks(1);
    String name = getLogDirectory(before).listFiles(".log").getFirst();
    byte[] written = getLogDirectory(harness.disk).readFile(name);

    int frameEnd = (int) tornAddress + Frames.HEADER_BYTES + 1 + 60;
    for (int end = (int) tornAddress; end <= frameEnd; end++) {
      SimulatedDisk disk = before.copy();
      try (DiskFile file = getLogDirectory(disk).openForWriting(name)) {
        file.write(0, written, end);
      }
      Replay replay = replayLog(new StorageHarness(disk, end).openStorage());

      assertThat(replay.isIntact()).isTrue();
      assertThat(replay.records().lastKey())
          .isEqualTo(end == frameEnd ? tornAddress : syncedAddress);
    }
  }

  @Test
  void reportsFlippedBitAnywhereInSyncedRecordsAndReturnsNoWrongRecord() {
    StorageHarness harness = new StorageHarness(1);
    WriteAheadLog log = replayLog(harness.openStorage()).log();
    for (int count = 0; count < 3; count++) {
      appendAndSync(harness, log, 30);
    }
    int end = appended.lastKey().intValue() + Frames.HEADER_BYTES + 1 + 30;

    for (int offset = 0; offset < end; offset++) {
      SimulatedDisk disk = harness.disk.copy();
      disk.flipBit(harness.listPaths(".log").getFirst(), offset, offset % Byte.SIZE);
      Replay replay = replayLog(new StorageHarness(disk, offset).openStorage());

      assertThat(replay.isIntact()).as("offset %d", offset).isFalse();
      appended.forEach(
          (address, record) -> {
            assertThat(replay.records().get(address)).isIn(record, null);
            assertThat(replay.log().read(address)).isIn(record, null);
          });
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void reportsMissingFile(int fileIndex) {
    StorageHarness harness = writeThreeFiles();
    Directory directory = getLogDirectory(harness.disk);
    directory.delete(directory.listFiles(".log").get(fileIndex));

    assertThat(replayLog(harness.openStorage()).isIntact()).isFalse();
  }

  @Test
  void reportsTruncatedFileUntilItIsPruned() {
    StorageHarness harness = writeThreeFiles();
    Directory directory = getLogDirectory(harness.disk);
    try (DiskFile file = directory.openForWriting(directory.listFiles(".log").getLast())) {
      file.truncate(100);
    }
    Replay replay = replayLog(harness.openStorage());
    assertThat(replay.isIntact()).isFalse();

    replay.log().prune(appendAndSync(harness, replay.log(), 10));
    harness.runAllTasks();

    assertThat(replayLog(harness.openStorage()).isIntact()).isTrue();
  }

  @Test
  void diskUseStaysBoundedWhilePruning() {
    StorageHarness harness = new StorageHarness(1);
    WriteAheadLog log = replayLog(harness.openStorage()).log();
    long firstAddress = appendAndSync(harness, log, 1000);
    for (int count = 0; count < 1000; count++) {
      log.prune(appendAndSync(harness, log, 1000));
    }

    assertThat(getLogDirectory(harness.disk).listFiles("")).hasSizeLessThanOrEqualTo(3);
    assertThat(log.read(firstAddress)).isNull();
  }

  @Test
  void shortLivedProcessesShareOneFile() {
    StorageHarness harness = new StorageHarness(1);
    for (int count = 0; count < 50; count++) {
      lastDurableAddress = appendAndSync(harness, checkRecovery(harness.openStorage()), 10);
    }

    checkRecovery(harness.openStorage());
    assertThat(harness.listPaths(".log")).hasSize(1);
  }

  @Test
  void reportsAnUnreadableSectorThatMayHideTheLastRecords() {
    StorageHarness harness = new StorageHarness(1);
    WriteAheadLog log = replayLog(harness.openStorage()).log();
    appendAndSync(harness, log, 3_000);
    appendAndSync(harness, log, 3_000);
    harness.disk.makeUnreadable(harness.listPaths(".log").getFirst(), 5_000);

    Replay replay = replayLog(harness.openStorage());

    assertThat(replay.isIntact()).isFalse();
    assertThat(replay.records()).containsOnlyKeys(appended.firstKey());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsTheLossOfTheLastRecordsTogetherWithTheirMarkers(boolean isFileLost) {
    StorageHarness harness = writeThreeFiles();
    Directory directory = getLogDirectory(harness.disk);
    String name = directory.listFiles(".log").getLast();
    try (DiskFile file = directory.openForWriting(name)) {
      int fileOffset = appended.lastKey().intValue();
      file.write(fileOffset, new byte[4096], 4096);
    }
    if (isFileLost) {
      directory.delete(name);
    }

    Replay replay = replayLog(harness.openStorage());
    assertThat(replay.isIntact()).isFalse();
    replay.log().acknowledgeDamage();
    long lostAddress = appended.lastKey();
    assertThat(appendAndSync(harness, replay.log(), 10)).isGreaterThan(lostAddress);
    assertThat(replayLog(harness.openStorage()).isIntact()).isTrue();
  }

  @Test
  void acknowledgedLossLeavesTheLogIncompleteUntilItIsPruned() {
    StorageHarness harness = writeThreeFiles();
    Directory directory = getLogDirectory(harness.disk);
    directory.delete(directory.listFiles(".log").getLast());
    WriteAheadLog log = replayLog(harness.openStorage()).log();
    log.acknowledgeDamage();
    long address = appendAndSync(harness, log, 10);
    assertThat(LogRecovery.isComplete(harness.disk.getRoot(), directory)).isFalse();

    log.prune(address);
    appendAndSync(harness, log, 10);
    appendAndSync(harness, log, 10);

    assertThat(LogRecovery.isComplete(harness.disk.getRoot(), directory)).isTrue();
  }

  @Test
  void replayedRecordsAreOnTheDiskAlsoAfterAFailedSync() {
    StorageHarness harness = new StorageHarness(1);
    WriteAheadLog log = replayLog(harness.openStorage()).log();
    appendAndSync(harness, log, 10);
    harness.disk.setPoolFull(true);
    assertThatThrownBy(() -> appendAndSync(harness, log, 10)).hasMessageContaining("No space left");
    harness.disk.setPoolFull(false);

    appendAndSync(harness, checkRecovery(harness.openStorage()), 10);
    harness.disk.losePower(harness.random);

    checkRecovery(harness.openStorage());
  }

  @Test
  void recordsShareOneSync() {
    StorageHarness harness = new StorageHarness(1);
    WriteAheadLog log = replayLog(harness.openStorage()).log();
    harness.runAllTasks();
    List<Integer> completed = new ArrayList<>();
    for (int number : List.of(1, 2, 3)) {
      appendRecord(log, new byte[number]);
      log.sync(() -> completed.add(number));
    }

    harness.runTasks(1);
    assertThat(completed).isEmpty();
    harness.runTasks(1);
    assertThat(completed).containsExactly(1, 2, 3);
  }

  @Test
  void confirmsNothingAfterAFullDiskEvenIfSpaceReturns() {
    StorageHarness harness = new StorageHarness(1);
    WriteAheadLog log = replayLog(harness.openStorage()).log();
    long syncedAddress = appendAndSync(harness, log, 10);
    harness.disk.setFull(true);
    AtomicBoolean isConfirmed = new AtomicBoolean();

    appendRecord(log, harness.createBytes(2 * SimulatedStorage.SETTINGS.logFileBytes()));
    log.sync(() -> isConfirmed.set(true));
    assertThatThrownBy(harness::runAllTasks).hasMessageContaining("No space left");
    harness.disk.setFull(false);
    log.sync(() -> isConfirmed.set(true));
    harness.runAllTasks();

    assertThat(isConfirmed).isFalse();
    Replay replay = replayLog(harness.openStorage());
    assertThat(replay.isIntact()).isTrue();
    assertThat(replay.records()).containsOnlyKeys(syncedAddress);
  }

  private void applyRandomOperation(StorageHarness harness, WriteAheadLog log) {
    Random random = harness.random;
    long address =
        appendRecord(
            log, harness.createBytes(random.nextInt(random.nextInt(30) == 0 ? 50_000 : 3000)));
    assertThat(address).isEqualTo(appended.lastKey());
    if (random.nextInt(3) == 0) {
      log.sync(() -> lastDurableAddress = address);
    }
    long oldAddress = appended.ceilingKey(random.nextLong(pruneAddress, address + 1));
    assertThat(log.read(oldAddress)).isEqualTo(appended.get(oldAddress));
    if (random.nextInt(20) == 0) {
      pruneAddress = oldAddress;
      log.prune(pruneAddress);
    }
    harness.runTasks(random.nextInt(3));
  }

  private WriteAheadLog checkRecovery(ReplicaStorage storage) {
    Replay replay = replayLog(storage);
    long lastAddress = replay.records().isEmpty() ? 0 : replay.records().lastKey();
    long firstAddress = replay.records().isEmpty() ? 0 : replay.records().firstKey();

    assertThat(replay.isIntact()).isTrue();
    assertThat(lastAddress).isGreaterThanOrEqualTo(lastDurableAddress);
    assertThat(appended.subMap(Math.min(pruneAddress, firstAddress), firstAddress)).isEmpty();
    assertThat(replay.records())
        .containsExactlyEntriesOf(appended.subMap(firstAddress, true, lastAddress, true));

    appended.clear();
    appended.putAll(replay.records());
    lastDurableAddress = lastAddress;
    pruneAddress = Math.min(pruneAddress, lastAddress);
    return replay.log();
  }

  private StorageHarness writeThreeFiles() {
    StorageHarness harness = new StorageHarness(1);
    WriteAheadLog log = replayLog(harness.openStorage()).log();
    for (int count = 0; count < 70; count++) {
      appendAndSync(harness, log, 1000);
    }
    assertThat(harness.listPaths(".log")).hasSize(3);
    return harness;
  }

  private long appendRecord(WriteAheadLog log, byte[] record) {
    long address = log.append(writer -> writer.writeRaw(record));
    appended.put(address, record);
    return address;
  }

  private long appendAndSync(StorageHarness harness, WriteAheadLog log, int length) {
    long address = appendRecord(log, harness.createBytes(length));
    log.sync(() -> {});
    harness.runAllTasks();
    return address;
  }

  private static Replay replayLog(ReplicaStorage storage) {
    NavigableMap<Long, byte[]> records = new TreeMap<>();
    return new Replay(storage.log(), storage.log().replay(records::put), records);
  }

  private static Directory getLogDirectory(SimulatedDisk disk) {
    return disk.getRoot().openSubdirectory("log");
  }
}
