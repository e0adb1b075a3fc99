package io.kestrel.client.state;

import static io.kestrel.client.state.IdRun.RECORD_BYTES;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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
  private final StateLock lock;

  /** Its monitor serializes the syncs. That of this object is never held during a write. */
  private final IdLogWriter writer;

  // The entries that await the next sync, their future, and those of the running sync.
  private IdTable unsyncedEntries = new IdTable();
  private CompletableFuture<Void> nextSync = new CompletableFuture<>();
  private IdTable syncingEntries = new IdTable();

  // The archive's runs, mapped after oldReader had opened the file that archivedBefore holds.
  private Collection<IdRun> archivedRuns = List.of();
  private @Nullable IdTable archivedBefore;

  IdLog(Path path, StateLock lock, Executor mergeExecutor) {
    this.path = path;
    this.lock = lock;
    this.writer = new IdLogWriter(path);
    this.oldPath = path.resolveSibling(path.getFileName() + ".old");
    this.currentReader = new LogReader(path);
    this.oldReader = new LogReader(oldPath);
    this.archive =
        new IdArchive(path.resolveSibling(path.getFileName() + ".archive"), mergeExecutor);
  }

  @Override
  public synchronized CompletableFuture<Void> putAll(long[] keys, long value) {
    for (long key : keys) {
      unsyncedEntries.putValue(key, value);
    }
    return nextSync;
  }

  @Override
  public synchronized long[] getValues(long[] keys) throws IOException {
    // In this order a concurrent rotation hides no record.
    currentReader.readNewRecords();
    oldReader.readNewRecords();
    if (!oldReader.table.equals(archivedBefore)) {
      archivedRuns = archive.mapRuns().keySet();
      archivedBefore = oldReader.table;
    }
    long[] values = new long[keys.length];
    List<IdTable> tables =
        List.of(unsyncedEntries, syncingEntries, currentReader.table, oldReader.table);
    for (int index = 0; index < keys.length; index++) {
      values[index] = IdRun.findMaxValue(archivedRuns, keys[index]);
      for (IdTable table : tables) {
        values[index] = Math.max(values[index], table.getValue(keys[index]));
      }
    }
    return values;
  }

  @Override
  public void sync() {
    synchronized (writer) {
      IdTable entries;
      CompletableFuture<Void> result;
      synchronized (this) {
        if (unsyncedEntries.getEntryCount() == 0) {
          return;
        }
        entries = unsyncedEntries;
        result = nextSync;
        syncingEntries = entries;
        unsyncedEntries = new IdTable();
        nextSync = new CompletableFuture<>();
      }
      try {
        appendEntries(entries);
        result.complete(null);
        rotateIfFull();
      } catch (IOException | RuntimeException exception) {
        // A failed rotation leaves the result as it is, and the next sync repeats it.
        result.completeExceptionally(exception);
      }
    }
  }

  private void appendEntries(IdTable entries) throws IOException {
    try {
      writer.appendRecords(entries.encodeRecords());
    } finally {
      synchronized (this) {
        syncingEntries = new IdTable();
      }
    }
  }

  private void rotateIfFull() throws IOException {
    if (isFull()) {
      lock.tryRunTask(
          () -> {
            if (isFull()) {
              archiveOldFile();
              Files.move(path, oldPath, StandardCopyOption.ATOMIC_MOVE);
            }
          });
    }
  }

  private boolean isFull() {
    return path.toFile().length() >= (long) GENERATION_ENTRY_COUNT * RECORD_BYTES;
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
      if (modifiedMillis == 0) {
        requireSearchableDirectory();
      }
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
}
