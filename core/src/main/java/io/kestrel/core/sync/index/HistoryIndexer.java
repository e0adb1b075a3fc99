package io.kestrel.core.sync.index;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.merge.CutExecutor;
import io.kestrel.core.merge.ExecutionPoint;
import io.kestrel.core.pool.IndexCoverage;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PackedEntries;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.verification.RequestKeys;
import io.kestrel.ledger.Bank;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Closes the gaps of the transfer ID index from stored entries, and tells the pool which duplicate
 * checks the index can answer. One path serves a backfill, a lost index and banks that moved here
 * from a retired cluster. Used on the replica thread; reads and inserts run on workers.
 */
public final class HistoryIndexer implements IndexCoverage {
  /** One task reads while the other inserts; more would only wait for the index. */
  private static final int MAX_TASK_COUNT = 2;

  private static final int MAX_TASK_ENTRY_COUNT = 1 << 14;
  private static final int READ_SIZE_BYTES = 256 << 10;

  private final ReplicaStorage storage;
  private final Ledger ledger;
  private final ChainStore chains;
  private final PublicKey identityKey;
  private final Workers workers;
  private final RangeSet runningPositions = new RangeSet();

  /** The positions that this process has fetched or will fetch, each with a proof. */
  private final RangeSet backfillPositions = new RangeSet();

  private final SkippedIdIndex skippedIds;
  private IndexGaps gaps = new IndexGaps();

  /** The sources whose gaps have no IDs other than {@link #skippedIds}. */
  private List<Integer> coveredSourceIds = List.of();

  private int taskCount;

  /** Whether the index may hold positions of a diverged execution. Workers set it. */
  private volatile boolean isInvalid;

  /** Guarded by this object's monitor, as are the changes of {@link #isInvalid}. */
  private int runningQuarantineCount;

  public HistoryIndexer(
      ReplicaStorage storage,
      Ledger ledger,
      ChainStore chains,
      PublicKey identityKey,
      Workers workers) {
    this.storage = storage;
    this.ledger = ledger;
    this.chains = chains;
    this.identityKey = identityKey;
    this.workers = workers;
    this.skippedIds = new SkippedIdIndex(storage.idIndex());
  }

  /** Returns the index to which {@link #isComplete} refers. */
  public TransferIdIndex getIdIndex() {
    return skippedIds;
  }

  @Override
  public boolean isOwnClusterComplete() {
    return !isInvalid && holdsAllIds(chains.getOwnClusterId());
  }

  /** A bank that moved here may have IDs in the entries of any retired predecessor. */
  @Override
  public boolean isComplete(int bankId) {
    Bank bank = ledger.findBank(bankId);
    return (bank == null || bank.movedPosition() == Entry.NO_POSITION)
        ? isOwnClusterComplete()
        : areAllBanksComplete();
  }

  @Override
  public boolean areAllBanksComplete() {
    return !isInvalid && listSources().stream().allMatch(this::holdsAllIds);
  }

  private boolean holdsAllIds(int sourceClusterId) {
    return gaps.isComplete(sourceClusterId) || coveredSourceIds.contains(sourceClusterId);
  }

  /**
   * Reads the configuration of the height that is being voted on, and not the ledger state: the
   * bound of f voters that skip the check holds for each configuration's own flags.
   */
  @Override
  public boolean maySkipDuplicateCheck() {
    Chain chain = chains.findOwnChain();
    if (chain == null) {
      return false;
    }
    Voter voter = chain.getConfiguration().findVoter(identityKey);
    return voter != null && !voter.complete();
  }

  public long countUnindexedEntries() {
    return isInvalid ? storage.entries().getSize() : gaps.computeUnion().countPositions();
  }

  /**
   * Calls {@link EntryStore#quarantineConflicts} on a worker. A diverged execution may have indexed
   * other positions, so the coverage is durably discarded before the conflict disappears.
   */
  public boolean quarantineConflicts(
      Consumer<MerkleFrontier.NodeVisitor> nodes, Runnable verifier) {
    Runnable invalidateIndex =
        () -> {
          verifier.run();
          startQuarantine();
          storage.idIndex().replaceCoverage(new IndexGaps().encode(0));
        };
    boolean hasConflict = storage.entries().quarantineConflicts(nodes, invalidateIndex);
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
    if (runningQuarantineCount == 0
        && taskCount == 0
        && storage.entries().getMissingRanges().isEmpty()) {
      gaps = new IndexGaps();
      coveredSourceIds = List.of();
      updateSources();
      isInvalid = false;
      // Only an insert after a flush replaces a position.
      flush(() -> {});
    }
  }

  /** Reads the stored coverage, and returns the ledger size up to which it describes the index. */
  public long loadCoverage() {
    gaps = IndexGaps.decode(storage.idIndex().readCoverage());
    return gaps.getStoredSize();
  }

  /** Restores the stored skipped IDs, unless the snapshot of this start has left another gap. */
  public void loadSkippedIds() {
    SkippedIds stored = SkippedIds.decodeFromCoverage(storage.idIndex().readCoverage());
    if (storage.entries().getSize() <= gaps.getStoredSize()
        && !stored.sourceClusterIds().stream().allMatch(gaps::isComplete)
        && skippedIds.tryAddSkipped(stored.keys())) {
      coveredSourceIds = stored.sourceClusterIds();
    }
  }

  /** Returns whether the gaps are from jumps that skipped only own batches that were held. */
  public boolean hasCoveredGaps() {
    return !coveredSourceIds.isEmpty();
  }

