package io.kestrel.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * Determines whether the calling thread is short of cores: other processes load the machine, or the
 * thread waits in the run queue, which also shows a narrow CPU affinity mask. Used on one thread.
 * journal/idle-cores.md has the measurements behind both limits.
 */
final class CoreContention {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final double MAX_WAIT_SHARE = 0.45;
  private static final double MAX_OTHER_PROCESS_LOAD = 0.5;

  private final Path statisticsFile;
  private final DoubleSupplier otherProcessLoad;
  private long sampleNanos;
  private long totalWaitNanos;
  private boolean contended = true;

  CoreContention(Path statisticsFile, DoubleSupplier otherProcessLoad, long nowNanos) {
    this.statisticsFile = statisticsFile;
    this.otherProcessLoad = otherProcessLoad;
    this.sampleNanos = nowNanos;
  }

  static CoreContention createForThisMachine() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new CoreContention(
        Path.of("/proc/thread-self/schedstat"),
        () -> system.getCpuLoad() - system.getProcessCpuLoad(),
        System.nanoTime());
  }

  boolean isContended(long nowNanos) {
    if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
      double load = otherProcessLoad.getAsDouble();
      contended = sampleWaitShare(nowNanos) > MAX_WAIT_SHARE || load > MAX_OTHER_PROCESS_LOAD;
    }
    return contended;
  }

  /** A kernel without the statistics counts as contended, which is the cheaper assumption. */
  private double sampleWaitShare(long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    sampleNanos = nowNanos;
    try {
      long previousNanos = totalWaitNanos;
      totalWaitNanos = Long.parseLong(Files.readString(statisticsFile).split(" ", -1)[1]);
      return (double) (totalWaitNanos - previousNanos) / elapsedNanos;
    } catch (IOException _) {
      return 1;
    }
  }
}
