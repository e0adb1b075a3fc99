package io.kestrel.storage.index;

import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.disk.FileSystemDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;

/**
 * The ID index in RocksDB. A damaged index must never report a recorded ID as absent: damage found
 * while running stops the replica, and the next start begins an empty index with no coverage, which
 * is then rebuilt from the entries.
 */
public final class RocksIdDatabase implements IdDatabase {
  private static final String DAMAGE_MARKER = "DAMAGED";

  /** RocksDB tells a missing or unreadable file from a failed write only by its message. */
  private static final List<String> DAMAGE_MESSAGES =
      List.of("No such file or directory", "While pread", "While reading file");

  /** A look-up tests the filter of each file in level 0, and of one file in each other level. */
  private static final int MAX_UNMERGED_FILE_COUNT = 12;

  // The numbers of sorted runs at which a merge starts. The first is RocksDB's default.
  private static final int UNFILTERED_RUN_COUNT = 4;
  private static final int FILTERED_RUN_COUNT = 10;

  /** With the output of a merge of all files, the index then takes 2.5 times its size. */
  private static final int LIVE_TO_OBSOLETE_RATIO = 2;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_POLL_COUNT = 100;

  private interface Operation<T> {
    T execute() throws RocksDBException;
  }

  private final FileSystemDirectory directory;
  private final RowWriter rowWriter;
  private final RocksOptions options;
  private final RocksDB database;

  /** Held exclusively to close: a native call on a closed database would crash the JVM. */
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

  private volatile int mergedRunCount = UNFILTERED_RUN_COUNT;

  RocksIdDatabase(FileSystemDirectory directory, RowWriter rowWriter) {
    RocksDB.loadLibrary();
    this.directory = directory;
    this.rowWriter = rowWriter;
    this.options = new RocksOptions();
    try {
      database = openOrReplaceDatabase();
    } catch (RocksDBException exception) {
      options.close();
      throw reportFailure(exception);
    }
  }

  public static RocksIdDatabase open(FileSystemDirectory directory) {
    return new RocksIdDatabase(directory, new SortedFileWriter());
  }

  @Override
  public void write(List<IdMapping> mappings, byte @Nullable [] coverage) {
    callDatabase(
        () -> {
          rowWriter.writeRows(database, options.getOptions(), mappings, coverage);
          paceCompaction();
          return mappings;
        });
  }

  /** Avoids {@code multiGetAsList}, which returns null for a damaged block as for an absent key. */
  @Override
  public long findPosition(TransferKey key) {
    return callDatabase(
        () -> {
          byte[] value = database.get(IdRows.encodeKey(key));
          return value == null ? TransferIdIndex.ABSENT : IdRows.decodePosition(value);
        });
  }

  @Override
  public List<TransferKey> listKeys(@Nullable TransferKey previousKey, int maxCount) {
    byte[] previousRow = previousKey == null ? IdRows.COVERAGE_KEY : IdRows.encodeKey(previousKey);
    return callDatabase(
        () -> {
          List<TransferKey> keys = new ArrayList<>(maxCount);
          byte[] keyBytes = new byte[IdRows.KEY_BYTES];
          try (ReadOptions readOptions = new ReadOptions();
              RocksIterator rows = database.newIterator(readOptions.setFillCache(false))) {
            // A zero byte appended to a key gives the lowest key above it.
            rows.seek(Arrays.copyOf(previousRow, previousRow.length + 1));
            for (; keys.size() < maxCount && rows.isValid(); rows.next()) {
              rows.key(keyBytes);
              keys.add(IdRows.decodeKey(keyBytes));
            }
            // A damaged block also ends the iteration, and only this call reports it.
            rows.status();
          }
          return keys;
        });
  }

