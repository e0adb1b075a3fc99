package io.kestrel.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/**
 * Determines whether the calling thread gets a core without waiting, from the kernel's scheduler
 * statistics. Unlike the machine's load, these reflect a CPU affinity mask. Used on one thread.
 */
final class CoreContention {
  static final Path THREAD_STATISTICS_FILE = Path.of("/proc/thread-self/schedstat");

  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The share of wall time in the run queue; journal/idle-cores.md has the measurements. */
  private static final double MAX_WAIT_SHARE = 0.3;

  /** Long, because the work that idle cores permit may be what caused the contention. */
  private static final long BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Path statisticsFile;
  private long sampleNanos;
  private long totalWaitNanos;
  private long contentionEndNanos;

  CoreContention(Path statisticsFile, long nowNanos) {
    this.statisticsFile = statisticsFile;
    this.sampleNanos = nowNanos;
    this.contentionEndNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
  }

  boolean isContended(long nowNanos) {
    boolean contended = nowNanos - contentionEndNanos < 0;
    if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS
        && sampleWaitShare(nowNanos) > (contended ? MAX_WAIT_SHARE / 2 : MAX_WAIT_SHARE)) {
      contentionEndNanos = nowNanos + BACKOFF_NANOS;
      return true;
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
