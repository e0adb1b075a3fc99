package io.kestrel.core.api.call;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands one principal's tasks to the workers, a batch at a time. The workers' queue thus serves the
 * principals in turn, and a bank occupies at most one worker however costly its reads are.
 */
public final class WorkerQueue {
  private static final int MAX_BATCH_TASK_COUNT = 16;
  private static final int MAX_ARCHIVE_TASK_COUNT = 2;

  /**
   * A batch ends with the answer that reaches this size, which bounds what a client leaves unread.
   */
  private static final int MAX_BATCH_BYTES = 128 << 10;

  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** By then a client has given the call up, or has repeated it. */
  private static final long MAX_ARCHIVE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** What a task has built, and the step that sends it on the API's thread. */
  public record Result(int sizeBytes, Runnable delivery) {}

  private record Task(Outbox outbox, Supplier<Result> work, @Nullable Runnable onArchiveTimeout) {}

  /** Waits apart from the batches, so that an archive delays no other task. */
  private record ArchiveTask(Task origin, EntryTask<Result> task, long deadlineNanos) {}

  private final Environment environment;
  private final int maxBatchCount;
  private final TokenBucket answerBytes;
  private final Deque<Task> tasks = new ArrayDeque<>(0);
  private final Deque<ArchiveTask> archiveTasks = new ArrayDeque<>(0);
  private int batchCount;
  private int archiveTaskCount;

  /** Creates a queue that runs up to {@code maxBatchCount} batches at once. */
  public WorkerQueue(int maxBatchCount, int bytesPerSecond, Environment environment) {
    this.environment = environment;
    this.maxBatchCount = maxBatchCount;
    this.answerBytes = new TokenBucket(environment.scheduler(), bytesPerSecond, BURST_NANOS);
  }

  /** Runs {@code work} once {@code outbox} can take its answer, and never if that closes first. */
  public void addTask(Outbox outbox, Supplier<Result> work) {
    addTask(new Task(outbox, work, null));
  }

  /**
   * Does the same, but runs {@code onArchiveTimeout} instead if its turn at the archive is late.
   */
  void addTask(Outbox outbox, Supplier<Result> work, Runnable onArchiveTimeout) {
    addTask(new Task(outbox, work, onArchiveTimeout));
  }

  private void addTask(Task task) {
    tasks.add(task);
    startBatch();
  }

  /** Counts bytes of an answer that no task has built. */
  void chargeBytes(int sizeBytes) {
    answerBytes.charge(sizeBytes);
  }

  /** Returns how long the principal's answers remain above their rate. */
  long getDelayNanos() {
    return answerBytes.getDelayNanos();
  }

  private void startBatch() {
    if (batchCount == maxBatchCount) {
      return;
    }
    List<Task> batch = new ArrayList<>();
    while (batch.size() < MAX_BATCH_TASK_COUNT / maxBatchCount && !tasks.isEmpty()) {
      Task task = tasks.remove();
      if (task.outbox().isWritable()) {
        batch.add(task);
      } else {
        task.outbox().awaitWritable(() -> addTask(task));
      }
    }
    if (!batch.isEmpty()) {
      batchCount++;
      environment
          .workers()
          .submit(
              Workers.Pool.CLIENT_READS,
              () -> runBatch(batch),
              results -> finishBatch(batch, results));
    }
  }

  /** Runs on a worker, and returns the results of a prefix of {@code batch}. */
  private static List<EntryTask<Result>> runBatch(List<Task> batch) {
    List<EntryTask<Result>> results = new ArrayList<>(batch.size());
    int sizeBytes = 0;
    while (results.size() < batch.size() && sizeBytes < MAX_BATCH_BYTES) {
      results.add(EntryTask.startTask(batch.get(results.size()).work()));
      Result result = results.getLast().findResult();
      sizeBytes += result == null ? 0 : result.sizeBytes();
    }
    return results;
  }

  private void finishBatch(List<Task> batch, List<EntryTask<Result>> results) {
    batch.subList(results.size(), batch.size()).reversed().forEach(tasks::addFirst);
    for (int index = 0; index < results.size(); index++) {
      Result result = results.get(index).findResult();
      if (result == null) {
        long deadlineNanos = environment.scheduler().getMonotonicNanos() + MAX_ARCHIVE_WAIT_NANOS;
        addArchiveTask(new ArchiveTask(batch.get(index), results.get(index), deadlineNanos));
      } else {
        deliverResult(result);
      }
    }
    long delayNanos = answerBytes.getDelayNanos();
    if (delayNanos == 0) {
      releaseBatch();
    } else {
      var _ = environment.scheduler().schedule(delayNanos, this::releaseBatch);
    }
  }

  private void deliverResult(Result result) {
    answerBytes.charge(result.sizeBytes());
    result.delivery().run();
  }

  private void addArchiveTask(ArchiveTask task) {
    archiveTasks.add(task);
    startArchiveTasks();
  }

  private void startArchiveTasks() {
    while (archiveTaskCount < MAX_ARCHIVE_TASK_COUNT && !archiveTasks.isEmpty()) {
      ArchiveTask next = archiveTasks.remove();
      Outbox outbox = next.origin().outbox();
      if (!outbox.isWritable()) {
        outbox.awaitWritable(() -> addArchiveTask(next));
        continue;
      }
      Runnable onTimeout = next.origin().onArchiveTimeout();
      if (onTimeout != null && next.deadlineNanos() < environment.scheduler().getMonotonicNanos()) {
        onTimeout.run();
        continue;
      }
      archiveTaskCount++;
      next.task()
          .awaitResult(
              environment.workers(),
              result -> {
                deliverResult(result);
                var _ =
                    environment
                        .scheduler()
                        .schedule(answerBytes.getDelayNanos(), this::releaseArchiveTask);
              });
    }
  }

  private void releaseArchiveTask() {
    archiveTaskCount--;
    startArchiveTasks();
  }

  private void releaseBatch() {
    batchCount--;
    startBatch();
  }
}
