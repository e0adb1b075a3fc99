package io.kestrel.core.sync.index;

import io.kestrel.protocol.runtime.Scheduler;

/**
 * Delays the building of a run by a time that differs between replicas. A range ends for all of
 * them in the same cut, and those that share a machine would otherwise take all its cores at once.
 */
final class StaggeredStart {
  /** Leaves the rest of the next range for the building, so that its table can be reused. */
  private static final double MAX_RANGE_SHARE = 0.6;

  /** A slower ledger counts as growing at this rate, which limits the delay to about 4 s. */
  private static final long MAX_NANOS_PER_ENTRY = 25_000;

  private final int rangeEntryCount;
  private final long delayEntryCount;
  private long dueNanos = Long.MAX_VALUE;
  private long startLedgerSize = Long.MAX_VALUE;

  /** {@code replicaHash} is uniformly distributed. */
  StaggeredStart(int rangeEntryCount, int replicaHash) {
    this.rangeEntryCount = rangeEntryCount;
    delayEntryCount = (long) (MAX_RANGE_SHARE * Math.floorMod(replicaHash, rangeEntryCount));
  }

  /** Returns whether work that is due may start. Until then, it is called at every tick. */
  boolean tryStart(long ledgerSize, long nowNanos) {
    dueNanos = Math.min(dueNanos, nowNanos);
    startLedgerSize =
        Math.min(startLedgerSize, ledgerSize - ledgerSize % rangeEntryCount + delayEntryCount);
    if (ledgerSize < startLedgerSize
        && nowNanos - dueNanos + Scheduler.TICK_NANOS < delayEntryCount * MAX_NANOS_PER_ENTRY) {
      return false;
    }
    dueNanos = Long.MAX_VALUE;
    startLedgerSize = Long.MAX_VALUE;
    return true;
  }
}
