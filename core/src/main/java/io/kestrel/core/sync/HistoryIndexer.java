package io.kestrel.core.sync;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.ledger.Bank;
import io.kestrel.core.ledger.Ledger;
import io.kestrel.core.pool.IndexCoverage;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Closes the gaps of the transfer ID index from stored entries, and tells the pool which duplicate
 * checks the index can answer. One path serves a backfill, a lost index and banks that moved here
 * from a retired cluster. Used on the replica thread; reads and inserts run on workers.
 */
final class HistoryIndexer implements IndexCoverage {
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
  private IndexGaps gaps = new IndexGaps();
  private int taskCount;

  /** Whether the index may hold positions of a diverged execution. Workers set it. */
  private volatile boolean isInvalid;

  /** Guarded by this object's monitor, as are the changes of {@link #isInvalid}. */
  private int runningQuarantineCount;

  HistoryIndexer(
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
  }

  @Override
  public boolean isOwnClusterComplete() {
    return !isInvalid && gaps.isComplete(chains.getOwnClusterId());
  }

  /** A bank that moved here may have IDs in the entries of any retired predecessor. */
  @Override
  public boolean isComplete(int bankId) {
    Bank bank = ledger.findBank(bankId);
    return (bank == null || bank.movedPosition() == Entry.NO_POSITION)
        ? isOwnClusterComplete()
        : !isInvalid && listSources().stream().allMatch(gaps::isComplete);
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

  long countUnindexedEntries() {
    return isInvalid ? storage.entries().getSize() : gaps.computeUnion().countPositions();
  }

  /**
   * Calls {@link EntryStore#quarantineConflicts} on a worker. A diverged execution may have indexed
   * other positions, so the coverage is durably discarded before the conflict disappears.
   */
  boolean quarantineConflicts(MerkleFrontier frontier, Runnable verifier) {
    Runnable invalidateIndex =
        () -> {
          verifier.run();
          startQuarantine();
          storage.idIndex().replaceCoverage(new IndexGaps().encode(0));
        };
    boolean hasConflict = storage.entries().quarantineConflicts(frontier, invalidateIndex);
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

  /** Waits for the last backfill, since each can refute the entries before it. */
  private synchronized void startRebuildIfReady() {
    if (runningQuarantineCount == 0
        && taskCount == 0
        && storage.entries().getMissingRanges().isEmpty()) {
      gaps = new IndexGaps();
      updateSources();
      isInvalid = false;
      // Only an insert after a flush replaces a position.
      flush(() -> {});
    }
  }

  /** Reads the stored coverage, and returns the ledger size up to which it describes the index. */
  long loadCoverage() {
    gaps = IndexGaps.decode(storage.idIndex().readCoverage());
    return gaps.getStoredSize();
  }

  /**
   * Records that the ledger was restored to {@code newSize}, with IDs indexed to {@code oldSize}.
   */
  void recordJump(long oldSize, long newSize) {
    gaps.recordJump(oldSize, newSize);
    updateSources();
  }

  /** Starts to index the IDs of the retired clusters whose banks are now here. */
  void updateSources() {
    List<Integer> sources = listSources();
    gaps.retainSources(sources);
    sources.forEach(clusterId -> gaps.addSourceIfAbsent(clusterId, storage.entries().getSize()));
  }

  /** Makes the index and its coverage durable. Not valid while a cut is executing. */
  synchronized void flush(Runnable onDurable) {
    IndexGaps coverage = isInvalid ? new IndexGaps() : gaps;
    storage.idIndex().flush(coverage.encode(storage.entries().getSize()), onDurable);
  }

  /**
   * Starts tasks for the gaps whose entries are stored, which are all but the live set {@code
   * missing}.
   */
  void indexStoredEntries(RangeSet missing) {
    if (isInvalid && missing.isEmpty()) {
      startRebuildIfReady();
    }
    while (!isInvalid && taskCount < MAX_TASK_COUNT) {
      RangeSet indexable = gaps.computeUnion();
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
          // A short result means damage, which has to become a missing range before a retry.
          if (indexed.equals(range)) {
            indexStoredEntries(missing);
          }
        });
  }

  /** Runs on a worker, and returns the prefix of {@code range} that it could read. */
  private PositionRange indexRange(PositionRange range, List<Integer> sourceClusterIds) {
    BitSet sources = new BitSet();
    sourceClusterIds.forEach(sources::set);
    List<TransferKey> keys = new ArrayList<>();
    long[] positions = new long[(int) (range.end() - range.start())];
    long position = range.start();
    while (position < range.end()) {
      List<byte[]> entries =
          storage.entries().readEntries(new PositionRange(position, range.end()), READ_SIZE_BYTES);
      if (entries.isEmpty()) {
        break;
      }
      for (byte[] entry : entries) {
        if (EntryLayout.getKind(entry) == EntryKind.TRANSFER
            && sources.get(EntryLayout.getClusterId(entry))) {
          positions[keys.size()] = position;
          keys.add(EntryLayout.getTransferKey(entry));
        }
        position++;
      }
    }
    storage.idIndex().insertAll(keys, Arrays.copyOf(positions, keys.size()));
    return new PositionRange(range.start(), position);
  }
}
