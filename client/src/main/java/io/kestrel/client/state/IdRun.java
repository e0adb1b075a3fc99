package io.kestrel.client.state;

import io.kestrel.protocol.file.PrivateFiles;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Immutable records of an {@link IdMap}, sorted by key, on the heap or in a mapped file. */
final class IdRun {
  static final int RECORD_BYTES = 2 * Long.BYTES;
  private static final int WRITE_BUFFER_BYTES = 1 << 16;

  /** 1 GiB, which one buffer can map. */
  private static final int MAX_RECORD_COUNT = 1 << 26;

  private final LongBuffer records;

  private IdRun(LongBuffer records) {
    this.records = records;
  }

  static IdRun createOnHeap(long[] sortedKeys, LongUnaryOperator valueByKey) {
    LongBuffer records = LongBuffer.allocate(2 * sortedKeys.length);
    for (int index = 0; index < sortedKeys.length; index++) {
      records.put(2 * index, sortedKeys[index]);
      records.put(2 * index + 1, valueByKey.applyAsLong(sortedKeys[index]));
    }
    return new IdRun(records);
  }

  /** The run stays readable after {@code file} is deleted. */
  static IdRun mapFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return new IdRun(
          channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size()).asLongBuffer());
    }
  }

  /**
   * Returns two runs whose sizes differ by less than a factor of 2, or none. Merging all such pairs
   * keeps the number of runs logarithmic in the number of records, up to the largest size of a run.
   */
  static List<IdRun> selectMergeInputs(Collection<IdRun> runs) {
    List<IdRun> sorted =
        runs.stream().sorted(Comparator.comparingInt(IdRun::getRecordCount)).toList();
    for (int index = 1; index < sorted.size(); index++) {
      int smallerCount = sorted.get(index - 1).getRecordCount();
      int largerCount = sorted.get(index).getRecordCount();
      if (largerCount < 2 * smallerCount && smallerCount + largerCount <= MAX_RECORD_COUNT) {
        return sorted.subList(index - 1, index + 1);
      }
    }
    return List.of();
  }

  /** Writes each key of {@code inputs} once, with its largest value. Does not sync. */
  static void writeUnion(List<IdRun> inputs, Path file) throws IOException {
    int[] indexes = new int[inputs.size()];
    long remainingCount = inputs.stream().mapToLong(IdRun::getRecordCount).sum();
    try (DataOutputStream output =
        new DataOutputStream(
            new BufferedOutputStream(PrivateFiles.createOrTruncate(file), WRITE_BUFFER_BYTES))) {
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
        output.writeLong(key);
        output.writeLong(value);
      }
    }
  }

  /** Returns the largest value of {@code key} in {@code runs}, or 0 if none has it. */
  static long findMaxValue(Collection<IdRun> runs, long key) {
    long value = 0;
    for (IdRun run : runs) {
      value = Math.max(value, run.findValue(key));
    }
    return value;
  }

  private long findValue(long key) {
    int low = 0;
    int high = getRecordCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getKeyAt(middle) < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < getRecordCount() && getKeyAt(low) == key ? getValueAt(low) : 0;
  }

  private int getRecordCount() {
    return records.limit() / 2;
  }

  private long getKeyAt(int index) {
    return records.get(2 * index);
  }

  private long getValueAt(int index) {
    return records.get(2 * index + 1);
  }
}
