package io.kestrel.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.storage.disk.DiskLoad;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.entries.SegmentLayout;
import io.kestrel.storage.entries.SegmentStore;
import io.kestrel.storage.log.FileLog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SaturatedDiskTest {
  private static final int LOG_FILE_BYTES = 256 << 10;

  private long nowNanos;
  private long cpuNanos;
  private final DiskLoad load = new DiskLoad(() -> nowNanos, () -> cpuNanos);
  private final Random random = new Random(1);

  /** No task runs before a store is closed. */
  private final StorageThreads threads =
      new StorageThreads(_ -> _ -> {}, Runnable::run, Runnable::run, load);

  @Test
  void onlySustainedSlowWritesSaturateTheDiskAndNotPermanently() {
    recordWrites(1, 5_000);
    recordWrites(100, 1);
    assertThat(load.isSaturated()).isFalse();
    recordWrites(100, 5);
    assertThat(load.isSaturated()).isTrue();
    nowNanos += MILLISECONDS.toNanos(31_000);
    assertThat(load.isSaturated()).isFalse();
  }

  @Test
  void cpuTimeOfWritesDoesNotSaturateTheDisk() {
    for (int index = 0; index < 100; index++) {
      load.measureWrite(
          () -> {
            cpuNanos += MILLISECONDS.toNanos(5);
            nowNanos = cpuNanos;
            return 0;
          });
    }
    assertThat(load.isSaturated()).isFalse();
  }

  @Test
  void logReadsRecordsFromMemoryFromSparseFilesAndInAReplay(@TempDir Path path) {
    recordWrites(100, 5);
    FileSystemDirectory directory = new FileSystemDirectory(path);
    List<byte[]> expected =
        IntStream.range(0, 60)
            .mapToObj(index -> createCompressibleBytes(1 + 1_000 * index))
            .toList();
    List<Long> addresses;
    try (FileLog log = new FileLog(directory, directory, LOG_FILE_BYTES, threads, random)) {
      log.replay((_, _) -> {});
      addresses =
          expected.stream().map(record -> log.append(body -> body.writeRaw(record))).toList();
      assertThat(addresses.stream().map(log::read)).containsExactlyElementsOf(expected);
    }

    try (FileLog log = new FileLog(directory, directory, LOG_FILE_BYTES, threads, random)) {
      List<byte[]> replayed = new ArrayList<>();
      assertThat(log.replay((_, record) -> replayed.add(record))).isTrue();
      assertThat(replayed).containsExactlyElementsOf(expected);
      assertThat(addresses.stream().map(log::read)).containsExactlyElementsOf(expected);
    }
    assertThat(directory.listFiles(".log")).hasSizeBetween(3, 5);
  }

  @Test
  void executedEntriesAreStoredCompressedWithoutSaturation(@TempDir Path path) {
    FileSystemDirectory directory = new FileSystemDirectory(path);
    List<byte[]> expected =
        IntStream.range(0, 5_000).mapToObj(_ -> createCompressibleBytes(66)).toList();
    MerkleFrontier frontier = new MerkleFrontier();
    try (SegmentStore store = new SegmentStore(directory, SegmentLayout.DEFAULT, 0, threads)) {
      store.reset(frontier);
      expected.forEach(entry -> store.append(entry, 0, entry.length));
    }
    expected.forEach(frontier::append);

    try (SegmentStore store = new SegmentStore(directory, SegmentLayout.DEFAULT, 0, threads)) {
      store.reset(frontier);
      assertThat(store.readEntries(new PositionRange(0, 5_000), Integer.MAX_VALUE).toArray())
          .isEqualTo(expected.toArray());
    }
    assertThat(directory.readFile(directory.listFiles(".partial").getFirst()))
        .hasSizeLessThan(150_000);
  }

  private void recordWrites(int count, long durationMillis) {
    for (int index = 0; index < count; index++) {
      load.measureWrite(() -> nowNanos += MILLISECONDS.toNanos(durationMillis));
    }
  }

  private byte[] createCompressibleBytes(int length) {
    byte[] prefix = new byte[length / 3];
    random.nextBytes(prefix);
    return Arrays.copyOf(prefix, length);
  }
}
