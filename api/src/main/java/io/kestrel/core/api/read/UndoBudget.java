package io.kestrel.core.api.read;

import io.kestrel.core.store.BalanceIndex;

/** Limits the entries through which one call follows links back to a requested position. */
final class UndoBudget {
  static final int MAX_UNDO_COUNT = 8_192;

  /**
   * An entry on disk costs a block read. A complete balance index makes this many suffice, with one
   * for a sample inside a group.
   */
  private static final int MAX_DISK_UNDO_COUNT = BalanceIndex.SAMPLE_INTERVAL + 1;

  /**
   * About this many ordinary entries are in memory. Large ones are not, but they count as recent,
   * since the balance index may lag behind them: they fill 256 blocks, and a worker reads them.
   */
  private static final int RECENT_ENTRY_COUNT = 32_768;

  private final long firstRecentPosition;
  private final boolean readsDisk;
  private int undoCount;
  private int diskUndoCount;

  UndoBudget(long ledgerSize, boolean readsDisk) {
    this.firstRecentPosition = ledgerSize - RECENT_ENTRY_COUNT;
    this.readsDisk = readsDisk;
  }

  boolean allowsDiskReads() {
    return readsDisk;
  }

  boolean tryCountEntry(long position) {
    diskUndoCount += position < firstRecentPosition ? 1 : 0;
    return ++undoCount <= MAX_UNDO_COUNT && diskUndoCount <= (readsDisk ? MAX_DISK_UNDO_COUNT : 0);
  }
}
