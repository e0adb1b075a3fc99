package io.kestrel.client.internal.submission;

import io.kestrel.client.state.SentIds;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs one step of many refusals on the connection's thread, in slices that share their file reads.
 * A refusal costs more than a transfer, and under overload there are more of them. So the sockets
 * and timers get a turn after each slice (journal/bugs/refusals-starve-connection.md).
 */
final class RefusalQueue {
  private final Scheduler scheduler;
  private final Executor connectionExecutor;
  private final SentIds sentIds;
  private final int maxTasksPerSlice;

  /** Holds at most one task per submission that has no outcome. */
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean isScheduled = new AtomicBoolean();

  RefusalQueue(
      Scheduler scheduler, Executor connectionExecutor, SentIds sentIds, int maxTasksPerSlice) {
    this.scheduler = scheduler;
    this.connectionExecutor = connectionExecutor;
    this.sentIds = sentIds;
    this.maxTasksPerSlice = maxTasksPerSlice;
  }

  /** Runs on any thread. */
  void addTask(Runnable task) {
    tasks.add(task);
    if (isScheduled.compareAndSet(false, true)) {
      connectionExecutor.execute(this::runSlice);
    }
  }

  /** Runs the remaining tasks on this thread, since a closed connection runs no slice. */
  void runAllTasks() {
    runTasks(Integer.MAX_VALUE);
  }

  private void runSlice() {
    try {
      runTasks(maxTasksPerSlice);
    } finally {
      isScheduled.set(false);
      if (!tasks.isEmpty() && isScheduled.compareAndSet(false, true)) {
        // An event loop reads its sockets before a timer, but not before a task of its executor.
        scheduler.schedule(0, this::runSlice);
      }
    }
  }

  private void runTasks(int maxCount) {
    sentIds.runLookupBatch(
        () -> {
          for (int count = 0; count < maxCount; count++) {
            Runnable task = tasks.poll();
            if (task == null) {
              return;
            }
            task.run();
          }
        });
  }
}
