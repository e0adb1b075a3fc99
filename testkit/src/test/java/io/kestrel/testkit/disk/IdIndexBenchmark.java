package io.kestrel.testkit.disk;

import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.PackedEntries;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.merkle.MerkleHashes;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.index.FileIdStore;
import io.kestrel.storage.index.RunLayout;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Measures the thread's CPU time to look up, append, sort and merge new IDs, as a ledger grows.
 * Three eighths of the IDs are looked up, as in the largest region. docs/storage.md has the
 * command.
 */
final class IdIndexBenchmark {
  private static final int BANK_COUNT = 200;
  private static final int HOME_BANK_COUNT = 75;
  private static final int REQUEST_SIZE = 32;
  private static final int SAMPLE_COUNT = 2000;

  /** Look-ups are made only this close to the end of a part, which shortens a long run. */
  private static final long LOOKUP_WINDOW_ID_COUNT = 1 << 24;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final IdStore store;
  private long size;
  private long lookupCount;
  private long lookupNanos;
  private long lookupCpuNanos;
  private long appendNanos;
  private long maintenanceNanos;

  private IdIndexBenchmark(IdStore store) {
    this.store = store;
  }

  /** Takes an empty directory and the final number of IDs. */
  static void main(String[] arguments) {
    try (FileIdStore store =
        new FileIdStore(
            FileSystemDirectory.create(Path.of(arguments[0])),
            RunLayout.DEFAULT,
            (_, _) -> PackedEntries.copyOf(List.of()),
            (_, index) -> MerkleHashes.hashLeaf(new ByteWriter().writeLong(index).toByteArray()),
            new StorageThreads(_ -> Runnable::run, Runnable::run),
            1)) {
      store.reset(0);
      IdIndexBenchmark benchmark = new IdIndexBenchmark(store);
      for (int part = 1; part <= 10; part++) {
        benchmark.measureGrowth(Long.parseLong(arguments[1]) / 10 * part);
      }
    }
  }

  /** Prints the look-ups of this part, and the mean cost of storing since the start. */
  private void measureGrowth(long finalSize) {
    lookupCount = 0;
    lookupNanos = 0;
    lookupCpuNanos = 0;
    while (size < finalSize) {
      addRequest(finalSize - size <= LOOKUP_WINDOW_ID_COUNT);
      if (size % store.getRangeEntryCount() == 0) {
        maintenanceNanos -= THREADS.getCurrentThreadCpuTime();
        while (store.isMaintenanceDue(size, Set.of())) {
          var _ = store.runMaintenanceStep(size, Set.of());
        }
        maintenanceNanos += THREADS.getCurrentThreadCpuTime();
      }
    }
    System.out.printf(
        "ids=%d runs=%d new_id_ns=%d new_id_cpu_ns=%d append_ns=%d maintenance_ns=%d"
            + " recorded_id_ns=%d%n",
        size,
        store.listLocalRuns().size(),
        lookupNanos / lookupCount,
        lookupCpuNanos / lookupCount,
        appendNanos / size,
        maintenanceNanos / size,
        measureRecordedIds());
  }

  private void addRequest(boolean mayLookUp) {
    List<TransferKey> keys =
        LongStream.range(size, size + REQUEST_SIZE).mapToObj(IdIndexBenchmark::createKey).toList();
    if (mayLookUp && keys.getFirst().bankId() < HOME_BANK_COUNT) {
      lookupCpuNanos -= THREADS.getCurrentThreadCpuTime();
      lookupNanos -= System.nanoTime();
      long[] positions = store.findPositions(keys);
      lookupNanos += System.nanoTime();
      lookupCpuNanos += THREADS.getCurrentThreadCpuTime();
      lookupCount += REQUEST_SIZE;
      InvariantViolation.check(
          Arrays.stream(positions).allMatch(position -> position == TransferIdIndex.ABSENT),
          "a new ID was not absent");
    }
    ByteWriter entries = new ByteWriter(128 * REQUEST_SIZE);
    int[] offsets = new int[REQUEST_SIZE + 1];
    for (int index = 0; index < REQUEST_SIZE; index++) {
      offsets[index + 1] = entries.writeRaw(TransferEntries.createEntry(keys.get(index))).getSize();
    }
    appendNanos -= System.nanoTime();
    store.appendAll(entries.getBuffer(), offsets, REQUEST_SIZE);
    appendNanos += System.nanoTime();
    size += REQUEST_SIZE;
  }

  private long measureRecordedIds() {
    long startNanos = System.nanoTime();
    new SplittableRandom(size)
        .longs(SAMPLE_COUNT, 0, size)
        .forEach(
            position ->
                InvariantViolation.check(
                    store.findPositions(List.of(createKey(position)))[0] == position,
                    "a recorded ID had another position"));
    return (System.nanoTime() - startNanos) / SAMPLE_COUNT;
  }

  private static TransferKey createKey(long position) {
    SplittableRandom random = new SplittableRandom(position);
    return new TransferKey(
        new SplittableRandom(position / REQUEST_SIZE).nextInt(BANK_COUNT),
        random.nextLong(),
        random.nextLong());
  }
}
