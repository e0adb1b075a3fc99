package io.kestrel.storage.index;

import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;

/**
 * A hash table from transfer ID to position in two primitive arrays, so that the garbage collector
 * has no object per ID to copy. It uses linear probing at a load of at most one half. Not
 * thread-safe.
 */
final class IdTable {
  private static final int INITIAL_CAPACITY = 64;

  private static final int PREFIX_BANK_BITS = 20;

  // The fields of a row.
  private static final int BANK_ID = 0;
  private static final int ID_HIGH = 1;
  private static final int ID_LOW = 2;
  private static final int POSITION = 3;
  private static final int ROW_LENGTH = 4;

  private final IdHash hash;

  private long[] rows;

  /**
   * Each slot is 0 if empty. Otherwise its bits below the slot count are the row's number plus 1,
   * and the others are from the key's hash, so that a probe rarely reads another key's row.
   */
  private int[] slots;

  private int rowCount;

  /** Keeps the compiler from removing the reads of {@link #prefetchSlots}. */
  @SuppressWarnings("unused")
  private int prefetchedBits;

  /** Creates a table that takes {@code expectedSize} mappings without pausing to grow. */
  IdTable(IdHash hash, int expectedSize) {
    this.hash = hash;
    int capacity = Integer.highestOneBit(2 * Math.max(expectedSize, INITIAL_CAPACITY) - 1);
    rows = new long[capacity * ROW_LENGTH];
    slots = new int[2 * capacity];
  }

  int getSize() {
    return rowCount;
  }

  /** Removes all mappings and keeps the capacity. */
  void clear() {
    Arrays.fill(slots, 0);
    rowCount = 0;
  }

  /** Reads the first slot of many keys, so that the cache misses of their look-ups overlap. */
  void prefetchSlots(long[] keyHashes, int start, int end) {
    int bits = 0;
    for (int index = start; index < end; index++) {
      bits |= slots[(int) keyHashes[index] & (slots.length - 1)];
    }
    prefetchedBits = bits;
  }

  /** Adds a mapping, unless the key is present. */
  void insert(TransferKey key, long keyHash, long position) {
    if (rowCount * ROW_LENGTH == rows.length) {
      doubleCapacity();
    }
    int slot = findSlot(key, keyHash);
    if (slots[slot] == 0) {
      int row = rowCount++ * ROW_LENGTH;
      rows[row + BANK_ID] = key.bankId();
      rows[row + ID_HIGH] = key.idHigh();
      rows[row + ID_LOW] = key.idLow();
      rows[row + POSITION] = position;
      slots[slot] = getTag(keyHash) | rowCount;
    }
  }

  long findPosition(TransferKey key, long keyHash) {
    int slot = findSlot(key, keyHash);
    return slots[slot] == 0 ? TransferIdIndex.ABSENT : rows[getRow(slot) + POSITION];
  }

  long[] computeKeyHashes() {
    long[] keyHashes = new long[rowCount];
    for (int index = 0; index < rowCount; index++) {
      int row = index * ROW_LENGTH;
      keyHashes[index] = hash.compute(rows[row + BANK_ID], rows[row + ID_HIGH], rows[row + ID_LOW]);
    }
    return keyHashes;
  }

  /** Returns a copy in key order, which creates each mapping on access. */
  List<IdMapping> listSortedMappings() {
    int[] sortedRows = sortRowsByKey();
    // The cache misses overlap in this short loop, which they would not in the reader's.
    long[] copy = new long[sortedRows.length * ROW_LENGTH];
    for (int index = 0; index < sortedRows.length; index++) {
      System.arraycopy(rows, sortedRows[index], copy, index * ROW_LENGTH, ROW_LENGTH);
    }
    return new AbstractList<>() {
      @Override
      public IdMapping get(int index) {
        int row = index * ROW_LENGTH;
        TransferKey key =
            new TransferKey((int) copy[row + BANK_ID], copy[row + ID_HIGH], copy[row + ID_LOW]);
        return new IdMapping(key, copy[row + POSITION]);
      }

      @Override
      public int size() {
        return copy.length / ROW_LENGTH;
      }
    };
  }

