package io.kestrel.server.monitoring;

import java.io.PrintStream;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Writes lines on its own thread, so that a reader that stops blocks no caller. Thread-safe. */
public final class AsyncLineWriter {
  /** About 4 MB of the longest events. */
  static final int MAX_QUEUED_LINE_COUNT = 4_096;

  private static final int CLOSE_TIMEOUT_SECONDS = 2;

  private final PrintStream output;
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_LINE_COUNT),
          Thread.ofPlatform().daemon().name("log-writer").factory());

  public AsyncLineWriter(PrintStream output) {
    this.output = output;
  }

  /** Queues {@code line}, or drops it and returns false if the queue is full or closed. */
  public boolean offerLine(String line) {
    try {
      executor.execute(() -> output.println(line));
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  /** Waits until the queued lines are written, but at most 2 s. */
  public void close() {
    executor.shutdown();
    try {
      executor.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
