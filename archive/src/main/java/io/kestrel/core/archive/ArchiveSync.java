package io.kestrel.core.archive;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.index.HistoryIndexer;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.RegionHistory;
import io.kestrel.protocol.command.HistoryStatement;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.Entry;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the history that the ledger's {@link RegionHistory} assigns to this replica and its
 * region's archive. docs/durability.md has the rule for dropping. Used on the execution stage.
 */
public final class ArchiveSync {
  private static final long CALL_READ_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long BULK_READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** What the rest of the replica knows about its stored history. */
  public interface LocalHistory {
    /** Returns whether this replica holds and has verified all that it must. */
    boolean isComplete();

    /** Returns whether that is durable up to {@code size}. Otherwise it may start a flush. */
    boolean confirmSize(long size);

    /** Returns whether its last executed cut is recent by its own clock. */
    boolean isCurrent();

    long getSnapshotSize();

    long countMissingEntries();

    void onFloorChanged();
  }

  private final ArchiveContext context;
  private final LocalHistory local;
  private final ArchiveMonitor monitor;
  private final ArchiveReader reader;
  private final DurableFindings findings;
  private final ArchiveScrubber scrubber;
  private final DepartureCheck departures;
  private final HistorySigner signer;
  private final HistoryCertifier certifier;
  private final HistoryPruner pruner;
  private final RootBackfill roots;
  private final BalanceIndexBackfill balances;
  private final TopologyEntries topologyEntries;
  private final SecondFilterBackfill secondFilters;

  /** Covers what this disk holds below the floor, once this replica has left. */
  private final PrefixReadBack expiredDataReadBack;

  /** The end of the ranges that {@link #expiredDataReadBack} has verified. */
  private long verifiedExpiredSize;

  /** The ledger's size when the region's store last lacked dropped entries; -1 if it never did. */
  private long refillLedgerSize = -1;

  public ArchiveSync(ArchiveContext context, HistoryIndexer indexer, LocalHistory local) {
    this.context = context;
    this.local = local;
    monitor = new ArchiveMonitor(context);
    reader = new ArchiveReader(context);
    findings = new DurableFindings(context);
    scrubber = new ArchiveScrubber(context, reader, findings);
    departures = new DepartureCheck(context, reader, findings, this::isArchiveIntact);
    expiredDataReadBack = new PrefixReadBack(context, reader);
    signer = new HistorySigner(context, this::isReady, local::confirmSize);
    ArchiveFetcher bulkFetcher =
        new ArchiveFetcher(context, reader, monitor, Topic.BULK_SYNC, BULK_READ_TIMEOUT_NANOS);
    certifier = new HistoryCertifier(context, bulkFetcher);
    secondFilters = new SecondFilterBackfill(context, bulkFetcher, local::isCurrent);
    pruner = new HistoryPruner(context, reader);
    roots = new RootBackfill(context, indexer);
    balances = new BalanceIndexBackfill(context, local::countMissingEntries);
    ArchiveFetcher fetcher =
        new ArchiveFetcher(context, reader, monitor, Topic.SYNC, CALL_READ_TIMEOUT_NANOS);
    topologyEntries = new TopologyEntries(context, fetcher);
    context
        .storage()
        .entries()
        .setPageLoader(new PageLoader(fetcher, topologyEntries, context.environment().workers()));
  }

  /** Called before the backfill reads the missing ranges. */
  public void onRestored() {
    context.storage().entries().setDroppedSize(computeRefillSize());
    pruner.onRestored();
    roots.onRestored();
    departures.onRestored();
    verifiedExpiredSize = 0;
  }

  public void onCutExecuted() {
    departures.onCutExecuted();
  }

