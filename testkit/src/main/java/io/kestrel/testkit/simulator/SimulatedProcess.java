package io.kestrel.testkit.simulator;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.StageId;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One run of a program, which can be paused, and killed for good. A replica uses all its stages. As
 * a {@link Scheduler}, it is its main thread, which runs ordering.
 */
public final class SimulatedProcess implements Scheduler, Workers {
  /** The wall clock at virtual time 0: 2027-01-01T00:00:00Z. */
  static final long START_MILLIS = 1_798_761_600_000L;

  /**
   * One event of any thread.
   *
   * @param stage null for a worker or a disk
   * @param isContinuation whether it continues another stage's task, whose time on the core covers
   *     both
   */
  record Task(@Nullable StageId stage, Runnable action, boolean isContinuation) {}

  private final EventQueue events;
  private final RandomGenerator random;
  private final Consumer<RuntimeException> onFailure;
  private final List<Task> deferred = new ArrayList<>();
  private final Deque<Task> runQueue = new ArrayDeque<>();
  private final Map<StageId, SimulatedStage> stages = new EnumMap<>(StageId.class);
  private @Nullable StageId runningStage;
  private boolean checksConfinement;
  private long meanTaskNanos;
  private boolean busy;
  private long maxHeapBytes = Workers.super.getMaxHeapBytes();
  private long clockOffsetMillis;
  private boolean alive = true;
  private boolean paused;
  private long pauseChangeNanos;
  private long pausedNanos;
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

  public SimulatedStage getStage(StageId stage) {
    return stages.computeIfAbsent(stage, _ -> new SimulatedStage(stage, this, events, random));
  }

  /** Called once the replica has started, which it does on one thread. */
  void enableConfinementCheck() {
    checksConfinement = true;
  }

  /**
   * Fails if another stage uses the timers, workers or sessions of {@code owner}, which is a data
   * race.
   */
  void checkConfinement(StageId owner) {
    InvariantViolation.check(
        !checksConfinement || runningStage == null || runningStage == owner,
        "stage=%s runs code of stage=%s",
        String.valueOf(runningStage),
        owner);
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
    pausedNanos += this.paused ? events.getNowNanos() - pauseChangeNanos : 0;
    pauseChangeNanos = events.getNowNanos();
    this.paused = paused;
    if (!paused) {
      List<Task> tasks = List.copyOf(deferred);
      deferred.clear();
      tasks.forEach(this::runOnCore);
    }
  }

  /** Returns the total duration of the pauses that have ended. */
  long getPausedNanos() {
    return pausedNanos;
  }

  /**
   * Makes each task occupy the only core for an exponentially distributed time. Later tasks queue.
   */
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

  long getArchiveDelayNanos() {
    return archiveDelayNanos.getAsLong();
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

  /** Runs {@code task} on the main thread now, later if it is paused, and never if it is dead. */
  public void runTask(Runnable task) {
    getStage(StageId.ORDERING).runTask(task);
  }

  void runOnCore(Task task) {
    if (alive && paused) {
      deferred.add(task);
    } else if (alive && busy) {
      runQueue.add(task);
    } else if (alive) {
      if (meanTaskNanos > 0 && !task.isContinuation()) {
        busy = true;
        events.schedule((long) (meanTaskNanos * random.nextExponential()), this::runQueuedTasks);
      }
      StageId outerStage = runningStage;
      runningStage = task.stage();
      try {
        task.action().run();
      } catch (RuntimeException exception) {
        onFailure.accept(exception);
      } finally {
        runningStage = outerStage;
      }
    }
  }

  private void runQueuedTasks() {
    busy = false;
    while (!busy && !runQueue.isEmpty()) {
      runOnCore(runQueue.remove());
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
    return getStage(StageId.ORDERING).schedule(delayNanos, task);
  }

  /** Runs {@code task} outside all stages, like a worker or a disk's thread. */
  void scheduleInBackground(long delayNanos, Runnable task) {
    events.schedule(delayNanos, () -> runOnCore(new Task(null, task, /* isContinuation= */ false)));
  }

  @Override
  public <T> void submit(Pool pool, Supplier<T> task, Consumer<T> onResult) {
    getStage(StageId.ORDERING).submit(pool, task, onResult);
  }

  void setMaxHeapBytes(long heapBytes) {
    maxHeapBytes = heapBytes;
  }

  @Override
  public long getMaxHeapBytes() {
    return maxHeapBytes;
  }
}
