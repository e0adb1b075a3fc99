package io.kestrel.storage.disk;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Detects a disk whose bandwidth limits the replica, from the time that writing entries takes. The
 * log then writes no zeros to its new files. Thread-safe. See journal/disk-bandwidth.md.
 */
public final class DiskLoad {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Entries are about a third of all written bytes. */
  private static final int SATURATED_TIME_DIVISOR = 3;

  /** Compression lowers the load, and must not end for that reason at once. */
  private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A stall is no lack of bandwidth, so no write counts for more than this. */
  private static final long MAX_WRITE_NANOS = PERIOD_NANOS / 10;

  private final LongSupplier clockNanos;
  private final LongSupplier threadCpuNanos;
  private long periodStartNanos;
  private long busyNanos;
  private volatile long saturationEndNanos;

  public DiskLoad(LongSupplier clockNanos, LongSupplier threadCpuNanos) {
    this.threadCpuNanos = threadCpuNanos;
    this.clockNanos = clockNanos;
    periodStartNanos = clockNanos.getAsLong();
    saturationEndNanos = periodStartNanos;
  }

  /**
   * Runs one write of bounded size, and returns its result. Its CPU time is no wait for the disk.
   */
  public <T> T measureWrite(Supplier<T> write) {
    long startNanos = clockNanos.getAsLong();
    long startCpuNanos = threadCpuNanos.getAsLong();
    T result = write.get();
    long cpuNanos = threadCpuNanos.getAsLong() - startCpuNanos;
    recordWrite(startNanos + cpuNanos, clockNanos.getAsLong());
    return result;
  }

  public boolean isSaturated() {
    return saturationEndNanos - clockNanos.getAsLong() > 0;
  }

  private synchronized void recordWrite(long startNanos, long endNanos) {
    if (startNanos - periodStartNanos >= PERIOD_NANOS) {
      periodStartNanos = startNanos;
      busyNanos = 0;
    }
    busyNanos += Math.min(endNanos - startNanos, MAX_WRITE_NANOS);
    if (busyNanos > PERIOD_NANOS / SATURATED_TIME_DIVISOR) {
      saturationEndNanos = endNanos + HOLD_NANOS;
    }
  }
}
