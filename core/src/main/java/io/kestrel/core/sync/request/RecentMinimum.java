package io.kestrel.core.sync.request;

/** The lowest sample of the current and the previous window of time. */
final class RecentMinimum {
  private final long windowNanos;
  private long windowIndex;
  private double currentMinimum = Double.POSITIVE_INFINITY;
  private double previousMinimum = Double.POSITIVE_INFINITY;

  RecentMinimum(long windowNanos) {
    this.windowNanos = windowNanos;
  }

  /** Records {@code sample}, and returns the minimum, which includes it. */
  double recordSample(long nowNanos, double sample) {
    long index = nowNanos / windowNanos;
    if (index != windowIndex) {
      previousMinimum = index == windowIndex + 1 ? currentMinimum : Double.POSITIVE_INFINITY;
      currentMinimum = Double.POSITIVE_INFINITY;
      windowIndex = index;
    }
    currentMinimum = Math.min(currentMinimum, sample);
    return Math.min(currentMinimum, previousMinimum);
  }
}
