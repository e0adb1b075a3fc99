package io.kestrel.testkit.simulator;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StageRuntime;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.testkit.simulator.SimulatedProcess.Task;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One thread of a {@link SimulatedProcess}, with its timers, its workers and its inbox. It can lag
 * or stall while the process's other threads run.
 */
public final class SimulatedStage implements Scheduler, Workers, Executor {
  private static final long MAX_VERIFICATION_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long MAX_MAINTENANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long MAX_WAKEUP_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  private final StageId stage;
  private final SimulatedProcess process;
  private final EventQueue events;
  private final RandomGenerator random;
  private final Deque<Task> runQueue = new ArrayDeque<>();
  private final Deque<Runnable> inbox = new ArrayDeque<>();
  private long maxInboxDelayNanos = MAX_WAKEUP_NANOS;
  private long meanTaskNanos;
  private boolean isBusy;
  private boolean isStalled;
  private boolean isDeliveryScheduled;

  SimulatedStage(
      StageId stage, SimulatedProcess process, EventQueue events, RandomGenerator random) {
    this.stage = stage;
    this.process = process;
    this.events = events;
    this.random = random;
  }

  StageRuntime createRuntime() {
    return new StageRuntime(stage, this, this, this);
  }

  /** Delays the messages from other stages by up to {@code nanos} more. They stay in order. */
  void setExtraInboxDelayNanos(long nanos) {
    maxInboxDelayNanos = MAX_WAKEUP_NANOS + nanos;
  }

  /** Makes each task occupy this thread for an exponentially distributed time. */
  void setMeanTaskNanos(long nanos) {
    meanTaskNanos = nanos;
  }

  void setStalled(boolean stalled) {
    isStalled = stalled;
    runQueuedTasks();
  }

  /** Runs {@code task} on this thread now, or after the tasks that wait for it. */
  public void runTask(Runnable task) {
    addTask(new Task(stage, task, /* isContinuation= */ false));
  }

  /** Runs {@code task} after the events that are due. Any thread may call it. */
  void queueTask(Runnable task) {
    events.schedule(0, () -> runTask(task));
  }

  private void addTask(Task task) {
    if (process.isAlive()) {
      runQueue.add(task);
      runQueuedTasks();
    }
  }

  private void runQueuedTasks() {
    while (!isBusy && !isStalled && !runQueue.isEmpty()) {
      if (meanTaskNanos > 0) {
        isBusy = true;
        events.schedule((long) (meanTaskNanos * random.nextExponential()), this::finishTask);
      }
      process.runOnCore(runQueue.remove());
    }
  }

  private void finishTask() {
    isBusy = false;
    runQueuedTasks();
  }

  /** Adds a message to the inbox. Those that have accumulated run as one task. */
  @Override
  public void execute(Runnable message) {
    inbox.add(message);
    if (!isDeliveryScheduled) {
      isDeliveryScheduled = true;
      events.schedule(
          random.nextLong(maxInboxDelayNanos),
          () -> addTask(new Task(stage, this::deliverMessages, /* isContinuation= */ true)));
    }
  }

  private void deliverMessages() {
    isDeliveryScheduled = false;
    for (int count = inbox.size(); count > 0 && process.isAlive(); count--) {
      inbox.remove().run();
    }
  }

  @Override
  public long getMonotonicNanos() {
    return process.getMonotonicNanos();
  }

  @Override
  public long getWallClockMillis() {
    return process.getWallClockMillis();
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    process.checkConfinement(stage);
    Timer timer = new Timer(task);
    events.schedule(delayNanos, () -> runTask(timer));
    return timer;
  }

  /** The task and its result are separate events, so other events can come between them. */
  @Override
  public <T> void submit(Pool pool, Supplier<T> task, Consumer<T> onResult) {
    process.checkConfinement(stage);
    long maxNanos =
        switch (pool) {
          case VERIFICATION, LOOKUPS, CERTIFICATES -> MAX_VERIFICATION_NANOS;
          case READS, CLIENT_READS -> MAX_READ_NANOS;
          case MAINTENANCE, ARCHIVE_READS, ARCHIVE_MAINTENANCE, ARCHIVE_PROBES ->
              MAX_MAINTENANCE_NANOS;
        };
    boolean usesArchive =
        pool == Pool.ARCHIVE_READS
            || pool == Pool.ARCHIVE_MAINTENANCE
            || pool == Pool.ARCHIVE_PROBES;
    process.scheduleInBackground(
        random.nextLong(maxNanos / 2) + (usesArchive ? process.getArchiveDelayNanos() : 0),
        () -> {
          T result = task.get();
          schedule(random.nextLong(maxNanos / 2), () -> onResult.accept(result));
        });
  }

  @Override
  public long sampleCpuPressurePercent() {
    return process.sampleCpuPressurePercent();
  }

  @Override
  public long getMaxHeapBytes() {
    return process.getMaxHeapBytes();
  }

  @Override
  public int getCheckCostFactor() {
    return process.getCheckCostFactor();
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
}
