package io.kestrel.client.state;

import static io.kestrel.client.state.IdLogReader.DAMAGE_KEY;
import static io.kestrel.client.state.IdRun.RECORD_BYTES;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * An {@link IdMap} that processes share: a file of 16-byte records, each a key and a value, to
 * which they append without a lock. A full file replaces the one with the suffix {@code .old},
 * whose records move to an {@link IdArchive} first. A look-up reads only what is new in the files.
 * {@link IdLogFormat} detects their damage, and an {@link ExtentFile} their loss.
 */
final class IdLog implements IdMap {
  private record FileVersion(long modifiedMillis, long length) {}

  /** The versions of the files, read after append number {@code appendCount}. */
  private record FileVersions(
      long appendCount, FileVersion current, FileVersion old, FileVersion extents) {}

  /** The latest file read of one {@link #runLookupBatch} call. */
  private static final class LookupBatch {
    private long appendCount = -1;
    private @Nullable IdTable currentTable;
    private boolean isDamaged;
  }

  private final Map<Thread, LookupBatch> batchesByThread = new ConcurrentHashMap<>();
  private final Path path;
  private final Path oldPath;
  private final IdLogReader currentReader;
  private final IdLogReader oldReader;
  private final IdArchive archive;
  private final ExtentFile extentFile;
  private final StateLock lock;

  /** Never acquired: it only finds the senders of other machines. */
  private final SenderLock senderLock;

  private final OwnerFile ownerFile;

  /** Its monitor serializes the syncs. That of this object is never held during a write. */
  private final IdLogWriter writer;

  // The entries that await the next sync, their future, and those of the running sync.
  private IdTable unsyncedEntries = new IdTable();
  private CompletableFuture<Void> nextSync = new CompletableFuture<>();
  private IdTable syncingEntries = new IdTable();

  /** Opened after {@link #oldReader} had read the file of {@link #oldVersion}. */
  private Collection<IdRun> archivedRuns = List.of();

  /** The values of the keys that each refresh needs from {@link #archivedRuns}. */
  private final Map<Long, Long> cachedArchiveValues = new HashMap<>();

  private @Nullable FileVersion oldVersion;
  private boolean areOlderFilesRead;

  // Read before the log's files, which are therefore at least as new.
  private List<ExtentFile.Extent> extents = List.of();
  private @Nullable FileVersion extentsVersion;

  private int readGapCount;

  /** Changes under the monitor. */
  private final AtomicLong appendCount = new AtomicLong();

  // The first record that this object has synced. Files that lack it have been replaced.
  private long firstKey;
  private long firstValue;

  IdLog(Path path, StateLock lock, Executor mergeExecutor) {
    this.path = path;
    this.lock = lock;
    this.senderLock = createSenderLock();
    this.extentFile = new ExtentFile(path);
    this.ownerFile =
        new OwnerFile(path, extentFile, new AppendIntents(path), SenderLock.hashBootId());
    this.writer = new IdLogWriter(path, extentFile);
    this.oldPath = path.resolveSibling(path.getFileName() + ".old");
    this.currentReader = new IdLogReader(path);
    this.oldReader = new IdLogReader(oldPath);
    this.archive =
        new IdArchive(path.resolveSibling(path.getFileName() + ".archive"), mergeExecutor);
  }

  SenderLock createSenderLock() {
    return new SenderLock(path.resolveSibling(path.getFileName() + ".lock"));
  }

  @Override
  public synchronized CompletableFuture<Void> putAll(long[] keys, long value) {
    for (long key : keys) {
      unsyncedEntries.putValue(key, value);
    }
    return nextSync;
  }

  /**
   * Runs {@code task}, in which {@link #getValues} reads the files only at its first call, and
   * after each append of this object.
   */
  void runLookupBatch(Runnable task) {
    batchesByThread.put(Thread.currentThread(), new LookupBatch());
    try {
      task.run();
    } finally {
      batchesByThread.remove(Thread.currentThread());
    }
  }

  /** Makes the calling thread's next {@link #getValues} read the files. */
  void invalidateLookupBatch() {
    LookupBatch batch = batchesByThread.get(Thread.currentThread());
    if (batch != null) {
      batch.appendCount = -1;
    }
  }

  /**
   * Holds the monitor neither for the system calls that find the files unchanged, nor while it
   * searches the archive. An application's thread that is refused in a loop would never release it.
   */
  @Override
  public long[] getValues(long[] keys) throws IOException {
    LookupBatch batch = batchesByThread.getOrDefault(Thread.currentThread(), new LookupBatch());
    FileVersions versions = isCurrent(batch) ? null : findVersions();
    long[] values;
    Collection<IdRun> runs;
    synchronized (this) {
      if (!isCurrent(batch)) {
        refreshBatch(batch, versions);
      }
      values = findUnarchivedValues(keys);
      runs = archivedRuns;
    }
    if (batch.isDamaged) {
      Arrays.fill(values, UNKNOWN_VALUE);
    }
    return addArchivedValues(runs, keys, values);
  }

  private synchronized boolean isCurrent(LookupBatch batch) {
    // Another thread's read may have found a rotated or replaced file.
    return batch.appendCount == appendCount.get()
        && !batch.isDamaged
        && currentReader.getTable().equals(batch.currentTable)
        && areOlderFilesRead;
  }

