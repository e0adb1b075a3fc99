package io.kestrel.storage.index;

import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.EntrySink;
import io.kestrel.protocol.entry.EntryKeys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The IDs of consecutive entries within one run's range, in primitive arrays. An append only copies
 * the keys. Look-ups add them to the hash table, so its cache misses are not the execution stage's.
 * Thread-safe.
 */
final class IdTable implements EntrySink {
  private static final int MIN_ROW_CAPACITY = 16;

  /** How many rows a worker processes before it lets the execution stage take the lock. */
  private static final int MAX_ROWS_PER_LOCK = 512;

  private final long rangeStart;
  private final long start;

  /** Secret, because banks choose their IDs and could otherwise choose collisions. */
  private final long hashSeed;

  private final EntryKeys.Visitor keyVisitor = this::addKey;
  private long end;
  private long[] rows;
  private int rowCount;
  private int hashedRowCount;

  /**
   * Linear probing at a load of at most one half. A slot is 0 if empty. Otherwise its bits below
   * the slot count are the row's index plus 1, and the others are from the key's hash.
   */
  private int[] slots;

  private final long[] keyHashes = new long[MAX_ROWS_PER_LOCK];

  /** Keeps the compiler from removing the reads of {@link #prefetchSlots}. */
  @SuppressWarnings("unused")
  private int prefetchedBits;

  /** Takes the arrays of {@code unused}, which nothing reads any more, if that is not null. */
  IdTable(long rangeStart, long start, long hashSeed, @Nullable IdTable unused) {
    this.rangeStart = rangeStart;
    this.start = start;
    this.hashSeed = hashSeed;
    end = start;
    rows = unused == null ? new long[MIN_ROW_CAPACITY * IdRows.WORD_COUNT] : unused.rows;
    slots = unused == null ? new int[2 * MIN_ROW_CAPACITY] : unused.slots;
  }

  /** Returns a table with the same keys, in the smallest arrays that hold them. */
  synchronized IdTable copyCompact() {
    IdTable copy = new IdTable(rangeStart, start, hashSeed, null);
    int capacity = Math.max(MIN_ROW_CAPACITY, Integer.highestOneBit(Math.max(1, 2 * rowCount - 1)));
    copy.rows = Arrays.copyOf(rows, capacity * IdRows.WORD_COUNT);
    copy.rowCount = rowCount;
    copy.end = end;
    return copy;
  }

  synchronized PositionRange getRange() {
    return new PositionRange(start, end);
  }

  synchronized int getRowCount() {
    return rowCount;
  }

  synchronized int getRowCapacity() {
    return rows.length / IdRows.WORD_COUNT;
  }

  /** Returns the rows of a table that takes no more entries. Callers must not modify them. */
  synchronized long[] getRows() {
    return rows;
  }

  @Override
  public synchronized void append(byte[] buffer, int offset, int length) {
    addEntry(buffer, offset);
  }

  synchronized void appendEntries(byte[] buffer, int[] offsets, int firstIndex, int endIndex) {
    for (int index = firstIndex; index < endIndex; index++) {
      addEntry(buffer, offsets[index]);
    }
  }

  /** Sets the element of {@code positions} for each of the {@link IdRows} that this table has. */
  void findKeys(long[] keys, long[] positions) {
    int requiredRowCount = getRowCount();
    boolean isHashed = requiredRowCount == 0;
    while (!isHashed) {
      isHashed = hashNextRows() >= requiredRowCount;
    }
    for (int first = 0;
        requiredRowCount > 0 && first < positions.length;
        first += MAX_ROWS_PER_LOCK) {
      findHashedKeys(keys, positions, first);
    }
  }

  private void addEntry(byte[] buffer, int offset) {
    var _ = EntryKeys.forEachKey(buffer, offset, keyVisitor);
    end++;
  }

  private void addKey(int bankId, long idHigh, long idLow) {
    int offset = rowCount++ * IdRows.WORD_COUNT;
    if (offset == rows.length) {
      rows = Arrays.copyOf(rows, 2 * rows.length);
    }
    IdRows.putKey(rows, offset, bankId, idHigh, idLow);
    rows[offset + 2] += end - rangeStart;
  }

  private synchronized int hashNextRows() {
    if (slots.length < 2 * getRowCapacity()) {
      slots = new int[2 * getRowCapacity()];
      for (int row = 0; row < hashedRowCount; row += MAX_ROWS_PER_LOCK) {
        insertRows(row, Math.min(hashedRowCount, row + MAX_ROWS_PER_LOCK));
      }
    } else if (hashedRowCount == 0) {
      Arrays.fill(slots, 0);
    }
    int endRow = Math.min(rowCount, hashedRowCount + MAX_ROWS_PER_LOCK);
    insertRows(hashedRowCount, endRow);
    hashedRowCount = endRow;
    return endRow;
  }

  /**
   * Hashes rows into {@link #keyHashes}, and reads their slots so that the cache misses overlap.
   */
  private void prefetchSlots(long[] keys, int firstRow, int endRow) {
    for (int row = firstRow; row < endRow; row++) {
      keyHashes[row - firstRow] = IdRows.computeKeyHash(hashSeed, keys, row * IdRows.WORD_COUNT);
    }
    for (int index = 0; index < endRow - firstRow; index++) {
      prefetchedBits |= slots[(int) keyHashes[index] & (slots.length - 1)];
    }
  }

  private void insertRows(int firstRow, int endRow) {
    int mask = slots.length - 1;
    prefetchSlots(rows, firstRow, endRow);
    for (int row = firstRow; row < endRow; row++) {
      long keyHash = keyHashes[row - firstRow];
      int slot = (int) keyHash & mask;
      while (slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      slots[slot] = ((int) (keyHash >>> Integer.SIZE) & ~mask) | (row + 1);
    }
  }

  private synchronized void findHashedKeys(long[] keys, long[] positions, int firstIndex) {
    int mask = slots.length - 1;
    int endIndex = Math.min(positions.length, firstIndex + MAX_ROWS_PER_LOCK);
    prefetchSlots(keys, firstIndex, endIndex);
    for (int index = firstIndex; index < endIndex; index++) {
      long keyHash = keyHashes[index - firstIndex];
      int tag = (int) (keyHash >>> Integer.SIZE) & ~mask;
      for (int slot = (int) keyHash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
        int offset = ((slots[slot] & mask) - 1) * IdRows.WORD_COUNT;
        if ((slots[slot] & ~mask) == tag
            && IdRows.haveSameKey(rows, offset, keys, index * IdRows.WORD_COUNT)) {
          positions[index] = rangeStart + (int) rows[offset + 2];
          break;
        }
      }
    }
  }
}
