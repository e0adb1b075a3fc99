package io.kestrel.core.execution.snapshot;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.ChainControl;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.stage.StagePort;
import io.kestrel.core.store.SnapshotStore;
import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.core.sync.message.SnapshotOffer;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The durable snapshots that this replica serves. The log is kept from the oldest of them, so a
 * peer that installs any of them can continue from the log. Used on the execution stage.
 */
public final class SnapshotArchive {
  /** The second one replaces a newest one that turns out to be damaged. */
  private static final int MIN_RETAINED_COUNT = 2;

  private static final int MAX_RETAINED_COUNT = 8;

  /** A peer that lags by less than this catches up from the log, and keeps its index complete. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(20);

  private static final class StoredSnapshot {
    final SnapshotManifest manifest;
    final ExecutionPoint point;

    /** When it was last the newest, or a peer last fetched one of its chunks. */
    long lastUseNanos;

    StoredSnapshot(SnapshotManifest manifest, ExecutionPoint point, long lastUseNanos) {
      this.manifest = manifest;
      this.point = point;
      this.lastUseNanos = lastUseNanos;
    }
  }

  private final NavigableMap<Long, StoredSnapshot> snapshots = new TreeMap<>();
  private final SnapshotStore store;
  private final StagePort<ChainControl> ordering;
  private final Scheduler scheduler;
  private final Workers workers;
  private final List<BiConsumer<SnapshotManifest, ExecutionPoint>> listeners = new ArrayList<>();
  private CutId prunedCut = CutId.GENESIS;
  private boolean isPruneOverdue;

  public SnapshotArchive(
      SnapshotStore store, StagePort<ChainControl> ordering, Scheduler scheduler, Workers workers) {
    this.store = store;
    this.ordering = ordering;
    this.scheduler = scheduler;
    this.workers = workers;
  }

  public void addListener(BiConsumer<SnapshotManifest, ExecutionPoint> listener) {
    listeners.add(listener);
  }

  /** Returns the ledger size of the newest snapshot; 0 if there is none. */
  public long getNewestLedgerSize() {
    return snapshots.isEmpty() ? 0 : snapshots.lastEntry().getValue().manifest.ledgerSize();
  }

  /** Returns the cut up to which this process has pruned the log. */
  CutId getPrunedCut() {
    return prunedCut;
  }

  /** Adds a snapshot that is durable and that execution has reached. */
  void add(SnapshotManifest manifest, ExecutionPoint point) {
    long nowNanos = scheduler.getMonotonicNanos();
    if (!snapshots.isEmpty()) {
      snapshots.lastEntry().getValue().lastUseNanos = nowNanos;
    }
    snapshots.put(manifest.sequence(), new StoredSnapshot(manifest, point, nowNanos));
    listeners.forEach(listener -> listener.accept(manifest, point));
  }

  /**
   * Adds the predecessor of the snapshot that a start has restored, if the earlier processes left
   * too many. Each of them may have ended before it had a snapshot to prune. Blocks.
   */
  void addPredecessorIfOverdue(long restoredSequence) {
    List<Long> older =
        store.listSequences().stream().filter(stored -> stored < restoredSequence).toList();
    StoredSnapshots.IntactSnapshot intact =
        older.size() < MAX_RETAINED_COUNT
            ? null
            : StoredSnapshots.readSnapshot(store, older.getLast());
    if (intact != null) {
      snapshots.put(
          older.getLast(),
          new StoredSnapshot(
              intact.manifest(), intact.snapshot().point(), scheduler.getMonotonicNanos()));
      isPruneOverdue = true;
    }
  }

  /** Returns the newest manifests above {@code afterSequence}, as many as an offer holds. */
  public List<SnapshotManifest> listManifests(long afterSequence) {
    return snapshots.tailMap(afterSequence, false).descendingMap().values().stream()
        .limit(SnapshotOffer.MAX_MANIFEST_COUNT)
        .map(snapshot -> snapshot.manifest)
        .toList();
  }

  /** Returns the manifest of a snapshot that a peer is fetching, and retains it for longer. */
  public @Nullable SnapshotManifest retainForDownload(long sequence) {
    StoredSnapshot snapshot = snapshots.get(sequence);
    if (snapshot == null) {
      return null;
    }
    snapshot.lastUseNanos = scheduler.getMonotonicNanos();
    return snapshot.manifest;
  }

  /** Deletes the snapshots that are no longer needed, and the log below the remaining ones. */
  public void pruneExpired() {
    if (!isPruneOverdue && !isOldestExpired()) {
      return;
    }
    isPruneOverdue = false;
    while (isOldestExpired()) {
      snapshots.pollFirstEntry();
    }
    StoredSnapshot oldest = snapshots.firstEntry().getValue();
    ordering.send(chains -> chains.pruneLog(oldest.point));
    prunedCut = oldest.point.cut();
    workers.submit(
        Workers.Pool.MAINTENANCE,
        () -> {
          store.deleteBelow(oldest.manifest.sequence());
          return oldest.manifest;
        },
        _ -> {});
  }

  private boolean isOldestExpired() {
    return snapshots.size() > MAX_RETAINED_COUNT
        || (snapshots.size() > MIN_RETAINED_COUNT
            && scheduler.getMonotonicNanos() - snapshots.firstEntry().getValue().lastUseNanos
                >= RETENTION_NANOS);
  }
}
