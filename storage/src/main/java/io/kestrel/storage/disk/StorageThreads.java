package io.kestrel.storage.disk;

import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Where storage work runs.
 *
 * @param writerFactory returns the executor for a named queue of disk tasks; an exception from one
 *     of its tasks must stop the replica
 * @param orderingStage runs the callbacks of the log, in the order of submission
 * @param executionStage runs those of the entry and ID stores, in the order of submission
 */
public record StorageThreads(
    Function<String, Executor> writerFactory,
    Executor orderingStage,
    Executor executionStage,
    DiskLoad diskLoad) {
  /** The one queue whose tasks compute, and never wait for the disk. */
  public static final String HASHING_QUEUE_NAME = "hashing";

  /** For stores that one thread uses, and whose disk never counts as saturated. */
  public StorageThreads(Function<String, Executor> writerFactory, Executor callbackThread) {
    this(writerFactory, callbackThread, callbackThread, new DiskLoad(() -> 0, () -> 0));
  }

  public WriteQueue createQueue(String name) {
    return new WriteQueue(writerFactory.apply(name));
  }
}
