package io.kestrel.core.api.read;

import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the age of a recent event from above. A frozen virtual machine stops its monotonic clock,
 * and its wall clock either stays behind or steps ahead when it resumes. The caller's clock reveals
 * the first case, and the step the second. Used on the replica thread.
 */
final class LeaseClock {
  /** Above the drift between two ticks, and below the margin of a successor's delay. */
  private static final long MAX_STEP_MILLIS = 100;

  private static final long MAX_LEAD_MILLIS = TimeUnit.DAYS.toMillis(1);

  /**
   * The time of a call.
   *
   * @param callerLeadNanos how far the caller's wall clock is ahead of this replica's
   * @param stepNanos when this replica's wall clock was last found to have stepped ahead
   */
  record CallTime(long monotonicNanos, long callerLeadNanos, long stepNanos) {
    /** An event after the call passes whatever the clocks say, so a wrong one only costs time. */
    boolean isAtMostAfter(long eventNanos, long maxAgeNanos) {
      return eventNanos > monotonicNanos
          || (eventNanos > stepNanos
              && monotonicNanos - eventNanos <= maxAgeNanos - callerLeadNanos);
    }
  }

  private final Scheduler scheduler;
  private long offsetMillis;
  private long stepNanos = Long.MIN_VALUE;

  LeaseClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.offsetMillis = readOffsetMillis(scheduler);
  }

  private static long readOffsetMillis(Scheduler scheduler) {
    return scheduler.getWallClockMillis()
        - TimeUnit.NANOSECONDS.toMillis(scheduler.getMonotonicNanos());
  }

  /** Called at each tick. */
  void detectStep() {
    long previousMillis = offsetMillis;
    offsetMillis = readOffsetMillis(scheduler);
    if (offsetMillis - previousMillis > MAX_STEP_MILLIS) {
      stepNanos = scheduler.getMonotonicNanos();
    }
  }

  /** {@code callerMillis} is the caller's wall clock, which may be any number. */
  CallTime readCallTime(long callerMillis) {
    detectStep();
    long nowMillis = scheduler.getWallClockMillis();
    long leadMillis = Math.clamp(callerMillis, nowMillis, nowMillis + MAX_LEAD_MILLIS) - nowMillis;
    return new CallTime(
        scheduler.getMonotonicNanos(), TimeUnit.MILLISECONDS.toNanos(leadMillis), stepNanos);
  }
}
