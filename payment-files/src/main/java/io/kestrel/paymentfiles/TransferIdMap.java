package io.kestrel.paymentfiles;

import java.util.UUID;

/** A hash table from IDs to positive numbers, at 20 bytes a slot where a HashMap takes about 90. */
final class TransferIdMap {
  static final int ABSENT = 0;

  /** Keeps IDs that share most of their bits, such as counters, from sharing slots. */
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private int[] values = new int[1 << 3];
  private long[] keys = new long[2 * values.length];
  private int size;

  int getValue(UUID id) {
    return values[findSlot(id.getMostSignificantBits(), id.getLeastSignificantBits())];
  }

  /** Stores {@code value}, and returns the previous one or {@link #ABSENT}. */
  int putValue(UUID id, int value) {
    if (size >= values.length / 4 * 3) {
      doubleCapacity();
    }
    int previousValue =
        storeEntry(id.getMostSignificantBits(), id.getLeastSignificantBits(), value);
    size += previousValue == ABSENT ? 1 : 0;
    return previousValue;
  }

  /** Adds 1 to the value of {@code id}, and returns the sum. */
  int incrementValue(UUID id) {
    return putValue(id, getValue(id) + 1) + 1;
  }

  private int storeEntry(long highBits, long lowBits, int value) {
    int slot = findSlot(highBits, lowBits);
    int previousValue = values[slot];
    keys[2 * slot] = highBits;
    keys[2 * slot + 1] = lowBits;
    values[slot] = value;
    return previousValue;
  }

  private int findSlot(long highBits, long lowBits) {
    int mask = values.length - 1;
    long hash = (Long.rotateLeft(highBits * MULTIPLIER, 32) + lowBits) * MULTIPLIER;
    int slot = (int) (hash >>> Long.numberOfLeadingZeros(mask));
    while (values[slot] != ABSENT
        && (keys[2 * slot] != highBits || keys[2 * slot + 1] != lowBits)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void doubleCapacity() {
    long[] oldKeys = keys;
    int[] oldValues = values;
    values = new int[2 * oldValues.length];
    keys = new long[2 * values.length];
    for (int slot = 0; slot < oldValues.length; slot++) {
      if (oldValues[slot] != ABSENT) {
        storeEntry(oldKeys[2 * slot], oldKeys[2 * slot + 1], oldValues[slot]);
      }
    }
  }
}
