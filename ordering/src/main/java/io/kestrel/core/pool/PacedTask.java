package io.kestrel.core.pool;

import io.kestrel.protocol.runtime.Scheduler;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Runs a task on request: in the next event after a pause, but at most once per interval. */
final class PacedTask {
  private final Scheduler scheduler;
  private final LongSupplier intervalNanos;
  private final BooleanSupplier task;
  private long nextRunNanos = Long.MIN_VALUE;
  private boolean isScheduled;

  /** {@code task} returns false if it has done nothing, which starts no interval. */
  PacedTask(Scheduler scheduler, LongSupplier intervalNanos, BooleanSupplier task) {
    this.scheduler = scheduler;
    this.intervalNanos = intervalNanos;
    this.task = task;
  }

  void requestRun() {
    if (!isScheduled) {
      isScheduled = true;
      long nowNanos = scheduler.getMonotonicNanos();
      scheduler.schedule(nextRunNanos > nowNanos ? nextRunNanos - nowNanos : 0, this::runTask);
    }
  }

  private void runTask() {
    long previousNanos = nextRunNanos;
    isScheduled = false;
    nextRunNanos = scheduler.getMonotonicNanos() + intervalNanos.getAsLong();
    if (!task.getAsBoolean()) {
      nextRunNanos = previousNanos;
    }
  }
}
