package io.kestrel.client.internal.submission;

import io.kestrel.protocol.transfer.TransferKey;
import java.security.SecureRandom;
import java.util.UUID;

/**
 * The number of open submissions of each key. A map would add two objects per transfer in flight,
 * which every young collection copies. Thread-safe.
 */
final class OpenIdCounts {
  private static final int MIN_SLOT_COUNT = 16;

  /** The bank ID in the upper half and the count in the lower, then both halves of the ID. */
  private static final int SLOT_WORD_COUNT = 3;

  /** Secret, since a bank's customers may choose its IDs. No result depends on it. */
  private static final long HASH_SEED = new SecureRandom().nextLong();

  /** Linear probing at a load of at most one half. The first word of a free slot is 0. */
  private long[] slots = new long[MIN_SLOT_COUNT * SLOT_WORD_COUNT];

  private int slotCount = MIN_SLOT_COUNT;
  private int keyCount;

  synchronized int getCount(int bankId, UUID id) {
    return (int) slots[findOffset(bankId, id)];
  }

  synchronized void incrementCount(int bankId, UUID id) {
    if (2 * keyCount == slotCount) {
      doubleSlots();
    }
    int offset = findOffset(bankId, id);
    if (slots[offset] == 0) {
      keyCount++;
      slots[offset] = (long) bankId << Integer.SIZE;
      slots[offset + 1] = id.getMostSignificantBits();
      slots[offset + 2] = id.getLeastSignificantBits();
    }
    slots[offset]++;
  }

  /** Does nothing if the count is 0. */
  synchronized void decrementCount(int bankId, UUID id) {
    int offset = findOffset(bankId, id);
    if (slots[offset] != 0 && (int) --slots[offset] == 0) {
      keyCount--;
      freeSlot(offset);
    }
  }

  /** Moves each later key of the probe sequence back, unless its search starts after the gap. */
  private void freeSlot(int freedOffset) {
    int gapOffset = freedOffset;
    for (int offset = getNextOffset(gapOffset);
        slots[offset] != 0;
        offset = getNextOffset(offset)) {
      int startOffset =
          computeStartOffset(slots[offset] >> Integer.SIZE, slots[offset + 1], slots[offset + 2]);
      if (Math.floorMod(offset - startOffset, slots.length)
          >= Math.floorMod(offset - gapOffset, slots.length)) {
        System.arraycopy(slots, offset, slots, gapOffset, SLOT_WORD_COUNT);
        gapOffset = offset;
      }
    }
    slots[gapOffset] = 0;
  }

  private void doubleSlots() {
    long[] previous = slots;
    slotCount *= 2;
    slots = new long[slotCount * SLOT_WORD_COUNT];
    for (int offset = 0; offset < previous.length; offset += SLOT_WORD_COUNT) {
      if (previous[offset] != 0) {
        int target =
            findOffset(
                previous[offset] >> Integer.SIZE, previous[offset + 1], previous[offset + 2]);
        System.arraycopy(previous, offset, slots, target, SLOT_WORD_COUNT);
      }
    }
  }

  private int findOffset(int bankId, UUID id) {
    return findOffset(bankId, id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  /** Returns the offset of the key's slot, or of the free slot where it belongs. */
  private int findOffset(long bankId, long idHigh, long idLow) {
    int offset = computeStartOffset(bankId, idHigh, idLow);
    while (slots[offset] != 0
        && (slots[offset + 2] != idLow
            || slots[offset + 1] != idHigh
            || slots[offset] >> Integer.SIZE != bankId)) {
      offset = getNextOffset(offset);
    }
    return offset;
  }

  private int computeStartOffset(long bankId, long idHigh, long idLow) {
    return ((int) TransferKey.computeHash(HASH_SEED, bankId, idHigh, idLow) & (slotCount - 1))
        * SLOT_WORD_COUNT;
  }

  private int getNextOffset(int offset) {
    return offset + SLOT_WORD_COUNT == slots.length ? 0 : offset + SLOT_WORD_COUNT;
  }
}
