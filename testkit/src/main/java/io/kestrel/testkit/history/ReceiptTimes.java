package io.kestrel.testkit.history;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** When one region received receipts for new transfers, from which its stalls follow. */
public final class ReceiptTimes {
  /** The length of a stall that never ended. */
  public static final long INFINITE = Long.MAX_VALUE;

  private final SubmissionTable table;
  private final long[] sortedMicros;

  public ReceiptTimes(SubmissionTable table) {
    this.table = table;
    sortedMicros =
        IntStream.range(0, table.getRowCount())
            .filter(row -> isNew(row) && table.getStatus(row).hasReceipt())
            .mapToLong(table::getCompletedMicros)
            .toArray();
    Arrays.parallelSort(sortedMicros);
  }

  /**
   * Returns the longest time from a new submission scheduled in [{@code startMicros}, {@code
   * endMicros}) to the region's next receipt.
   */
  public long findLongestStallMicros(long startMicros, long endMicros) {
    return findLongestStallMicros(startMicros, endMicros, _ -> true);
  }

  /** Returns the longest stall that starts at a row that {@code rowFilter} accepts. */
  public long findLongestStallMicros(long startMicros, long endMicros, IntPredicate rowFilter) {
    long longest = 0;
    int next = 0;
    for (int row = 0; row < table.getRowCount(); row++) {
      long scheduled = table.getScheduledMicros(row);
      if (scheduled < startMicros
          || scheduled >= endMicros
          || !isNew(row)
          || !rowFilter.test(row)) {
        continue;
      }
      while (next < sortedMicros.length && sortedMicros[next] < scheduled) {
        next++;
      }
      if (next == sortedMicros.length) {
        return INFINITE;
      }
      longest = Math.max(longest, sortedMicros[next] - scheduled);
    }
    return longest;
  }

  private boolean isNew(int row) {
    return table.getKind(row) == SubmissionTable.Kind.NEW;
  }
}
