package io.kestrel.testkit.network;

import io.kestrel.server.local.RunFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Runs blocking steps with a deadline. */
public final class Tasks {
  private Tasks() {}

  /** A blocking step without a result. */
  public interface Step {
    void run() throws IOException, InterruptedException;
  }

  /** Runs {@code step} like {@link #callWithin}. */
  public static void runWithin(String description, Duration timeout, Step step)
      throws IOException, InterruptedException {
    callWithin(
        description,
        timeout,
        () -> {
          step.run();
          return step;
        });
  }

  /** Runs {@code task}, and interrupts it and throws {@link RunFailure} after {@code timeout}. */
  public static <T> T callWithin(String description, Duration timeout, Callable<T> task)
      throws IOException, InterruptedException {
    return callAllWithin(description, timeout, List.of(task)).getFirst();
  }

  /** Does the same for {@code tasks}, as many at a time as there are cores. */
  public static <T> List<T> callAllWithin(
      String description, Duration timeout, List<Callable<T>> tasks)
      throws IOException, InterruptedException {
    int threadCount = Runtime.getRuntime().availableProcessors();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      List<T> results = new ArrayList<>();
      for (Future<T> future : executor.invokeAll(tasks, timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        if (future.isCancelled()) {
          throw new RunFailure(
              "%s did not finish within %d s".formatted(description, timeout.toSeconds()));
        }
        results.add(future.get());
      }
      return results;
    } catch (ExecutionException exception) {
      switch (exception.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IllegalStateException(description + " failed", exception);
      }
    }
  }
}
