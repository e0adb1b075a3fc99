package io.kestrel.client.state;

import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.file.PrivateFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Immutable records of an {@link IdMap}, sorted by key, on the heap or in a mapped file. A file
 * ends with one more record per page, which has the largest key and that page's checksum, unless
 * release 0.2.0 wrote it.
 */
final class IdRun {
  static final int RECORD_BYTES = 2 * Long.BYTES;
  private static final int PAGE_RECORD_COUNT = 256;
  private static final int WRITE_BUFFER_BYTES = 1 << 16;

  /** A search then bisects, so that skewed or damaged keys cannot make it linear. */
  private static final int INTERPOLATION_STEP_COUNT = 8;

  /** 1 GiB, which one buffer can map. */
  private static final int MAX_RECORD_COUNT = 1 << 26;

  private final ByteBuffer records;
  private final int recordCount;
  private final boolean hasChecksums;

  private IdRun(ByteBuffer records, int recordCount, boolean hasChecksums) {
    this.records = records;
    this.recordCount = recordCount;
    this.hasChecksums = hasChecksums;
  }

  static IdRun createWithoutChecksums(ByteBuffer records) {
    return new IdRun(records, records.limit() / RECORD_BYTES, /* hasChecksums= */ false);
  }

  /** Maps the output of {@link #writeUnion}. The run stays readable after the file is deleted. */
  static IdRun mapFile(Path file, int recordCount) throws IOException {
    return new IdRun(mapBytes(file), recordCount, /* hasChecksums= */ true);
  }

  static IdRun mapFileWithoutChecksums(Path file) throws IOException {
    return createWithoutChecksums(mapBytes(file));
  }