  /** Returns whether the own chain has every batch that a jump to {@code point} would skip. */
  public boolean holdsOwnBatches(ExecutionPoint point) {
    Long height = point.getHeights().get(chains.getOwnClusterId());
    return height != null && chains.getHeight(chains.getOwnClusterId()) >= height;
  }

  /**
   * Keeps the IDs of the own batches that a jump to {@code point} is about to skip. No other batch
   * can add to a source that is complete now, since the other sources are retired.
   */
  public void retainSkippedIds(CutExecutor executor, ExecutionPoint point) {
    long executedHeight = executor.getExecutedHeight(chains.getOwnClusterId());
    coveredSourceIds = listSources().stream().filter(this::holdsAllIds).toList();
    if (coveredSourceIds.isEmpty()
        || !holdsOwnBatches(point)
        || !skippedIds.tryAddSkipped(listSkippedKeys(executedHeight, point))) {
      // The IDs of earlier jumps stay, since a look-up that has begun relies on them.
      coveredSourceIds = List.of();
    }
  }

  /** Stops once there are more keys than {@link #skippedIds} accepts. */
  private List<TransferKey> listSkippedKeys(long executedHeight, ExecutionPoint point) {
    Chain chain = chains.getChain(chains.getOwnClusterId());
    long lastHeight = point.getHeights().getOrDefault(chain.getClusterId(), 0L);
    List<TransferKey> keys = new ArrayList<>();
    for (long height = executedHeight + 1;
        height <= lastHeight && keys.size() <= SkippedIdIndex.MAX_SKIPPED_ID_COUNT;
        height++) {
      RequestKeys.forEachNewKey(
          chains.loadPayload(chain.getLink(height)), (key, _) -> keys.add(key));
    }
    return keys;
  }

  /**
   * Records that the ledger was restored to {@code newSize}, with IDs indexed to {@code oldSize}.
   */
  public void recordJump(long oldSize, long newSize) {
    gaps.recordJump(oldSize, newSize);
    updateSources();
  }

  /** Starts to index the IDs of the retired clusters whose banks are now here. */
  public void updateSources() {
    List<Integer> sources = listSources();
    gaps.retainSources(sources);
    sources.forEach(clusterId -> gaps.addSourceIfAbsent(clusterId, storage.entries().getSize()));
  }

  /** Makes the index and its coverage durable. Not valid while a cut is executing. */
  public synchronized void flush(Runnable onDurable) {
    long ledgerSize = storage.entries().getSize();
    byte[] coverage =
        isInvalid
            ? new IndexGaps().encode(ledgerSize)
            : new SkippedIds(coveredSourceIds, skippedIds.getSkippedKeys())
                .encodeCoverage(gaps.encode(ledgerSize));
    storage.idIndex().flush(coverage, onDurable);
  }

  /**
   * Starts tasks for the gaps whose entries are stored, which are all but the live set {@code
   * missing}.
   */
  public void indexStoredEntries(RangeSet missing) {
    if (isInvalid && missing.isEmpty()) {
      startRebuildIfReady();
    }
    backfillPositions.addAll(missing);
    while (!isInvalid && taskCount < MAX_TASK_COUNT) {
      RangeSet indexable = gaps.computeUnion();
      if (!missing.isEmpty()) {
        indexable.removeAll(computeUnverifiedPositions());
      }
      indexable.removeAll(missing);
      indexable.removeAll(runningPositions);
      if (indexable.isEmpty()) {
        return;
      }
      PositionRange first = indexable.listRanges().getFirst();
      long end = Math.min(first.end(), first.start() + MAX_TASK_ENTRY_COUNT);
      startTask(new PositionRange(first.start(), end), missing);
    }
  }

  /** The backfill may yet refute these, as entries of a backup, and the index deletes no ID. */
  private RangeSet computeUnverifiedPositions() {
    RangeSet positions = gaps.copyGaps(chains.getOwnClusterId());
    positions.removeAll(backfillPositions);
    return positions;
  }

  private List<Integer> listSources() {
    int ownClusterId = chains.getOwnClusterId();
    List<Integer> sources = new ArrayList<>(List.of(ownClusterId));
    ledger.listPredecessors(ownClusterId).forEach(cluster -> sources.add(cluster.getClusterId()));
    return sources;
  }

  private void startTask(PositionRange range, RangeSet missing) {
    List<Integer> sources = gaps.listIncompleteSources();
    taskCount++;
    runningPositions.add(range);
    workers.submit(
        Workers.Pool.MAINTENANCE,
        () -> indexRange(range, sources),
        indexed -> {
          taskCount--;
          runningPositions.remove(range);
          gaps.recordIndexed(sources, indexed);
          if (coveredSourceIds.stream().allMatch(gaps::isComplete)) {
            coveredSourceIds = List.of();
          }
          if (gaps.isComplete(chains.getOwnClusterId())) {
            skippedIds.clearSkipped();
          }
          // A short result means damage, which has to become a missing range before a retry.
          if (indexed.equals(range)) {
            indexStoredEntries(missing);
          }
        });
  }

  /** Runs on a worker, and returns the prefix of {@code range} that it could read. */
  private PositionRange indexRange(PositionRange range, List<Integer> sourceClusterIds) {
    IdCollector ids = new IdCollector(range, sourceClusterIds);
    while (ids.getPosition() < range.end()) {
      PackedEntries entries =
          storage
              .entries()
              .readPackedEntries(
                  new PositionRange(ids.getPosition(), range.end()), READ_SIZE_BYTES);
      if (entries.isEmpty()) {
        break;
      }
      entries.visitEntries(0, entries.size(), ids);
    }
    ids.insertInto(storage.idIndex());
    return new PositionRange(range.start(), ids.getPosition());
  }
}