  private void refreshBatch(LookupBatch batch, @Nullable FileVersions versions) throws IOException {
    FileVersion version = versions == null ? findVersion(extentFile.getPath()) : versions.extents();
    if (!version.equals(extentsVersion)) {
      extents = extentFile.readExtents();
      extentsVersion = version;
      readNewRecords();
    } else if (versions == null
        || versions.appendCount() != appendCount.get()
        || !currentReader.hasReadVersion(
            versions.current().modifiedMillis(), versions.current().length())
        || !versions.old().equals(oldVersion)) {
      readNewRecords();
    }
    if (!areOlderFilesRead) {
      readOlderFiles();
    }
    batch.isDamaged =
        findValue(DAMAGE_KEY) > 0
            || (firstValue > 0 && findValue(firstKey) < firstValue)
            || !extents.stream().allMatch(this::hasExtent);
    batch.appendCount = appendCount.get();
    batch.currentTable = currentReader.getTable();
  }

  private boolean hasExtent(ExtentFile.Extent extent) {
    return currentReader.hasRead(extent)
        || oldReader.hasRead(extent)
        || findCachedArchiveValue(extent.firstKey()) >= extent.firstValue();
  }

  @Override
  public long[] getReadableValues(long[] keys) throws IOException {
    long[] values;
    Collection<IdRun> runs;
    synchronized (this) {
      readNewRecords();
      values = findUnarchivedValues(keys);
      runs = archivedRuns;
    }
    return addArchivedValues(runs, keys, values);
  }

  @Override
  public synchronized long getSharedValue(long key) throws IOException {
    readNewRecords();
    return findValue(key);
  }

  @Override
  public synchronized int getReadGapCount() {
    return readGapCount;
  }

  private void readNewRecords() throws IOException {
    // In this order a concurrent rotation hides no record.
    currentReader.readNewRecords();
    for (FileVersion version = findVersion(oldPath);
        !version.equals(oldVersion);
        version = findVersion(oldPath)) {
      currentReader.readNewRecords();
      oldVersion = version;
      try {
        readOlderFiles();
      } catch (IOException unreadable) {
        readGapCount++;
      }
    }
  }

  private FileVersions findVersions() {
    return new FileVersions(
        appendCount.get(),
        findVersion(path),
        findVersion(oldPath),
        findVersion(extentFile.getPath()));
  }

  private static FileVersion findVersion(Path filePath) {
    File file = filePath.toFile();
    return new FileVersion(file.lastModified(), file.length());
  }

  private void readOlderFiles() throws IOException {
    areOlderFilesRead = false;
    oldReader.readNewRecords();
    archivedRuns = List.copyOf(archive.openRuns().keySet());
    cachedArchiveValues.clear();
    areOlderFilesRead = true;
  }

  private long[] findUnarchivedValues(long[] keys) {
    long[] values = new long[keys.length];
    for (int index = 0; index < keys.length; index++) {
      long key = keys[index];
      values[index] =
          Math.max(
              findInTables(key),
              Math.max(unsyncedEntries.getValue(key), syncingEntries.getValue(key)));
    }
    return values;
  }

  /** Raises each of {@code values} to its key's value in {@code runs}, and returns the array. */
  private static long[] addArchivedValues(Collection<IdRun> runs, long[] keys, long[] values) {
    for (int index = 0; index < keys.length; index++) {
      values[index] = Math.max(values[index], IdRun.findMaxValue(runs, keys[index]));
    }
    return values;
  }

  private long findValue(long key) {
    return Math.max(findInTables(key), findCachedArchiveValue(key));
  }

  /** A read error may be transient, so it is not cached. */
  private long findCachedArchiveValue(long key) {
    long value =
        cachedArchiveValues.computeIfAbsent(key, ignored -> IdRun.findMaxValue(archivedRuns, key));
    cachedArchiveValues.remove(key, UNKNOWN_VALUE);
    return value;
  }

  private long findInTables(long key) {
    return Math.max(currentReader.getTable().getValue(key), oldReader.getTable().getValue(key));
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
      byte[] records = IdLogFormat.addTrailers(entries.encodeRecords());
      senderLock.requireSingleMachine();
      ownerFile.runAppend(() -> writer.appendRecords(records));
      rememberFirstRecord(ByteBuffer.wrap(records));
    } finally {
      synchronized (this) {
        syncingEntries = new IdTable();
        appendCount.incrementAndGet();
      }
    }
  }

  private synchronized void rememberFirstRecord(ByteBuffer records) {
    if (firstValue == 0) {
      firstKey = records.getLong();
      firstValue = records.getLong();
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
    List<ExtentFile.Extent> known = extentFile.readExtents();
    IdLogReader reader = new IdLogReader(oldPath);
    reader.readNewRecords();
    if (known.stream().anyMatch(extent -> reader.isReading(extent) && !reader.hasRead(extent))) {
      reader.getTable().putValue(DAMAGE_KEY, 1);
    }
    if (reader.getTable().getEntryCount() > 0) {
      archive.addRun(reader.getTable().toRun());
    }
  }
}
