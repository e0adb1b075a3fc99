package io.kestrel.server.runtime;

import io.kestrel.core.runtime.Workers;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One stage's access to the {@link WorkerPools}. */
final class StageWorkers implements Workers {
  private static final long WAKEUP_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final WorkerPools pools;
  private final ReplicaThread stageThread;
  private final CpuPressureSampler pressureSampler;
  private final AtomicInteger queuedCheckCount = new AtomicInteger();
  private volatile long lastWakeupNanos = System.nanoTime();

  StageWorkers(WorkerPools pools, ReplicaThread stageThread) {
    pressureSampler = CpuPressureSampler.createForCallingThread(stageThread::getSiblingsRunNanos);
    this.pools = pools;
    this.stageThread = stageThread;
  }

  @Override
  public <T> void submit(Pool pool, Supplier<T> task, Consumer<T> onResult) {
    int checkCount = pool == Pool.VERIFICATION ? 1 : 0;
    queuedCheckCount.addAndGet(checkCount);
    pools
        .getExecutor(pool)
        .execute(
            () -> {
              queuedCheckCount.addAndGet(-checkCount);
              try {
                T result = task.get();
                returnResult(pool, () -> onResult.accept(result));
              } catch (Throwable failure) {
                stageThread.fail(failure);
              }
            });
  }

  /**
   * Waking the stage's thread costs about as much as checking a signature. While more of its checks
   * are queued their results share a wake-up; the last one finds the queue empty and always wakes
   * it.
   */
  private void returnResult(Pool pool, Runnable delivery) {
    // Queued before the check, so that the wake-up of any later task covers it.
    stageThread.executeLazily(delivery);
    long nowNanos = System.nanoTime();
    if (pool != Pool.VERIFICATION
        || queuedCheckCount.get() == 0
        || nowNanos - lastWakeupNanos >= WAKEUP_INTERVAL_NANOS) {
      lastWakeupNanos = nowNanos;
      stageThread.execute(() -> {});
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
}
