package io.kestrel.storage.index;

import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RangeSet;
import io.kestrel.core.store.RunManifest;
import io.kestrel.storage.disk.Directory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Owns the current {@link IndexView} and the files of its runs. Thread-safe. Its monitor guards the
 * replacement of the view, and is never held during disk access.
 */
final class IndexCatalog implements AutoCloseable {
  final DamagedRuns damagedRuns;

  private final Directory directory;
  private final AtomicInteger damagedRunCount = new AtomicInteger();
  private final AtomicLong temporaryFileCount = new AtomicLong();

  /** Makes a change of the directory and the matching change of the view one step. */
  private final Object fileLock = new Object();

  /** Readers hold it shared, so that what they read is neither closed nor reused. */
  private final ReadWriteLock readerLock = new ReentrantReadWriteLock();

  /** Runs that have left the view and are still open. Guarded by this. */
  private final List<RunFile> removedRuns = new ArrayList<>();

  /** The runs of the view. Guarded by {@link #fileLock}. */
  private final Map<String, RunFile> runsByName = new HashMap<>();

  private volatile IndexView view;

  /** Changes when what was derived from the entries becomes void. It is odd during a suspension. */
  private final AtomicLong generation = new AtomicLong();

  IndexCatalog(Directory directory, IdTable openTable) {
    this.directory = directory;
    directory.listFiles(RunFileLayout.TEMPORARY_SUFFIX).forEach(directory::delete);
    damagedRuns = new DamagedRuns(directory);
    List<RunFile> runs = new ArrayList<>();
    for (String suffix : List.of(RunFileLayout.LOCAL_SUFFIX, RunFileLayout.REMOTE_SUFFIX)) {
      for (String name : directory.listFiles(suffix)) {
        runs.addAll(openOrDelete(name));
      }
    }
    view = new IndexView(openTable, List.of(), RunList.EMPTY);
    replaceRuns(List.of(), runs);
    deleteReplacedFiles();
  }

  /** The caller may read the view's ranges and manifests; its contents need {@link #readView}. */
  IndexView getView() {
    return view;
  }

  <T extends @Nullable Object> T readView(Function<IndexView, T> reader) {
    readerLock.readLock().lock();
    try {
      return reader.apply(view);
    } finally {
      readerLock.readLock().unlock();
    }
  }

  /** Returns once no reader has an earlier view. */
  @SuppressWarnings("LockNotBeforeTry") // Nothing runs under the lock.
  void awaitReaders() {
    readerLock.writeLock().lock();
    readerLock.writeLock().unlock();
  }

  long getGeneration() {
    return generation.get();
  }

  boolean isSuspended() {
    return generation.get() % 2 == 1;
  }

  /** Closes the open table, and continues with {@code next}. */
  synchronized void rotateTable(IdTable next) {
    PositionRange range = view.openTable.getRange();
    boolean isKept = range.end() > range.start() && !isSuspended();
    // A table that precedes a gap stays until its backfill.
    boolean isPartial = range.end() < next.getRange().start();
    view =
        new IndexView(
            next,
            isKept
                ? concatenate(
                    view.closedTables,
                    List.of(isPartial ? view.openTable.copyCompact() : view.openTable))
                : view.closedTables,
            view.runs);
  }

  /**
   * Drops all tables and the work in progress, ends a suspension, and continues with {@code next}.
   */
  synchronized void restartTables(IdTable next) {
    generation.updateAndGet(value -> (value | 1) + 1);
    view = new IndexView(next, List.of(), view.runs);
  }

  synchronized void addTable(IdTable table, long startGeneration) {
    if (isCurrent(startGeneration) && view.unindexedPositions.containsRange(table.getRange())) {
      view =
          new IndexView(view.openTable, concatenate(view.closedTables, List.of(table)), view.runs);
    }
  }

  synchronized void removeTables(List<IdTable> tables) {
    view =
        new IndexView(
            view.openTable,
            view.closedTables.stream().filter(table -> !tables.contains(table)).toList(),
            view.runs);
  }

  RunWriter createWriter(RunManifest.Header header) {
    return new RunWriter(
        directory, temporaryFileCount.incrementAndGet() + RunFileLayout.TEMPORARY_SUFFIX, header);
  }

  /** Adds a run whose partitions are written, unless its inputs have become void. */
  void addLocalRun(RunWriter writer, long startGeneration) {
    writer.finishFile();
    synchronized (fileLock) {
      if (isCurrent(startGeneration)) {
        addRun(writer.temporaryName, writer.layout.formatName(RunFileLayout.LOCAL_SUFFIX));
      }
    }
    discardWriter(writer);
  }

