package io.kestrel.storage.index;

import io.kestrel.core.store.PackedEntries;
import io.kestrel.ledger.EntrySink;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.StorageThreads;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Builds the ID runs of a ledger from its entries in order, without a replica. Not thread-safe. */
public final class OfflineIndexer implements EntrySink, AutoCloseable {
  private final FileIdStore store;
  private final long mergeLimit;
  private final Consumer<IdRun> onRun;
  private final Set<IdRun> reportedRuns = new HashSet<>();

  /** The tree of the current range's entries. */
  private MerkleFrontier frontier = new MerkleFrontier();

  private long size;
  private Set<IdRun> retainedRuns = Set.of();

  /**
   * Continues after the runs that {@code directory} has from position 0.
   *
   * @param mergeLimit the highest end of a merged run
   * @param onRun receives each run once, also those that are merged later
   */
  public OfflineIndexer(
      Directory directory, RunLayout layout, long mergeLimit, Consumer<IdRun> onRun) {
    this.mergeLimit = mergeLimit;
    this.onRun = onRun;
    store =
        new FileIdStore(
            directory,
            layout,
            (_, _) -> PackedEntries.copyOf(List.of()),
            (_, _) -> frontier.getRoot(),
            new StorageThreads(_ -> Runnable::run, Runnable::run),
            /* hashSeed= */ 0);
    size = store.getUnindexedPositions().listRanges().getFirst().start();
    store.reset(size);
  }

  /** Returns the position of the next entry to append. */
  public long getSize() {
    return size;
  }

  /** Keeps the files of the current runs after they are merged. */
  public void retainCurrentRuns() {
    retainedRuns = Set.copyOf(listRuns());
  }

  /** Returns the durable runs from position 0, in ascending order. */
  public List<IdRun> listRuns() {
    return store.listLocalRuns();
  }

  /** Returns what {@link FileIdStore#findPositions} does. Thread-safe. */
  public long[] findPositions(List<TransferKey> keys) {
    return store.findPositions(keys);
  }

  /** Durably deletes all runs but {@code runs}, and continues after those. */
  public void deleteOtherRuns(List<IdRun> runs) {
    store.suspendIndexing(runs);
    size = runs.isEmpty() ? 0 : runs.getLast().end();
    store.reset(size);
    store.resumeIndexing();
  }

  @Override
  public void append(byte[] buffer, int offset, int length) {
    frontier.append(buffer, offset, length);
    store.append(buffer, offset, length);
    size++;
    if (frontier.getSize() == store.getRangeEntryCount()) {
      // The first step merges nothing, so that the range's own run is reported.
      for (long limit = 0; store.isMaintenanceDue(limit, retainedRuns); limit = mergeLimit) {
        var _ = store.runMaintenanceStep(limit, retainedRuns);
        store.listLocalRuns().stream().filter(reportedRuns::add).forEach(onRun);
      }
      frontier = new MerkleFrontier();
    }
  }

  @Override
  public void close() {
    store.close();
  }
}
