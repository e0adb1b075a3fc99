package io.kestrel.core.archive;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RunManifest;
import io.kestrel.ledger.Archive;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.entry.Entry;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the ledger's retention floor to the disk. A record says only that the archive once had a
 * range, so each segment and ID run is read back just before its local copy is deleted. Used on the
 * execution stage.
 */
final class HistoryPruner {
  private static final int STEP_SEGMENT_COUNT = 256;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ArchiveReader reader;
  private final ArchiveContext context;
  private final EntryStore entries;
  private final IdStore index;

  /** A floor, and a ledger size at which the ledger's state had it. */
  private long pendingFloor;

  private long pendingLedgerSize;

  /** The roots of all stored segments below this are pinned. */
  private long pinnedSize;

  private final OtherRegionsPoll otherRegions;
  private long retryNanos = Long.MIN_VALUE;
  private boolean isPinning;
  private boolean isDeleting;

  HistoryPruner(ArchiveContext context, ArchiveReader reader) {
    this.context = context;
    this.reader = reader;
    entries = context.storage().entries();
    index = context.storage().idIndex();
    otherRegions = new OtherRegionsPoll(context);
  }

  long getPinnedSize() {
    return Math.min(pinnedSize, entries.getRetentionFloor());
  }

  void onRestored() {
    pendingFloor = getLedgerFloor();
    pinnedSize = 0;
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
      pinnedSize = Math.min(pinnedSize, pendingFloor);
      return true;
    }
    return false;
  }

  /**
   * Returns a position in the first archived range of which the disk has entries or an ID run that
   * the retention floor no longer requires, or {@link Entry#NO_POSITION}.
   */
  long findExpiredPosition() {
    long floor = getLedgerFloor();
    IdRun run = findExpiredRun(floor);
    long position = Math.min(entries.getFirstFilePosition(), run == null ? floor : run.end() - 1);
    return position < floor ? position : Entry.NO_POSITION;
  }

  void pinNextRoots() {
    long start = pinnedSize;
    if (isPinning || start >= entries.getRetentionFloor()) {
      return;
    }
    isPinning = true;
    context
        .environment()
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> entries.pinRootsBelowRetentionFloor(start, STEP_SEGMENT_COUNT),
            end -> {
              isPinning = false;
              if (pinnedSize == start && end > start) {
                pinnedSize = Math.min(end, entries.getRetentionFloor());
                pinNextRoots();
              }
            });
  }

  /** Deletes the next segment or ID run below {@code verifiedSize}, whose roots are verified. */
  void deleteNextObject(LongSupplier verifiedSize) {
    Archive archive = context.getHistory().archive();
    if (isDeleting || archive == null || context.getNowNanos() < retryNanos) {
      return;
    }
    long end =
        Math.min(
            Math.min(getPinnedSize(), verifiedSize.getAsLong()), context.getHistory().heldSize());
    long position = entries.getFirstFilePosition();
    Runnable next = () -> deleteNextObject(verifiedSize);
    IdRun run = findExpiredRun(Math.min(position, end));
    if ((run == null && position >= end) || !otherRegions.pollPrefix(end)) {
      return;
    }
    if (run != null) {
      deleteRun(archive, run, next);
    } else {
      deleteSegment(archive, context.getSegmentRange(position), next);
    }
  }

  private void deleteSegment(Archive archive, PositionRange segment, Runnable next) {
    ArchivedRange range = requireNonNull(archive.findRange(segment.start()));
    verifyObjects(
        archive,
        range,
        List.of(new ArchiveObject.Segment(range, segment.start() >>> context.getSegmentLevel())),
        () ->
            runDeletion(
                () -> entries.deleteFilesBelow(segment.end()),
                () -> {
                  context.environment().diagnostics().countEvent("archived_entries_dropped");
                  next.run();
                }));
  }

  /** Deletes the blocks of {@code finalRun}, and the smaller runs that it covers. */
  private void deleteRun(Archive archive, IdRun finalRun, Runnable next) {
    ArchivedRange range = requireNonNull(archive.findRange(finalRun.end() - 1));
    RunManifest manifest = index.findManifest(finalRun);
    if (manifest != null && index.getSecondFilters().hasFilters(finalRun)) {
      Runnable deletion =
          () -> {
            if (finalRun.end() <= entries.getRetentionFloor()) {
              index.listLocalRuns().stream().filter(finalRun::coversRun).forEach(this::dropRun);
              index.deleteDamagedRuns(PositionRange.fromRun(finalRun));
            }
          };
      verifyObjects(
          archive,
          range,
          ArchiveObject.listRunObjects(new RunObjects(range, manifest)),
          () ->
              runDeletion(
                  deletion,
                  () -> {
                    context.environment().diagnostics().countEvent("archived_run_dropped");
                    next.run();
                  }));
    }
  }

  private void verifyObjects(
      Archive archive, ArchivedRange range, List<ArchiveObject> objects, Runnable onIntact) {
    isDeleting = true;
    new RangeVerifier(context, archive.location())
        .verifyObjects(
            objects.iterator(),
            outcome -> {
              if (outcome.value() != null) {
                onIntact.run();
                return;
              }
              isDeleting = false;
              retryNanos = context.getNowNanos() + RETRY_DELAY_NANOS;
              context
                  .environment()
                  .diagnostics()
                  .recordRejection(
                      "archive_read_back_failed",
                      "the local copy of start=%d is kept: %s",
                      range.start(),
                      outcome.problem());
              if (outcome.isDamaged()) {
                reader.recordSuspectPosition(range.start());
              }
            });
  }

  private void runDeletion(Runnable deletion, Runnable onDeleted) {
    context
        .environment()
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> {
              deletion.run();
              return true;
            },
            _ -> {
              isDeleting = false;
              onDeleted.run();
            });
  }

  /**
   * Returns a final run below {@code end} that has its filters here, and covers a local or damaged
   * run.
   */
  private @Nullable IdRun findExpiredRun(long end) {
    List<PositionRange> storedRanges =
        Stream.concat(
                index.listLocalRuns().stream().map(PositionRange::fromRun),
                index.listDamagedRanges().stream())
            .toList();
    return context.signer().ledger().getCertifiedRuns().runs().stream()
        .filter(
            run ->
                run.end() <= end
                    && isFinal(run)
                    && storedRanges.stream()
                        .anyMatch(
                            range -> run.start() <= range.start() && range.end() <= run.end()))
        .filter(run -> index.findManifest(run) != null)
        .findFirst()
        .orElse(null);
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
