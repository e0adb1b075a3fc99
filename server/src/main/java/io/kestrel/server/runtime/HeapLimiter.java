package io.kestrel.server.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import javax.management.NotificationEmitter;

/**
 * Keeps the resident heap in proportion to the live data. The parallel collector would grow the old
 * generation to {@code -Xmx} before it collects it, however little is live; see
 * journal/long-histories.md.
 */
public final class HeapLimiter {
  /** Above the live data of the highest rates, and of a million open reservations. */
  static final long MIN_LIMIT_BYTES = 320L << 20;

  private static final int LIMIT_TO_LIVE_RATIO = 2;

  private HeapLimiter() {}

  /** From now on, collects the old generation of this process whenever it passes its limit. */
  public static void install() {
    install(MIN_LIMIT_BYTES);
  }

  static void install(long minLimitBytes) {
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      // Young generations support no threshold.
      if (pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported()) {
        ((NotificationEmitter) ManagementFactory.getMemoryMXBean())
            .addNotificationListener((_, _) -> collectGarbage(pool, minLimitBytes), null, null);
        updateLimit(pool, minLimitBytes);
      }
    }
  }

  private static void collectGarbage(MemoryPoolMXBean oldGeneration, long minLimitBytes) {
    System.gc();
    updateLimit(oldGeneration, minLimitBytes);
  }

  private static void updateLimit(MemoryPoolMXBean oldGeneration, long minLimitBytes) {
    MemoryUsage usage = oldGeneration.getUsage();
    long limitBytes = Math.max(minLimitBytes, LIMIT_TO_LIVE_RATIO * usage.getUsed());
    oldGeneration.setUsageThreshold(
        usage.getMax() < 0 ? limitBytes : Math.min(limitBytes, usage.getMax()));
  }
}