  public void onTick() {
    monitor.onTick();
    reader.setSkippedLocation(monitor.findUnreachableFormerStore());
    if (!context.getHistory().holdsDroppedPrefix()) {
      refillLedgerSize = context.signer().ledger().getSize();
    }
    long refillSize = computeRefillSize();
    context.storage().entries().setDroppedSize(refillSize);
    // A pending region's copy counts for nothing yet, and it fills its archive once it is active.
    boolean mayDrop = context.hasStatus(ClusterStatus.PENDING) || isArchiveIntact();
    if (pruner.updateFloor(local.getSnapshotSize(), mayDrop)) {
      if (!local.isComplete()) {
        roots.requireAllRoots();
      }
      local.onFloorChanged();
    }
    pruner.pinNextRoots();
    roots.startNextStep(pruner.getPinnedSize());
    // Without a floor, the roots that this replica has kept are not verified again.
    topologyEntries.startNextStep(
        context.storage().entries().getRetentionFloor() == 0
            ? refillSize
            : roots.getVerifiedSize());
    if (monitor.getProblem().isEmpty()) {
      pruner.deleteNextObject(
          () -> Math.min(roots.getVerifiedSize(), topologyEntries.getDeletableSize()));
    }
    if (roots.isComplete()) {
      balances.startNextSteps();
    }
    if (local.isComplete()) {
      secondFilters.startNextRun();
    }
    boolean isReady = isReady();
    if (isReady) {
      scrubber.startNextStep();
    }
    departures.onTick(local.isComplete(), isReady);
    if (context.findConfiguration() != null) {
      verifiedExpiredSize = 0;
    }
    certifier.onTick(isReady, findings.listDamagedRanges());
    // Nobody asks the uploader for a signature, so it would not notice the missing versions.
    certifier.listUploadedRanges().forEach(monitor::checkVersions);
  }

  /**
   * Returns whether the ledger allows this replica's floor, and it can verify each dropped segment.
   */
  public boolean isComplete() {
    return roots.isComplete()
        && context.storage().entries().getRetentionFloor()
            <= context.getHistory().getRetentionFloor();
  }

  /** Returns whether the region's archive has all that it must, as far as this replica knows. */
  public boolean isArchiveIntact() {
    RegionHistory history = context.getHistory();
    return history.getRetentionFloor() == 0
        || (history.holdsDroppedPrefix()
            && monitor.getProblem().isEmpty()
            && findings.listDamagedRanges().isEmpty());
  }

  /** Returns whether this disk has data below the floor, while the archive is not intact. */
  public boolean mayHoldLastCopy() {
    return !isArchiveIntact() && pruner.findExpiredPosition() != Entry.NO_POSITION;
  }

  /**
   * Returns whether the read-backs have ended that a confirmation of {@code ledgerSize} to {@code
   * requester} stands for.
   */
  public boolean isReadBackComplete(PublicKey requester, long ledgerSize) {
    return !departures.awaitsArchive(null)
        && !departures.awaitsArchive(requester)
        && !departures.awaitsDiskForRegionChange(ledgerSize);
  }

  /** Returns whether the store is unusable, and the ledger counts on it for {@code ledgerSize}. */
  public boolean isRecordedPrefixUnavailable(long ledgerSize) {
    return ledgerSize <= context.getHistory().heldSize() && !monitor.getProblem().isEmpty();
  }

  /** Returns whether {@code requester} may have left since this disk was last read back. */
  public boolean awaitsDiskReadBack(PublicKey requester) {
    return departures.awaitsDiskForRequester(requester, local.isCurrent());
  }

  /** See {@link DepartureCheck#releasesUnlisted}. */
  public boolean releasesUnlisted(PublicKey requester) {
    return departures.releasesUnlisted(requester);
  }

  public long countUnverifiedDiskEntries() {
    return departures.countUnverifiedDiskEntries();
  }

  /** Returns the names of the removed members whose disks may still hold a last copy. */
  public List<String> listAwaitedMembers() {
    return departures.listAwaitedMembers();
  }

  public SyncResponse reportReadBackSize(SyncRequest.GetReadBackSize request) {
    return departures.reportReadBackSize(request);
  }

