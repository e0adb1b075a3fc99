package io.kestrel.core.runtime;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs blocking or expensive work off the calling stage. Callers bound what they submit. */
public interface Workers {
  /** The thread pools. Work in one never queues behind work in another. */
  enum Pool {
    /** Bank signatures, with the look-ups of their IDs. */
    VERIFICATION,
    /** The ID look-ups of requests that other voters verify. */
    LOOKUPS,
    /** Large certificates of other clusters. */
    CERTIFICATES,

    /** Disk reads and proofs for peers, and for the receipts of new transfers. */
    READS,
    /** Clients' reads, feeds and retries. */
    CLIENT_READS,
    /** Snapshots, backfill and flushes. */
    MAINTENANCE,
    /** Reads of an archive that a call or a peer waits for. A store that hangs can fill it. */
    ARCHIVE_READS,
    /** Uploads to an archive, and their verification. */
    ARCHIVE_MAINTENANCE,
    /** The checks of the current and the former store, which a hung read must not delay. */
    ARCHIVE_PROBES
  }

  /**
   * Runs {@code task} on a worker, then {@code onResult} on the calling stage. The task may touch
   * only immutable or thread-safe objects. An exception from it stops the replica.
   */
  <T> void submit(Pool pool, Supplier<T> task, Consumer<T> onResult);

  /**
   * Runs {@code call} on the execution stage, which owns the readers of the archive. When it runs
   * its argument, {@code onFinished} runs on the caller's stage. The default is for execution
   * itself.
   */
  default void callExecution(Consumer<Runnable> call, Runnable onFinished) {
    call.accept(onFinished);
  }

  /**
   * Returns how long the calling stage has waited for a core since the previous call, in percent of
   * the time for which it ran. Called on that thread.
   */
  default long sampleCpuPressurePercent() {
    return 0;
  }

  /** Returns the largest heap of the process. The default is that of the server's JVM options. */
  default long getMaxHeapBytes() {
    return 2_496L << 20;
  }

  /**
   * Returns the multiplier for the cost of checking requests and for a chain's byte rate. The
   * simulator raises it, so that a low request rate runs the code for a high one.
   */
  default int getCheckCostFactor() {
    return 1;
  }

  /**
   * Returns the results of independent {@code subtasks} in their order, or throws the exception of
   * one. Only a task calls it, since it blocks. An implementation with threads runs them in
   * parallel.
   */
  default <T> List<T> runSubtasks(List<Supplier<T>> subtasks) {
    return subtasks.stream().map(Supplier::get).toList();
  }
}
