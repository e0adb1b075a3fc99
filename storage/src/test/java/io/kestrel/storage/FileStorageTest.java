package io.kestrel.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.entry.TransferLinks;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stores on real files and real threads. Crashes are tested on the simulated disk. */
class FileStorageTest {
  private static final int ENTRY_COUNT = 200_000;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void checkBackgroundWrites() {
    assertThat(failures).isEmpty();
  }

  @Test
  void refusesDirectoryThatIsInUse() {
    try (FileStorage _ = openStorage("replica")) {
      assertThatThrownBy(() -> openStorage("replica")).hasMessageContaining("is in use");
    }
    openStorage("replica").close();
  }

  @Test
  void opensDirectoryWhileAnotherProcessChecksWhetherItIsInUse() throws Exception {
    openStorage("replica").close();
    Process checker =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                FileStorageTest.class.getName(),
                directory.resolve("replica/lock").toString())
            .start();
    FutureTask<FileStorage> opening = new FutureTask<>(() -> openStorage("replica"));
    try {
      assertThat(checker.inputReader().readLine()).isEqualTo("locked");
      Thread thread = Thread.ofPlatform().start(opening);
      while (!opening.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
    } finally {
      checker.destroyForcibly();
    }

    assertThatCode(() -> opening.get().close()).doesNotThrowAnyException();
  }

  /** Holds the shared lock that {@link FileStorage#isInUse} takes, until the input ends. */
  public static void main(String[] arguments) throws IOException {
    try (FileChannel channel = FileChannel.open(Path.of(arguments[0]));
        var _ = channel.lock(0, Long.MAX_VALUE, /* shared= */ true)) {
      System.out.println("locked");
      System.in.readAllBytes();
    }
  }

  @Test
  void namesThePathThatIsUnusable() throws IOException {
    Files.createFile(directory.resolve("replica"));

    assertThatThrownBy(() -> openStorage("replica"))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("cannot create " + directory.resolve("replica"));
  }

  @Test
  void logConfirmsInOrderAndReplaysAcrossFiles() {
    List<Long> addresses = new ArrayList<>();
    List<Long> confirmed = new CopyOnWriteArrayList<>();
    try (FileStorage storage = openStorage("replica")) {
      WriteAheadLog log = storage.getStorage().log();
      assertThat(log.replay((address, _) -> addresses.add(address))).isTrue();
      for (int count = 0; count < 2000; count++) {
        byte[] record = Arrays.copyOf(createEntry(count), 10_000);
        long address = log.append(writer -> writer.writeRaw(record));
        addresses.add(address);
        log.sync(() -> confirmed.add(address));
        assertThat(log.read(addresses.get(count / 2))).startsWith(createEntry(count / 2));
      }
    }
    assertThat(confirmed).isEqualTo(addresses);

    List<Long> replayed = new ArrayList<>();
    try (FileStorage storage = openStorage("replica")) {
      assertThat(storage.getStorage().log().replay((address, _) -> replayed.add(address))).isTrue();
    }
    assertThat(replayed).isEqualTo(addresses);
  }

  @Test
  void appendsBackfillsAndProvesConcurrently() throws InterruptedException, ExecutionException {
    MerkleFrontier frontier = new MerkleFrontier();
    LongStream.range(0, ENTRY_COUNT).forEach(position -> frontier.append(createEntry(position)));
    try (FileStorage storage = openStorage("replica");
        ExecutorService workers = Executors.newCachedThreadPool()) {
      EntryStore store = storage.getStorage().entries();
      store.reset(frontier);
      List<Future<?>> tasks = new ArrayList<>();
      store
          .getMissingRanges()
          .forEach(range -> tasks.add(workers.submit(() -> fillRange(store, range))));
      for (long position = ENTRY_COUNT; position < 2 * ENTRY_COUNT; position++) {
        byte[] entry = createEntry(position);
        store.append(entry, 0, entry.length);
        frontier.append(entry);
        if (position % 5000 == 0) {
          TreeHead head = frontier.getTreeHead();
          tasks.add(workers.submit(() -> checkProof(store, head, (ENTRY_COUNT + head.size()) / 2)));
        }
      }
      for (Future<?> task : tasks) {
        task.get();
      }
      LongStream.range(0, 400)
          .forEach(index -> checkProof(store, frontier.getTreeHead(), index * 997));
    }

    MerkleFrontier scanned = new MerkleFrontier();
    FileStorage.scanEntries(directory.resolve("replica"), (_, entry) -> scanned.append(entry));
    assertThat(scanned.getTreeHead()).isEqualTo(frontier.getTreeHead());
  }

  @Test
  void linkedDirectoryGrowsWithoutChangingItsSource() {
    int entryCount = 300_000;
    MerkleFrontier frontier;
    try (FileStorage storage = openStorage("source")) {
      EntryStore store = storage.getStorage().entries();
      store.reset(new MerkleFrontier());
      appendEntries(store, entryCount);
      frontier = store.copyFrontier();
      IdStore index = storage.getStorage().idIndex();
      index.reset(frontier.getSize());
      assertThat(index.indexEntries(new PositionRange(0, index.getRangeEntryCount()))).isTrue();
      index.writeState(new byte[] {9}, () -> {});
    }
    openStorage("target").close();
    FileStorage.linkEntries(directory.resolve("source"), directory.resolve("target"));
    FileStorage.linkIdIndex(directory.resolve("source"), directory.resolve("target"));

    try (FileStorage storage = openStorage("target")) {
      storage.getStorage().entries().reset(frontier);
      appendEntries(storage.getStorage().entries(), entryCount + 10);

      IdStore index = storage.getStorage().idIndex();
      index.reset(frontier.getSize());
      assertThat(index.findPositions(List.of(new TransferKey(1, 0, 7)))).containsExactly(7);
      assertThat(index.readState()).containsExactly(9);
    }
    assertThat(FileStorage.scanEntries(directory.resolve("target"), (_, _) -> {}))
        .isEqualTo(entryCount + 10);
    assertThat(FileStorage.scanEntries(directory.resolve("source"), (_, _) -> {}))
        .isEqualTo(entryCount);
  }

  private FileStorage openStorage(String name) {
    return FileStorage.open(directory.resolve(name), Runnable::run, failures::add);
  }

  private static void appendEntries(EntryStore store, int size) {
    while (store.getSize() < size) {
      Transfer transfer = new Transfer(new UUID(0, store.getSize()), 1, 2, 1, "EUR", new byte[0]);
      byte[] entry =
          new TransferEntry(
                  new EntryOrigin(0, 0, 0),
                  1,
                  transfer,
                  ResultCode.OK,
                  new TransferLinks(1, 1, 1, 1, 1),
                  null)
              .toBytes();
      store.append(entry, 0, entry.length);
    }
  }

  private static void fillRange(EntryStore store, PositionRange range) {
    for (long start = range.start(); start < range.end(); start += 1000) {
      store.fillMissingRange(
          start,
          LongStream.range(start, Math.min(range.end(), start + 1000))
              .mapToObj(FileStorageTest::createEntry)
              .toList(),
          _ -> {});
    }
  }

  private static void checkProof(EntryStore store, TreeHead head, long position) {
    List<byte[]> entries = store.readEntries(new PositionRange(position, position + 1), 1);
    assertThat(entries).containsExactly(createEntry(position));
    MerkleProof.createRangeProof(store, position, 1, head.size())
        .verifyRange(head, position, entries);
  }

  private static byte[] createEntry(long position) {
    return ("entry " + position).getBytes(UTF_8);
  }
}
