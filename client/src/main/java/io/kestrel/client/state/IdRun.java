package io.kestrel.client.state;

import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.file.PrivateFiles;
import java.io.BufferedOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Immutable records of an {@link IdMap}, sorted by key, on the heap or in a file. A file ends with
 * one more record per page, which has the largest key and that page's checksum, unless release
 * 0.2.0 wrote it. Thread-safe.
 */
final class IdRun {
  static final int RECORD_BYTES = 2 * Long.BYTES;
  private static final int PAGE_RECORD_COUNT = 256;
  private static final int WRITE_BUFFER_BYTES = 1 << 16;

  /** A search then bisects, so that skewed keys cannot make it linear. */
  private static final int INTERPOLATION_STEP_COUNT = 8;

  /** 1 GiB, which bounds the duration of a merge. */
  private static final int MAX_RECORD_COUNT = 1 << 26;

  private interface ByteSource {
    ByteBuffer readBytes(int offset, int length) throws IOException;
  }

  private enum Validation {
    NONE,
    VALUE_RANGE,
    CHECKSUM
  }

  private final ByteSource source;
  private final long byteCount;
  private final int recordCount;
  private final Validation validation;

  private IdRun(ByteSource source, long byteCount, int recordCount, Validation validation) {
    this.source = source;
    this.byteCount = byteCount;
    this.recordCount = recordCount;
    this.validation = validation;
  }

  static IdRun createWithoutChecksums(ByteBuffer records) {
    return new IdRun(
        records::slice, records.limit(), records.limit() / RECORD_BYTES, Validation.NONE);
  }

  /** Opens the output of {@link #writeUnion}. The run stays readable after the file is deleted. */
  static IdRun openFile(Path file, int recordCount) throws IOException {
    return new IdRun(openSource(file), Files.size(file), recordCount, Validation.CHECKSUM);
  }

  static IdRun openFileWithoutChecksums(Path file) throws IOException {
    long byteCount = Files.size(file);
    return new IdRun(
        openSource(file), byteCount, (int) (byteCount / RECORD_BYTES), Validation.VALUE_RANGE);
  }

