package io.kestrel.server.runtime;

import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.AbstractEventExecutor;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The only entry to a replica's state machines. Netty would log an exception and continue, with the
 * state half updated. Here the first exception stops the replica: no later event runs.
 */
public final class ReplicaThread implements Scheduler, Executor {
  private final EventLoop loop;
  private final long originNanos;
  private final CompletableFuture<Void> termination;

  /** The threads from {@link #createSibling}, which share this list. */
  private final List<Thread> siblingThreads;

  /** The tasks of one period share a timer. Guarded by this. */
  private final Map<Long, List<Runnable>> tasksByPeriodNanos = new HashMap<>();

  public ReplicaThread(EventLoop loop) {
    this(loop, System.nanoTime(), new CompletableFuture<>(), new CopyOnWriteArrayList<>());
  }

  private ReplicaThread(
      EventLoop loop,
      long originNanos,
      CompletableFuture<Void> termination,
      List<Thread> siblingThreads) {
    this.siblingThreads = siblingThreads;
    this.loop = loop;
    this.originNanos = originNanos;
    this.termination = termination;
  }

  /** Returns a thread of the same replica on {@code otherLoop}. Either one's failure stops both. */
  ReplicaThread createSibling(EventLoop otherLoop) {
    otherLoop.execute(() -> siblingThreads.add(Thread.currentThread()));
    return new ReplicaThread(otherLoop, originNanos, termination, siblingThreads);
  }

  /** Returns the total CPU time of the threads from {@link #createSibling}, except the caller. */
  long getSiblingsRunNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return siblingThreads.stream()
        .filter(thread -> !thread.equals(Thread.currentThread()))
        .mapToLong(thread -> Math.max(0, threads.getThreadCpuTime(thread.threadId())))
        .sum();
  }

  public EventLoop getLoop() {
    return loop;
  }

  /** Runs {@code event} now, unless the replica has stopped. The caller is on the event loop. */
  public void dispatch(Runnable event) {
    if (termination.isDone()) {
      return;
    }
    try {
      event.run();
    } catch (Throwable failure) {
      fail(failure);
    }
  }

  /** Queues {@code event} from any thread. */
  @Override
  public void execute(Runnable event) {
    try {
      loop.execute(() -> dispatch(event));
    } catch (RejectedExecutionException exception) {
      fail(exception);
    }
  }

  /** Queues {@code event} without waking the loop. A later {@link #execute} must follow. */
  void executeLazily(Runnable event) {
    ((AbstractEventExecutor) loop).lazyExecute(() -> dispatch(event));
  }

  /** Evaluates {@code query} on this thread. The result never completes if the replica stops. */
  public <T> CompletableFuture<T> submitQuery(Supplier<T> query) {
    CompletableFuture<T> result = new CompletableFuture<>();
    execute(() -> result.complete(query.get()));
    return result;
  }

  /** Stops the replica because of {@code failure}, unless it has stopped. Thread-safe. */
  public void fail(Throwable failure) {
    termination.completeExceptionally(failure);
  }

  /** Returns the number of events that other threads have queued. Thread-safe. */
  public long countQueuedEvents() {
    return ((SingleThreadEventExecutor) loop).pendingTasks();
  }

  /** Stops running events. Thread-safe. */
  public void stop() {
    termination.complete(null);
  }

  /** Returns a future that completes when the replica stops, exceptionally if it failed. */
  public CompletableFuture<Void> getTermination() {
    return termination.copy();
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  /** Uses the timer queue even without a delay, so that a chain of tasks cannot starve sockets. */
  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Future<?> timer = loop.schedule(() -> dispatch(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  /** Runs {@code task} at multiples of its period, so that periodic tasks share wake-ups. */
  @Override
  public synchronized void schedulePeriodically(long periodNanos, Runnable task) {
    List<Runnable> tasks =
        tasksByPeriodNanos.computeIfAbsent(periodNanos, _ -> new CopyOnWriteArrayList<>());
    tasks.add(task);
    if (tasks.size() == 1) {
      scheduleNextPeriod(periodNanos, tasks);
    }
  }

  private void scheduleNextPeriod(long periodNanos, List<Runnable> tasks) {
    schedule(
        periodNanos - (getMonotonicNanos() - originNanos) % periodNanos,
        () -> {
          tasks.forEach(this::dispatch);
          scheduleNextPeriod(periodNanos, tasks);
        });
  }
}
