package io.kestrel.server.local;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions that no event announces. */
public final class Polling {
  private static final Duration PERIOD = Duration.ofMillis(50);

  private Polling() {}

  /** Returns whether {@code condition} held within {@code timeout}. It is tested at least once. */
  public static boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      Thread.sleep(PERIOD);
    }
    return true;
  }
}