  /**
   * A bad sector in a mapped file would raise SIGBUS, and an interrupt of an application's thread
   * would close a channel. The file's cleaner closes it once the run is unreachable.
   */
  private static ByteSource openSource(Path path) throws IOException {
    RandomAccessFile file;
    try {
      file = new RandomAccessFile(path.toFile(), "r");
    } catch (FileNotFoundException exception) {
      throw Files.notExists(path) ? new NoSuchFileException(path.toString()) : exception;
    }
    return (offset, length) -> {
      byte[] bytes = new byte[length];
      synchronized (file) {
        file.seek(offset);
        file.readFully(bytes);
      }
      return ByteBuffer.wrap(bytes);
    };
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
    List<Cursor> cursors = new ArrayList<>();
    for (IdRun input : inputs) {
      cursors.add(input.new Cursor());
    }
    try (OutputStream output =
        new BufferedOutputStream(PrivateFiles.createOrTruncate(file), WRITE_BUFFER_BYTES)) {
      while (!cursors.isEmpty()) {
        long key = Long.MAX_VALUE;
        for (Cursor cursor : cursors) {
          key = Math.min(key, cursor.getKey());
        }
        long value = 0;
        for (int index = cursors.size() - 1; index >= 0; index--) {
          Cursor cursor = cursors.get(index);
          if (cursor.getKey() == key) {
            value = Math.max(value, cursor.getValue());
            if (!cursor.tryAdvance()) {
              cursors.remove(index);
            }
          }
        }
        page.putLong(key).putLong(value);
        keyCount++;
        if (!page.hasRemaining() || cursors.isEmpty()) {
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

  /**
   * Returns the largest value of {@code key} in {@code runs}, 0 if none has it, or {@link
   * IdMap#UNKNOWN_VALUE} if a page that decides it is damaged or unreadable.
   */
  static long findMaxValue(Collection<IdRun> runs, long key) {
    long value = 0;
    try {
      for (IdRun run : runs) {
        value = Math.max(value, run.findValue(key));
      }
    } catch (IOException damaged) {
      return IdMap.UNKNOWN_VALUE;
    }
    return value;
  }

  /** Interpolates between pages, since keys are uniform hashes. */
  private long findValue(long key) throws IOException {
    requireValidSize();
    int low = 0;
    int high = getPageCount();
    double lowKey = (double) Long.MIN_VALUE;
    double highKey = (double) Long.MAX_VALUE;
    for (int step = 0; low < high; step++) {
      double share =
          step < INTERPOLATION_STEP_COUNT ? ((double) key - lowKey) / (highKey - lowKey) : 0.5;
      int middle = low + Math.max(0, Math.min((int) (share * (high - low)), high - low - 1));
      ByteBuffer page = readPage(middle);
      long firstKey = page.getLong(0);
      long lastKey = page.getLong(page.limit() - RECORD_BYTES);
      if (key < firstKey) {
        high = middle;
        highKey = (double) firstKey;
      } else if (key > lastKey) {
        low = middle + 1;
        lowKey = (double) lastKey;
      } else {
        return findValueInPage(page, key);
      }
    }
    return 0;
  }

  private static long findValueInPage(ByteBuffer page, long key) {
    for (int offset = 0; offset < page.limit(); offset += RECORD_BYTES) {
      if (page.getLong(offset) == key) {
        return page.getLong(offset + Long.BYTES);
      }
    }
    return 0;
  }

  private boolean isIntact() {
    try {
      requireValidSize();
      for (int pageIndex = 0; pageIndex < getPageCount(); pageIndex++) {
        readPage(pageIndex);
      }
      return true;
    } catch (IOException damaged) {
      return false;
    }
  }

  private void requireValidSize() throws IOException {
    long checksumCount = validation == Validation.CHECKSUM ? getPageCount() : 0;
    if (recordCount == 0 || byteCount != (recordCount + checksumCount) * RECORD_BYTES) {
      throw new IOException(
          "a run has byteCount=%s for recordCount=%s".formatted(byteCount, recordCount));
    }
  }

  /** Returns the records of a page, or throws if they are damaged or unreadable. */
  private ByteBuffer readPage(int pageIndex) throws IOException {
    int start = pageIndex * PAGE_RECORD_COUNT;
    int count = Math.min(PAGE_RECORD_COUNT, recordCount - start);
    ByteBuffer page = source.readBytes(start * RECORD_BYTES, count * RECORD_BYTES);
    boolean isIntact =
        switch (validation) {
          case NONE -> true;
          case VALUE_RANGE ->
              IntStream.range(0, count)
                  .mapToLong(index -> page.getLong(index * RECORD_BYTES + Long.BYTES))
                  .allMatch(IdLogFormat::isValidValue);
          case CHECKSUM ->
              source
                      .readBytes((recordCount + pageIndex) * RECORD_BYTES, RECORD_BYTES)
                      .getLong(Long.BYTES)
                  == IdLogFormat.computeChecksum(page, 0, page.limit());
        };
    if (!isIntact) {
      throw new IOException("a run is damaged at pageIndex=" + pageIndex);
    }
    return page;
  }

  private int getPageCount() {
    return (recordCount + PAGE_RECORD_COUNT - 1) / PAGE_RECORD_COUNT;
  }

  private int getRecordCount() {
    return recordCount;
  }

  /** Reads the records in order. */
  private final class Cursor {
    private int recordIndex;
    private ByteBuffer page;

    Cursor() throws IOException {
      page = readPage(0);
    }

    long getKey() {
      return page.getLong(recordIndex % PAGE_RECORD_COUNT * RECORD_BYTES);
    }

    long getValue() {
      return page.getLong(recordIndex % PAGE_RECORD_COUNT * RECORD_BYTES + Long.BYTES);
    }

    /** Returns false after the last record. */
    boolean tryAdvance() throws IOException {
      if (++recordIndex == recordCount) {
        return false;
      }
      if (recordIndex % PAGE_RECORD_COUNT == 0) {
        page = readPage(recordIndex / PAGE_RECORD_COUNT);
      }
      return true;
    }
  }
}