  private static ByteBuffer mapBytes(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
    }
  }

  /**
   * Returns two intact runs whose sizes differ by less than a factor of 2, or none. Merging all
   * such pairs keeps the number of runs logarithmic in the number of records, up to the largest
   * size of a run.
   */
  static List<IdRun> selectMergeInputs(Collection<IdRun> runs) {
    List<IdRun> sorted =
        runs.stream().sorted(Comparator.comparingInt(IdRun::getRecordCount)).toList();
    for (int index = 1; index < sorted.size(); index++) {
      int smallerCount = sorted.get(index - 1).getRecordCount();
      int largerCount = sorted.get(index).getRecordCount();
      if (largerCount < 2 * smallerCount && smallerCount + largerCount <= MAX_RECORD_COUNT) {
        List<IdRun> inputs = sorted.subList(index - 1, index + 1);
        List<IdRun> damaged = inputs.stream().filter(run -> !run.isIntact()).toList();
        return damaged.isEmpty()
            ? inputs
            : selectMergeInputs(sorted.stream().filter(run -> !damaged.contains(run)).toList());
      }
    }
    return List.of();
  }

  /**
   * Writes each key of {@code inputs} once, with its largest value, and returns the number of keys.
   * Does not sync.
   */
  static int writeUnion(List<IdRun> inputs, Path file) throws IOException {
    ByteBuffer page = ByteBuffer.allocate(PAGE_RECORD_COUNT * RECORD_BYTES);
    ByteWriter checksums = new ByteWriter();
    int keyCount = 0;
    int[] indexes = new int[inputs.size()];
    long remainingCount = inputs.stream().mapToLong(IdRun::getRecordCount).sum();
    try (OutputStream output =
        new BufferedOutputStream(PrivateFiles.createOrTruncate(file), WRITE_BUFFER_BYTES)) {
      while (remainingCount > 0) {
        long key = Long.MAX_VALUE;
        for (int input = 0; input < indexes.length; input++) {
          if (indexes[input] < inputs.get(input).getRecordCount()) {
            key = Math.min(key, inputs.get(input).getKeyAt(indexes[input]));
          }
        }
        long value = 0;
        for (int input = 0; input < indexes.length; input++) {
          IdRun run = inputs.get(input);
          if (indexes[input] < run.getRecordCount() && run.getKeyAt(indexes[input]) == key) {
            value = Math.max(value, run.getValueAt(indexes[input]++));
            remainingCount--;
          }
        }
        page.putLong(key).putLong(value);
        keyCount++;
        if (!page.hasRemaining() || remainingCount == 0) {
          output.write(page.array(), 0, page.position());
          checksums
              .writeLong(Long.MAX_VALUE)
              .writeLong(IdLogFormat.computeChecksum(page, 0, page.position()));
          page.clear();
        }
      }
      output.write(checksums.getBuffer(), 0, checksums.getSize());
    }
    return keyCount;
  }

  /** Returns the largest value of {@code key} in {@code runs}, or 0 if none has it. */
  static long findMaxValue(Collection<IdRun> runs, long key) {
    long value = 0;
    for (IdRun run : runs) {
      value = Math.max(value, run.findValue(key));
    }
    return value;
  }

  boolean startsWithKey(long key) {
    return hasValidSize() && getKeyAt(0) == key;
  }

  private long findValue(long key) {
    if (!hasValidSize()) {
      return IdMap.UNKNOWN_VALUE;
    }
    int low = findLowerBound(key);
    // If these two neighbours are intact, no other record can have the key.
    int firstPage = Math.max(low - 1, 0) / PAGE_RECORD_COUNT;
    int lastPage = Math.min(low, recordCount - 1) / PAGE_RECORD_COUNT;
    if (!isPageIntact(firstPage) || (lastPage != firstPage && !isPageIntact(lastPage))) {
      return IdMap.UNKNOWN_VALUE;
    }
    return low < getRecordCount() && getKeyAt(low) == key ? getValueAt(low) : 0;
  }

  /** Returns the index of the first key that is not below {@code key}. Keys are uniform hashes. */
  private int findLowerBound(long key) {
    int low = 0;
    int high = recordCount;
    double lowKey = (double) Long.MIN_VALUE;
    double highKey = (double) Long.MAX_VALUE;
    for (int step = 0; low < high; step++) {
      double share =
          step < INTERPOLATION_STEP_COUNT ? ((double) key - lowKey) / (highKey - lowKey) : 0.5;
      int middle = low + Math.max(0, Math.min((int) (share * (high - low)), high - low - 1));
      long middleKey = getKeyAt(middle);
      if (middleKey < key) {
        low = middle + 1;
        lowKey = (double) middleKey;
      } else {
        high = middle;
        highKey = (double) middleKey;
      }
    }
    return low;
  }

  private boolean isIntact() {
    return hasValidSize() && IntStream.range(0, getPageCount()).allMatch(this::isPageIntact);
  }

  private boolean hasValidSize() {
    long checksumCount = hasChecksums ? getPageCount() : 0;
    return recordCount > 0 && records.limit() == (recordCount + checksumCount) * RECORD_BYTES;
  }

  private boolean isPageIntact(int pageIndex) {
    int start = pageIndex * PAGE_RECORD_COUNT;
    int end = Math.min(start + PAGE_RECORD_COUNT, recordCount);
    if (hasChecksums) {
      return getValueAt(recordCount + pageIndex)
          == IdLogFormat.computeChecksum(
              records, start * RECORD_BYTES, (end - start) * RECORD_BYTES);
    }
    // No disk can have damaged a run on the heap.
    return !records.isDirect()
        || IntStream.range(start, end)
            .allMatch(index -> IdLogFormat.isValidValue(getValueAt(index)));
  }

  private int getPageCount() {
    return (recordCount + PAGE_RECORD_COUNT - 1) / PAGE_RECORD_COUNT;
  }

  private int getRecordCount() {
    return recordCount;
  }

  private long getKeyAt(int index) {
    return records.getLong(index * RECORD_BYTES);
  }

  private long getValueAt(int index) {
    return records.getLong(index * RECORD_BYTES + Long.BYTES);
  }
}
