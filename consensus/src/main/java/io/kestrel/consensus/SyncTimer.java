package io.kestrel.consensus;

import io.kestrel.protocol.runtime.Scheduler;

/** Measures how long this voter's writes take to become durable, one write at a time. */
final class SyncTimer {
  /** A write can wait for the sync in progress before its own. */
  static final int SYNCS_PER_WRITE = 2;

  private final Scheduler scheduler;
  private boolean measuring;
  private long startNanos;
  private long lastActivityNanos;
  private long lastSampleNanos;
  private long previousSampleNanos;

  SyncTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns the callback for a write that starts now, which also runs {@code onDurable}. */
  Runnable measureWrite(Runnable onDurable) {
    boolean isSample = !measuring;
    if (isSample) {
      measuring = true;
      startNanos = scheduler.getMonotonicNanos();
      lastActivityNanos = startNanos;
    }
    return () -> {
      lastActivityNanos = scheduler.getMonotonicNanos();
      if (isSample) {
        previousSampleNanos = lastSampleNanos;
        lastSampleNanos = getPendingNanos();
        measuring = false;
      }
      onDurable.run();
    };
  }

  /** Returns the time that two consecutive writes have reached, so one hang does not count. */
  long getSyncNanos() {
    return Math.min(lastSampleNanos, Math.max(previousSampleNanos, getPendingNanos()));
  }

  /**
   * Returns whether no write has completed for {@code toleranceNanos} longer than the last sample
   * predicts. A disk that is syncing a backlog of earlier writes does not hang.
   */
  boolean isHung(long toleranceNanos) {
    return measuring
        && scheduler.getMonotonicNanos() - lastActivityNanos
            > SYNCS_PER_WRITE * lastSampleNanos + toleranceNanos;
  }

  private long getPendingNanos() {
    return measuring ? scheduler.getMonotonicNanos() - startNanos : 0;
  }
}
