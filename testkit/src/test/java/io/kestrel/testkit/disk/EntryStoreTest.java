package io.kestrel.testkit.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleHashes;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.MissingNodeException;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.entries.SegmentScanner;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.support.ReflectionSupport;

class EntryStoreTest {
  private static final int MAX_SIZE = 3000;
  private static final List<byte[]> ENTRIES =
      IntStream.range(0, MAX_SIZE)
          .mapToObj(position -> (position + ";").repeat(position % 7).getBytes(UTF_8))
          .toList();

  /** The frontier at each size. */
  private static final List<MerkleFrontier> FRONTIERS = computeFrontiers();

  private int durableSize;
  private final boolean[] isDurable = new boolean[MAX_SIZE];

  @Test
  void provesEveryEntryFromMemoryAndFromDisk() {
    StorageHarness harness = new StorageHarness(1);
    EntryStore store = writeEntries(harness, 700);
    checkCompleteStore(store);

    store = harness.openStorage().entries();
    store.reset(FRONTIERS.get(700));
    checkCompleteStore(store);
    assertThat(scanEntries(harness.disk)).containsExactlyElementsOf(ENTRIES.subList(0, 700));
  }

  @Test
  void hashesOnlyLargeCutsOnAnotherThreadAndReportsHeadsInOrder() {
    StorageHarness harness = new StorageHarness(1);
    EntryStore store = writeEntries(harness, 0);
    List<TreeHead> heads = new ArrayList<>();
    List<Integer> cutSizes = List.of(5, 105, 106);
    for (int size : cutSizes) {
      ENTRIES
          .subList((int) store.getSize(), size)
          .forEach(entry -> store.append(entry, 0, entry.length));
      store.computeTreeHead(heads::add);
    }
    assertThat(heads).hasSize(1);

    checkProofs(store, 0);
    harness.runAllTasks();
    assertThat(heads)
        .isEqualTo(cutSizes.stream().map(size -> FRONTIERS.get(size).getTreeHead()).toList());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void provesNewEntriesBeforeTheBackfillAlsoAfterAPowerLoss(long seed) {
    StorageHarness harness = new StorageHarness(seed);
    EntryStore store = harness.openStorage().entries();
    store.reset(FRONTIERS.get(150));
    appendEntries(harness, store, 600);
    store.flush(() -> {});
    harness.runAllTasks();
    harness.disk.losePower(harness.random);

    EntryStore reopened = harness.openStorage().entries();
    reopened.reset(FRONTIERS.get(600));

    assertThat(reopened.getMissingRanges())
        .containsExactly(
            new PositionRange(0, 64), new PositionRange(64, 128), new PositionRange(128, 150));
    checkProofs(reopened, 150);
    assertThat(reopened.readEntries(new PositionRange(149, 151), 1000)).isEmpty();
    assertThatThrownBy(() -> reopened.getNode(0, 3)).isInstanceOf(MissingNodeException.class);
    assertThatThrownBy(() -> scanEntries(harness.disk))
        .hasMessageContaining("from position=0 to position=150");
  }

  @ParameterizedTest
  @MethodSource("io.kestrel.testkit.disk.StorageHarness#listSeeds")
  void crashesAmongSnapshotsAndBackfillLoseNoFlushedEntry(long seed) {
    StorageHarness harness = new StorageHarness(seed);
    for (int crashCount = 0; crashCount < 12; crashCount++) {
      harness.runUntilCrash(
          80,
          storage -> {
            EntryStore store = storage.entries();
            store.reset(FRONTIERS.get(durableSize));
            checkDurableEntries(store);
            while (true) {
              applyRandomOperation(harness, store);
            }
          });
    }
    EntryStore store = harness.openStorage().entries();
    store.reset(FRONTIERS.get(durableSize));
    checkDurableEntries(store);
    fillAllRanges(harness, store);
    checkCompleteStore(store);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashAtAnyStepOfAStartKeepsTheNodesOfAnInstalledSnapshot(boolean losesPower) {
    StorageHarness original = writeEntriesAfterSnapshot(150, 1_100);

    for (int changeCount = 0; changeCount < 20; changeCount++) {
      StorageHarness harness = new StorageHarness(original.disk.copy(), changeCount);
      EntryStore store = harness.openStorage().entries();
      harness.disk.scheduleFailure(changeCount);
      var _ = catchThrowable(() -> store.reset(FRONTIERS.get(600)));
      harness.disk.cancelFailure();
      if (losesPower) {
        harness.disk.losePower(harness.random);
      }

      EntryStore reopened = harness.openStorage().entries();
      reopened.reset(FRONTIERS.get(600));
      checkProofs(reopened, 150);
    }
  }

  @Test
  void entriesOfAFailedSyncAreWrittenAgainAfterARestart() {
    StorageHarness harness = new StorageHarness(1);
    EntryStore store = writeEntries(harness, 10);
    harness.disk.setPoolFull(true);
    assertThatThrownBy(
            () -> {
              appendEntries(harness, store, 40);
              store.flush(() -> {});
              harness.runAllTasks();
            })
        .hasMessageContaining("No space left");
    harness.disk.setPoolFull(false);

    EntryStore restarted = harness.openStorage().entries();
    restarted.reset(FRONTIERS.get(10));
    appendEntries(harness, restarted, 100);
    restarted.flush(() -> {});
    harness.runAllTasks();
    harness.disk.losePower(harness.random);

    assertThat(scanEntries(harness.disk)).containsExactlyElementsOf(ENTRIES.subList(0, 100));
  }

  @Test
  void repairKeepsTheNodesOfAnInstalledSnapshotInTheTrustedPrefix() {
    EntryStore store = writeEntriesAfterSnapshot(150, 600).openStorage().entries();

    assertThat(store.quarantineUnverified(FRONTIERS.get(600), 300)).isEqualTo(600);

    store.reset(FRONTIERS.get(600));
    checkProofs(store, 150);
  }

  private static StorageHarness writeEntriesAfterSnapshot(int snapshotSize, int size) {
    StorageHarness harness = new StorageHarness(1);
    EntryStore store = harness.openStorage().entries();
    store.reset(FRONTIERS.get(snapshotSize));
    appendEntries(harness, store, size);
    checkProofs(store, snapshotSize);
    store.flush(() -> {});
    harness.runAllTasks();
    return harness;
  }

  @Test
  void flippedBitAtAnyByteIsNeverReturnedAndIsRepaired() {
    StorageHarness original = new StorageHarness(1);
    writeEntries(original, 140);
    for (String path :
        List.of(
            original.listPaths(".segment").getFirst(), original.listPaths(".partial").getFirst())) {
      for (int offset = 0; offset < original.disk.getFileSize(path); offset++) {
        StorageHarness harness = new StorageHarness(original.disk.copy(), offset);
        harness.disk.flipBit(path, offset, offset % Byte.SIZE);
        EntryStore store = harness.openStorage().entries();
        store.reset(FRONTIERS.get(140));

        List<byte[]> intact = readAllEntries(store);
        assertThat(intact)
            .hasSizeLessThan(140)
            .containsExactlyElementsOf(ENTRIES.subList(0, intact.size()));
        fillAllRanges(harness, store);
        assertThat(readAllEntries(store)).containsExactlyElementsOf(ENTRIES.subList(0, 140));
      }
    }
  }

  @Test
  void scrubKeepsAnIntactFileThatSharesABlockWithAQuarantinedOne() throws Exception {
    StorageHarness harness = new StorageHarness(1);
    EntryStore store = harness.openStorage().entries();
    store.reset(FRONTIERS.get(21));
    appendEntries(harness, store, 24);
    store.flush(() -> {});
    harness.runAllTasks();
    fillAllRanges(harness, store);
    Object files =
        ReflectionSupport.tryToReadFieldValue(store.getClass().getDeclaredField("files"), store)
            .get();
    ReflectionSupport.invokeMethod(
        files.getClass().getDeclaredMethod("quarantinePosition", long.class), files, 21L);
    assertThat(store.getMissingRanges()).containsExactly(new PositionRange(21, 24));

    store.scrubEntries(0, Integer.MAX_VALUE);

    assertThat(store.getMissingRanges()).containsExactly(new PositionRange(21, 24));
  }

  @Test
  void scrubFindsAnEntryThatChangedBetweenItsHashAndItsChecksum() {
    StorageHarness harness = new StorageHarness(1);
    writeEntries(harness, 140);
    Directory directory = harness.disk.getRoot().openSubdirectory("entries");
    try (DiskFile file = directory.openForWriting(directory.listFiles(".segment").getFirst())) {
      byte[] content = file.read(0, (int) file.getSize());
      content[Frames.HEADER_BYTES + Frames.getBodyLength(content, 0) - Hash.SIZE - 1] ^= 1;
      Frames.writeChecksum(content, 0, 0);
      file.write(0, content, content.length);
    }
    EntryStore store = harness.openStorage().entries();
    store.reset(FRONTIERS.get(140));
    assertThat(readAllEntries(store)).hasSize(140);

    store.scrubEntries(1, Integer.MAX_VALUE);

    assertThat(store.getMissingRanges()).containsExactly(new PositionRange(0, 64));
    fillAllRanges(harness, store);
    assertThat(store.scrubEntries(0, Integer.MAX_VALUE)).isEqualTo(140);
    checkCompleteStore(store);
  }

  @Test
  void hidesEntriesAboveTheSizeAndQuarantinesFileThatDiffersFromThem() {
    StorageHarness harness = new StorageHarness(1);
    EntryStore store = writeEntries(harness, 100);

    store.reset(FRONTIERS.get(10));
    assertThat(readAllEntries(store)).hasSize(10);
    assertThatThrownBy(() -> store.getNode(0, 10)).isInstanceOf(MissingNodeException.class);

    store.append(new byte[] {-1}, 0, 1);
    store.flush(() -> {});
    harness.runAllTasks();
    assertThat(store.getMissingRanges()).containsExactly(new PositionRange(0, 10));
    assertThat(harness.listPaths(".damaged")).as("files with the replaced entries").hasSize(1);
    store.reset(store.copyFrontier());
    assertThat(store.readEntries(new PositionRange(10, 11), 1)).containsExactly(new byte[] {-1});
  }

  @ParameterizedTest
  @MethodSource("io.kestrel.testkit.disk.StorageHarness#listSeeds")
  void conflictsLeadToEveryWrongEntryBelowASnapshot(long seed) {
    StorageHarness harness = new StorageHarness(seed);
    EntryStore source = writeEntries(new StorageHarness(seed), 1_500);
    EntryStore store = writeEntries(harness, 0);
    for (int count = 0; count < 2; count++) {
      appendEntries(harness, store, (int) store.getSize() + harness.random.nextInt(400));
      store.append(new byte[] {-1}, 0, 1);
    }
    appendEntries(harness, store, (int) store.getSize() + harness.random.nextInt(300));
    store.flush(() -> {});
    harness.runAllTasks();
    int size = (int) store.getSize() + (harness.random.nextInt(300) >> harness.random.nextInt(10));

    store.quarantineConflicts(FRONTIERS.get(size)::forEachNode, () -> {});
    if (seed % 2 == 0) {
      store = harness.openStorage().entries();
    }
    store.reset(FRONTIERS.get(size));
    for (int count = 0; count < MAX_SIZE && !store.getMissingRanges().isEmpty(); count++) {
      List<PositionRange> ranges = store.getMissingRanges();
      PositionRange range = ranges.get(harness.random.nextInt(ranges.size()));
      List<byte[]> entries = ENTRIES.subList((int) range.start(), (int) range.end());
      MerkleProof proof = MerkleProof.createRangeProof(source, range.start(), entries.size(), size);
      store.quarantineConflicts(
          visitor -> proof.forEachOuterNode(size, range.start(), entries.size(), visitor),
          () -> {});
      store.fillMissingRange(range.start(), entries, _ -> {});
    }

    checkCompleteStore(store);
  }

  @Test
  void unprovedFrontierQuarantinesNothing() {
    EntryStore store = writeEntries(new StorageHarness(1), 100);
    Runnable verifier =
        () -> {
          throw new VerificationException("forged");
        };

    assertThatThrownBy(
            () ->
                store.quarantineConflicts(
                    MerkleFrontier.load((_, _) -> Hash.ZERO, 99)::forEachNode, verifier))
        .hasMessage("forged");
    checkCompleteStore(store);
  }

  @Test
  void stopsReadingAfterMaxBytes() {
    EntryStore store = writeEntries(new StorageHarness(1), 100);

    assertThat(store.readEntries(new PositionRange(1, 100), 3))
        .containsExactly(ENTRIES.get(1), ENTRIES.get(2));
  }

  @Test
  void threadThatHasProvedEntriesDoesNotRetainTheStore() {
    WeakReference<EntryStore> reference = useAndReleaseStore();

    System.gc();

    assertThat(reference.get()).isNull();
  }

  private WeakReference<EntryStore> useAndReleaseStore() {
    EntryStore store = writeEntries(new StorageHarness(1), 700);
    checkCompleteStore(store);
    return new WeakReference<>(store);
  }

  @Test
  void fullDiskFailsTheFlush() {
    StorageHarness harness = new StorageHarness(1);
    EntryStore store = writeEntries(harness, 10);
    AtomicBoolean isConfirmed = new AtomicBoolean();
    harness.disk.setFull(true);

    store.append(ENTRIES.get(10), 0, ENTRIES.get(10).length);
    store.flush(() -> isConfirmed.set(true));

    assertThatThrownBy(harness::runAllTasks).hasMessageContaining("No space left");
    harness.runAllTasks();
    assertThat(isConfirmed).isFalse();
  }

  @Test
  void verifiesBackfilledEntriesWhosePredecessorsAreMissing() {
    EntryStore store = new StorageHarness(1).openStorage().entries();
    store.reset(FRONTIERS.get(20));
    List<Hash> leaves = new ArrayList<>();

    store.fillMissingRange(5, ENTRIES.subList(5, 10), nodes -> leaves.add(nodes.getNode(0, 6)));

    assertThat(leaves).containsExactly(MerkleHashes.hashLeaf(ENTRIES.get(6)));
    assertThat(store.getMissingRanges()).containsExactly(new PositionRange(0, 20));
  }

  @Test
  void storesNoBackfilledEntryThatTheVerifierRejects() {
    EntryStore store = new StorageHarness(1).openStorage().entries();
    store.reset(FRONTIERS.get(10));

    assertThatThrownBy(
            () ->
                store.fillMissingRange(
                    0,
                    ENTRIES.subList(0, 10),
                    _ -> {
                      throw new VerificationException("rejected");
                    }))
        .hasMessage("rejected");

    assertThat(store.getMissingRanges()).containsExactly(new PositionRange(0, 10));
  }

  private void applyRandomOperation(StorageHarness harness, EntryStore store) {
    Random random = harness.random;
    int size = (int) store.getSize();
    switch (random.nextInt(10)) {
      case 0 ->
          store.reset(
              FRONTIERS.get(
                  Math.min(
                      MAX_SIZE, random.nextInt(durableSize, Math.max(durableSize, size) + 150))));
      case 1, 2 -> {
        List<PositionRange> missingRanges = store.getMissingRanges();
        store.flush(() -> markDurable(size, missingRanges));
      }
      case 3, 4, 5 -> fillRandomRange(harness, store);
      default -> appendEntries(harness, store, Math.min(MAX_SIZE, size + random.nextInt(30)));
    }
    harness.runTasks(random.nextInt(4));
  }

  private void markDurable(int size, List<PositionRange> missingRanges) {
    durableSize = Math.max(durableSize, size);
    for (int position = 0; position < size; position++) {
      long candidate = position;
      isDurable[position] |=
          missingRanges.stream()
              .noneMatch(range -> range.start() <= candidate && candidate < range.end());
    }
  }

  private void checkDurableEntries(EntryStore store) {
    for (int position = 0; position < durableSize; position++) {
      if (isDurable[position]) {
        assertThat(store.readEntries(new PositionRange(position, position + 1), 1))
            .containsExactly(ENTRIES.get(position));
      }
    }
  }

  private static void checkCompleteStore(EntryStore store) {
    assertThat(store.getMissingRanges()).isEmpty();
    assertThat(readAllEntries(store))
        .containsExactlyElementsOf(ENTRIES.subList(0, (int) store.getSize()));
    checkProofs(store, 0);
  }

  private static void checkProofs(EntryStore store, int firstPosition) {
    TreeHead head = FRONTIERS.get((int) store.getSize()).getTreeHead();
    assertThat(store.copyFrontier().getTreeHead()).isEqualTo(head);
    for (int position = firstPosition; position < head.size(); position++) {
      MerkleProof.createRangeProof(store, position, 1, head.size())
          .verifyRange(head, position, ENTRIES.subList(position, position + 1));
      assertThat(store.computeRoot(position)).isEqualTo(FRONTIERS.get(position).getRoot());
    }
  }

  private static void fillAllRanges(StorageHarness harness, EntryStore store) {
    for (int count = 0; count < 10 * MAX_SIZE && !store.getMissingRanges().isEmpty(); count++) {
      fillRandomRange(harness, store);
    }
  }

  private static void fillRandomRange(StorageHarness harness, EntryStore store) {
    List<PositionRange> ranges = store.getMissingRanges();
    if (!ranges.isEmpty()) {
      PositionRange range = ranges.get(harness.random.nextInt(ranges.size()));
      long end = Math.min(range.end(), range.start() + harness.random.nextInt(1, 50));
      List<byte[]> entries = ENTRIES.subList((int) range.start(), (int) end);
      store.fillMissingRange(
          range.start(),
          entries,
          nodes -> {
            for (int level = 0; 1 << level <= entries.size(); level++) {
              long index = (end >>> level) - 1;
              if (index << level >= range.start()) {
                MerkleFrontier subtree = new MerkleFrontier();
                ENTRIES
                    .subList((int) (index << level), (int) ((index + 1) << level))
                    .forEach(subtree::append);
                assertThat(nodes.getNode(level, index)).isEqualTo(subtree.getRoot());
              }
            }
          });
    }
  }

  private static EntryStore writeEntries(StorageHarness harness, int size) {
    EntryStore store = harness.openStorage().entries();
    store.reset(new MerkleFrontier());
    appendEntries(harness, store, size);
    store.flush(() -> {});
    harness.runAllTasks();
    return store;
  }

  private static void appendEntries(StorageHarness harness, EntryStore store, int size) {
    for (byte[] entry : ENTRIES.subList((int) store.getSize(), size)) {
      store.append(entry, 0, entry.length);
      harness.runTasks(harness.random.nextInt(2));
    }
  }

  private static List<byte[]> readAllEntries(EntryStore store) {
    return store.readEntries(new PositionRange(0, Long.MAX_VALUE), Integer.MAX_VALUE);
  }

  private static List<byte[]> scanEntries(SimulatedDisk disk) {
    List<byte[]> entries = new ArrayList<>();
    SegmentScanner.scanEntries(
        disk.getRoot().openSubdirectory("entries"), (_, entry) -> entries.add(entry));
    return entries;
  }

  private static List<MerkleFrontier> computeFrontiers() {
    List<MerkleFrontier> frontiers = new ArrayList<>(List.of(new MerkleFrontier()));
    for (byte[] entry : ENTRIES) {
      frontiers.add(frontiers.getLast().copy());
      frontiers.getLast().append(entry);
    }
    return frontiers;
  }
}
