package io.kestrel.storage.index;

import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.disk.WriteQueue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers "absent" for almost all new IDs without a call into the database, which tests one filter
 * per sorted run and costs about 50 times as much.
 *
 * <p>The filter exists only in memory. It is built by a background scan of the database at each
 * start and when it must grow, unless the database has outgrown the largest filter; that bounds the
 * scan. Without a filter, every look-up reaches the database. Thread-safe.
 */
final class DatabaseFilter implements AutoCloseable {
  /** 32 MiB, which is full at 25 million IDs; with more, a growing share are false positives. */
  private static final int MAX_WORD_COUNT = 1 << 22;

  /** Above this many IDs, half would be false positives, and the filter is dropped. */
  private static final long MAX_ID_COUNT = 100_000_000;

  /** At this load, about 2% of absent keys are false positives. */
  private static final int MAX_KEYS_PER_WORD = 6;

  private static final int GROWTH_FACTOR = 8;
  private static final int MAX_SCAN_STEP_KEY_COUNT = 1 << 14;

  private final IdDatabase database;
  private final IdHash hash;
  private final WriteQueue scanQueue;
  private final int minWordCount;
  private final int scanStepKeyCount;

  /** Holds every ID of the database. */
  private volatile @Nullable IdFilter completeFilter;

  // Guarded by this.

  /** Holds the IDs that the scan has passed, and those written since it began. */
  private @Nullable IdFilter nextFilter;

  /** Whether the largest filter would reject almost all absent keys. */
  private boolean isEffective;

  private boolean isClosed;

  /** Starts the first scan. The smallest filter has {@code minWordCount} words, a power of two. */
  DatabaseFilter(IdDatabase database, IdHash hash, int minWordCount, WriteQueue scanQueue) {
    this.database = database;
    this.hash = hash;
    this.scanQueue = scanQueue;
    this.minWordCount = minWordCount;
    this.scanStepKeyCount = Math.min(minWordCount, MAX_SCAN_STEP_KEY_COUNT);
    startScanIfNeeded();
  }

  /** Returns for each key whether the database certainly lacks it. */
  boolean[] findAbsent(long[] keyHashes) {
    IdFilter filter = completeFilter;
    return filter == null ? new boolean[keyHashes.length] : filter.findAbsent(keyHashes);
  }

  /**
   * Adds keys that the database already has. A scan that begins later finds them there; the caller
   * serves them from memory until this call returns.
   */
  synchronized void addWritten(long[] keyHashes) {
    addKeys(completeFilter, keyHashes);
    addKeys(nextFilter, keyHashes);
    startScanIfNeeded();
  }

  /** Ends any scan. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    scanQueue.drain();
  }

  private synchronized void startScanIfNeeded() {
    long idCount = database.estimateIdCount();
    boolean fitsLargestFilter = idCount <= (long) MAX_WORD_COUNT * MAX_KEYS_PER_WORD;
    if (fitsLargestFilter != isEffective) {
      isEffective = fitsLargestFilter;
      database.setFiltered(fitsLargestFilter);
    }
    if (idCount > MAX_ID_COUNT) {
      completeFilter = null;
      return;
    }
    int wordCount = minWordCount;
    while (wordCount < MAX_WORD_COUNT && idCount > (long) wordCount * MAX_KEYS_PER_WORD) {
      wordCount = Math.min(MAX_WORD_COUNT, wordCount * GROWTH_FACTOR);
    }
    IdFilter current = completeFilter;
    boolean isLargeEnough = current != null && current.getWordCount() >= wordCount;
    if (nextFilter == null && !isLargeEnough && fitsLargestFilter) {
      IdFilter filter = new IdFilter(wordCount);
      nextFilter = filter;
      scanQueue.submit(() -> scanKeys(filter, null));
    }
  }

  private void scanKeys(IdFilter filter, @Nullable TransferKey previousKey) {
    List<TransferKey> keys = database.listKeys(previousKey, scanStepKeyCount);
    synchronized (this) {
      filter.addAll(hash.computeAll(keys));
      if (keys.size() < scanStepKeyCount) {
        completeFilter = filter;
        nextFilter = null;
      } else if (!isClosed) {
        scanQueue.submit(() -> scanKeys(filter, keys.getLast()));
      }
    }
  }

  private static void addKeys(@Nullable IdFilter filter, long[] keyHashes) {
    if (filter != null) {
      filter.addAll(keyHashes);
    }
  }
}
