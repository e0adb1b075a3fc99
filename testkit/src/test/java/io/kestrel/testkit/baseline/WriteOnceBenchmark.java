package io.kestrel.testkit.baseline;

import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.FileStorage;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileSystemDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Stores the same cuts with the segment store and with {@link WriteOnceEntryStore}, alternately. It
 * needs Linux; journal/writing-payloads-twice.md has the command.
 */
final class WriteOnceBenchmark {
  /** The default topology's batches in 10 ms at 40,000 transfers/s. */
  private static final int[] TRANSFER_COUNTS = {150, 120, 90, 20, 20};

  private static final int[] QUORUM_SIZES = {9, 7, 5, 3, 3};
  private static final int DISTINCT_CUT_COUNT = 500;
  private static final int CUT_COUNT = 20_000;

  /** More often than a replica, so that the log's files are recycled for most of a run. */
  private static final int CUTS_PER_SNAPSHOT = 500;

  private static final int PROOF_COUNT = 20_000;
  private static final int RUN_COUNT = 4;

  private WriteOnceBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<List<SampleBatch>> cuts = new ArrayList<>();
    while (cuts.size() < DISTINCT_CUT_COUNT) {
      cuts.add(
          IntStream.range(0, TRANSFER_COUNTS.length)
              .mapToObj(id -> SampleBatch.create(id, QUORUM_SIZES[id], TRANSFER_COUNTS[id], random))
              .toList());
    }
    for (int run = 0; run < 2 * RUN_COUNT; run++) {
      Path directory = Files.createTempDirectory(Path.of(arguments[0]), "run");
      try (FileStorage files =
              FileStorage.open(directory, Runnable::run, Throwable::printStackTrace);
          DiskFile file = FileSystemDirectory.create(directory).openForWriting("references")) {
        WriteAheadLog log = files.getStorage().log();
        log.replay((_, _) -> {});
        EntryStore store =
            run % 2 == 0 ? files.getStorage().entries() : new WriteOnceEntryStore(log, file);
        store.reset(new MerkleFrontier());
        measureWrites(log, store, cuts);
        measureReads(store);
        try (Stream<Path> paths = Files.walk(directory)) {
          System.out.printf(
              " storedBytesPerEntry=%d%n",
              paths.mapToLong(path -> path.toFile().length()).sum() / store.getSize());
        }
      }
    }
  }

  private static void measureWrites(
      WriteAheadLog log, EntryStore store, List<List<SampleBatch>> cuts) throws IOException {
    Histogram syncMicros = new Histogram(2);
    long startCpuNanos = readCpuNanos();
    long startBytes = readWrittenBytes();
    for (int index = 1; index <= CUT_COUNT; index++) {
      long address = 0;
      for (SampleBatch batch : cuts.get(index % cuts.size())) {
        address = batch.appendTo(log, store);
      }
      long startNanos = System.nanoTime();
      awaitDurable(log::sync);
      syncMicros.recordValue((System.nanoTime() - startNanos) / 1000);
      if (index % CUTS_PER_SNAPSHOT == 0) {
        awaitDurable(store::flush);
        if (!(store instanceof WriteOnceEntryStore)) {
          log.prune(address);
        }
      }
    }
    System.out.printf(
        "%s cpuNanosPerEntry=%d writtenBytesPerEntry=%d syncP50Micros=%d syncP99Micros=%d",
        store.getClass().getSimpleName(),
        (readCpuNanos() - startCpuNanos) / store.getSize(),
        (readWrittenBytes() - startBytes) / store.getSize(),
        syncMicros.getValueAtPercentile(50),
        syncMicros.getValueAtPercentile(99));
  }

  /** The scan comes first, so both stores prove from the page cache. */
  private static void measureReads(EntryStore store) {
    long size = store.getSize();
    long startCpuNanos = readCpuNanos();
    for (long position = 0; position < size; ) {
      position += store.readEntries(new PositionRange(position, size), 1 << 20).size();
    }
    long scanCpuNanos = readCpuNanos() - startCpuNanos;

    TreeHead tree = store.copyFrontier().getTreeHead();
    Histogram proofMicros = new Histogram(2);
    for (long position : new SplittableRandom(2).longs(PROOF_COUNT, 0, size).toArray()) {
      long startNanos = System.nanoTime();
      List<byte[]> entries = store.readEntries(new PositionRange(position, position + 1), 1);
      MerkleProof.createRangeProof(store, position, 1, size).verifyRange(tree, position, entries);
      proofMicros.recordValue((System.nanoTime() - startNanos) / 1000);
    }
    System.out.printf(
        " scanCpuNanosPerEntry=%d proofP50Micros=%d",
        scanCpuNanos / size, proofMicros.getValueAtPercentile(50));
  }

  private static void awaitDurable(Consumer<Runnable> operation) {
    CompletableFuture<Boolean> durable = new CompletableFuture<>();
    operation.accept(() -> durable.complete(true));
    durable.join();
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long readWrittenBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith("wchar: "))
        .mapToLong(line -> Long.parseLong(line.substring("wchar: ".length())))
        .sum();
  }
}
