package io.kestrel.core.api.read;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.BalanceIndex;
import io.kestrel.core.store.EntryStore;

/** Has a worker keep the {@link BalanceIndex} near the ledger's end. Used on the replica thread. */
public final class BalanceIndexer {
  /** Well below {@link UndoBudget#MAX_UNDO_COUNT}, so reads can follow links over the lag. */
  private static final int MIN_LAG_ENTRY_COUNT = 2_048;

  private final BalanceIndex index;
  private final EntryStore store;
  private final Workers workers;
  private boolean isUpdating;

  /** True during the replay of the log, and while the next entry awaits a backfill. */
  private boolean awaitsTick = true;

  public BalanceIndexer(BalanceIndex index, EntryStore store, Workers workers) {
    this.index = index;
    this.store = store;
    this.workers = workers;
  }

  public void onTick() {
    awaitsTick = false;
    startUpdate();
  }

  public void startUpdate() {
    if (isUpdating
        || awaitsTick
        || store.getSize() - index.getIndexedSize() < MIN_LAG_ENTRY_COUNT) {
      return;
    }
    isUpdating = true;
    workers.submit(
        Workers.Pool.MAINTENANCE,
        index::indexEntries,
        hasAdvanced -> {
          isUpdating = false;
          awaitsTick = !hasAdvanced;
          startUpdate();
        });
  }
}
