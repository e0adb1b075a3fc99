package io.kestrel.storage.entries;

import io.kestrel.core.store.PositionRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs one task per segment, on all cores. */
public final class SegmentTasks {
  private SegmentTasks() {}

  /** Splits {@code range} at the segment boundaries. */
  public static List<PositionRange> splitRange(PositionRange range) {
    List<PositionRange> ranges = new ArrayList<>();
    for (long start = range.start(); start < range.end(); start = ranges.getLast().end()) {
      ranges.add(
          new PositionRange(
              start, Math.min(range.end(), SegmentLayout.DEFAULT.getSegmentEnd(start))));
    }
    return ranges;
  }

  /** Passes the results to {@code onResult} in order, on the calling thread, until a task fails. */
  public static <T> void runTasks(
      List<PositionRange> ranges, Function<PositionRange, T> task, Consumer<T> onResult) {
    // One further thread covers the waits for the disk.
    try (ExecutorService threads =
        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors() + 1)) {
      Deque<CompletableFuture<T>> results = new ArrayDeque<>();
      ranges.forEach(
          range -> results.add(CompletableFuture.supplyAsync(() -> task.apply(range), threads)));
      try {
        while (!results.isEmpty()) {
          onResult.accept(results.remove().join());
        }
      } catch (CompletionException exception) {
        throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
      } finally {
        results.forEach(result -> result.cancel(false));
      }
    }
  }
}
