package io.kestrel.testkit.simulator;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.server.ServerHooks;
import java.util.concurrent.atomic.AtomicLong;

/** A scheduler whose monotonic clock has stood still for {@code frozenNanos}. */
record FreezableClock(Scheduler delegate, AtomicLong frozenNanos) implements Scheduler {
  static ServerHooks createHooks(AtomicLong frozenNanos) {
    return new ServerHooks() {
      @Override
      public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
        return new Environment(
            new FreezableClock(environment.scheduler(), frozenNanos),
            environment.workers(),
            environment.network(),
            environment.random(),
            environment.signatureScheme(),
            environment.diagnostics());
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
