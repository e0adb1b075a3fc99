package io.kestrel.command;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.api.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Repeats a call through a short outage. */
public final class Retries {
  public static final Duration INTERVAL = Duration.ofMillis(250);

  private Retries() {}

  /** Returns the first answer that is not transient, or the last one within {@code timeout}. */
  public static <T> T repeatWhile(Supplier<T> call, Predicate<T> isTransient, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    T answer = call.get();
    while (isTransient.test(answer) && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(INTERVAL);
      answer = call.get();
    }
    return answer;
  }

  /**
   * Waits for {@code read}, and repeats it for {@code timeout} while the bank's reads are
   * throttled, which one large message can cause.
   */
  public static <T> T awaitRead(Supplier<CompletableFuture<T>> read, Duration timeout) {
    return repeatThrottledRead(() -> read.get().join(), timeout);
  }

  /** Like {@link #awaitRead}, for a blocking read whose exception has the SDK's as its cause. */
  public static <T> T repeatThrottledRead(Supplier<T> read, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return read.get();
      } catch (RuntimeException exception) {
        boolean isThrottled =
            exception.getCause() instanceof KestrelException cause
                && (cause.getCode() == ErrorCode.OVERLOADED
                    || cause.getCode() == ErrorCode.QUOTA_EXCEEDED);
        if (!isThrottled
            || System.nanoTime() - deadlineNanos >= 0
            || Thread.currentThread().isInterrupted()) {
          throw exception;
        }
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(2 * INTERVAL.toNanos()));
      }
    }
  }
}
