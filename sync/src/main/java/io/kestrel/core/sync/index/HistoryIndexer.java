package io.kestrel.core.sync.index;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.ChainControl;
import io.kestrel.core.stage.IndexCoverage;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RangeSet;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.ledger.Bank;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Indexes the stored entries that the {@link IdStore} lacks, and tells the pool which duplicate
 * checks it can answer. One path serves a restart, a backfill, damage and an upgrade. Used on the
 * execution stage; reads run on workers.
 */
public final class HistoryIndexer {
  public static final int MAX_SKIPPED_KEY_COUNT = SkippedIds.MAX_KEY_COUNT;

  /** One task reads entries while the other writes a run. */
  private static final int MAX_TASK_COUNT = 2;

  /** More ranges than a process holds in tables. */
  private static final int MAX_START_RANGE_COUNT = 8;

  private final EntryStore entries;
  private final IdStore store;
  private final Ledger ledger;
  private final int ownClusterId;
  private final Workers workers;
  private final RangeSet runningPositions = new RangeSet();

  /** See {@link IndexState}. The backfill may yet refute these entries. */
  private RangeSet unverifiedPositions = new RangeSet();

  private volatile SkippedIds skippedIds = SkippedIds.NONE;
  private volatile List<IdRun> certifiedRuns = List.of();
  private int taskCount;

  /** When the last bank moved here, as of {@link #checkedMembershipVersion}. */
  private long lastMovedPosition;

  private long checkedMembershipVersion = -1;

  /** Whether the index may hold positions of a diverged execution. Workers set it. */
  private volatile boolean isInvalid;

  /** Guarded by this object's monitor, as are the changes of {@link #isInvalid}. */
  private int runningQuarantineCount;

  public HistoryIndexer(ReplicaStorage storage, Ledger ledger, int ownClusterId, Workers workers) {
    this.entries = storage.entries();
    this.store = storage.idIndex();
    this.ledger = ledger;
    this.ownClusterId = ownClusterId;
    this.workers = workers;
  }

  /** Looks up {@code keys} in the store and among the skipped IDs. Runs on a worker. */
  IdStore.Lookup findKeys(List<TransferKey> keys, int maxReadCount) {
    if (isInvalid) {
      long[] positions = new long[keys.size()];
      Arrays.fill(positions, TransferIdIndex.UNRESOLVED);
      return new IdStore.Lookup(positions, List.of());
    }
    SkippedIds skipped = skippedIds;
    IdStore.Lookup lookup = store.findKeys(keys, skipped.positions(), maxReadCount);
    for (int index = 0; !skipped.keys().isEmpty() && index < keys.size(); index++) {
      if (!TransferIdIndex.hasPosition(lookup.positions()[index])
          && skipped.keys().contains(keys.get(index))) {
        lookup.positions()[index] = TransferIdIndex.UNKNOWN_POSITION;
      }
    }
    return lookup;
  }

  void expectLookups(int bankId) {
    store.expectLookups(bankId);
  }

  public boolean isOwnClusterComplete() {
    return !isInvalid
        && !ledger.lacksRecoveredPrefix()
        && skippedIds.positions().containsAll(store.getGaps());
  }

  public IndexCoverage getCoverage() {
    RangeSet skipped = skippedIds.positions();
    List<PositionRange> ranges = skipped.listRanges();
    return new IndexCoverage(
        ownClusterId,
        isOwnClusterComplete(),
        areAllBanksComplete(),
        !isInvalid && skipped.containsAll(store.getUnindexedPositions()),
        ranges.isEmpty()
            ? null
            : new PositionRange(ranges.getFirst().start(), ranges.getLast().end()));
  }

  public boolean areAllBanksComplete() {
    return isOwnClusterComplete() && !hasMoveAfterSkippedIds();
  }

  public long countUnindexedEntries() {
    return isInvalid ? entries.getSize() : computeUnstoredPositions().countPositions();
  }

  /** Returns the positions that lack a local run, except those whose runs are in the archive. */
  public RangeSet computeUnstoredPositions() {

    return store
        .getUnindexedPositions()
        .computeDifference(new RangeSet(new PositionRange(0, getArchivedSize())));
  }

