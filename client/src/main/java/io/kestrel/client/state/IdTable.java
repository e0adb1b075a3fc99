package io.kestrel.client.state;

/** An {@link IdMap} in memory: two generations of a hash table with linear probing, 8 MB each. */
final class IdTable implements IdMap {
  private static final int INITIAL_LENGTH = 64;

  // A key and then its value; the value 0 marks a free slot. At most half of the slots are in use.
  private long[] current = new long[INITIAL_LENGTH];
  private long[] previous = new long[INITIAL_LENGTH];
  private int entryCount;

  @Override
  public synchronized void putAll(long[] keys, long value) {
    for (long key : keys) {
      putValue(key, value);
    }
  }

  synchronized void putValue(long key, long value) {
    if (entryCount == GENERATION_ENTRY_COUNT) {
      previous = current;
      current = new long[previous.length];
      entryCount = 0;
    } else if (entryCount == current.length / 4) {
      long[] full = current;
      current = new long[2 * full.length];
      for (int index = 0; index < full.length; index += 2) {
        if (full[index + 1] != 0) {
          System.arraycopy(full, index, current, findIndex(current, full[index]), 2);
        }
      }
    }
    int index = findIndex(current, key);
    entryCount += current[index + 1] == 0 ? 1 : 0;
    current[index] = key;
    current[index + 1] = Math.max(current[index + 1], value);
  }

  @Override
  public synchronized long getValue(long key) {
    return Math.max(current[findIndex(current, key) + 1], previous[findIndex(previous, key) + 1]);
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
