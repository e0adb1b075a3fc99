package io.kestrel.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Measures how long the calling thread waits for a core. Used on one thread. */
final class CpuPressureSampler {
  private final Path statisticsFile;
  private long totalRunNanos;
  private long totalWaitNanos;

  CpuPressureSampler(Path statisticsFile) {
    this.statisticsFile = statisticsFile;
  }

  static CpuPressureSampler createForCallingThread() {
    return new CpuPressureSampler(Path.of("/proc/thread-self/schedstat"));
  }

  /**
   * Returns the time in the run queue since the previous call, in percent of the time on a core.
   * Returns 0 if the kernel has no such statistics.
   */
  long samplePercent() {
    String[] fields;
    try {
      fields = Files.readString(statisticsFile).split(" ", -1);
    } catch (IOException _) {
      return 0;
    }
    long runNanos = Long.parseLong(fields[0]) - totalRunNanos;
    long waitNanos = Long.parseLong(fields[1]) - totalWaitNanos;
    totalRunNanos += runNanos;
    totalWaitNanos += waitNanos;
    return runNanos <= 0 ? 0 : 100 * Math.max(0, waitNanos) / runNanos;
  }
}
