package io.kestrel.testkit.simulator;

import io.kestrel.core.runtime.Workers;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of a program: its thread, timers and workers. It can be paused, and killed for good. */
public final class SimulatedProcess implements Scheduler, Workers {
  /** The wall clock at virtual time 0: 2027-01-01T00:00:00Z. */
  static final long START_MILLIS = 1_798_761_600_000L;

  private static final long MAX_VERIFICATION_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long MAX_MAINTENANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final EventQueue events;
  private final RandomGenerator random;
  private final Consumer<RuntimeException> onFailure;
  private final List<Runnable> deferred = new ArrayList<>();
  private final Deque<Runnable> runQueue = new ArrayDeque<>();
  private long meanTaskNanos;
  private boolean busy;
  private long maxHeapBytes = Workers.super.getMaxHeapBytes();
  private long clockOffsetMillis;
  private boolean alive = true;
  private boolean paused;
  private long cpuPressurePercent;
  private LongSupplier archiveDelayNanos = () -> 0;
  private IntSupplier checkCostFactor = () -> 1;

  /** Creates a process; {@code onFailure} receives an exception that escapes one of its tasks. */
  public SimulatedProcess(
      EventQueue events, RandomGenerator random, Consumer<RuntimeException> onFailure) {
    this.events = events;
    this.random = random;
    this.onFailure = onFailure;
  }

  public boolean isAlive() {
    return alive;
  }

  public void kill() {
    alive = false;
    runQueue.clear();
    deferred.clear();
  }

  public void setPaused(boolean paused) {
    this.paused = paused;
    if (!paused) {
      List<Runnable> tasks = List.copyOf(deferred);
      deferred.clear();
      tasks.forEach(this::runTask);
    }
  }

  /** Makes each task occupy the thread for an exponentially distributed time. Later tasks queue. */
  void setMeanTaskNanos(long nanos) {
    meanTaskNanos = nanos;
  }

  void setCpuPressurePercent(long percent) {
    cpuPressurePercent = percent;
  }

  @Override
  public long sampleCpuPressurePercent() {
    return cpuPressurePercent;
  }

  void setArchiveDelayNanos(LongSupplier delayNanos) {
    archiveDelayNanos = delayNanos;
  }

  void setCheckCostFactor(IntSupplier factor) {
    checkCostFactor = factor;
  }

  @Override
  public int getCheckCostFactor() {
    return checkCostFactor.getAsInt();
  }

  public void setClockOffsetMillis(long offsetMillis) {
    clockOffsetMillis = offsetMillis;
  }

  /**
   * Runs {@code task} on the process's thread now, later if it is paused, and never if it is dead.
   */
  public void runTask(Runnable task) {
    if (alive && paused) {
      deferred.add(task);
    } else if (alive && busy) {
      runQueue.add(task);
    } else if (alive) {
      if (meanTaskNanos > 0) {
        busy = true;
        events.schedule((long) (meanTaskNanos * random.nextExponential()), this::runQueuedTasks);
      }
      try {
        task.run();
      } catch (RuntimeException exception) {
        onFailure.accept(exception);
      }
    }
  }

  private void runQueuedTasks() {
    busy = false;
    while (!busy && !runQueue.isEmpty()) {
      runTask(runQueue.remove());
    }
  }

  @Override
  public long getMonotonicNanos() {
    return events.getNowNanos();
  }

  @Override
  public long getWallClockMillis() {
    return START_MILLIS + TimeUnit.NANOSECONDS.toMillis(events.getNowNanos()) + clockOffsetMillis;
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Timer timer = new Timer(task);
    events.schedule(delayNanos, () -> runTask(timer));
    return timer;
  }

  /** The task and its result are separate events, so other events can come between them. */
  @Override
  public <T> void submit(Pool pool, Supplier<T> task, Consumer<T> onResult) {
    long maxNanos =
        switch (pool) {
          case VERIFICATION, CERTIFICATES -> MAX_VERIFICATION_NANOS;
          case READS, CLIENT_READS -> MAX_READ_NANOS;
          case MAINTENANCE, ARCHIVE_READS, ARCHIVE_MAINTENANCE, ARCHIVE_PROBES ->
              MAX_MAINTENANCE_NANOS;
        };
    boolean usesArchive =
        pool == Pool.ARCHIVE_READS
            || pool == Pool.ARCHIVE_MAINTENANCE
            || pool == Pool.ARCHIVE_PROBES;
    schedule(
        random.nextLong(maxNanos / 2) + (usesArchive ? archiveDelayNanos.getAsLong() : 0),
        () -> {
          T result = task.get();
          schedule(random.nextLong(maxNanos / 2), () -> onResult.accept(result));
        });
  }

  private static final class Timer implements Runnable, Cancellable {
    private @Nullable Runnable task;

    Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
    }
  }

  void setMaxHeapBytes(long heapBytes) {
    maxHeapBytes = heapBytes;
  }

  @Override
  public long getMaxHeapBytes() {
    return maxHeapBytes;
  }
}