  /** RocksDB's own write stalls do not apply to ingested files. */
  @Override
  public void awaitCompaction() {
    for (int poll = 0;
        poll < MAX_POLL_COUNT
            && (countUnmergedFiles() > MAX_UNMERGED_FILE_COUNT || exceedsObsoleteLimit());
        poll++) {
      paceCompaction();
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  @Override
  public void setFiltered(boolean isFiltered) {
    mergedRunCount = isFiltered ? FILTERED_RUN_COUNT : UNFILTERED_RUN_COUNT;
    var runCount =
        MutableColumnFamilyOptions.builder()
            .setLevel0FileNumCompactionTrigger(mergedRunCount)
            .build();
    callDatabase(
        () -> {
          database.setOptions(runCount);
          return runCount;
        });
  }

  /** Waits until no compaction has been running at two consecutive polls. */
  public void awaitIdle() {
    options.paceCompaction(Long.MAX_VALUE);
    for (int idleCount = 0; idleCount < 2; ) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      long runningCount =
          callDatabase(() -> database.getLongProperty("rocksdb.num-running-compactions"));
      idleCount = runningCount == 0 ? idleCount + 1 : 0;
    }
  }

  private void paceCompaction() {
    callDatabase(
        () -> {
          options.paceCompaction(
              exceedsObsoleteLimit() ? Long.MAX_VALUE : countUnmergedFiles() - mergedRunCount);
          return options;
        });
  }

  /**
   * RocksDB deletes no file that is newer than a running merge. The inputs of small merges
   * therefore accumulate until a long one ends.
   */
  private boolean exceedsObsoleteLimit() {
    return callDatabase(
        () ->
            database.getLongProperty("rocksdb.obsolete-sst-files-size")
                > database.getLongProperty("rocksdb.live-sst-files-size") / LIVE_TO_OBSOLETE_RATIO);
  }

  private long countUnmergedFiles() {
    return Long.parseLong(callDatabase(() -> database.getProperty("rocksdb.num-files-at-level0")));
  }

  @Override
  public long estimateIdCount() {
    return callDatabase(() -> database.getLongProperty("rocksdb.estimate-num-keys"));
  }

  @Override
  public byte[] readCoverage() {
    return callDatabase(() -> readCoverage(database));
  }

  @Override
  public void close() {
    closeLock.writeLock().lock();
    try (options) {
      database.close();
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  private RocksDB openOrReplaceDatabase() throws RocksDBException {
    // RocksDB would treat a directory without CURRENT as new, and then fail on its other files.
    if (directory.listFiles(DAMAGE_MARKER).isEmpty() && !directory.listFiles("CURRENT").isEmpty()) {
      try {
        return openDatabase();
      } catch (RocksDBException exception) {
        if (!isDamage(exception)) {
          throw exception;
        }
      }
    }
    directory.delete("CURRENT");
    directory.sync();
    directory.listFiles("").forEach(directory::delete);
    return openDatabase();
  }

  private RocksDB openDatabase() throws RocksDBException {
    RocksDB opened = RocksDB.open(options.getOptions(), directory.path().toString());
    try {
      readCoverage(opened);
      return opened;
    } catch (RocksDBException | RuntimeException exception) {
      opened.close();
      throw exception;
    }
  }

  private <T> T callDatabase(Operation<T> operation) {
    closeLock.readLock().lock();
    try {
      if (!database.isOwningHandle()) {
        throw new IllegalStateException("the ID index in " + directory.path() + " is closed");
      }
      return operation.execute();
    } catch (RocksDBException exception) {
      throw reportFailure(exception);
    } finally {
      closeLock.readLock().unlock();
    }
  }

  private UncheckedIOException reportFailure(RocksDBException exception) {
    String action = "check the disk's free space, permissions and health";
    if (isDamage(exception)) {
      directory.openForWriting(DAMAGE_MARKER).close();
      action = "restart the replica, which rebuilds the index from its entries";
    }
    return new UncheckedIOException(
        "the ID index in %s failed: %s; %s"
            .formatted(directory.path(), exception.getMessage(), action),
        new IOException(exception));
  }

  private static byte[] readCoverage(RocksDB database) throws RocksDBException {
    byte[] value = database.get(IdRows.COVERAGE_KEY);
    return value == null ? new byte[0] : IdRows.decodeCoverage(value);
  }

  private static boolean isDamage(RocksDBException exception) {
    Status status = exception.getStatus();
    return status != null
        && (status.getCode() == Status.Code.Corruption
            || DAMAGE_MESSAGES.stream().anyMatch(String.valueOf(status.getState())::contains));
  }
}
