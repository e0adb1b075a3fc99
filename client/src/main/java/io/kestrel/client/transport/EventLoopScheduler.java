package io.kestrel.client.transport;

import io.kestrel.client.internal.callback.Callbacks;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** The system clocks and the timers of a Netty event loop. */
final class EventLoopScheduler implements Scheduler {
  private final EventLoop eventLoop;

  EventLoopScheduler(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    // Netty would store an exception in the future, where nobody reads it.
    Future<?> future =
        eventLoop.schedule(() -> Callbacks.runLogged(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }
}
