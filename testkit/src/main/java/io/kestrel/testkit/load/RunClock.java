package io.kestrel.testkit.load;

import java.time.Duration;

/** The time of a run, counted from the end of the warm-up at {@code originNanos}. */
public record RunClock(long originNanos) {

  /** Returns a clock whose time 0 is {@code delay} from now. */
  public static RunClock createWithOriginIn(Duration delay) {
    return new RunClock(System.nanoTime() + delay.toNanos());
  }

  public long getMicros() {
    return Math.floorDiv(System.nanoTime() - originNanos, 1000);
  }

  public double getSeconds() {
    return getMicros() / 1e6;
  }

  /** Returns the time left until {@code timeSeconds}; negative once that has passed. */
  public Duration getTimeUntil(double timeSeconds) {
    return Duration.ofNanos(originNanos + (long) (timeSeconds * 1e9) - System.nanoTime());
  }

  public void sleepUntil(double timeSeconds) throws InterruptedException {
    Thread.sleep(getTimeUntil(timeSeconds));
  }
}
