package io.kestrel.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * A table of {@code long} columns whose column 0 is a unique key. Rows live in copy-on-write pages,
 * so {@link #capture} copies one reference per page, and a page is copied at its first write before
 * that image is released. Operators or execution choose the keys, so banks cannot cause collisions.
 *
 * <p>When the last image is released, the copies' content returns to the original pages. The copies
 * then die young, and a snapshot leaves no garbage in the old generation (journal/flat-memory.md).
 */
public final class RowTable {
  public static final int NO_ROW = -1;
  static final int KEY = 0;

  /** A copied page outlives young collections, so each byte of it lengthens a pause. */
  static final int PAGE_SHIFT = 4;

  static final int ROWS_PER_PAGE = 1 << PAGE_SHIFT;

  private static final long[] RELEASED_PAGE = new long[0];
  private static final long FIBONACCI_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final int columnCount;
  private long[][] pages = new long[1][];

  /** Each page's {@link #generation} at its creation, or 0 if it came from another image. */
  private int[] pageGenerations = new int[1];

  /** Counts the captures from 1. An image refers to no page of a later generation than its own. */
  private int generation = 1;

  /** The generations of the images that are not released. */
  private final NavigableSet<Integer> imageGenerations = new TreeSet<>();

  /** A page of a later generation than this may be written in place. */
  private int sharedGeneration;

  /** A page of this generation or an earlier one may be in use outside the table and its images. */
  private int exportedGeneration;

  /** The pages that copies have replaced since the last capture, and that only images use. */
  private final List<ReplacedPage> replacedPages = new ArrayList<>();

  private int rowCount;

  /** A linear-probing index of row + 1, at most half full; 0 marks an empty slot. */
  private int[] slots = new int[2];

  /** Keeps the compiler from removing the reads ahead in {@link #findRows}. */
  @SuppressWarnings("unused")
  private long prefetchedBits;

  public RowTable(int columnCount) {
    this.columnCount = columnCount;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the row with {@code key}, or {@link #NO_ROW}. */
  public int findRow(long key) {
    return slots[findSlot(key)] - 1;
  }

  /**
   * Sets {@code rows[i]} to {@code findRow(keys[i])} for each {@code i} below {@code count}. A
   * look-up is two dependent cache misses. Here each pass takes one of them for every key, so the
   * processor overlaps them.
   */
  public void findRows(long[] keys, int count, int[] rows) {
    for (int index = 0; index < count; index++) {
      rows[index] = slots[computeFirstSlot(keys[index])] - 1;
    }
    // A row may span two cache lines, and the caller reads both. A write reads the generation.
    long bits = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      if (row != NO_ROW) {
        bits |= getValue(row, columnCount - 1) | pageGenerations[row >>> PAGE_SHIFT];
        if (getValue(row, KEY) != keys[index]) {
          rows[index] = findRow(keys[index]);
        }
      }
    }
    prefetchedBits = bits;
  }

  public long getValue(int row, int column) {
    return pages[row >>> PAGE_SHIFT][computeOffset(row, column, columnCount)];
  }

  public void setValue(int row, int column, long value) {
    getWritablePage(row)[computeOffset(row, column, columnCount)] = value;
  }

  /** Adds {@code change} to a value, which must not overflow. */
  void addToValue(int row, int column, long change) {
    long[] page = getWritablePage(row);
    int offset = computeOffset(row, column, columnCount);
    page[offset] = Math.addExact(page[offset], change);
  }

  private long[] getWritablePage(int row) {
    int page = row >>> PAGE_SHIFT;
    if (pageGenerations[page] <= sharedGeneration) {
      copyPage(page);
    }
    return pages[page];
  }

  private void copyPage(int page) {
    if (pageGenerations[page] > exportedGeneration) {
      replacedPages.add(new ReplacedPage(page, pages[page]));
    }
    pages[page] = pages[page].clone();
    pageGenerations[page] = generation;
  }

  /** Sets a value, and returns by how much it grew. */
  long advanceValue(int row, int column, long value) {
    long[] page = getWritablePage(row);
    int offset = computeOffset(row, column, columnCount);
    long difference = value - page[offset];
    page[offset] = value;
    return difference;
  }

  /** Appends a row of zeros for {@code key}, which must be absent, and returns it. */
  public int addRow(long key) {
    int row = rowCount++;
    int page = row >>> PAGE_SHIFT;
    if (page == pages.length) {
      pages = Arrays.copyOf(pages, 2 * page + 1);
      pageGenerations = Arrays.copyOf(pageGenerations, pages.length);
    }
    if (row % ROWS_PER_PAGE == 0) {
      pages[page] = new long[ROWS_PER_PAGE * columnCount];
      pageGenerations[page] = generation;
    }
    setValue(row, KEY, key);
    if (2 * rowCount > slots.length) {
      rebuildIndex();
    } else {
      slots[findSlot(key)] = row + 1;
    }
    return row;
  }

  /** Returns the row with {@code key}, which it appends if it is absent. */
  int findOrAddRow(long key) {
    int row = findRow(key);
    return row == NO_ROW ? addRow(key) : row;
  }

  void swapRows(int row, int otherRow) {
    int slot = findSlotOfRow(row);
    int otherSlot = findSlotOfRow(otherRow);
    long[] page = getWritablePage(row);
    long[] otherPage = getWritablePage(otherRow);
    int offset = computeOffset(row, KEY, columnCount);
    int otherOffset = computeOffset(otherRow, KEY, columnCount);
    for (int column = 0; column < columnCount; column++) {
      long value = page[offset + column];
      page[offset + column] = otherPage[otherOffset + column];
      otherPage[otherOffset + column] = value;
    }
    slots[slot] = otherRow + 1;
    slots[otherSlot] = row + 1;
  }

  /** Removes {@code row}, and moves the last row to its index. */
  void removeRow(int row) {
    int lastRow = rowCount - 1;
    swapRows(row, lastRow);
    int mask = slots.length - 1;
    int emptySlot = findSlotOfRow(lastRow);
    // Backward-shift deletion: each later key whose probe passes the empty slot moves into it.
    for (int slot = (emptySlot + 1) & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      int probeLength = (slot - computeFirstSlot(getValue(slots[slot] - 1, KEY))) & mask;
      if (probeLength >= ((slot - emptySlot) & mask)) {
        slots[emptySlot] = slots[slot];
        emptySlot = slot;
      }
    }
    slots[emptySlot] = 0;
    rowCount = lastRow;
    if (lastRow % ROWS_PER_PAGE == 0) {
      pages[lastRow >>> PAGE_SHIFT] = RELEASED_PAGE;
    }
  }

  public TableImage capture() {
    replacedPages.clear();
    sharedGeneration = generation++;
    imageGenerations.add(sharedGeneration);
    int pageCount = Math.ceilDiv(rowCount, ROWS_PER_PAGE);
    return new TableImage(columnCount, rowCount, Arrays.copyOf(pages, pageCount), sharedGeneration);
  }

  /**
   * Returns a table with the current pages, for reads by row alone. It sees each later write that
   * no image has turned into a copy.
   */
  RowTable shareRows() {
    exportedGeneration = generation++;
    RowTable shared = new RowTable(columnCount);
    shared.pages = Arrays.copyOf(pages, Math.ceilDiv(rowCount, ROWS_PER_PAGE));
    shared.rowCount = rowCount;
    return shared;
  }

  /** Stops preserving this table's own {@code image}, which nobody may read from now on. */
  public void release(TableImage image) {
    imageGenerations.remove(image.getGeneration());
    sharedGeneration = imageGenerations.isEmpty() ? 0 : imageGenerations.last();
    if (imageGenerations.isEmpty()) {
      replacedPages.forEach(this::reinstatePage);
      replacedPages.clear();
    }
  }

  private void reinstatePage(ReplacedPage replaced) {
    if (replaced.index * ROWS_PER_PAGE < rowCount) {
      System.arraycopy(pages[replaced.index], 0, replaced.values, 0, replaced.values.length);
      pages[replaced.index] = replaced.values;
    }
  }

  /**
   * Returns to an image of this table's own past, without rebuilding the index. No row may have
   * been swapped or removed since.
   */
  void rollBack(TableImage image) {
    // The index equals the result of inserting the rows in order, so clearing slots in the reverse
    // order breaks no probe sequence.
    for (int row = rowCount - 1; row >= image.getRowCount(); row--) {
      slots[findSlot(getValue(row, KEY))] = 0;
    }
    adoptPages(image);
  }

  public void restore(TableImage image) {
    adoptPages(image);
    rebuildIndex();
  }

  static int computeOffset(int row, int column, int columnCount) {
    return (row & (ROWS_PER_PAGE - 1)) * columnCount + column;
  }

  @SuppressWarnings("ReferenceEquality") // Only the same array keeps its generation.
  private void adoptPages(TableImage image) {
    replacedPages.clear();
    long[][] imagePages = image.copyPageReferences();
    int[] generations = new int[imagePages.length];
    for (int page = 0; page < Math.min(pages.length, imagePages.length); page++) {
      generations[page] = pages[page] == imagePages[page] ? pageGenerations[page] : 0;
    }
    pages = imagePages;
    pageGenerations = generations;
    rowCount = image.getRowCount();
  }

  private void rebuildIndex() {
    slots = new int[4 * Integer.highestOneBit(Math.max(rowCount, 1))];
    for (int row = 0; row < rowCount; row++) {
      slots[findSlot(getValue(row, KEY))] = row + 1;
    }
  }

  private int computeFirstSlot(long key) {
    return (int) ((key * FIBONACCI_MULTIPLIER) >>> Long.numberOfLeadingZeros(slots.length - 1));
  }

  /** Unlike {@link #findSlot}, reads no other row, each of which would be a cache miss. */
  private int findSlotOfRow(int row) {
    int mask = slots.length - 1;
    int slot = computeFirstSlot(getValue(row, KEY));
    while (slots[slot] != row + 1) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /** Returns the slot that holds {@code key}, or the empty slot at which its probe ends. */
  private int findSlot(long key) {
    int mask = slots.length - 1;
    int slot = computeFirstSlot(key);
    while (slots[slot] != 0 && getValue(slots[slot] - 1, KEY) != key) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record ReplacedPage(int index, long[] values) {}
}
