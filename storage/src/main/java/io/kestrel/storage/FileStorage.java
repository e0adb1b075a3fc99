package io.kestrel.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.storage.archive.ObjectStores;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskLoad;
import io.kestrel.storage.disk.FileOperation;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.entries.SegmentScanner;
import io.kestrel.storage.entries.SegmentScanner.EntryVisitor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A data directory of the real file system, locked against other processes, with its writers. */
public final class FileStorage implements AutoCloseable {
  static final String LOCK_FILE_NAME = "lock";

  private static final long LOCK_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_LOCK_ATTEMPT_COUNT = 600;

  private final List<ExecutorService> writers = new ArrayList<>();
  private final List<FileChannel> lockFiles = new ArrayList<>();

  private final DirectoryStorage stores;

  private FileStorage(
      Path dataDirectory,
      UnaryOperator<Directory> decorator,
      Executor orderingStage,
      Executor executionStage,
      Consumer<Throwable> onFailure) {
    FileSystemDirectory root = FileSystemDirectory.create(dataDirectory);
    lockFiles.add(lockDirectory(dataDirectory));
    try {
      // IndexUpgrade takes only this lock, since an earlier release holds the other.
      lockFiles.add(
          lockDirectory(root.openSubdirectory(DirectoryStorage.ID_INDEX_DIRECTORY).path()));
      IndexUpgrade.deleteFormerIndex(dataDirectory);
      stores =
          new DirectoryStorage(
              decorator.apply(root),
              StorageSettings.DEFAULT,
              new StorageThreads(
                  name -> createWriter(name, onFailure),
                  orderingStage,
                  executionStage,
                  new DiskLoad(
                      System::nanoTime,
                      ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime)),
              ObjectStores.createForDataDirectory(dataDirectory)::openStore,
              Ed25519.INSTANCE,
              new SecureRandom());
    } catch (RuntimeException exception) {

      releaseResources();
      throw exception;
    }
  }

  /**
   * Opens {@code dataDirectory}, creating it if it is absent.
   *
   * @param callbackThread runs the durability callbacks
   * @param onFailure receives the exception of a background write, and must stop the replica
   * @throws UncheckedIOException if the directory is unusable or in use
   */
  public static FileStorage open(
      Path dataDirectory, Executor callbackThread, Consumer<Throwable> onFailure) {
    return open(dataDirectory, UnaryOperator.identity(), callbackThread, callbackThread, onFailure);
  }

  /** Does the same, with {@code decorator} around all files, and a replica's stages. */
  public static FileStorage open(
      Path dataDirectory,
      UnaryOperator<Directory> decorator,
      Executor orderingStage,
      Executor executionStage,
      Consumer<Throwable> onFailure) {
    return new FileStorage(dataDirectory, decorator, orderingStage, executionStage, onFailure);
  }

  /**
   * Visits the entries of a data directory in order and returns their count. It changes no file, so
   * the replica may be running; then its newest entries may not be on disk yet.
   *
   * @throws UncheckedIOException if the directory is absent, or has missing or damaged entries
   */
  public static long scanEntries(Path dataDirectory, EntryVisitor visitor) {
    return scanEntries(dataDirectory, new PositionRange(0, Long.MAX_VALUE), visitor);
  }

  /** Does the same for the stored prefix of {@code range}, and returns its end. */
  public static long scanEntries(Path dataDirectory, PositionRange range, EntryVisitor visitor) {
    return SegmentScanner.scanEntries(openEntries(dataDirectory), range, visitor);
  }

  /** Returns the read-only entries of a data directory or a backup, archived ones included. */
  public static Directory openEntries(Path dataDirectory) {
    return new WholeEntriesDirectory(dataDirectory);
  }

  public static boolean isDataDirectory(Path directory) {
    return Files.isDirectory(directory.resolve(DirectoryStorage.ENTRIES_DIRECTORY));
  }

