package io.kestrel.core.sync.index;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.CertifiedRuns;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Has workers write, merge and delete the runs of the {@link IdStore}. Used on the execution stage.
 */
public final class RunMaintenance {
  private static final long MIN_STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * All replicas merge the same runs at the same time, so each takes a twentieth of the time of a
   * core and of the disk. A faster merge would delay the log's syncs.
   */
  private static final int DELAY_PER_STEP_DURATION = 19;

  /** The delay also ends after this part of a range. A step merges four times as many rows. */
  private static final int MAX_STEPS_PER_RANGE = 16;

  /** A run stays this long after its merge, and after its certificate's end, for peers that lag. */
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Bounds the open files while a history is indexed at full speed. */
  private static final int MAX_UNCERTIFIED_RETAINED_COUNT = 64;

  /** Bounds the unmerged runs of a network whose snapshots are rare. */
  private static final int MAX_UNMERGED_RANGE_COUNT = 64;

  private final IdStore store;
  private final Ledger ledger;
  private final LongSupplier snapshotSize;
  private final Environment environment;
  private final StaggeredStart staggeredStart;
  private final Map<IdRun, Long> expiryNanosByRun = new HashMap<>();
  private IdStore.Backlog backlog = IdStore.Backlog.NONE;
  private boolean isRunning;
  private int reportedDamageCount;

  /**
   * Creates the scheduler of the steps.
   *
   * @param snapshotSize the ledger size of the newest durable snapshot. A restart deletes the runs
   *     that end above it, so those are not merged.
   */
  public RunMaintenance(
      IdStore store,
      Ledger ledger,
      LongSupplier snapshotSize,
      PublicKey identityKey,
      Environment environment) {
    staggeredStart = new StaggeredStart(store.getRangeEntryCount(), identityKey.hashCode());
    this.store = store;
    this.ledger = ledger;
    this.snapshotSize = snapshotSize;
    this.environment = environment;
  }

  /** Returns whether further runs would be added faster than they are merged. */
  public boolean isOverdue() {
    return isRunning && backlog == IdStore.Backlog.OVERDUE;
  }

  public void startNextStep() {
    if (isRunning) {
      return;
    }
    if (reportedDamageCount < store.getDamagedRunCount()) {
      reportedDamageCount = store.getDamagedRunCount();
      environment
          .diagnostics()
          .recordEvent(
              "id_run_damaged",
              "damagedRunCount=%d; each is fetched or built again",
              reportedDamageCount);
    }
    List<IdRun> localRuns = store.listLocalRuns();
    Set<IdRun> retainedRuns = updateRetainedRuns(localRuns);
    List<IdRun> refutedRuns = listRefutedRuns(localRuns);
    long mergeLimit =
        Math.max(
            snapshotSize.getAsLong(),
            ledger.getSize() - (long) MAX_UNMERGED_RANGE_COUNT * store.getRangeEntryCount());
    if (refutedRuns.isEmpty() && !store.isMaintenanceDue(mergeLimit, retainedRuns)) {
      return;
    }
    if (refutedRuns.isEmpty()
        && backlog == IdStore.Backlog.NONE
        && !store.hasWriteBacklog()
        && !staggeredStart.tryStart(
            ledger.getSize(), environment.scheduler().getMonotonicNanos())) {
      return;
    }
    for (IdRun run : refutedRuns) {
      environment
          .diagnostics()
          .recordRejection(
              "id_run_diverged", "%s differs from the certified run, and is built again", run);
    }
    isRunning = true;
    long startNanos = environment.scheduler().getMonotonicNanos();
    long dueLedgerSize = ledger.getSize() + store.getRangeEntryCount() / MAX_STEPS_PER_RANGE;
    environment
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> {
              refutedRuns.forEach(store::deleteRun);
              return store.runMaintenanceStep(mergeLimit, retainedRuns);
            },
            remaining -> finishStep(remaining, startNanos, dueLedgerSize));
  }

  private void finishStep(IdStore.Backlog remaining, long startNanos, long dueLedgerSize) {
    backlog = remaining;
    long nowNanos = environment.scheduler().getMonotonicNanos();
    long dueNanos = nowNanos + DELAY_PER_STEP_DURATION * (nowNanos - startNanos);
    scheduleStep(Math.min(dueNanos, nowNanos + MAX_STEP_DELAY_NANOS), dueLedgerSize);
  }

  private void scheduleStep(long dueNanos, long dueLedgerSize) {
    environment
        .scheduler()
        .schedule(
            backlog == IdStore.Backlog.OVERDUE ? 0 : MIN_STEP_DELAY_NANOS,
            () -> {
              if (backlog == IdStore.Backlog.PENDING
                  && environment.scheduler().getMonotonicNanos() < dueNanos
                  && ledger.getSize() < dueLedgerSize) {
                scheduleStep(dueNanos, dueLedgerSize);
              } else {
                isRunning = false;
                startNextStep();
              }
            });
  }

  private Set<IdRun> updateRetainedRuns(List<IdRun> localRuns) {
    long nowNanos = environment.scheduler().getMonotonicNanos();
    CertifiedRuns certified = ledger.getCertifiedRuns();
    long firstRecentPosition =
        Math.max(
            certified.getEnd(),
            ledger.getSize() - (long) MAX_UNCERTIFIED_RETAINED_COUNT * store.getRangeEntryCount());
    expiryNanosByRun.values().removeIf(expiryNanos -> expiryNanos < nowNanos);
    Stream.concat(
            certified.runs().stream(),
            localRuns.stream().filter(run -> run.end() > firstRecentPosition))
        .forEach(run -> expiryNanosByRun.put(run, nowNanos + RETENTION_NANOS));
    return Set.copyOf(expiryNanosByRun.keySet());
  }

  private List<IdRun> listRefutedRuns(List<IdRun> localRuns) {
    Map<PositionRange, IdRun> certifiedByRange = new HashMap<>();
    ledger
        .getCertifiedRuns()
        .runs()
        .forEach(run -> certifiedByRange.put(PositionRange.fromRun(run), run));
    return localRuns.stream()
        .filter(run -> !run.equals(certifiedByRange.getOrDefault(PositionRange.fromRun(run), run)))
        .toList();
  }
}
