package io.kestrel.client.state;

import static io.kestrel.client.state.IdRun.RECORD_BYTES;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Follows one file name of an {@link IdLog}. A file is recognized by its first record, since inodes
 * are reused. Not thread-safe.
 */
final class IdLogReader {
  /** The table of a damaged file has this key, and so has the run that archives it. */
  static final long DAMAGE_KEY = Long.MIN_VALUE;

  private static final int READ_BUFFER_BYTES = 2048 * RECORD_BYTES;

  private final Path file;
  private ByteBuffer firstRecord = ByteBuffer.allocate(0);
  private IdTable table = new IdTable();
  private long offset;
  private long readMillis;

  IdLogReader(Path file) {
    this.file = file;
  }

  /** Returns the records read so far. Each file has its own table. */
  IdTable getTable() {
    return table;
  }

  boolean isReading(ExtentFile.Extent extent) {
    return extent.isOfFile(firstRecord);
  }

  /** Returns whether all of {@code extent} has been read. */
  boolean hasRead(ExtentFile.Extent extent) {
    return isReading(extent) && offset >= extent.length();
  }

  /** Returns whether the file of {@code modifiedMillis} and {@code length} has been read. */
  boolean hasReadVersion(long modifiedMillis, long length) {
    return modifiedMillis != 0 && modifiedMillis == readMillis && length == offset;
  }

  void readNewRecords() throws IOException {
    // During an outage every transfer causes a look-up, which should not open a file.
    File named = file.toFile();
    long modifiedMillis = named.lastModified();
    if (modifiedMillis == 0) {
      requireSearchableDirectory();
    }
    if ((modifiedMillis == readMillis && named.length() == offset) || !named.isFile()) {
      return;
    }
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer first = readBytes(channel, 0, RECORD_BYTES);
      if (!first.equals(firstRecord)) {
        firstRecord = first;
        table = new IdTable();
        offset = 0;
      }
      if (channel.size() < offset) {
        table.putValue(DAMAGE_KEY, 1);
      }

      while (channel.size() - offset >= RECORD_BYTES) {
        // A trailer may cover records that an earlier read has added.
        int index = (int) Math.min(offset, IdLogFormat.MAX_GROUP_BYTES);
        ByteBuffer records = readBytes(channel, offset - index, READ_BUFFER_BYTES);
        for (; records.limit() - index >= RECORD_BYTES; index += RECORD_BYTES) {
          if (!addRecord(records, index)) {
            table.putValue(DAMAGE_KEY, 1);
          }
          offset += RECORD_BYTES;
        }
      }
    }
    readMillis = modifiedMillis;
  }

  /** Returns false if the record at {@code index} shows that a synced one may be lost. */
  private boolean addRecord(ByteBuffer records, int index) {
    long value = records.getLong(index + Long.BYTES);
    if (IdLogFormat.isTrailer(value)) {
      return IdLogFormat.verifyTrailer(records, index);
    }
    if (IdLogFormat.isValidValue(value)) {
      table.putValue(records.getLong(index), value);
      return true;
    }
    // A failed append leaves one padded record. Damage that takes a trailer too leaves more.
    return index == 0 || IdLogFormat.isValidValue(records.getLong(index - Long.BYTES));
  }

  /** {@link File} reports a file in an inaccessible directory as absent. */
  private void requireSearchableDirectory() throws IOException {
    if (!file.resolveSibling(".").toFile().exists() && !Files.notExists(file)) {
      throw new FileSystemException(file.toString(), null, "its directory is inaccessible");
    }
  }

  private static ByteBuffer readBytes(FileChannel channel, long position, int maxByteCount)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(maxByteCount);
    channel.read(bytes, position);
    return bytes.flip();
  }
}