  /** Returns the positions whose IDs this replica needs, and has not indexed. */
  public RangeSet computeRequiredPositions() {
    if (isInvalid) {
      return new RangeSet();
    }
    RangeSet excluded = hasMoveAfterSkippedIds() ? new RangeSet() : skippedIds.positions().copy();
    // No backfill replaces the skipped IDs of archived entries.
    excluded.remove(new PositionRange(0, entries.getRetentionFloor()));
    return store.getUnindexedPositions().computeDifference(excluded);
  }

  /** Returns whether {@code run} has one of {@code positions} below the retention floor. */
  public boolean lacksEntries(IdRun run, RangeSet positions) {
    long end = Math.min(run.end(), entries.getRetentionFloor());
    return run.start() < end && positions.overlapsRange(new PositionRange(run.start(), end));
  }

  /** Returns the prefix whose runs have their blocks in the archive. */
  long getArchivedSize() {
    long length = store.getFinalRangeEntryCount();
    return entries.getRetentionFloor() / length * length;
  }

  private boolean hasMoveAfterSkippedIds() {
    if (skippedIds.positions().isEmpty()) {
      return false;
    }
    if (checkedMembershipVersion != ledger.getMembershipVersion()) {
      checkedMembershipVersion = ledger.getMembershipVersion();
      lastMovedPosition =
          ledger.listBanks().stream()
              .filter(bank -> bank.homeClusterId() == ownClusterId)
              .mapToLong(Bank::movedPosition)
              .reduce(Entry.NO_POSITION, Math::max);
    }
    return skippedIds.precedesMove(lastMovedPosition);
  }

  /**
   * Calls {@link EntryStore#quarantineConflicts} on a worker. A diverged execution may have indexed
   * other positions, so all that is not certified is durably discarded before the conflict
   * disappears.
   */
  public boolean quarantineConflicts(
      Consumer<MerkleFrontier.NodeVisitor> nodes, Runnable verifier) {
    Runnable invalidateIndex =
        () -> {
          verifier.run();
          startQuarantine();
          store.suspendIndexing(certifiedRuns);
          store.replaceState(IndexState.createVerified(0).toBytes());
        };
    boolean hasConflict = entries.quarantineConflicts(nodes, invalidateIndex);
    if (hasConflict) {
      finishQuarantine();
    }
    return hasConflict;
  }

  private synchronized void startQuarantine() {
    isInvalid = true;
    runningQuarantineCount++;
  }

  private synchronized void finishQuarantine() {
    runningQuarantineCount--;
  }

  /** Waits for the last backfill, since each can refute the entries around it. */
  private synchronized void startRebuildIfReady() {
    if (runningQuarantineCount == 0 && taskCount == 0 && entries.getMissingRanges().isEmpty()) {
      skippedIds = SkippedIds.NONE;
      store.resumeIndexing();
      isInvalid = false;
    }
  }

  /** Reads the stored state, and returns the ledger size up to which it describes the entries. */
  public long loadState() {
    IndexState state = IndexState.readState(store);
    unverifiedPositions = state.unverifiedPositions();
    skippedIds = state.skippedIds();
    return state.ledgerSize();
  }

  /** Fills the tables that the previous process had in memory, after the first restore. Blocks. */
  public void restoreTables() {
    long remainingCount = (long) MAX_START_RANGE_COUNT * store.getRangeEntryCount();
    RangeSet indexable = store.getUnindexedPositions().computeDifference(unverifiedPositions);
    entries.getMissingRanges().forEach(indexable::remove);
    for (PositionRange range : streamRunRanges(indexable).toList().reversed()) {
      remainingCount -= range.end() - range.start();
      if (remainingCount < 0) {
        return;
      }
      var _ = store.indexEntries(range);
    }
  }

  /** Returns whether the gaps are from snapshots that skipped only own batches that were held. */
  public boolean hasCoveredGaps() {
    return !skippedIds.positions().isEmpty() && isOwnClusterComplete();
  }

  /**
   * Keeps the IDs of the own batches that a snapshot of {@code ledgerSize} is about to skip.
   *
   * @param ownKeys from {@link ChainControl#listOwnKeys}
   * @param executedHeight of the own chain; the index has the keys up to it
   * @param restoreLedger puts the snapshot's state into the ledger. A request that is not void in
   *     that state was not void when it executed, so its keys have entries.
   */
  public void retainSkippedIds(
      @Nullable List<ChainControl.CertifiedKeys> ownKeys,
      long executedHeight,
      long ledgerSize,
      Runnable restoreLedger) {
    // No batch of this network has the IDs of a recovered prefix.
    boolean skipsPrefix = ledger.lacksRecoveredPrefix();
    PositionRange gap = new PositionRange(entries.getSize(), ledgerSize);
    restoreLedger.run();
    if (ownKeys != null && !skipsPrefix) {
      List<TransferKey> keys =
          ownKeys.stream()
              .filter(certified -> certified.height() > executedHeight)
              .filter(certified -> !ledger.isVoid(certified.request()))
              .flatMap(certified -> certified.keys().stream())
              .toList();
      skippedIds = skippedIds.addRange(gap, keys);
    }
  }

