package io.kestrel.testkit.emulation;

/** One direction of a link with a capped rate and a tail-drop queue. */
final class Bottleneck {
  static final long DROPPED = -1;

  private final long maxBacklogNanos;
  private double nanosPerByte;
  private long idleAtNanos = Long.MIN_VALUE;

  Bottleneck(long maxBacklogNanos) {
    this.maxBacklogNanos = maxBacklogNanos;
  }

  /** Sets the cap; 0 removes it. */
  void setRate(double megabitsPerSecond) {
    nanosPerByte = megabitsPerSecond == 0 ? 0 : 8000 / megabitsPerSecond;
  }

  /** Returns how long a message takes to pass, or {@link #DROPPED} if the queue is full. */
  long admitMessage(long nowNanos, int sizeBytes) {
    if (nanosPerByte == 0) {
      return 0;
    }
    long startNanos = Math.max(nowNanos, idleAtNanos);
    if (startNanos - nowNanos > maxBacklogNanos) {
      return DROPPED;
    }
    idleAtNanos = startNanos + (long) (sizeBytes * nanosPerByte);
    return idleAtNanos - nowNanos;
  }
}
