package io.kestrel.core.sync.request;

/**
 * The useful bytes that a source has delivered per second of waiting, with most weight on its last
 * requests.
 */
final class DeliveryRate {
  private static final double DECAY_PER_REQUEST = 0.75;

  private double deliveredBytes;
  private double waitedSeconds;

  /** Records a request, with {@code sizeBytes} 0 if it failed. */
  void recordRequest(long sizeBytes, long responseTimeNanos) {
    deliveredBytes = deliveredBytes * DECAY_PER_REQUEST + (double) sizeBytes;
    waitedSeconds =
        waitedSeconds * DECAY_PER_REQUEST + (double) Math.max(1, responseTimeNanos) / 1e9;
  }

  /** Returns infinity before the first request, so that every source is tried. */
  double getBytesPerSecond() {
    return waitedSeconds > 0 ? deliveredBytes / waitedSeconds : Double.POSITIVE_INFINITY;
  }
}