  /** Continues at the restored {@code newSize}, with entries verified up to {@code oldSize}. */
  public void recordRestore(long oldSize, long newSize) {
    unverifiedPositions.add(new PositionRange(oldSize, newSize));
    // A restart goes back to a snapshot. What follows it is executed or skipped again.
    PositionRange following = new PositionRange(newSize, Long.MAX_VALUE);
    unverifiedPositions.remove(following);
    if (skippedIds.positions().overlapsRange(following)) {
      skippedIds = SkippedIds.NONE;
    }
    store.reset(newSize);
  }

  /** Makes the {@link IndexState} durable. Not valid while a cut is executing. */
  public synchronized void flush(Runnable onDurable) {
    IndexState state =
        isInvalid
            ? IndexState.createVerified(0)
            : new IndexState(entries.getSize(), unverifiedPositions, skippedIds);
    store.writeState(state.toBytes(), onDurable);
  }

  /**
   * Notes the progress of the backfill, which will fetch the {@code missing} entries with proofs.
   */
  public void recordMissing(RangeSet missing) {
    certifiedRuns = ledger.getCertifiedRuns().runs();
    unverifiedPositions.removeAll(missing);
    if (missing.isEmpty()) {
      unverifiedPositions.clear();
      if (isInvalid) {
        startRebuildIfReady();
      }
    }
    RangeSet required = hasMoveAfterSkippedIds() ? store.getGaps() : store.getUnindexedPositions();
    if (skippedIds.positions().listRanges().stream().noneMatch(required::overlapsRange)) {
      skippedIds = SkippedIds.NONE;
    }
  }

  /** Starts tasks for verified entries, which are stored unless in the live set {@code missing}. */
  public void indexStoredEntries(RangeSet missing, RangeSet excluded, BooleanSupplier isPaused) {
    while (!isInvalid && taskCount < MAX_TASK_COUNT && !isPaused.getAsBoolean()) {
      RangeSet blocked = missing.copy();
      blocked.addAll(unverifiedPositions);
      blocked.addAll(excluded);
      blocked.add(new PositionRange(0, entries.getRetentionFloor()));
      // Duplicate checks wait for the gaps, and not for what remote runs cover.
      PositionRange range =
          Stream.of(store.getGaps(), store.getUnindexedPositions())
              .map(
                  positions ->
                      positions.computeDifference(runningPositions).computeDifference(blocked))
              .flatMap(this::streamRunRanges)
              .filter(candidate -> !continuesInto(candidate, blocked))
              .findFirst()
              .orElse(null);
      if (range == null) {
        return;
      }
      taskCount++;
      runningPositions.add(range);
      workers.submit(
          Workers.Pool.MAINTENANCE,
          () -> store.indexEntries(range),
          isIndexed -> {
            taskCount--;
            runningPositions.remove(range);
            // A failure means damage, which has to become a missing range before a retry.
            if (isIndexed) {
              indexStoredEntries(missing, excluded, isPaused);
            }
          });
    }
  }

  /** Returns whether {@code range} may still grow within its run, and so would need two tables. */
  private boolean continuesInto(PositionRange range, RangeSet blocked) {
    long length = store.getRangeEntryCount();
    return blocked.overlapsRange(
        new PositionRange(
            range.start() - Long.signum(range.start() % length),
            range.end() + Long.signum(range.end() % length)));
  }

  /** Returns the ranges of {@code positions} in ascending order, split where runs end. */
  private Stream<PositionRange> streamRunRanges(RangeSet positions) {
    long length = store.getRangeEntryCount();
    return positions.listRanges().stream()
        .flatMap(
            range ->
                LongStream.rangeClosed(range.start() / length, (range.end() - 1) / length)
                    .mapToObj(
                        index ->
                            new PositionRange(
                                Math.max(range.start(), index * length),
                                Math.min(range.end(), (index + 1) * length))));
  }
}
