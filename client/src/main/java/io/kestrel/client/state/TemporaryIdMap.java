package io.kestrel.client.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * An {@link IdMap} that ends with its process. The latest generation is on the heap, and older ones
 * are in open temporary files that are already unlinked.
 */
final class TemporaryIdMap implements IdMap {
  private final Path directory;
  private final Executor mergeExecutor;

  /** The last one takes new entries. The others are full, and await {@link #archiveTable}. */
  private final List<IdTable> tables = new ArrayList<>(List.of(new IdTable()));

  /** Written only by {@code mergeExecutor}, which runs one task at a time. */
  private volatile List<IdRun> runs = List.of();

  TemporaryIdMap(Path directory, Executor mergeExecutor) {
    this.directory = directory;
    this.mergeExecutor = mergeExecutor;
  }

  @Override
  public synchronized CompletableFuture<Void> putAll(long[] keys, long value) {
    for (long key : keys) {
      IdTable table = tables.get(tables.size() - 1);
      table.putValue(key, value);
      if (table.getEntryCount() == GENERATION_ENTRY_COUNT) {
        tables.add(new IdTable(GENERATION_ENTRY_COUNT));
        mergeExecutor.execute(() -> archiveTable(table));
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public long[] getValues(long[] keys) {
    long[] values = new long[keys.length];
    Arrays.setAll(values, index -> getValue(keys[index]));
    return values;
  }

  /** Searches the runs outside the lock, so that refusals on other threads delay no request. */
  private long getValue(long key) {
    long value = 0;
    List<IdRun> currentRuns;
    synchronized (this) {
      currentRuns = runs;
      for (IdTable table : tables) {
        value = Math.max(value, table.getValue(key));
      }
    }
    return Math.max(value, IdRun.findMaxValue(currentRuns, key));
  }

  private void archiveTable(IdTable table) {
    List<IdRun> nextRuns = new ArrayList<>(runs);
    nextRuns.add(table.toRun());
    try {
      for (List<IdRun> inputs = IdRun.selectMergeInputs(nextRuns);
          !inputs.isEmpty();
          inputs = IdRun.selectMergeInputs(nextRuns)) {
        nextRuns.add(mergeRuns(inputs));
        nextRuns.removeAll(inputs);
      }
    } catch (IOException mergeFailure) {
      // The new run stays on the heap, and the next generation repeats the merge.
    }
    synchronized (this) {
      runs = nextRuns;
      tables.remove(table);
    }
  }

  private IdRun mergeRuns(List<IdRun> inputs) throws IOException {
    Path file = Files.createTempFile(directory, "kestrel-ids", ".run");
    try {
      return IdRun.openFile(file, IdRun.writeUnion(inputs, file));
    } finally {
      Files.delete(file);
    }
  }
}
