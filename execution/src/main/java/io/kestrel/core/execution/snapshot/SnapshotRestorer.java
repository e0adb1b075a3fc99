package io.kestrel.core.execution.snapshot;

import io.kestrel.core.execution.CutExecutor;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.ChainControl;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.stage.StagePort;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.history.EntryBackfill;
import io.kestrel.core.sync.index.HistoryIndexer;
import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.protocol.merkle.MerkleFrontier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Restores a snapshot from the disk or from a download. Used on the execution stage. */
public final class SnapshotRestorer {
  private final ReplicaStorage storage;
  private final Ledger ledger;
  private final CutExecutor executor;
  private final StagePort<ChainControl> ordering;
  private final int ownClusterId;
  private final SnapshotSchedule schedule;
  private final SnapshotArchive archive;
  private final SnapshotWriter writer;
  private final HistoryIndexer indexer;
  private final Environment environment;

  public SnapshotRestorer(
      ReplicaStorage storage,
      Ledger ledger,
      CutExecutor executor,
      StagePort<ChainControl> ordering,
      int ownClusterId,
      SnapshotSchedule schedule,
      SnapshotArchive archive,
      SnapshotWriter writer,
      HistoryIndexer indexer,
      Environment environment) {
    this.storage = storage;
    this.ledger = ledger;
    this.executor = executor;
    this.ordering = ordering;
    this.ownClusterId = ownClusterId;
    this.schedule = schedule;
    this.archive = archive;
    this.writer = writer;
    this.indexer = indexer;
    this.environment = environment;
  }

  /** Restores the newest intact snapshot, or else starts from {@code initialPoint}. Blocks. */
  public void restoreAtStart(ExecutionPoint initialPoint) {
    long indexedSize = indexer.loadState();
    for (long sequence : storage.snapshots().listSequences().reversed()) {
      if (sequence == Snapshot.BACKUP_SEQUENCE) {
        break;
      }
      StoredSnapshots.IntactSnapshot intact =
          StoredSnapshots.readSnapshot(storage.snapshots(), sequence);
      if (intact != null) {
        restoreLedger(intact.snapshot());
        resumeExecution(intact.snapshot(), intact.manifest(), indexedSize, indexer::restoreTables);
        archive.addPredecessorIfOverdue(sequence);
        return;
      }
      environment.diagnostics().recordEvent("snapshot_damaged", "sequence=%d", sequence);
    }
    StoredSnapshots.requireKnownFormats(storage.snapshots());
    storage.entries().reset(new MerkleFrontier());
    indexer.recordRestore(indexedSize, 0);
    executor.restore(initialPoint);
  }

  /** Returns the state of the backup that filled the data directory, until it is pruned. Blocks. */
  public @Nullable LedgerSnapshot readBackupState() {
    StoredSnapshots.IntactSnapshot intact =
        StoredSnapshots.readSnapshot(storage.snapshots(), Snapshot.BACKUP_SEQUENCE);
    return intact == null ? null : intact.snapshot().ledgerState();
  }

  /**
   * Installs a finished download, unless execution reaches it first. A restart never executes what
   * precedes its newest snapshot, so the cuts that the log holds become durable entries before the
   * snapshot is stored. Execution continues during each step, so each checks again that the
   * snapshot is still ahead.
   *
   * @param isOptional whether execution advances without the snapshot. It is then installed only if
   *     this replica can go on checking IDs.
   */
  void install(SnapshotDownload download, boolean isOptional, Runnable onFinished) {
    environment
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> Snapshot.fromBytes(download.assembleSnapshot()),
            snapshot ->
                ordering.ask(
                    chains -> !isOptional || chains.holdsOwnBatches(snapshot.point()),
                    isUseful -> {
                      if (isUseful) {
                        flushHeldCuts(
                            snapshot, () -> storeSnapshot(snapshot, download, onFinished));
                      } else {
                        onFinished.run();
                      }
                    }));
  }

  private void flushHeldCuts(Snapshot snapshot, Runnable onDurable) {
    ordering.call(
        (chains, onExecuted) -> chains.executeHeldCuts(snapshot.point(), onExecuted),
        () -> writer.flushStores(onDurable));
  }

  private void storeSnapshot(Snapshot snapshot, SnapshotDownload download, Runnable onFinished) {
    if (snapshot.sequence() <= schedule.getSequence()) {
      onFinished.run();
      return;
    }
    environment
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> {
              quarantineConflicts(snapshot.frontier());
              storage.proofs().flush();
              storage.snapshots().write(snapshot.sequence(), download.assembleSnapshot());
              return download.getManifest();
            },
            manifest ->
                ordering.<@Nullable List<ChainControl.CertifiedKeys>>ask(
                    chains ->
                        chains.listOwnKeys(snapshot.point(), HistoryIndexer.MAX_SKIPPED_KEY_COUNT),
                    ownKeys -> {
                      // First, so that the view of the restore shows no pending installation.
                      onFinished.run();
                      if (snapshot.sequence() > schedule.getSequence()) {
                        restoreSnapshot(snapshot, manifest, ownKeys);
                      }
                    }));
  }

  private void restoreSnapshot(
      Snapshot snapshot,
      SnapshotManifest manifest,
      @Nullable List<ChainControl.CertifiedKeys> ownKeys) {
    long oldSize = storage.entries().getSize();
    indexer.retainSkippedIds(
        ownKeys,
        executor.getExecutedHeight(ownClusterId),
        snapshot.frontier().getSize(),
        () -> restoreLedger(snapshot));
    resumeExecution(snapshot, manifest, oldSize, () -> indexer.flush(() -> {}));
    environment
        .diagnostics()
        .recordEvent(
            "snapshot_installed",
            "sequence=%d ledgerSize=%d sizeBytes=%d",
            snapshot.sequence(),
            snapshot.frontier().getSize(),
            manifest.sizeBytes());
  }

  /** Once restored, the nodes of {@code certified} would hide what a diverged execution stored. */
  private void quarantineConflicts(MerkleFrontier certified) {
    if (indexer.quarantineConflicts(certified::forEachNode, () -> {})) {
      EntryBackfill.recordConflict(environment.diagnostics(), certified.getSize());
    }
  }

  private void restoreLedger(Snapshot snapshot) {
    storage.entries().reset(snapshot.frontier());
    ledger.restore(snapshot.ledgerState());
  }

  /** Follows {@link #restoreLedger}. */
  private void resumeExecution(
      Snapshot snapshot, SnapshotManifest manifest, long indexedSize, Runnable indexStep) {
    long ledgerSize = snapshot.frontier().getSize();
    schedule.resetTo(snapshot.sequence(), snapshot.timestampMillis(), ledgerSize);
    // Before the executor's listeners run, so that none takes the index to be complete.
    indexer.recordRestore(indexedSize, ledgerSize);
    indexStep.run();
    executor.restore(snapshot.point());
    archive.add(manifest, snapshot.point());
  }
}
