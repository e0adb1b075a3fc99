package io.kestrel.client.state;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.file.DurableDirectories;
import io.kestrel.protocol.file.PrivateFiles;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * An {@link IdMap} that processes share: a file of 16-byte records, each a key and a value, to
 * which they append without a lock. A full file replaces the one with the suffix {@code .old}. Only
 * a look-up reads the files, and only what is new in them.
 */
final class IdLog implements IdMap {
  private static final int RECORD_BYTES = 2 * Long.BYTES;

  private final Path path;
  private final Path oldPath;
  private final List<LogReader> readers;
  private final AtomicBoolean hasUnsyncedRecords = new AtomicBoolean();

  IdLog(Path path) {
    this.path = path;
    this.oldPath = path.resolveSibling(path.getFileName() + ".old");
    // In this order a concurrent rename hides no record.
    this.readers = List.of(new LogReader(path), new LogReader(oldPath));
  }

  @Override
  public void putAll(long[] keys, long value) throws IOException {
    ByteBuffer records = ByteBuffer.allocate(keys.length * RECORD_BYTES);
    for (long key : keys) {
      records.putLong(key).putLong(value);
    }
    DurableDirectories.createDirectories(requireNonNull(path.getParent()));
    try (OutputStream output =
        PrivateFiles.openOutputStream(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      output.write(records.array());
    }
    hasUnsyncedRecords.set(true);
  }

  @Override
  public synchronized long getValue(long key) throws IOException {
    long value = 0;
    for (LogReader reader : readers) {
      reader.readNewRecords();
      value = Math.max(value, reader.table.getValue(key));
    }
    return value;
  }

  @Override
  public void sync() throws IOException {
    // If the file is absent, another process has synced and renamed it.
    if (!hasUnsyncedRecords.getAndSet(false) || !Files.exists(path)) {
      return;
    }
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      if (channel.size() >= (long) GENERATION_ENTRY_COUNT * RECORD_BYTES) {
        Files.move(path, oldPath, StandardCopyOption.ATOMIC_MOVE);
      }
      channel.force(false);
    }
  }

  /** Follows one file name. A file is recognized by its first record, since inodes are reused. */
  private static final class LogReader {
    private final Path file;
    private ByteBuffer firstRecord = ByteBuffer.allocate(0);
    private IdTable table = new IdTable();
    private long offset;
    private long readMillis;

    LogReader(Path file) {
      this.file = file;
    }

    void readNewRecords() throws IOException {
      // During an outage every transfer causes a look-up, which should not open a file.
      File named = file.toFile();
      long modifiedMillis = named.lastModified();
      if ((modifiedMillis == readMillis && named.length() == offset) || !named.isFile()) {
        return;
      }
      readMillis = modifiedMillis;
      try (FileChannel channel = FileChannel.open(file)) {
        ByteBuffer first = readBytes(channel, 0, RECORD_BYTES);
        if (!first.equals(firstRecord)) {
          firstRecord = first;
          table = new IdTable();
          offset = 0;
        }
        while (channel.size() - offset >= RECORD_BYTES) {
          ByteBuffer records = readBytes(channel, offset, 1024 * RECORD_BYTES);
          for (; records.remaining() >= RECORD_BYTES; offset += RECORD_BYTES) {
            table.putValue(records.getLong(), records.getLong());
          }
        }
      }
    }

    private static ByteBuffer readBytes(FileChannel channel, long position, int maxByteCount)
        throws IOException {
      ByteBuffer bytes = ByteBuffer.allocate(maxByteCount);
      channel.read(bytes, position);
      return bytes.flip();
    }
  }
}
