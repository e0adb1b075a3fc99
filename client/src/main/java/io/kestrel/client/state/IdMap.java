package io.kestrel.client.state;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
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

  /** The value of a key whose record a damaged file may have lost. */
  long UNKNOWN_VALUE = Long.MAX_VALUE;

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

  /**
   * Puts {@code value}, which is positive, for each of {@code keys}, without blocking. The future
   * completes once the entries are as durable as the map. If it fails, they may be dropped.
   */
  CompletableFuture<Void> putAll(long[] keys, long value);

  /** Returns 0 for an absent key. */
  long[] getValues(long[] keys) throws IOException;

  /**
   * Returns lower bounds of {@link #getValues}, also if older files are unreadable. They cover each
   * entry that was put since {@link #getReadGapCount} last changed.
   */
  default long[] getReadableValues(long[] keys) throws IOException {
    return getValues(keys);
  }

  default int getReadGapCount() {
    return 0;
  }

  /** Like {@link #getReadableValues}, without the entries that other processes cannot see yet. */
  default long getSharedValue(long key) throws IOException {
    return getValues(new long[] {key})[0];
  }

  /** Blocks until the futures of all earlier entries have completed or failed. */
  default void sync() {}
}
