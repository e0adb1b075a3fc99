package io.kestrel.protocol.runtime;

/**
 * The clocks and timers of one single-threaded state machine. Every task runs on that state
 * machine's thread, and never inside the call that scheduled it.
 */
public interface Scheduler {
  /**
   * The period of the timers that also run on an idle replica, or a divisor of it. Timers that fire
   * together share a wake-up, which costs more than most of their tasks.
   */
  long TICK_NANOS = 100_000_000;

  /** Returns a time that never decreases, for timeouts. Its origin is arbitrary. */
  long getMonotonicNanos();

  /** Returns the time since the Unix epoch. It can be wrong, and can step in either direction. */
  long getWallClockMillis();

  /** Runs {@code task} after {@code delayNanos}; with 0, after the events that are already due. */
  Cancellable schedule(long delayNanos, Runnable task);

  /**
   * Runs {@code task} every {@code periodNanos} for as long as the state machine lives, also after
   * it has thrown.
   */
  default void schedulePeriodically(long periodNanos, Runnable task) {
    schedule(
        periodNanos,
        () -> {
          try {
            task.run();
          } finally {
            schedulePeriodically(periodNanos, task);
          }
        });
  }
}
