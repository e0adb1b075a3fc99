package io.kestrel.client.state;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** One generation of an {@link IdMap}: a hash table with linear probing. Not thread-safe. */
final class IdTable {
  private static final int DEFAULT_CAPACITY = 16;

  // A key and then its value; the value 0 marks a free slot. At most half of the slots are in use.
  private long[] slots;
  private int entryCount;

  IdTable() {
    this(DEFAULT_CAPACITY);
  }

  /** {@code initialCapacity} is a power of 2. */
  IdTable(int initialCapacity) {
    slots = new long[4 * initialCapacity];
  }

  /** Ignores the value 0, which a padded record of a log may have. */
  void putValue(long key, long value) {
    if (value <= 0) {
      return;
    }
    if (entryCount == slots.length / 4) {
      long[] full = slots;
      slots = new long[2 * full.length];
      for (int index = 0; index < full.length; index += 2) {
        if (full[index + 1] != 0) {
          System.arraycopy(full, index, slots, findIndex(slots, full[index]), 2);
        }
      }
    }
    int index = findIndex(slots, key);
    entryCount += slots[index + 1] == 0 ? 1 : 0;
    slots[index] = key;
    slots[index + 1] = Math.max(slots[index + 1], value);
  }

  long getValue(long key) {
    return slots[findIndex(slots, key) + 1];
  }

  int getEntryCount() {
    return entryCount;
  }

  IdRun toRun() {
    return IdRun.createWithoutChecksums(ByteBuffer.wrap(encodeRecords()));
  }

  byte[] encodeRecords() {
    ByteBuffer records = ByteBuffer.allocate(entryCount * IdRun.RECORD_BYTES);
    for (long key : listSortedKeys()) {
      records.putLong(key).putLong(getValue(key));
    }
    return records.array();
  }

  private long[] listSortedKeys() {
    long[] keys = new long[entryCount];
    int keyCount = 0;
    for (int index = 0; index < slots.length; index += 2) {
      if (slots[index + 1] != 0) {
        keys[keyCount++] = slots[index];
      }
    }
    Arrays.sort(keys);
    return keys;
  }

  /** Returns the index of {@code key}, or that of the free slot where it belongs. */
  private static int findIndex(long[] table, long key) {
    int mask = table.length - 2;
    int index = (int) key & mask;
    while (table[index + 1] != 0 && table[index] != key) {
      index = (index + 2) & mask;
    }
    return index;
  }
}