  /** Returns whether a replica runs on {@code dataDirectory}. */
  public static boolean isInUse(Path dataDirectory) throws IOException {
    try (FileChannel channel = FileChannel.open(dataDirectory.resolve(LOCK_FILE_NAME))) {
      return !tryLock(channel, /* isShared= */ true);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Returns whether {@code directory} has a write-ahead log, which no backup has. */
  public static boolean hasLog(Path directory) {
    return hasFiles(directory.resolve(DirectoryStorage.LOG_DIRECTORY), "");
  }

  /** Returns whether a replica has opened {@code directory}, and has not written a snapshot yet. */
  public static boolean awaitsFirstSnapshot(Path directory) {
    Path snapshots = directory.resolve(DirectoryStorage.SNAPSHOTS_DIRECTORY);
    return Files.isDirectory(directory.resolve(DirectoryStorage.LOG_DIRECTORY))
        && Files.isDirectory(snapshots)
        && !hasFiles(snapshots, FileSnapshotStore.SUFFIX);
  }

  private static boolean hasFiles(Path directory, String suffix) {
    return Files.isDirectory(directory)
        && !new FileSystemDirectory(directory).listFiles(suffix).isEmpty();
  }

  /** Returns at most the count of {@link #scanEntries}, without reading any file. */
  public static long estimateEntryCount(Path dataDirectory) {

    return SegmentScanner.estimateEntryCount(openEntries(dataDirectory));
  }

  /** Replaces the entries of one closed data directory with those of another, by hard links. */
  public static void linkEntries(Path source, Path target) {
    linkFiles(source, target, DirectoryStorage.ENTRIES_DIRECTORY, ".segment");
  }

  /** Replaces the ID index of one closed data directory with that of another, by hard links. */
  public static void linkIdIndex(Path source, Path target) {
    linkFiles(source, target, DirectoryStorage.ID_INDEX_DIRECTORY, ".run", ".filters");
  }

  /** Replaces the balance index of one closed data directory with a copy of another's. */
  public static void copyBalanceIndex(Path source, Path target) {
    linkFiles(source, target, DirectoryStorage.BALANCE_INDEX_DIRECTORY);
  }

  public ReplicaStorage getStorage() {
    return stores.getStorage();
  }

  /** Completes all pending writes. The stages and the workers must have stopped. */
  @Override
  public void close() {
    try {
      stores.close();
    } finally {
      releaseResources();
    }
  }

  private Executor createWriter(String name, Consumer<Throwable> onFailure) {
    ExecutorService writer =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform()
                .name("storage-" + name)
                .priority(name.startsWith("id-") ? Thread.MIN_PRIORITY : Thread.NORM_PRIORITY)
                .daemon()
                .uncaughtExceptionHandler((_, exception) -> onFailure.accept(exception))
                .factory());
    writers.add(writer);
    return writer;
  }

  private void releaseResources() {
    writers.forEach(ExecutorService::close);
    try {
      for (FileChannel lockFile : lockFiles.reversed()) {
        lockFile.close();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static FileChannel lockDirectory(Path dataDirectory) {
    return FileOperation.call(
        "lock",
        dataDirectory,
        () -> {
          FileChannel channel =
              FileChannel.open(dataDirectory.resolve(LOCK_FILE_NAME), CREATE, WRITE);
          for (int attempt = 0; attempt < MAX_LOCK_ATTEMPT_COUNT; attempt++) {
            if (tryLock(channel, /* isShared= */ false)) {
              return channel;
            }
            if (isInUse(dataDirectory)) {
              break;
            }
            // The lock is shared, so another process is only calling isInUse.
            LockSupport.parkNanos(LOCK_RETRY_NANOS);
          }
          channel.close();
          String message =
              "data directory " + dataDirectory + " is in use; stop the replica that uses it";
          throw new UncheckedIOException(message, new IOException(message));
        });
  }

  private static boolean tryLock(FileChannel channel, boolean isShared) throws IOException {
    try {
      return channel.tryLock(0, Long.MAX_VALUE, isShared) != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /**
   * Links the files that end in {@code immutableSuffixes} within a file system; copies the rest.
   */
  private static void linkFiles(
      Path source, Path target, String subdirectory, String... immutableSuffixes) {
    FileSystemDirectory from = new FileSystemDirectory(source.resolve(subdirectory));
    FileSystemDirectory to = FileSystemDirectory.create(target.resolve(subdirectory));
    to.listFiles("").forEach(to::delete);
    boolean isSameFileStore =
        FileOperation.call(
            "stat",
            from.path(),
            () -> Files.getFileStore(from.path()).equals(Files.getFileStore(to.path())));
    for (String name : from.listFiles("")) {
      Path sourceFile = from.path().resolve(name);
      Path targetFile = to.path().resolve(name);
      FileOperation.call(
          "link or copy",
          sourceFile,
          () ->
              isSameFileStore && Stream.of(immutableSuffixes).anyMatch(name::endsWith)
                  ? Files.createLink(targetFile, sourceFile)
                  : Files.copy(sourceFile, targetFile));
    }
  }
}
