package io.kestrel.testkit.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.PackedEntries;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RangeSet;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.ledger.EntrySink;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleHashes;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.DirectoryStorage;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.index.FileIdStore;
import io.kestrel.storage.index.OfflineIndexer;
import io.kestrel.storage.index.RunLayout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class IdStoreTest {
  private static final int ENTRY_COUNT = 1400;

  @ParameterizedTest
  @MethodSource("io.kestrel.testkit.disk.StorageHarness#listSeeds")
  void findsEveryAppendedIdAtOnceAndEveryDurableIdAfterACrash(long seed) {
    StorageHarness harness = new StorageHarness(seed);
    AtomicReference<MerkleFrontier> durable = new AtomicReference<>(new MerkleFrontier());
    for (int crashCount = 0; crashCount < 4; crashCount++) {
      harness.runUntilCrash(
          300,
          storage -> {
            IdStore store = storage.idIndex();
            MerkleFrontier frontier = requireNonNull(durable.get());
            restoreStorage(storage, frontier);
            assertThat(store.findPositions(createKeys(0, frontier.getSize())))
                .doesNotContain(TransferIdIndex.ABSENT);
            indexStoredEntries(store);
            while (true) {
              long size = storage.entries().getSize();
              assertLookups(store, size);
              appendEntries(storage.createEntrySink(), size, size + harness.random.nextInt(200));
              MerkleFrontier flushed = storage.entries().copyFrontier();
              storage.entries().flush(() -> durable.set(flushed));
              harness.runTasks(harness.random.nextInt(10));
              var _ = store.runMaintenanceStep(size, Set.of());
            }
          });
    }
  }

  /** The ledger outgrows all summaries, so later ones reuse the memory of earlier ones. */
  @Test
  void findsEveryIdWhileSummariesAreReplaced() {
    ReplicaStorage storage = createLedger(new StorageHarness(1));

    for (long size = ENTRY_COUNT; size < 30_000; size += 2_500) {
      appendEntries(storage.createEntrySink(), size, size + 2_500);
      runMaintenance(storage.idIndex());
      assertLookups(storage.idIndex(), size + 2_500);
    }
  }

  /** Release 0.4.0 could record a key twice, and such a ledger must keep running. */
  @Test
  void indexesALedgerThatRepeatsKeys() {
    ReplicaStorage storage = createLedger(new StorageHarness(1));
    List<IdRun> offline = new ArrayList<>();
    try (OfflineIndexer indexer =
        new OfflineIndexer(
            new SimulatedDisk().getRoot(),
            SimulatedStorage.SETTINGS.runLayout(),
            Long.MAX_VALUE,
            offline::add)) {
      appendEntries(indexer, 0, ENTRY_COUNT);
      for (int count = 0; count < 40; count++) {
        appendEntries(indexer, 0, 20);
        appendEntries(storage.createEntrySink(), 0, 20);
      }
    }
    runMaintenance(storage.idIndex());

    assertThat(offline).containsAll(storage.idIndex().listLocalRuns());
    assertThat(Arrays.stream(storage.idIndex().findPositions(createKeys(0, ENTRY_COUNT))))
        .allMatch(TransferIdIndex::hasPosition);
  }

  @Test
  void runsDoNotDependOnHowTheyWereBuilt() {
    StorageHarness harness = new StorageHarness(1);
    ReplicaStorage storage = createLedger(harness);
    List<IdRun> executed = storage.idIndex().listLocalRuns();
    List<IdRun> offline = new ArrayList<>();
    try (OfflineIndexer indexer =
        new OfflineIndexer(
            new SimulatedDisk().getRoot(),
            SimulatedStorage.SETTINGS.runLayout(),
            Long.MAX_VALUE,
            offline::add)) {
      appendEntries(indexer, 0, ENTRY_COUNT);
    }
    executed.forEach(storage.idIndex()::deleteRun);
    for (long end = executed.getLast().end(); end > 0; end -= 16) {
      assertThat(storage.idIndex().indexEntries(new PositionRange(end - 16, end))).isTrue();
    }
    runMaintenance(storage.idIndex());

    assertThat(executed).extracting(IdRun::end).containsExactly(1024L, 1280L, 1344L);
    assertThat(offline).containsAll(executed).hasSize(21 + 5 + 1);
    assertThat(storage.idIndex().listLocalRuns()).isEqualTo(executed);
    assertThat(harness.listPaths(".run")).hasSameSizeAs(executed);
    assertThat(
            requireNonNull(storage.idIndex().findManifest(executed.getFirst())).getHeader().root())
        .isEqualTo(storage.entries().getNode(10, 0));
  }

  @ParameterizedTest
  @MethodSource("io.kestrel.testkit.disk.StorageHarness#listSeeds")
  void damagedRunMakesNoRecordedIdAbsent(long seed) {
    StorageHarness harness = new StorageHarness(seed);
    MerkleFrontier frontier = createLedger(harness).entries().copyFrontier();
    Directory directory =
        harness.disk.getRoot().openSubdirectory(DirectoryStorage.ID_INDEX_DIRECTORY);
    try (DiskFile file =
        directory.openForWriting(directory.listFiles(".run").get(harness.random.nextInt(3)))) {
      long offset = harness.random.nextLong(file.getSize() >> harness.random.nextInt(3));
      switch (harness.random.nextInt(3)) {
        case 0 -> file.truncate(offset);
        case 1 -> file.write(offset, new byte[512], 512);
        default -> file.write(offset, new byte[] {(byte) (file.read(offset, 1)[0] ^ 4)}, 1);
      }
    }
    ReplicaStorage storage = harness.openStorage();
    restoreStorage(storage, frontier);
    indexStoredEntries(storage.idIndex());

    long[] positions = storage.idIndex().findPositions(createKeys(0, ENTRY_COUNT));

    for (int position = 0; position < ENTRY_COUNT; position++) {
      assertThat(positions[position]).isIn((long) position, TransferIdIndex.UNRESOLVED);
    }
    indexStoredEntries(storage.idIndex());
    runMaintenance(storage.idIndex());
    assertLookups(storage.idIndex(), ENTRY_COUNT);
  }

  @Test
  void damagedInputOfAMergeBecomesAGap() {
    StorageHarness harness = new StorageHarness(1);
    ReplicaStorage storage = createLedger(harness);
    Directory directory =
        harness.disk.getRoot().openSubdirectory(DirectoryStorage.ID_INDEX_DIRECTORY);
    try (DiskFile file = directory.openForWriting(directory.listFiles(".run").getLast())) {
      file.write(file.getSize() - 24, harness.createBytes(24), 24);
    }

    appendEntries(storage.createEntrySink(), ENTRY_COUNT, 1600);
    runMaintenance(storage.idIndex());

    assertThat(storage.idIndex().getGaps().listRanges())
        .containsExactly(new PositionRange(1280, 1344));
    assertThat(harness.listPaths(".tmp")).isEmpty();
  }

  /** Each installed snapshot leaves a part of a range below its gap, and one above it. */
  @Test
  void keepsThePartialTablesOfRepeatedSnapshotInstallations() {
    try (FileIdStore store = openStore(new SimulatedDisk().getRoot())) {
      int length = store.getRangeEntryCount();
      RangeSet skipped = new RangeSet();
      store.reset(0);
      appendEntries(store, 0, length);
      long size = length;
      for (int count = 0; count < 3; count++) {
        runMaintenance(store);
        appendEntries(store, size, size + length + 4);
        runMaintenance(store);
        appendEntries(store, size + length + 4, size + 2L * length + 4);
        long snapshotSize = size + 5L * length - length / 2 - 1;
        skipped.add(new PositionRange(size + 2L * length + 4, snapshotSize));
        store.reset(snapshotSize);
        size += 5L * length;
        appendEntries(store, snapshotSize, size);
      }

      assertThat(store.getGaps().listRanges()).isEqualTo(skipped.listRanges());
    }
  }

  /** A mapped page beyond the end of its file fails as one on a bad sector does. */
  @Test
  void unreadableMappedFilterIsDamage(@TempDir Path path) {
    Directory directory = FileSystemDirectory.create(path);
    try (FileIdStore store = openStore(directory)) {
      store.reset(0);
      appendEntries(store, 0, 64);
      runMaintenance(store);
      assertLookups(store, 64);
      try (DiskFile file = directory.openForWriting(directory.listFiles(".run").getFirst())) {
        file.truncate(0);
      }

      assertThat(store.findPositions(createKeys(0, 64))).containsOnly(TransferIdIndex.UNRESOLVED);
    }
  }

  @Test
  void mappedFilterThatIsZeroedAfterItsVerificationMakesNoIdAbsent(@TempDir Path path) {
    Directory directory = FileSystemDirectory.create(path);
    try (FileIdStore store = openStore(directory)) {
      store.reset(0);
      appendEntries(store, 0, 64);
      runMaintenance(store);
      assertLookups(store, 64);
      int manifestBytes =
          requireNonNull(store.findManifest(store.listLocalRuns().getFirst())).toBytes().length;
      try (DiskFile file = directory.openForWriting(directory.listFiles(".run").getFirst())) {
        file.write(Frames.HEADER_BYTES + manifestBytes, new byte[128], 128);
      }

      assertThat(store.findPositions(createKeys(0, 64)))
          .contains(TransferIdIndex.UNRESOLVED)
          .doesNotContain(TransferIdIndex.ABSENT);
      assertThat(store.getGaps().countPositions()).isEqualTo(64);
    }
  }

  @Test
  void bankOverItsReadLimitLeavesOtherBanksResolved() {
    IdStore store = createLedger(new StorageHarness(1)).idIndex();
    List<TransferKey> keys = LongStream.of(0, 4, 8, 1).mapToObj(IdStoreTest::createKey).toList();

    assertThat(store.findKeys(keys, new RangeSet(), 2).positions())
        .containsExactly(0, 4, TransferIdIndex.UNRESOLVED, 1);
  }

  @Test
  void suspensionKeepsOnlyTheRetainedRunsAndBuildsNone() {
    StorageHarness harness = new StorageHarness(1);
    ReplicaStorage storage = createLedger(harness);
    List<IdRun> retained = storage.idIndex().listLocalRuns().subList(0, 1);

    storage.idIndex().suspendIndexing(retained);
    appendEntries(storage.createEntrySink(), ENTRY_COUNT, 2 * ENTRY_COUNT);
    runMaintenance(storage.idIndex());
    harness.disk.losePower(harness.random);

    assertThat(harness.openStorage().idIndex().listLocalRuns()).isEqualTo(retained);
  }

  /** Tables are reused and files are unmapped while other threads look up IDs. */
  @Test
  void concurrentLookupsFindEveryAppendedId(@TempDir Path path) throws Exception {
    int finalSize = 20_000;
    AtomicLong size = new AtomicLong();
    try (FileIdStore store =
            new FileIdStore(
                FileSystemDirectory.create(path),
                new RunLayout(3, List.of(8, 10, 12)),
                (_, _) -> PackedEntries.copyOf(List.of()),
                (_, _) -> MerkleHashes.EMPTY_ROOT,
                new StorageThreads(_ -> Runnable::run, Runnable::run),
                1);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      store.reset(0);
      Runnable lookUpIds =
          () -> {
            long end = size.get();
            long start = Math.max(0, end - 600);
            assertThat(store.findPositions(createKeys(start, end)))
                .isEqualTo(LongStream.range(start, end).toArray());
          };
      List<Future<?>> tasks = new ArrayList<>();
      for (Runnable step : List.of(lookUpIds, lookUpIds, () -> runMaintenance(store))) {
        tasks.add(
            threads.submit(
                () -> {
                  while (size.get() < finalSize) {
                    step.run();
                  }
                }));
      }
      try {
        for (; size.get() < finalSize; size.addAndGet(10)) {
          appendEntries(store, size.get(), size.get() + 10);
        }
      } finally {
        size.set(finalSize);
      }
      for (Future<?> task : tasks) {
        task.get();
      }
      assertLookups(store, finalSize);
    }
  }

  private static ReplicaStorage createLedger(StorageHarness harness) {
    ReplicaStorage storage = harness.openStorage();
    restoreStorage(storage, new MerkleFrontier());
    appendEntries(storage.createEntrySink(), 0, ENTRY_COUNT);
    storage.entries().flush(() -> {});
    harness.runAllTasks();
    runMaintenance(storage.idIndex());
    return storage;
  }

  private static void restoreStorage(ReplicaStorage storage, MerkleFrontier frontier) {
    storage.entries().reset(frontier.copy());
    storage.idIndex().reset(frontier.getSize());
  }

  private static void indexStoredEntries(IdStore store) {
    while (!store.getGaps().isEmpty()) {
      PositionRange gap = store.getGaps().listRanges().getFirst();
      long rangeEnd = (gap.start() | (store.getRangeEntryCount() - 1)) + 1;
      assertThat(store.indexEntries(new PositionRange(gap.start(), Math.min(gap.end(), rangeEnd))))
          .isTrue();
    }
  }

  private static void runMaintenance(IdStore store) {
    while (store.isMaintenanceDue(Long.MAX_VALUE, Set.of())) {
      var _ = store.runMaintenanceStep(Long.MAX_VALUE, Set.of());
    }
  }

  private static void assertLookups(IdStore store, long size) {
    assertThat(store.findPositions(createKeys(0, size)))
        .isEqualTo(LongStream.range(0, size).toArray());
    assertThat(store.findPositions(createKeys(size, size + 300)))
        .containsOnly(TransferIdIndex.ABSENT);
  }

  private static void appendEntries(EntrySink sink, long start, long end) {
    createKeys(start, end).stream()
        .map(TransferEntries::createEntry)
        .forEach(entry -> sink.append(entry, 0, entry.length));
  }

  private static List<TransferKey> createKeys(long start, long end) {
    return LongStream.range(start, end).mapToObj(IdStoreTest::createKey).toList();
  }

  /** Each bank's IDs differ in another word of the row. */
  private static TransferKey createKey(long position) {
    long bits = new SplittableRandom(position).nextLong();
    return switch ((int) (position % 4)) {
      case 0 -> new TransferKey(0, 0, position);
      case 1 -> new TransferKey(1, bits, -position);
      case 2 -> new TransferKey(Integer.MAX_VALUE, -1, bits);
      default -> new TransferKey(Integer.MIN_VALUE, position << 26, 0);
    };
  }

  private static FileIdStore openStore(Directory directory) {
    return new FileIdStore(
        directory,
        SimulatedStorage.SETTINGS.runLayout(),
        (_, _) -> PackedEntries.copyOf(List.of()),
        (_, _) -> MerkleHashes.EMPTY_ROOT,
        new StorageThreads(_ -> Runnable::run, Runnable::run),
        1);
  }
}
