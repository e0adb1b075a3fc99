package io.kestrel.client.state;

import static io.kestrel.client.state.IdRun.RECORD_BYTES;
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
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * An {@link IdMap} that processes share: a file of 16-byte records, each a key and a value, to
 * which they append without a lock. A full file replaces the one with the suffix {@code .old},
 * whose records move to an {@link IdArchive} first. A look-up reads only what is new in the files.
 */
final class IdLog implements IdMap {
  private final Path path;
  private final Path oldPath;
  private final LogReader currentReader;
  private final LogReader oldReader;
  private final IdArchive archive;
  private final AtomicBoolean hasUnsyncedRecords = new AtomicBoolean();

  // The archive's runs, mapped after oldReader had opened the file that archivedBefore holds.
  private Collection<IdRun> archivedRuns = List.of();
  private @Nullable IdTable archivedBefore;

  IdLog(Path path, Executor mergeExecutor) {
    this.path = path;
    this.oldPath = path.resolveSibling(path.getFileName() + ".old");
    this.currentReader = new LogReader(path);
    this.oldReader = new LogReader(oldPath);
    this.archive =
        new IdArchive(path.resolveSibling(path.getFileName() + ".archive"), mergeExecutor);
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
    // In this order a concurrent rotation hides no record.
    currentReader.readNewRecords();
    oldReader.readNewRecords();
    if (!oldReader.table.equals(archivedBefore)) {
      archivedRuns = archive.mapRuns().keySet();
      archivedBefore = oldReader.table;
    }
    return Math.max(
        Math.max(currentReader.table.getValue(key), oldReader.table.getValue(key)),
        IdRun.findMaxValue(archivedRuns, key));
  }

  @Override
  public void sync() throws IOException {
    // If the file is absent, another process has synced and renamed it.
    if (!hasUnsyncedRecords.getAndSet(false) || !Files.exists(path)) {
      return;
    }
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      if (channel.size() >= (long) GENERATION_ENTRY_COUNT * RECORD_BYTES) {
        archiveOldFile();
        Files.move(path, oldPath, StandardCopyOption.ATOMIC_MOVE);
      }
      channel.force(false);
    }
  }

  private void archiveOldFile() throws IOException {
    LogReader reader = new LogReader(oldPath);
    reader.readNewRecords();
    if (reader.table.getEntryCount() > 0) {
      archive.addRun(reader.table.toRun());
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
