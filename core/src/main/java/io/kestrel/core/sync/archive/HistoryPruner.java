package io.kestrel.core.sync.archive;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.IdStore;
import io.kestrel.protocol.command.IdRun;
import java.util.Optional;

/** Applies the ledger's retention floor to the disk. Used on the replica thread. */
final class HistoryPruner {
  private static final int STEP_FILE_COUNT = 16;

  private final ArchiveContext context;
  private final EntryStore entries;
  private final IdStore index;

  /** A floor, and a ledger size at which the ledger's state had it. */
  private long pendingFloor;

  private long pendingLedgerSize;

  /** The floor below which nothing is left to delete. */
  private long prunedFloor;

  private boolean isRunning;

  HistoryPruner(ArchiveContext context) {
    this.context = context;
    entries = context.storage().entries();
    index = context.storage().idIndex();
  }

  long getPrunedFloor() {
    return Math.min(prunedFloor, entries.getRetentionFloor());
  }

  void onRestored() {
    pendingFloor = getLedgerFloor();
    prunedFloor = 0;
    entries.setRetentionFloor(pendingFloor);
  }

  /**
   * Returns whether the floor has changed. It rises only once a durable snapshot has the records,
   * so that a restart and the offline tools find each dropped range.
   */
  boolean updateFloor(long snapshotSize, boolean isArchiveIntact) {
    long previous = entries.getRetentionFloor();
    long ledgerFloor = getLedgerFloor();
    if (pendingFloor == previous || ledgerFloor < pendingFloor) {
      pendingFloor = ledgerFloor;
      pendingLedgerSize = context.signer().ledger().getSize();
    }
    if (pendingFloor < previous
        || (pendingFloor > previous && isArchiveIntact && snapshotSize >= pendingLedgerSize)) {
      entries.setRetentionFloor(pendingFloor);
      prunedFloor = Math.min(prunedFloor, pendingFloor);
      return true;
    }
    return false;
  }

  void startNextStep() {
    long floor = entries.getRetentionFloor();
    if (isRunning || floor == 0) {
      return;
    }
    Optional<IdRun> run =
        index.listLocalRuns().stream().filter(local -> isArchived(local, floor)).findFirst();
    if (prunedFloor == floor && run.isEmpty()) {
      return;
    }
    isRunning = true;
    context
        .environment()
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> {
              run.ifPresent(this::dropRun);
              return entries.deleteBelowRetentionFloor(STEP_FILE_COUNT);
            },
            fileCount -> {
              isRunning = false;
              run.ifPresent(
                  _ -> context.environment().diagnostics().countEvent("archived_run_dropped"));
              if (fileCount == 0) {
                prunedFloor = Math.min(floor, entries.getRetentionFloor());
              } else {
                context.environment().diagnostics().countEvent("archived_entries_dropped");
                startNextStep();
              }
            });
  }

  /**
   * Returns whether a final run below {@code floor} covers {@code run}, and has its filters here.
   */
  private boolean isArchived(IdRun run, long floor) {
    return run.end() <= floor
        && context.signer().ledger().getCertifiedRuns().runs().stream()
            .filter(
                certified ->
                    certified.end() <= floor && isFinal(certified) && certified.coversRun(run))
            .anyMatch(certified -> index.findManifest(certified) != null);
  }

  private void dropRun(IdRun run) {
    if (isFinal(run)) {
      index.deleteBlocks(run);
    } else {
      index.deleteRun(run);
    }
  }

  private boolean isFinal(IdRun run) {
    return run.end() - run.start() == index.getFinalRangeEntryCount();
  }

  private long getLedgerFloor() {
    return context.getSegmentRange(context.getHistory().getRetentionFloor()).start();
  }
}
