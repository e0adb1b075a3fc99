package io.kestrel.storage.index;

import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.disk.WriteQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps recent IDs in hash tables, and writes each table to the database in key order. A table is
 * dropped only after the database and its filter have it, and a look-up reads the tables first, so
 * it misses no ID.
 */
public final class BufferedIdIndex implements TransferIdIndex, AutoCloseable {
  /** With more tables than this in memory, an insert waits for the disk. */
  private static final int MAX_TABLE_COUNT = 12;

  private static final int MAX_BACKFILL_TABLE_COUNT = 2;

  /** How many keys a worker processes before it lets the replica thread take the lock. */
  private static final int MAX_KEYS_PER_LOCK = 256;

  private static final int FILTER_WORDS_PER_TABLE_ROW = 4;

  private final IdDatabase database;
  private final int tableCapacity;
  private final IdHash hash;
  private final DatabaseFilter filter;
  private final WriteQueue writeQueue;
  private final Executor replicaThread;

  /** Oldest first. Only the last takes inserts; the others are queued for writing. */
  private final List<IdTable> tables = new ArrayList<>();

  /** Written tables for reuse. The collector would copy each new one twice, in pauses. */
  private final List<IdTable> spareTables = new ArrayList<>();

  /** Takes ownership of {@code database}; {@code tableCapacity} is a power of two. */
  public BufferedIdIndex(
      IdDatabase database, int tableCapacity, StorageThreads threads, RandomGenerator random) {
    this.database = database;
    this.tableCapacity = tableCapacity;
    hash = new IdHash(random.nextLong());
    filter =
        new DatabaseFilter(
            database,
            hash,
            FILTER_WORDS_PER_TABLE_ROW * tableCapacity,
            threads.createQueue("id-filter"));
    writeQueue = threads.createQueue("id-index");
    replicaThread = threads.replicaThread();
    tables.add(new IdTable(hash, 0));
  }

  @Override
  public void insertConsecutive(List<TransferKey> keys, long firstPosition) {
    insertKeys(keys, index -> firstPosition + index, MAX_TABLE_COUNT);
  }

  /** Waits for the disk sooner than execution does, so that backfill never delays that. */
  @Override
  public void insertAll(List<TransferKey> keys, long[] positions) {
    database.awaitCompaction();
    insertKeys(keys, index -> positions[index], MAX_BACKFILL_TABLE_COUNT);
  }

  @Override
  public long[] findPositions(List<TransferKey> keys) {
    long[] keyHashes = hash.computeAll(keys);
    long[] positions = new long[keys.size()];
    Arrays.fill(positions, ABSENT);
    for (int start = 0; start < keys.size(); start += MAX_KEYS_PER_LOCK) {
      findInTables(keys, keyHashes, start, positions);
    }
    boolean[] isAbsent = filter.findAbsent(keyHashes);
    for (int index = 0; index < positions.length; index++) {
      if (positions[index] == ABSENT && !isAbsent[index]) {
        positions[index] = database.findPosition(keys.get(index));
      }
    }
    return positions;
  }

  @Override
  public void flush(byte[] coverage, Runnable onDurable) {
    submitTable(coverage);
    writeQueue.submit(() -> replicaThread.execute(onDurable));
  }

  @Override
  public void replaceCoverage(byte[] coverage) {
    submitTable(coverage);
    writeQueue.drain();
  }

  @Override
  public byte[] readCoverage() {
    return database.readCoverage();
  }

  /** Completes the queued writes. Later inserts are outside any coverage, and are dropped. */
  @Override
  public void close() {
    try (database;
        filter) {
      writeQueue.drain();
    }
  }

  /** Waits for the disk whenever more than {@code maxTableCount} tables are in memory. */
  private void insertKeys(List<TransferKey> keys, IntToLongFunction positions, int maxTableCount) {
    long[] keyHashes = hash.computeAll(keys);
    for (int start = 0; start < keys.size(); start += MAX_KEYS_PER_LOCK) {
      if (insertIntoTables(keys, keyHashes, start, positions) > maxTableCount) {
        writeQueue.drain();
      }
    }
  }

  /** Inserts up to {@link #MAX_KEYS_PER_LOCK} keys from {@code start}; returns the table count. */
  private synchronized int insertIntoTables(
      List<TransferKey> keys, long[] keyHashes, int start, IntToLongFunction positions) {
    int end = Math.min(keys.size(), start + MAX_KEYS_PER_LOCK);
    tables.getLast().prefetchSlots(keyHashes, start, end);
    for (int index = start; index < end; index++) {
      IdTable table = tables.getLast();
      table.insert(keys.get(index), keyHashes[index], positions.applyAsLong(index));
      if (table.getSize() == tableCapacity) {
        submitTable(null);
      }
    }
    return tables.size();
  }

  /** Looks up up to {@link #MAX_KEYS_PER_LOCK} keys from {@code start}. */
  private synchronized void findInTables(
      List<TransferKey> keys, long[] keyHashes, int start, long[] positions) {
    int end = Math.min(keys.size(), start + MAX_KEYS_PER_LOCK);
    for (IdTable table : tables.reversed()) {
      table.prefetchSlots(keyHashes, start, end);
      for (int index = start; index < end; index++) {
        if (positions[index] == ABSENT) {
          positions[index] = table.findPosition(keys.get(index), keyHashes[index]);
        }
      }
    }
  }

  /** Queues the write under the lock, so that a coverage follows all earlier tables. */
  private synchronized void submitTable(byte @Nullable [] coverage) {
    IdTable table = tables.getLast();
    tables.add(
        spareTables.isEmpty() ? new IdTable(hash, table.getSize()) : spareTables.removeLast());
    writeQueue.submit(
        () -> {
          database.write(table.listSortedMappings(), coverage);
          filter.addWritten(table.computeKeyHashes());
          removeOldestTable();
        });
  }

  private synchronized void removeOldestTable() {
    IdTable table = tables.removeFirst();
    if (spareTables.size() < MAX_BACKFILL_TABLE_COUNT) {
      table.clear();
      spareTables.add(table);
    }
  }
}
