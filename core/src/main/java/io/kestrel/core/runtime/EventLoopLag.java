package io.kestrel.core.runtime;

import java.util.concurrent.TimeUnit;

/**
 * How late this replica's timers have recently fired. On a machine that is short of CPU, each
 * message waits about as long at its sender and at its receiver. Timeouts grow by multiples of this
 * value, since replacing a role or repeating a message would then only add load.
 */
public final class EventLoopLag {
  private static final int SAMPLE_COUNT = 64;

  /**
   * A shortage of CPU delays most ticks somewhat, and a pause only one. So the lag is limited to a
   * multiple of the highest delay among this many latest ticks.
   */
  private static final int LATEST_SAMPLE_COUNT = 8;

  private static final int MAX_LAG_PER_LATEST_DELAY = 10;

  /** The timeouts allow for shorter lags, such as a collector's pauses. */
  private static final long MIN_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Keeps the replacement of a failed leader or coordinator within the 10 s of promise P6. */
  private static final long MAX_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final long[] samplesNanos = new long[SAMPLE_COUNT];
  private int nextIndex;
  private long lagNanos;

  /** Takes one sample per tick. */
  public void recordSample(long sampleNanos) {
    samplesNanos[nextIndex] = sampleNanos;
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    long highestNanos = 0;
    long secondNanos = 0;
    for (long nanos : samplesNanos) {
      secondNanos = Math.max(secondNanos, Math.min(nanos, highestNanos));
      highestNanos = Math.max(highestNanos, nanos);
    }
    long limitedNanos = Math.min(secondNanos, MAX_LAG_PER_LATEST_DELAY * findLatestDelayNanos());
    lagNanos = limitedNanos < MIN_LAG_NANOS ? 0 : Math.min(limitedNanos, MAX_LAG_NANOS);
  }

  private long findLatestDelayNanos() {
    long highestNanos = 0;
    for (int age = 1; age <= LATEST_SAMPLE_COUNT; age++) {
      highestNanos =
          Math.max(highestNanos, samplesNanos[Math.floorMod(nextIndex - age, SAMPLE_COUNT)]);
    }
    return highestNanos;
  }

  /**
   * Returns the second highest recent lag, so that one pause does not count. Returns less once the
   * ticks are punctual again, and 0 instead of a small value.
   */
  public long getLagNanos() {
    return lagNanos;
  }
}
