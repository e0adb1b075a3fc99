package io.kestrel.client.state;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Maps the 64-bit hashes of transfer IDs to the largest value put for each. It drops no entry: each
 * generation of {@link #GENERATION_ENTRY_COUNT} becomes an {@link IdRun}. Implementations are
 * thread-safe.
 */
interface IdMap {
  int GENERATION_ENTRY_COUNT = 1 << 18;

  /** Merges runs on at most one daemon thread, which ends when it is idle. */
  Executor MERGE_EXECUTOR =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          task -> {
            Thread thread = new Thread(task, "kestrel-id-merge");
            thread.setDaemon(true);
            return thread;
          });

  /** Puts {@code value}, which is positive, for each of {@code keys}. */
  void putAll(long[] keys, long value) throws IOException;

  /** Returns 0 for an absent key. */
  long getValue(long key) throws IOException;

  /** Makes the entries survive a power loss. One process at a time may call it. */
  default void sync() throws IOException {}
}