  /** Returns whether this disk has data below the floor, which another region has not confirmed. */
  public boolean awaitsOtherRegions() {
    return !departures.isPrefixDeletable() && pruner.findExpiredPosition() != Entry.NO_POSITION;
  }

  /**
   * Returns whether this disk has data below the floor, which the other voters may have dropped,
   * and which it has not read back from the archive. Continues that read-back, so it is called only
   * after this replica has left.
   */
  public boolean holdsExpiredData() {
    long position = pruner.findExpiredPosition();
    if (position == Entry.NO_POSITION
        || verifiedExpiredSize >= context.getHistory().getRetentionFloor()) {
      return false;
    }
    expiredDataReadBack.verifyRange(
        Math.max(position, verifiedExpiredSize), range -> verifiedExpiredSize = range.end());
    return true;
  }

  /** Returns the record that this replica should submit, or null. */
  public @Nullable Operation findOperation() {
    return certifier.findOperation();
  }

  /** Returns the blocking read of the archive that answers {@code request}, or null if none can. */
  public @Nullable Supplier<SyncResponse> prepareArchiveRead(SyncRequest request) {
    SyncResponse topologyEntry = topologyEntries.findResponse(request);
    if (topologyEntry != null) {
      return () -> topologyEntry;
    }
    return monitor.mayServeReads() ? reader.prepareResponse(request) : null;
  }

  public Supplier<SyncResponse> prepareSignature(PublicKey requester, HistoryStatement statement) {
    return monitor.checkVersions(statement.range())
        ? signer.prepareSignature(requester, statement)
        : SyncResponse.Unavailable::new;
  }

  public Supplier<SyncResponse> prepareRoots(SyncRequest.GetSegmentRoots request) {
    return () -> RootBackfill.readRoots(context, request);
  }

  public Supplier<SyncResponse> prepareSecondFilters(SyncRequest.GetSecondFilters request) {
    return () -> SecondFilterBackfill.readPart(context.storage().idIndex(), request);
  }

  /** The index of an incomplete replica may have summed entries that it will refute. */
  public Supplier<SyncResponse> prepareBalancePart(SyncRequest.GetBalancePart request) {
    return local.isComplete()
        ? () -> BalanceIndexBackfill.readPart(context.storage().balanceIndex(), request)
        : SyncResponse.Unavailable::new;
  }

  public ArchiveStatus getStatus() {
    RegionHistory history = context.getHistory();
    long floor = context.storage().entries().getRetentionFloor();
    long retainedCount = history.settings().retainedEntryCount();
    return new ArchiveStatus(
        Objects.toString(history.settings().location(), ""),
        describeProblem(),
        retainedCount,
        history.heldSize(),
        floor,
        history.archive() == null
            ? 0
            : Math.max(
                0,
                context.signer().ledger().getSize()
                    - Math.min(floor, context.storage().entries().getFirstFilePosition())
                    - retainedCount),
        Math.max(awaitsRefillSnapshot() ? 1 : 0, history.droppedSize() - history.heldSize()),
        findings.listDamagedRanges().size(),
        departures.countUnverifiedEntries());
  }

  /** Returns the dropped prefix while the region copies it to its disks or a new store, or 0. */
  private long computeRefillSize() {
    RegionHistory history = context.getHistory();
    return history.holdsDroppedPrefix()
        ? 0
        : context.getSegmentRange(history.droppedSize()).start();
  }

  /** A restart and the offline commands take the archives from the newest snapshot. */
  private boolean awaitsRefillSnapshot() {
    return local.getSnapshotSize() <= refillLedgerSize;
  }

  /** The status has its own fields for a refill and a repair, whose uploads may lack a source. */
  private String describeProblem() {
    return monitor.getProblem().isEmpty()
            && context.getHistory().holdsDroppedPrefix()
            && findings.listDamagedRanges().isEmpty()
        ? certifier.getProblem()
        : monitor.getProblem();
  }

  private boolean isReady() {
    return local.isComplete() && monitor.getProblem().isEmpty();
  }
}
