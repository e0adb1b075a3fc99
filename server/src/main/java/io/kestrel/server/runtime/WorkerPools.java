package io.kestrel.server.runtime;

import io.kestrel.core.runtime.Workers;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The worker threads. They start on demand and end when idle. */
public final class WorkerPools implements Workers, AutoCloseable {
  private static final int CERTIFICATE_THREAD_COUNT = 2;
  private static final int READ_THREAD_COUNT = 2;
  private static final int MAINTENANCE_THREAD_COUNT = 6;
  private static final int ARCHIVE_READ_THREAD_COUNT = 16;
  private static final int ARCHIVE_MAINTENANCE_THREAD_COUNT = 3;
  private static final int ARCHIVE_PROBE_THREAD_COUNT = 2;
  private static final int IDLE_TIMEOUT_SECONDS = 30;
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 10;
  private static final long WAKEUP_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final ReplicaThread replicaThread;
  private final Map<Pool, ThreadPoolExecutor> executors = new EnumMap<>(Pool.class);
  private final CpuPressureSampler pressureSampler = CpuPressureSampler.createForCallingThread();
  private volatile long lastWakeupNanos = System.nanoTime();

  public WorkerPools(ReplicaThread replicaThread, int verificationThreadCount) {
    this.replicaThread = replicaThread;
    addPool(Pool.VERIFICATION, verificationThreadCount);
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

  private ThreadPoolExecutor getExecutor(Pool pool) {
    return Objects.requireNonNull(executors.get(pool));
  }

  @Override
  public <T> void submit(Pool pool, Supplier<T> task, Consumer<T> onResult) {
    getExecutor(pool)
        .execute(
            () -> {
              try {
                T result = task.get();
                returnResult(pool, () -> onResult.accept(result));
              } catch (Throwable failure) {
                replicaThread.fail(failure);
              }
            });
  }

  /**
   * Waking the replica thread costs about as much as checking a signature. While more checks are
   * queued their results share a wake-up; the last one finds the queue empty and always wakes it.
   */
  private void returnResult(Pool pool, Runnable delivery) {
    // Queued before the check, so that the wake-up of any later task covers it.
    replicaThread.executeLazily(delivery);
    long nowNanos = System.nanoTime();
    if (pool != Pool.VERIFICATION
        || getQueueLength(pool) == 0
        || nowNanos - lastWakeupNanos >= WAKEUP_INTERVAL_NANOS) {
      lastWakeupNanos = nowNanos;
      replicaThread.execute(() -> {});
    }
  }

  /** Uses the common pool, since subtasks in the caller's own pool could wait behind the caller. */
  @Override
  public <T> List<T> runSubtasks(List<Supplier<T>> subtasks) {
    return subtasks.parallelStream().map(Supplier::get).toList();
  }

  @Override
  public long getMaxHeapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  @Override
  public long sampleCpuPressurePercent() {
    return pressureSampler.samplePercent();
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
