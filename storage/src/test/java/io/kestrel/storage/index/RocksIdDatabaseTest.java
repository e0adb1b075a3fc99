package io.kestrel.storage.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileSystemDirectory;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.support.ReflectionSupport;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;

class RocksIdDatabaseTest {
  private static final int ID_COUNT = 5000;
  private static final byte[] COVERAGE = {4, 2};

  private final Random random = new Random(1);
  private final List<TransferKey> keys =
      Stream.generate(this::createKey).limit(ID_COUNT).sorted().toList();

  @TempDir Path path;

  static List<RowWriter> listRowWriters() {
    return List.of(new SortedFileWriter(), new WriteBatchWriter());
  }

  @ParameterizedTest
  @MethodSource("listRowWriters")
  void keepsPositionsAndCoverageAcrossRestarts(RowWriter rowWriter) {
    try (RocksIdDatabase database = new RocksIdDatabase(new FileSystemDirectory(path), rowWriter)) {
      assertThat(database.readCoverage()).isEmpty();
      database.write(List.of(), new byte[] {1});
      database.write(createMappings().subList(0, 100), COVERAGE);
      database.write(createMappings(), null);
    }
    try (RocksIdDatabase database = openDatabase()) {
      assertThat(database.readCoverage()).isEqualTo(COVERAGE);
      assertThat(database.listKeys(null, 10)).isEqualTo(keys.subList(0, 10));
      assertThat(database.listKeys(keys.get(9), ID_COUNT)).isEqualTo(keys.subList(10, ID_COUNT));
      assertThat(findPositions(database, keys)).isEqualTo(LongStream.range(0, ID_COUNT).toArray());
      assertThat(findPositions(database, List.of(createKey(), keys.get(7), keys.get(7))))
          .containsExactly(TransferIdIndex.ABSENT, 7, 7);
    }
  }

  @Test
  void damagedBlockFailsReadsAndEmptiesTheIndexAtTheNextStart() {
    writeAllIds();
    FileSystemDirectory directory = new FileSystemDirectory(path);
    try (DiskFile file = directory.openForWriting(directory.listFiles(".sst").getFirst())) {
      file.write(file.getSize() / 2, new byte[8], 8);
    }

    try (RocksIdDatabase database = openDatabase()) {
      assertThatThrownBy(() -> findPositions(database, keys))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("restart the replica");
      assertThatThrownBy(() -> database.listKeys(null, ID_COUNT))
          .hasMessageContaining("restart the replica");
    }
    assertIndexIsEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "CURRENT"})
  void missingFileEmptiesTheIndex(String suffix) {
    writeAllIds();
    FileSystemDirectory directory = new FileSystemDirectory(path);
    directory.delete(directory.listFiles(suffix).getFirst());

    assertIndexIsEmpty();
  }

  @Test
  void unreadableFileEmptiesTheIndex() {
    writeAllIds();
    FileSystemDirectory directory = new FileSystemDirectory(path);
    // A directory opens like a file, and then fails each read.
    directory.delete("CURRENT");
    directory.openSubdirectory("CURRENT");

    assertIndexIsEmpty();
  }

  /** Disabled deletions stand in for a long merge, which keeps all newer files until it ends. */
  @Test
  void bulkLoadWaitsAndMergesRunAtFullRateWhileObsoleteFilesRemain() throws Exception {
    try (RocksIdDatabase database = openDatabase()) {
      RocksDB rocks = (RocksDB) readField(database, "database");
      RateLimiter limiter = (RateLimiter) readField(readField(database, "options"), "rateLimiter");
      rocks.disableFileDeletions();
      database.write(createMappings(), COVERAGE);
      database.write(createMappings(), COVERAGE);
      rocks.compactRange();

      long startNanos = System.nanoTime();
      database.awaitCompaction();
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofMillis(900));
      assertThat(limiter.getBytesPerSecond()).isGreaterThan(399 << 20);
      database.write(List.of(), COVERAGE);
      assertThat(limiter.getBytesPerSecond()).isGreaterThan(399 << 20);

      rocks.enableFileDeletions();
      database.write(List.of(), COVERAGE);
      database.awaitCompaction();
      assertThat(limiter.getBytesPerSecond()).isLessThan(5 << 20);
    }
  }

  @Test
  void refusesCallsAfterClosing() {
    RocksIdDatabase database = openDatabase();
    database.close();

    assertThatThrownBy(() -> findPositions(database, keys)).hasMessageContaining("is closed");
  }

  private static Object readField(Object owner, String name) throws Exception {
    return ReflectionSupport.tryToReadFieldValue(owner.getClass().getDeclaredField(name), owner)
        .get();
  }

  private static long[] findPositions(IdDatabase database, List<TransferKey> keys) {
    return keys.stream().mapToLong(database::findPosition).toArray();
  }

  private void assertIndexIsEmpty() {
    try (RocksIdDatabase database = openDatabase()) {
      assertThat(database.readCoverage()).isEmpty();
      assertThat(findPositions(database, keys)).containsOnly(TransferIdIndex.ABSENT);
    }
  }

  private void writeAllIds() {
    try (RocksIdDatabase database = openDatabase()) {
      database.write(createMappings(), COVERAGE);
    }
  }

  private RocksIdDatabase openDatabase() {
    return RocksIdDatabase.open(new FileSystemDirectory(path));
  }

  private List<IdMapping> createMappings() {
    return IntStream.range(0, ID_COUNT)
        .mapToObj(position -> new IdMapping(keys.get(position), position))
        .toList();
  }

  private TransferKey createKey() {
    return new TransferKey(random.nextInt(-2, 3), random.nextLong(), random.nextLong());
  }
}
