package io.kestrel.core.api.read;

import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.Failures;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.BalanceIndex;
import io.kestrel.core.store.EntryStore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Has a worker keep the {@link BalanceIndex} near the ledger's end. It defers that while the ledger
 * grows fast and no read needs the index. Used on the API's thread.
 */
public final class BalanceIndexer {
  /** Well below {@link UndoBudget#MAX_UNDO_COUNT}, so reads can follow links over the lag. */
  private static final int MIN_LAG_ENTRY_COUNT = 2_048;

  /** Below this rate, indexing takes under 3% of a core. */
  static final int DEFERRAL_ENTRIES_PER_SECOND = 100_000;

  /** About a minute of indexing. */
  static final long MAX_DEFERRED_ENTRY_COUNT = 1L << 28;

  /** How long after a failed read the index keeps up at any rate. */
  static final long DEMAND_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final long RATE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Each task queues behind a backfill's responses, so it indexes more than those can hold. */
  private static final int MAX_PAGE_COUNT_PER_TASK = 64;

  private final BalanceIndex index;
  private final EntryStore store;
  private final Workers workers;
  private final AtomicBoolean hasFailedRead = new AtomicBoolean();
  private long demandEndNanos = Long.MIN_VALUE;
  private long periodEndNanos = Long.MIN_VALUE;
  private long periodStartSize = Long.MAX_VALUE;

  /**
   * Where indexing pauses until the next period. A stall looks like a low rate, and all replicas
   * would otherwise index their whole lag just when CPU is shortest.
   */
  private long periodMaxIndexedSize = Long.MAX_VALUE;

  private boolean isUpdating;

  /** True during the replay of the log, and while the next entry awaits a backfill. */
  private boolean awaitsTick = true;

  public BalanceIndexer(BalanceIndex index, EntryStore store, Workers workers) {
    this.index = index;
    this.store = store;
    this.workers = workers;
  }

  /**
   * Ends a deferral, and returns the failure of a read that needs {@code size} indexed.
   * Thread-safe.
   */
  CallException reportUnindexedRead(long size) {
    hasFailedRead.set(true);
    return new CallException(Failures.createUnindexed(index.getIndexedSize(), size));
  }

  BalanceIndex getIndex() {
    return index;
  }

  /** {@code intervalStretch} is the factor by which CPU pressure extends the batch interval. */
  public void onTick(long nowNanos, double intervalStretch) {
    if (hasFailedRead.getAndSet(false)) {
      demandEndNanos = nowNanos + DEMAND_NANOS;
    }
    if (nowNanos >= periodEndNanos) {
      long maxEntryCount = (long) (DEFERRAL_ENTRIES_PER_SECOND / intervalStretch);
      if (store.getSize() - periodStartSize > maxEntryCount) {
        periodMaxIndexedSize = 0;
      } else {
        periodMaxIndexedSize =
            intervalStretch > 1 ? index.getIndexedSize() + maxEntryCount : Long.MAX_VALUE;
      }
      periodStartSize = store.getSize();
      periodEndNanos = nowNanos + RATE_PERIOD_NANOS;
    }
    if (nowNanos < demandEndNanos) {
      periodMaxIndexedSize = Long.MAX_VALUE;
    }
    awaitsTick = false;
    startUpdate();
  }

  public void startUpdate() {
    long maxIndexedSize = periodMaxIndexedSize;
    if (isUpdating || awaitsTick || !isPageDue(maxIndexedSize)) {
      return;
    }
    isUpdating = true;
    workers.submit(
        Workers.Pool.MAINTENANCE,
        () -> indexPages(maxIndexedSize),
        hasAdvanced -> {
          isUpdating = false;
          awaitsTick = !hasAdvanced;
          startUpdate();
        });
  }

  /** Thread-safe. */
  private boolean isPageDue(long maxIndexedSize) {
    long indexedSize = index.getIndexedSize();
    return store.getSize() - indexedSize
        >= (indexedSize < maxIndexedSize ? MIN_LAG_ENTRY_COUNT : MAX_DEFERRED_ENTRY_COUNT);
  }

  /** Runs on a worker, and returns false if the next entry is not stored. */
  private boolean indexPages(long maxIndexedSize) {
    boolean hasAdvanced = index.indexEntries();
    for (int pageCount = 1;
        hasAdvanced && pageCount < MAX_PAGE_COUNT_PER_TASK && isPageDue(maxIndexedSize);
        pageCount++) {
      hasAdvanced = index.indexEntries();
    }
    return hasAdvanced;
  }
}
