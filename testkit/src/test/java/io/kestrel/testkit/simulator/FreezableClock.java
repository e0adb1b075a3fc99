package io.kestrel.testkit.simulator;

import io.kestrel.core.stage.StageRuntime;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.server.ServerHooks;
import java.util.concurrent.atomic.AtomicLong;

/** A scheduler whose monotonic clock has stood still for {@code frozenNanos}. */
record FreezableClock(Scheduler delegate, AtomicLong frozenNanos) implements Scheduler {
  static ServerHooks createHooks(AtomicLong frozenNanos) {
    return new ServerHooks() {
      @Override
      public StageRuntime decorateStage(StageRuntime runtime) {
        return runtime.withScheduler(new FreezableClock(runtime.scheduler(), frozenNanos));
      }
    };
  }

  @Override
  public long getMonotonicNanos() {
    return delegate.getMonotonicNanos() - frozenNanos.get();
  }

  @Override
  public long getWallClockMillis() {
    return delegate.getWallClockMillis();
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return delegate.schedule(delayNanos, task);
  }
}
