package io.kestrel.core.deduplication;

import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A multimap from transfer IDs to their occurrences in lists, such as requests or batches. A row is
 * one long and the keys stay in the lists, so the table fits the processor's cache and gives the
 * collector nothing to trace (journal/capacity.md). It uses linear probing.
 *
 * <p>A slot number is valid until the next change of the table.
 */
public final class TransferKeyTable<T extends TransferKeyTable.KeyList> {
  public static final int NO_SLOT = -1;

  // A row is a part of the key's hash, the list's number and the key's index. No list has number 0.
  private static final int INDEX_BITS = 18;
  private static final int LIST_BITS = 22;
  private static final int HASH_SHIFT = LIST_BITS + INDEX_BITS;
  private static final long EMPTY_ROW = 0;
  private static final int MIN_SLOT_COUNT = 1024;
  private static final int MAX_SLOTS_PER_ROW = 16;

  /** Keys that do not change while they are in the table. A list belongs to one table. */
  public abstract static class KeyList {
    private int listNumber;
    private int rowCount;

    protected abstract TransferKey getKey(int index);

    /** Returns {@link TransferKey#computeHash} of a key. An override saves creating it. */
    protected long computeKeyHash(long seed, int index) {
      TransferKey key = getKey(index);
      return TransferKey.computeHash(seed, key.bankId(), key.idHigh(), key.idLow());
    }

    /** Returns how many of this list's keys are in the table. */
    public final int getRowCount() {
      return rowCount;
    }
  }

  private final long hashSeed;
  private final List<@Nullable T> listsByNumber = new ArrayList<>();
  private final Deque<Integer> freeListNumbers = new ArrayDeque<>();
  private long[] rows = new long[MIN_SLOT_COUNT];
  private long sparseRemovalCount;
  private int rowCount;

  /** Keeps the compiler from removing the reads of {@link #prefetchHashes}. */
  @SuppressWarnings("unused")
  private long prefetchedBits;

