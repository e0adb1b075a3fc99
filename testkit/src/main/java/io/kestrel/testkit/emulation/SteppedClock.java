package io.kestrel.testkit.emulation;

import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.function.LongSupplier;

/** A scheduler whose wall clock has an adjustable offset. */
public final class SteppedClock implements Scheduler {
  private final Scheduler scheduler;
  private final LongSupplier offsetMillis;

  public SteppedClock(Scheduler scheduler, LongSupplier offsetMillis) {
    this.scheduler = scheduler;
    this.offsetMillis = offsetMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return scheduler.getMonotonicNanos();
  }

  @Override
  public long getWallClockMillis() {
    return scheduler.getWallClockMillis() + offsetMillis.getAsLong();
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return scheduler.schedule(delayNanos, task);
  }

  @Override
  public void schedulePeriodically(long periodNanos, Runnable task) {
    scheduler.schedulePeriodically(periodNanos, task);
  }
}
