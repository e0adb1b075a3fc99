package io.kestrel.server.runtime;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.runtime.Workers.Pool;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The worker threads, which all stages share. They start on demand and end when idle. */
public final class WorkerPools implements AutoCloseable {
  private static final int CERTIFICATE_THREAD_COUNT = 2;
  private static final int READ_THREAD_COUNT = 2;
  private static final int MAINTENANCE_THREAD_COUNT = 6;
  private static final int ARCHIVE_READ_THREAD_COUNT = 16;
  private static final int ARCHIVE_MAINTENANCE_THREAD_COUNT = 3;
  private static final int ARCHIVE_PROBE_THREAD_COUNT = 2;
  private static final int IDLE_TIMEOUT_SECONDS = 30;
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 10;

  private final Map<Pool, ThreadPoolExecutor> executors = new EnumMap<>(Pool.class);

  public WorkerPools(int verificationThreadCount) {
    addPool(Pool.VERIFICATION, verificationThreadCount);
    addPool(Pool.LOOKUPS, verificationThreadCount);
    addPool(Pool.CERTIFICATES, CERTIFICATE_THREAD_COUNT);
    addPool(Pool.READS, READ_THREAD_COUNT);
    addPool(Pool.CLIENT_READS, READ_THREAD_COUNT);
    addPool(Pool.MAINTENANCE, MAINTENANCE_THREAD_COUNT);
    addPool(Pool.ARCHIVE_PROBES, ARCHIVE_PROBE_THREAD_COUNT);
    addPool(Pool.ARCHIVE_READS, ARCHIVE_READ_THREAD_COUNT);
    addPool(Pool.ARCHIVE_MAINTENANCE, ARCHIVE_MAINTENANCE_THREAD_COUNT);
  }

  /** Returns an executor of at most {@code threadCount} daemon threads, which end when idle. */
  public static ThreadPoolExecutor createExecutor(String name, int threadCount, int priority) {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().priority(priority).name(name + "-", 1).factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  private void addPool(Pool pool, int threadCount) {
    executors.put(
        pool,
        createExecutor(
            pool.name().toLowerCase(Locale.ROOT),
            threadCount,
            pool == Pool.MAINTENANCE || pool == Pool.ARCHIVE_MAINTENANCE
                ? Thread.MIN_PRIORITY
                : Thread.NORM_PRIORITY));
  }

  ThreadPoolExecutor getExecutor(Pool pool) {
    return Objects.requireNonNull(executors.get(pool));
  }

  /** Returns these workers for a stage that runs on {@code thread}, which gets the results. */
  public Workers createWorkers(ReplicaThread thread) {
    return new StageWorkers(this, thread);
  }

  public int getQueueLength(Pool pool) {
    return getExecutor(pool).getQueue().size();
  }

  /** Discards queued tasks and waits for running ones. An interrupt would close their files. */
  @Override
  public void close() {
    for (ThreadPoolExecutor executor : executors.values()) {
      executor.getQueue().clear();
      executor.shutdown();
    }
    try {
      for (ThreadPoolExecutor executor : executors.values()) {
        executor.awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
