package io.kestrel.core.sync.archive;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryTask;
import io.kestrel.core.store.PositionRange;
import java.util.ArrayDeque;
import java.util.Deque;

/** Completes the tasks that read dropped entries, a few at a time. Used on the replica thread. */
final class PageLoader implements EntryTask.Loader {
  private static final int MAX_RUNNING_TASK_COUNT = 6;

  private final ArchiveFetcher fetcher;
  private final Workers workers;

  /** Each client's quota and the request pool bound this. */
  private final Deque<Runnable> waitingTasks = new ArrayDeque<>();

  private int runningTaskCount;

  PageLoader(ArchiveFetcher fetcher, Workers workers) {
    this.fetcher = fetcher;
    this.workers = workers;
  }

  @Override
  public void completeTask(EntryTask<?> task, Runnable onFinished) {
    waitingTasks.add(() -> continueTask(task, onFinished));
    startNextTask();
  }

  private void startNextTask() {
    if (runningTaskCount < MAX_RUNNING_TASK_COUNT && !waitingTasks.isEmpty()) {
      runningTaskCount++;
      waitingTasks.remove().run();
    }
  }

  private void continueTask(EntryTask<?> task, Runnable onFinished) {
    PositionRange range = task.findMissingRange();
    if (range == null) {
      runningTaskCount--;
      startNextTask();
      onFinished.run();
      return;
    }
    fetcher.fetchPage(
        range,
        page ->
            workers.submit(
                Workers.Pool.CLIENT_READS,
                () -> task.repeatTask(page),
                _ -> continueTask(task, onFinished)));
  }
}
