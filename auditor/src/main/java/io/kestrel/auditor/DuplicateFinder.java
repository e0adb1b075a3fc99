package io.kestrel.auditor;

import io.kestrel.command.CommandFailure;
import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.entry.EntryKeys;
import io.kestrel.protocol.transfer.TransferKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds each key that is recorded twice, or that an entry requires and no earlier one records. The
 * IDs of years do not fit in memory, so they are partitioned by hash into temporary files, each of
 * which does. Not thread-safe.
 */
final class DuplicateFinder implements AutoCloseable {
  /**
   * A record is the bank ID and the transfer ID, which form its key, then the position. A record
   * that requires its key has the complement of the position.
   */
  private static final int KEY_BYTES = Integer.BYTES + 2 * Long.BYTES;

  private static final int RECORD_BYTES = KEY_BYTES + Long.BYTES;
  private static final int PARTITION_BITS = 10;

  /** Bounds the memory: one partition of two billion IDs takes 72 MB. */
  private static final int CONCURRENT_PARTITION_COUNT = 4;

  private final ByteWriter[] buffers = new ByteWriter[1 << PARTITION_BITS];
  private final long[] storedBytesByPartition = new long[buffers.length];
  private final byte[] record = new byte[RECORD_BYTES];
  private final Path directory;
  private final int maxBufferBytes;

  /** Banks choose the IDs, so the hash function must be unknown to them. */
  private final long[] hashMultipliers =
      new SecureRandom().longs(KEY_BYTES / Integer.BYTES).toArray();

  DuplicateFinder(Path temporaryDirectory, int bufferedRecordsPerPartition) throws IOException {
    this.directory = Files.createTempDirectory(temporaryDirectory, "kestrel-audit-");
    this.maxBufferBytes = bufferedRecordsPerPartition * RECORD_BYTES;
    Arrays.setAll(buffers, _ -> new ByteWriter());
  }

  /** Adds the keys of consecutive entries. Positions must ascend across calls. */
  void addEntries(long firstPosition, List<byte[]> entries) throws IOException {
    long position = firstPosition;
    for (byte[] entry : entries) {
      for (TransferKey key : EntryKeys.listKeys(entry)) {
        addKey(key, position);
      }
      position++;
    }
  }

  void addKey(TransferKey key, long position) throws IOException {
    BigEndian.putInt(record, 0, key.bankId());
    BigEndian.putLong(record, Integer.BYTES, key.idHigh());
    BigEndian.putLong(record, Integer.BYTES + Long.BYTES, key.idLow());
    BigEndian.putLong(record, KEY_BYTES, position);
    addRecord();
  }

  /** Requires that an entry before {@code position}, which has been added, records {@code key}. */
  void requireKey(TransferKey key, long position) throws IOException {
    addKey(key, ~position);
  }

  static Finding createFinding(long position, long recordedPosition) {
    return new Finding(position, "the bank's transfer ID is also at position=" + recordedPosition);
  }

  void reportFindings(KeyFindings findings) {
    IntStream.range(0, CONCURRENT_PARTITION_COUNT)
        .parallel()
        .forEach(firstPartition -> searchPartitions(firstPartition, findings));
  }

  @Override
  public void close() throws IOException {
    for (int partition = 0; partition < buffers.length; partition++) {
      Files.deleteIfExists(getFile(partition));
    }
    Files.deleteIfExists(directory);
  }

  private void addRecord() throws IOException {
    int partition = (int) (hashKey(record, 0) >>> (Long.SIZE - PARTITION_BITS));
    ByteWriter buffer = buffers[partition].writeRaw(record);
    if (buffer.getSize() >= maxBufferBytes) {
      storedBytesByPartition[partition] += buffer.getSize();
      Files.write(
          getFile(partition),
          buffer.toByteArray(),
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
      buffer.reset();
    }
  }

  private void searchPartitions(int firstPartition, KeyFindings findings) {
    for (int partition = firstPartition;
        partition < buffers.length;
        partition += CONCURRENT_PARTITION_COUNT) {
      searchRecords(readPartition(partition), findings);
    }
  }

  private byte[] readPartition(int partition) {
    try {
      long expectedBytes = storedBytesByPartition[partition];
      byte[] stored = expectedBytes > 0 ? Files.readAllBytes(getFile(partition)) : new byte[0];
      if (stored.length != expectedBytes) {
        throw new CommandFailure(
            "%s has %d bytes, expected %d; choose a --temporary-directory that no other program cleans"
                .formatted(getFile(partition), stored.length, expectedBytes));
      }
      ByteWriter buffer = buffers[partition];
      byte[] records = Arrays.copyOf(stored, stored.length + buffer.getSize());
      System.arraycopy(buffer.getBuffer(), 0, records, stored.length, buffer.getSize());
      return records;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Inserts the records, in order, in a linear-probing table of their end offsets. */
  private void searchRecords(byte[] records, KeyFindings findings) {
    int[] slots = new int[4 * Integer.highestOneBit(records.length / RECORD_BYTES + 1)];
    int mask = slots.length - 1;
    for (int offset = 0; offset < records.length; offset += RECORD_BYTES) {
      int slot =
          (int) ((hashKey(records, offset) << PARTITION_BITS) >>> Long.numberOfLeadingZeros(mask));
      while (slots[slot] != 0 && !hasSameKey(records, offset, slots[slot] - RECORD_BYTES)) {
        slot = (slot + 1) & mask;
      }
      long position = BigEndian.getLong(records, offset + KEY_BYTES);
      long recordedPosition =
          slots[slot] == 0 ? Long.MAX_VALUE : BigEndian.getLong(records, slots[slot] - Long.BYTES);
      if (position < 0) {
        if (recordedPosition >= ~position) {
          findings.addFinding(
              new Finding(
                  ~position,
                  "no earlier entry records the key or the returned total that this entry"
                      + " names"));
        }
      } else if (slots[slot] == 0) {
        slots[slot] = offset + RECORD_BYTES;
      } else {
        findings.addFinding(createFinding(position, recordedPosition));
      }
    }
  }

  private static boolean hasSameKey(byte[] records, int offset, int otherOffset) {
    return Arrays.equals(
        records, offset, offset + KEY_BYTES, records, otherOffset, otherOffset + KEY_BYTES);
  }

  /** Multiply-shift hashing over 32-bit words: the high bits are universal. */
  private long hashKey(byte[] records, int offset) {
    long hash = 0;
    for (int word = 0; word < hashMultipliers.length; word++) {
      hash += hashMultipliers[word] * BigEndian.getInt(records, offset + word * Integer.BYTES);
    }
    return hash;
  }

  private Path getFile(int partition) {
    return directory.resolve(Integer.toString(partition));
  }
}