  /** Replaces {@code local} in one step, since its remote run is obsolete while both exist. */
  void replaceWithFilters(RunFile local, RunWriter filters) {
    filters.finishFilters(local.manifest);
    String name = filters.layout.formatName(RunFileLayout.REMOTE_SUFFIX);
    synchronized (fileLock) {
      if (view.runs.containsFile(local) && !runsByName.containsKey(name)) {
        // Its inputs would be merged again.
        deleteRuns(run -> !run.equals(local) && local.getRun().coversRun(run.getRun()));
        directory.rename(filters.temporaryName, name);
        directory.sync();
        replaceRuns(List.of(local), openOrDelete(name));
        directory.delete(local.name);
        directory.sync();
      }
    }
    discardWriter(filters);
  }

  void evictFromCache(RunFile run) {
    directory.evictFromCache(run.name);
  }

  void discardWriter(RunWriter writer) {
    writer.close();
    directory.delete(writer.temporaryName);
  }

  /** Renames a durable file, and adds its run. */
  void addRun(String temporaryName, String name) {
    synchronized (fileLock) {
      directory.rename(temporaryName, name);
      directory.sync();
      RunFile replaced = runsByName.get(name);
      replaceRuns(replaced == null ? List.of() : List.of(replaced), openOrDelete(name));
      deleteReplacedFiles();
    }
  }

  /** Durably deletes the runs that meet {@code condition}. */
  void deleteRuns(Predicate<RunFile> condition) {
    synchronized (fileLock) {
      List<RunFile> deleted = view.runs.listAll().stream().filter(condition).toList();
      replaceRuns(deleted, List.of());
      deleted.forEach(run -> directory.delete(run.name));
      // Also without a deletion, since a killed process may have left one that is not durable.
      directory.sync();
    }
  }

  /** Removes {@code run} from the view. A local run's file stays until it is replaced. */
  void deleteDamagedRun(RunFile run) {
    synchronized (fileLock) {
      if (view.runs.containsFile(run)) {
        discardDamagedFile(run.name);
        replaceRuns(List.of(run), List.of());
        deleteReplacedFiles();
        directory.sync();
      }
    }
  }

  void deleteDamagedFiles(PositionRange range) {
    synchronized (fileLock) {
      damagedRuns.deleteFiles(new RangeSet(range)::containsRange);
    }
  }

  int getDamagedRunCount() {
    return damagedRunCount.get();
  }

  /** Deletes runs, and accepts no local run or table until {@link #restartTables}. */
  void suspendAndDelete(Predicate<RunFile> condition) {
    synchronized (fileLock) {
      generation.updateAndGet(value -> value | 1);
      deleteRuns(condition);
    }
  }

  synchronized boolean hasRemovedRuns() {
    return !removedRuns.isEmpty();
  }

  /** Returns the runs that have left the view, once no reader has them. The caller closes them. */
  List<RunFile> takeRemovedRuns() {
    List<RunFile> runs;
    synchronized (this) {
      runs = List.copyOf(removedRuns);
      removedRuns.clear();
    }
    if (!runs.isEmpty()) {
      awaitReaders();
    }
    return runs;
  }

  @Override
  public void close() {
    concatenate(takeRemovedRuns(), view.runs.listAll()).forEach(RunFile::close);
  }

  private boolean isCurrent(long startGeneration) {
    return startGeneration % 2 == 0 && startGeneration == generation.get();
  }

  private List<RunFile> openOrDelete(String name) {
    RunFile run = RunFile.open(directory, name);
    if (run == null) {
      discardDamagedFile(name);
      return List.of();
    }
    return List.of(run);
  }

  private void discardDamagedFile(String name) {
    damagedRunCount.incrementAndGet();
    if (name.endsWith(RunFileLayout.LOCAL_SUFFIX)) {
      damagedRuns.addFile(name);
    } else {
      directory.delete(name);
    }
  }

  private void deleteReplacedFiles() {
    damagedRuns.deleteFiles(view.runs.local.positions()::containsRange);
  }

  private synchronized void replaceRuns(List<RunFile> removed, List<RunFile> added) {
    removedRuns.addAll(removed);
    removed.forEach(run -> runsByName.remove(run.name));
    added.forEach(run -> runsByName.put(run.name, run));
    view = new IndexView(view.openTable, view.closedTables, view.runs.replaceRuns(removed, added));
  }

  private static <T> List<T> concatenate(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
