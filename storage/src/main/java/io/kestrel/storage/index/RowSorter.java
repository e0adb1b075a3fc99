package io.kestrel.storage.index;

import io.kestrel.core.store.IdRows;
import java.util.List;

/**
 * Sorts the rows of tables by a most-significant-digit radix sort. Each pass starts at the first
 * bit in which its rows differ, so sequential IDs cost no more than random ones. It reuses its
 * arrays, which the garbage collector would otherwise copy. Not thread-safe.
 */
final class RowSorter {
  private static final int MAX_DIGIT_BITS = 11;
  private static final int MAX_INSERTION_SORT_LENGTH = 12 * IdRows.WORD_COUNT;

  private long[] rows = new long[0];
  private long[] scratch = new long[0];

  /** Returns an array that starts with the sorted rows, and is valid until the next call. */
  long[] sortRows(List<IdTable> tables) {
    int length = tables.stream().mapToInt(IdTable::getRowCount).sum() * IdRows.WORD_COUNT;
    if (rows.length < length) {
      rows = new long[length + length / 64];
      scratch = new long[rows.length];
    }
    int offset = 0;
    for (IdTable table : tables) {
      System.arraycopy(table.getRows(), 0, rows, offset, table.getRowCount() * IdRows.WORD_COUNT);
      offset += table.getRowCount() * IdRows.WORD_COUNT;
    }
    sortRange(0, length, 0);
    return rows;
  }

  /** Sorts the rows between two offsets, whose words before {@code word} are equal. */
  private void sortRange(int start, int end, int word) {
    long differingBits = 0;
    for (int offset = start; offset < end; offset += IdRows.WORD_COUNT) {
      differingBits |= rows[offset + word] ^ rows[start + word];
    }
    if (differingBits == 0) {
      if (word + 1 < IdRows.WORD_COUNT) {
        sortRange(start, end, word + 1);
      }
      return;
    }
    int rowCountBits =
        Integer.SIZE - Integer.numberOfLeadingZeros((end - start) / IdRows.WORD_COUNT);
    int digitBits = Math.min(MAX_DIGIT_BITS, rowCountBits);
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(differingBits) - digitBits);
    int bucketStart = start;
    for (int bucketEnd : distributeRows(start, end, word, shift, (1 << digitBits) - 1)) {
      if (bucketEnd - bucketStart > MAX_INSERTION_SORT_LENGTH) {
        System.arraycopy(scratch, bucketStart, rows, bucketStart, bucketEnd - bucketStart);
        sortRange(bucketStart, bucketEnd, word);
      } else if (bucketEnd > bucketStart) {
        insertFromScratch(bucketStart, bucketEnd);
      }
      bucketStart = bucketEnd;
    }
  }

  /**
   * Copies the rows to {@link #scratch} in the order of one digit, and returns each bucket's end.
   */
  private int[] distributeRows(int start, int end, int word, int shift, int mask) {
    int[] offsets = new int[mask + 1];
    for (int offset = start; offset < end; offset += IdRows.WORD_COUNT) {
      offsets[getDigit(rows[offset + word], shift, mask)] += IdRows.WORD_COUNT;
    }
    int bucketStart = start;
    for (int digit = 0; digit <= mask; digit++) {
      int length = offsets[digit];
      offsets[digit] = bucketStart;
      bucketStart += length;
    }
    for (int offset = start; offset < end; offset += IdRows.WORD_COUNT) {
      int digit = getDigit(rows[offset + word], shift, mask);
      IdRows.copyRow(rows, offset, scratch, offsets[digit]);
      offsets[digit] += IdRows.WORD_COUNT;
    }
    return offsets;
  }

  private static int getDigit(long word, int shift, int mask) {
    return (int) ((word ^ Long.MIN_VALUE) >>> shift) & mask;
  }

  private void insertFromScratch(int start, int end) {
    for (int source = start; source < end; source += IdRows.WORD_COUNT) {
      int target = source;
      while (target > start && IdRows.isBefore(scratch, source, rows, target - IdRows.WORD_COUNT)) {
        IdRows.copyRow(rows, target - IdRows.WORD_COUNT, rows, target);
        target -= IdRows.WORD_COUNT;
      }
      IdRows.copyRow(scratch, source, rows, target);
    }
  }
}
