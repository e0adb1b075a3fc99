package io.kestrel.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Measures how long the calling thread waits for a core, relative to the work of all stages. Its
 * wait follows its wake-ups and not its work, so its own running time would make the result depend
 * on the number of stage threads. Used on one thread.
 */
final class CpuPressureSampler {
  /**
   * A thread also waits while a virtual core wakes up, or behind the thread that woke it. So the
   * pressure is at most the cores' busy time over their idle time, divided by this. See
   * journal/pacing.md.
   */
  private static final int LOAD_RATIO_DIVISOR = 3;

  private final Path statisticsFile;
  private final DoubleSupplier loadSampler;
  private final LongSupplier otherStagesRunNanos;
  private long totalRunNanos;
  private long totalWaitNanos;

  CpuPressureSampler(
      Path statisticsFile, DoubleSupplier loadSampler, LongSupplier otherStagesRunNanos) {
    this.otherStagesRunNanos = otherStagesRunNanos;
    this.loadSampler = loadSampler;
    this.statisticsFile = statisticsFile;
  }

  static CpuPressureSampler createForCallingThread(LongSupplier otherStagesRunNanos) {
    CoreLoadSampler cores = new CoreLoadSampler(Path.of("/proc"));
    // Only the JDK's load counts a container's quota, and only the other one an affinity mask.
    OperatingSystemMXBean system =
        (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return new CpuPressureSampler(
        Path.of("/proc/thread-self/schedstat"),
        () -> Math.max(cores.sampleShares().load(), system.getCpuLoad()),
        otherStagesRunNanos);
  }

  /**
   * Returns the time in the run queue since the previous call, in percent of the stages' time on a
   * core, as far as the cores' load explains it. Returns 0 if the kernel has no such statistics.
   */
  long samplePercent() {
    String[] fields;
    try {
      fields = Files.readString(statisticsFile).split(" ", -1);
    } catch (IOException _) {
      return 0;
    }
    long runNanos = Long.parseLong(fields[0]) + otherStagesRunNanos.getAsLong() - totalRunNanos;
    long waitNanos = Long.parseLong(fields[1]) - totalWaitNanos;
    totalRunNanos += runNanos;
    totalWaitNanos += waitNanos;
    double load = loadSampler.getAsDouble();
    long maxPercent = Math.round(100 * load / (1 - load) / LOAD_RATIO_DIVISOR);
    return runNanos <= 0 ? 0 : Math.min(100 * Math.max(0, waitNanos) / runNanos, maxPercent);
  }
}