  /** {@code hashSeed} must be secret, because banks choose their IDs. */
  public TransferKeyTable(long hashSeed) {
    this.hashSeed = hashSeed;
    listsByNumber.add(null);
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Reads the first slot of {@code count} keys, so that their look-ups' cache misses overlap. */
  public void prefetchSlots(KeyList keys, int count) {
    var _ = prefetchHashes(keys, count);
  }

  /** Adds the key at {@code index} of {@code list}, also if the table has an equal one. */
  public void addKey(T list, int index) {
    addRow(list, index, getHash(list.computeKeyHash(hashSeed, index)));
  }

  /** Adds the key at {@code index} of {@code list} if it is new, and returns whether it was. */
  public boolean addIfAbsent(T list, int index) {
    KeyList keys = list;
    int hash = getHash(keys.computeKeyHash(hashSeed, index));
    boolean isAbsent = !containsHash(hash) || findSlot(keys.getKey(index)) == NO_SLOT;
    if (isAbsent) {
      addRow(list, index, hash);
    }
    return isAbsent;
  }

  /** Returns false for most keys that the table lacks, and for no other. */
  public boolean mayContain(int bankId, long idHigh, long idLow) {
    return containsHash(getHash(TransferKey.computeHash(hashSeed, bankId, idHigh, idLow)));
  }

  /** Adds the first {@code count} keys of {@code list}. */
  public void addKeys(T list, int count) {
    int[] hashes = prefetchHashes(list, count);
    for (int index = 0; index < count; index++) {
      addRow(list, index, hashes[index]);
    }
  }

  /** Removes the keys that {@link #addKeys} added, all of which must still be present. */
  public void removeKeys(T list) {
    int[] hashes = prefetchHashes(list, list.getRowCount());
    for (int index = 0; index < hashes.length; index++) {
      long row = createRow(list, index, hashes[index]);
      int slot = hashes[index] & (rows.length - 1);
      while (rows[slot] != row) {
        InvariantViolation.check(rows[slot] != EMPTY_ROW, "a key of the list is not in the table");
        slot = getSlotAfter(slot);
      }
      removeSlot(slot);
    }
  }

  /** Returns the slot of an occurrence of {@code key}, or {@link #NO_SLOT}. */
  public int findSlot(TransferKey key) {
    int hash = computeHash(key);
    return probeSlots(key, hash, hash & (rows.length - 1));
  }

  /** Returns the slot of the next occurrence of the key at {@code slot}, or {@link #NO_SLOT}. */
  public int findNextSlot(TransferKey key, int slot) {
    return probeSlots(key, getHash(rows[slot]), getSlotAfter(slot));
  }

  public T getList(int slot) {
    int listNumber = (int) (rows[slot] >>> INDEX_BITS) & ((1 << LIST_BITS) - 1);
    return Objects.requireNonNull(listsByNumber.get(listNumber));
  }

  public int getIndex(int slot) {
    return (int) rows[slot] & ((1 << INDEX_BITS) - 1);
  }

  /** Removes one occurrence of {@code key} in {@code list}, and returns whether there was one. */
  public boolean removeKey(T list, TransferKey key) {
    for (int slot = findSlot(key); slot != NO_SLOT; slot = findNextSlot(key, slot)) {
      if (getList(slot).equals(list)) {
        removeSlot(slot);
        return true;
      }
    }
    return false;
  }

  public void removeSlot(int slot) {
    KeyList keys = getList(slot);
    if (--keys.rowCount == 0) {
      listsByNumber.set(keys.listNumber, null);
      freeListNumbers.push(keys.listNumber);
    }
    // Later rows of the run move into the gap, unless that would put them before their first slot.
    int mask = rows.length - 1;
    int gap = slot;
    for (int next = getSlotAfter(gap); rows[next] != EMPTY_ROW; next = getSlotAfter(next)) {
      if (((next - getHash(rows[next])) & mask) >= ((next - gap) & mask)) {
        rows[gap] = rows[next];
        gap = next;
      }
    }
    rows[gap] = EMPTY_ROW;
    // A table that each cut empties and the next requests fill again keeps its size.
    sparseRemovalCount = --rowCount < rows.length / MAX_SLOTS_PER_ROW ? sparseRemovalCount + 1 : 0;
    if (sparseRemovalCount > rows.length / 2 && rows.length > MIN_SLOT_COUNT) {
      sparseRemovalCount = 0;
      resizeTable(rows.length / 2);
    }
  }

  private int[] prefetchHashes(KeyList keys, int count) {
    int[] hashes = new int[count];
    for (int index = 0; index < count; index++) {
      hashes[index] = getHash(keys.computeKeyHash(hashSeed, index));
    }
    long bits = 0;
    for (int hash : hashes) {
      bits |= rows[hash & (rows.length - 1)];
    }
    prefetchedBits = bits;
    return hashes;
  }

  private void addRow(T list, int index, int hash) {
    KeyList keys = list;
    if (keys.rowCount++ == 0) {
      keys.listNumber = assignListNumber(list);
    }
    if (index >>> INDEX_BITS != 0) {
      throw new InvariantViolation("index=" + index + ", expected below 2^" + INDEX_BITS);
    }
    insertRow(createRow(list, index, hash));
    if (++rowCount > rows.length / 2) {
      resizeTable(rows.length * 2);
    }
  }

  private static long createRow(KeyList list, int index, long hash) {
    return hash << HASH_SHIFT | (long) list.listNumber << INDEX_BITS | index;
  }

  private int assignListNumber(T list) {
    if (freeListNumbers.isEmpty()) {
      InvariantViolation.check(
          listsByNumber.size() >>> LIST_BITS == 0, "the table has 2^%s lists", LIST_BITS);
      listsByNumber.add(list);
      return listsByNumber.size() - 1;
    }
    int listNumber = freeListNumbers.pop();
    listsByNumber.set(listNumber, list);
    return listNumber;
  }

  private int probeSlots(TransferKey key, int hash, int firstSlot) {
    for (int slot = firstSlot; rows[slot] != EMPTY_ROW; slot = getSlotAfter(slot)) {
      if (getHash(rows[slot]) == hash && getList(slot).getKey(getIndex(slot)).equals(key)) {
        return slot;
      }
    }
    return NO_SLOT;
  }

  private boolean containsHash(int hash) {
    for (int slot = hash & (rows.length - 1); rows[slot] != EMPTY_ROW; slot = getSlotAfter(slot)) {
      if (getHash(rows[slot]) == hash) {
        return true;
      }
    }
    return false;
  }

  private void insertRow(long row) {
    int slot = getHash(row) & (rows.length - 1);
    while (rows[slot] != EMPTY_ROW) {
      slot = getSlotAfter(slot);
    }
    rows[slot] = row;
  }

  private void resizeTable(int slotCount) {
    long[] oldRows = rows;
    rows = new long[slotCount];
    for (long row : oldRows) {
      if (row != EMPTY_ROW) {
        insertRow(row);
      }
    }
  }

  private int computeHash(TransferKey key) {
    return getHash(TransferKey.computeHash(hashSeed, key.bankId(), key.idHigh(), key.idLow()));
  }

  private static int getHash(long row) {
    return (int) (row >>> HASH_SHIFT);
  }

  private int getSlotAfter(int slot) {
    return (slot + 1) & (rows.length - 1);
  }
}
