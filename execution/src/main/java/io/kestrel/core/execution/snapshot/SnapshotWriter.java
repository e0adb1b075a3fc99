package io.kestrel.core.execution.snapshot;

import io.kestrel.core.execution.CutExecutor;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.ChainControl;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.stage.StagePort;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.index.HistoryIndexer;
import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes snapshots. Used on the execution stage, where it only copies state; encoding, hashing and
 * disk access run on workers.
 *
 * <p>A restart does not execute what precedes its snapshot. So a snapshot is written only once the
 * entries, the ID index and the configuration proofs are durable that far. The log is too, so that
 * a replica can prove every height that it restarts at.
 */
public final class SnapshotWriter {
  private static final long BASE_SPREAD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A region refuses writes while it waits for a snapshot, so that one has a shorter delay. */
  private static final int RETURN_SPREAD_DIVISOR = 8;

  /** The writes of a larger snapshot are spread over 2 s per MB. */
  private static final long SPREAD_NANOS_PER_BYTE = 2_000;

  /** The encoding waits for at most about this many entries, each of which may copy two pages. */
  private static final int MAX_ENCODING_DELAY_ENTRY_COUNT = 16_384;

  private final ReplicaStorage storage;
  private final Ledger ledger;
  private final CutExecutor executor;
  private final StagePort<ChainControl> ordering;
  private final SnapshotSchedule schedule;
  private final SnapshotArchive archive;
  private final HistoryIndexer indexer;
  private final Environment environment;

  /** The snapshot that is being written. A new buffer each time would fill the old generation. */
  private final ByteWriter encoded = new ByteWriter();

  private boolean writing;

  /** Waits for the write in progress. A newer one replaces it, as when a backlog executes. */
  private @Nullable Snapshot waitingSnapshot;

  private long waitingSinceNanos;

  /** Ends the delay of the write in progress; null if that is not delayed. */
  private @Nullable Runnable delayedStep;

  public SnapshotWriter(
      ReplicaStorage storage,
      Ledger ledger,
      CutExecutor executor,
      StagePort<ChainControl> ordering,
      SnapshotSchedule schedule,
      SnapshotArchive archive,
      HistoryIndexer indexer,
      Environment environment) {
    this.storage = storage;
    this.ledger = ledger;
    this.executor = executor;
    this.ordering = ordering;
    this.schedule = schedule;
    this.archive = archive;
    this.indexer = indexer;
    this.environment = environment;
  }

  public void onCutExecuted(BatchHeader cut, boolean endsNetworkEpoch) {
    EntryStore entries = storage.entries();
    if (schedule.recordCut(cut.timestampMillis(), entries.getSize(), endsNetworkEpoch)) {
      if (waitingSnapshot != null) {
        ledger.releaseSnapshot(waitingSnapshot.ledgerState());
      }
      waitingSinceNanos = environment.scheduler().getMonotonicNanos();
      waitingSnapshot =
          new Snapshot(
              schedule.getSequence(),
              cut.timestampMillis(),
              executor.getExecutionPoint(),
              entries.copyFrontier(),
              ledger.captureSnapshot());
      if (schedule.isAwaited() && delayedStep != null) {
        delayedStep.run();
      }
      writeWaitingSnapshot();
    }
  }

  /**
   * All replicas capture a snapshot at one cut, and must not all work on it at once. The encoding
   * has the shorter delay, since execution copies pages until the snapshot is released.
   */
  private void writeWaitingSnapshot() {
    if (writing || waitingSnapshot == null) {
      return;
    }
    writing = true;
    Snapshot snapshot = waitingSnapshot;
    waitingSnapshot = null;
    long spreadNanos = computeSpreadNanos();
    long writeNanos = waitingSinceNanos + environment.random().nextLong(spreadNanos);
    long encodingSpreadNanos =
        Math.min(spreadNanos, schedule.getNanosPerEntry() * MAX_ENCODING_DELAY_ENTRY_COUNT);
    long encodingNanos =
        waitingSinceNanos
            + (long)
                ((double) (writeNanos - waitingSinceNanos) * encodingSpreadNanos / spreadNanos);
    delayStep(encodingNanos, () -> encodeSnapshot(snapshot, writeNanos));
  }

  private long computeSpreadNanos() {
    long baseNanos = Math.min(BASE_SPREAD_NANOS, schedule.getDurationNanos() / 8);
    if (schedule.isForReturningCluster()) {
      return baseNanos / RETURN_SPREAD_DIVISOR;
    }
    return schedule.isAwaited()
        ? baseNanos
        : Math.clamp(
            encoded.getSize() * SPREAD_NANOS_PER_BYTE, baseNanos, schedule.getDurationNanos() / 3);
  }

  private void encodeSnapshot(Snapshot snapshot, long writeNanos) {
    long sequence = snapshot.sequence();
    long ledgerSize = snapshot.frontier().getSize();
    ExecutionPoint point = snapshot.point();
    environment
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> encoded.reset().write(snapshot),
            _ -> {
              ledger.releaseSnapshot(snapshot.ledgerState());
              delayStep(
                  writeNanos, () -> flushStores(() -> submitWrite(sequence, ledgerSize, point)));
            });
  }

  /** Runs {@code step} at {@code dueNanos}, or once it delays a snapshot that a joiner awaits. */
  private void delayStep(long dueNanos, Runnable step) {
    Scheduler scheduler = environment.scheduler();
    Runnable startStep =
        () -> {
          delayedStep = null;
          step.run();
        };
    boolean blocksAwaited = waitingSnapshot != null && schedule.isAwaited();
    long delayNanos = blocksAwaited ? 0 : Math.max(0, dueNanos - scheduler.getMonotonicNanos());
    Cancellable timer = scheduler.schedule(delayNanos, startStep);
    delayedStep =
        () -> {
          timer.cancel();
          startStep.run();
        };
  }

  /** Makes the log, the entries and the ID index durable. */
  void flushStores(Runnable onDurable) {
    ordering.call(
        ChainControl::syncLog, () -> storage.entries().flush(() -> indexer.flush(onDurable)));
  }

  private void submitWrite(long sequence, long ledgerSize, ExecutionPoint point) {
    environment
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> {
              storage.proofs().flush();
              storage.snapshots().write(sequence, encoded.getBuffer(), encoded.getSize());
              return SnapshotManifest.compute(
                  sequence, ledgerSize, encoded.getBuffer(), encoded.getSize());
            },
            manifest -> {
              environment.diagnostics().countEvent("snapshot_taken");
              archive.add(manifest, point);
              writing = false;
              writeWaitingSnapshot();
            });
  }
}