  /**
   * Sorts primitive key prefixes, which touches no row, and compares whole keys only where the
   * prefixes are equal.
   */
  private int[] sortRowsByKey() {
    long indexMask = (1L << (Integer.SIZE - Integer.numberOfLeadingZeros(rowCount))) - 1;
    long[] prefixes = new long[rowCount];
    Arrays.setAll(prefixes, index -> (computeKeyPrefix(index * ROW_LENGTH) & ~indexMask) | index);
    Arrays.sort(prefixes);
    int[] sortedRows = new int[rowCount];
    Arrays.setAll(sortedRows, index -> (int) (prefixes[index] & indexMask) * ROW_LENGTH);
    int[] scratch = sortedRows.clone();
    int start = 0;
    for (int end = 1; end <= rowCount; end++) {
      if (end == rowCount || ((prefixes[start] ^ prefixes[end]) & ~indexMask) != 0) {
        sortRows(scratch, sortedRows, start, end);
        start = end;
      }
    }
    return sortedRows;
  }

  /** Returns a value that never decreases with the key. */
  private long computeKeyPrefix(int row) {
    long bankId = rows[row + BANK_ID];
    if (bankId >>> PREFIX_BANK_BITS != 0) {
      return bankId < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    return (bankId << (Long.SIZE - 1 - PREFIX_BANK_BITS))
        | (rows[row + ID_HIGH] >>> (PREFIX_BANK_BITS + 1));
  }

  /**
   * Merge-sorts a range into {@code target}; both arrays start with the same content. The JDK sorts
   * with a comparator only objects, and a garbage collection during that sort would copy them all.
   */
  private void sortRows(int[] scratch, int[] target, int start, int end) {
    if (end - start < 2) {
      return;
    }
    int middle = (start + end) >>> 1;
    sortRows(/* scratch= */ target, /* target= */ scratch, start, middle);
    sortRows(/* scratch= */ target, /* target= */ scratch, middle, end);
    int left = start;
    int right = middle;
    for (int index = start; index < end; index++) {
      boolean isLeftNext =
          right == end || (left < middle && isKeyBefore(scratch[left], scratch[right]));
      target[index] = isLeftNext ? scratch[left++] : scratch[right++];
    }
  }

  /** The order of {@link TransferKey}, without creating two for each comparison. */
  private boolean isKeyBefore(int row, int otherRow) {
    if (rows[row + BANK_ID] != rows[otherRow + BANK_ID]) {
      return rows[row + BANK_ID] < rows[otherRow + BANK_ID];
    }
    int field = rows[row + ID_HIGH] != rows[otherRow + ID_HIGH] ? ID_HIGH : ID_LOW;
    return Long.compareUnsigned(rows[row + field], rows[otherRow + field]) < 0;
  }

  /** Returns the slot that holds the key, or the empty slot where it belongs. */
  private int findSlot(TransferKey key, long keyHash) {
    int mask = slots.length - 1;
    int tag = getTag(keyHash);
    int slot = (int) keyHash & mask;
    while (slots[slot] != 0 && ((slots[slot] & ~mask) != tag || !hasKey(getRow(slot), key))) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private boolean hasKey(int row, TransferKey key) {
    return rows[row + ID_LOW] == key.idLow()
        && rows[row + ID_HIGH] == key.idHigh()
        && rows[row + BANK_ID] == key.bankId();
  }

  private int getTag(long keyHash) {
    return (int) (keyHash >>> Integer.SIZE) & -slots.length;
  }

  private int getRow(int slot) {
    return ((slots[slot] & (slots.length - 1)) - 1) * ROW_LENGTH;
  }

  private void doubleCapacity() {
    rows = Arrays.copyOf(rows, 2 * rows.length);
    slots = new int[2 * slots.length];
    int mask = slots.length - 1;
    long[] keyHashes = computeKeyHashes();
    for (int index = 0; index < rowCount; index++) {
      int slot = (int) keyHashes[index] & mask;
      while (slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      slots[slot] = getTag(keyHashes[index]) | (index + 1);
    }
  }
}
