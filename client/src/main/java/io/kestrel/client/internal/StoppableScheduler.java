package io.kestrel.client.internal;

import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;

/** Drops every task once its connection is closed, also on a scheduler that outlives it. */
final class StoppableScheduler implements Scheduler {
  private final Scheduler delegate;
  private boolean isStopped;

  StoppableScheduler(Scheduler delegate) {
    this.delegate = delegate;
  }

  boolean isStopped() {
    return isStopped;
  }

  void stop() {
    isStopped = true;
  }

  @Override
  public long getMonotonicNanos() {
    return delegate.getMonotonicNanos();
  }

  @Override
  public long getWallClockMillis() {
    return delegate.getWallClockMillis();
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    if (isStopped) {
      return () -> {};
    }
    return delegate.schedule(
        delayNanos,
        () -> {
          if (!isStopped) {
            task.run();
          }
        });
  }
}
