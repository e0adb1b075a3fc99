package io.kestrel.paymentfiles;

import java.time.Duration;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Repeats a call through a short outage. */
final class Retries {
  static final Duration INTERVAL = Duration.ofMillis(250);

  private Retries() {}

  /** Returns the first answer that is not transient, or the last one within {@code timeout}. */
  static <T> T repeatWhile(Supplier<T> call, Predicate<T> isTransient, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    T answer = call.get();
    while (isTransient.test(answer) && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(INTERVAL);
      answer = call.get();
    }
    return answer;
  }
}
