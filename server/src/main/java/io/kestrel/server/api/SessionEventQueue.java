package io.kestrel.server.api;

import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.server.runtime.ReplicaThread;
import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Carries the events of client streams to the API stage's thread, in order. When it is full, the
 * connection's thread blocks, and TCP's flow control stops the clients.
 */
final class SessionEventQueue {
  private static final int EVENT_OVERHEAD_BYTES = 4 << 10;
  private static final int CAPACITY_BYTES = SessionAcceptor.MAX_FRAME_BYTES + EVENT_OVERHEAD_BYTES;

  /** The API stage's thread polls its sockets after this many events. */
  private static final int SLICE_EVENT_COUNT = 32;

  private record Event(int sizeBytes, Runnable task) {}

  private final EventLoop stageLoop;
  private final ReplicaThread stageThread;
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();
  private final Semaphore freeBytes = new Semaphore(CAPACITY_BYTES);
  private final AtomicBoolean isSliceScheduled = new AtomicBoolean();

  SessionEventQueue(EventLoop stageLoop, ReplicaThread stageThread) {
    this.stageLoop = stageLoop;
    this.stageThread = stageThread;
  }

  /**
   * Queues {@code task}, which retains {@code frameBytes}, or runs it on the API stage's thread.
   */
  void submitEvent(int frameBytes, Runnable task) {
    if (stageLoop.inEventLoop()) {
      stageThread.dispatch(task);
      return;
    }
    Event event = new Event(Math.min(frameBytes + EVENT_OVERHEAD_BYTES, CAPACITY_BYTES), task);
    freeBytes.acquireUninterruptibly(event.sizeBytes);
    events.add(event);
    scheduleSlice();
  }

  /** Runs {@code task} on the API stage's thread after {@code delayNanos}. */
  void scheduleEvent(long delayNanos, Runnable task) {
    var _ = stageLoop.schedule(() -> stageThread.dispatch(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  /** Uses the loop itself, so that the queue of a stopped replica is still emptied. */
  private void scheduleSlice() {
    if (!events.isEmpty() && isSliceScheduled.compareAndSet(false, true)) {
      var _ = stageLoop.schedule(this::runSlice, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void runSlice() {
    for (int count = 0; count < SLICE_EVENT_COUNT && !events.isEmpty(); count++) {
      Event event = events.remove();
      stageThread.dispatch(event.task);
      freeBytes.release(event.sizeBytes);
    }
    isSliceScheduled.set(false);
    scheduleSlice();
  }
}
