package io.kestrel.core.admission;

import java.util.concurrent.TimeUnit;

/** The own chain's share of the request bytes that the network has executed recently. */
final class TrafficShare {
  private static final double MAJOR_SHARE = 0.2;
  private static final long DECAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private double ownBytes;
  private double totalBytes;
  private long updatedNanos;

  void recordBatch(long sizeBytes, boolean isOwn, long nowNanos) {
    double decay = StrictMath.exp(Math.min(0, updatedNanos - nowNanos) / (double) DECAY_NANOS);
    updatedNanos = nowNanos;
    ownBytes = ownBytes * decay + (isOwn ? sizeBytes : 0);
    totalBytes = totalBytes * decay + sizeBytes;
  }

  /** Returns whether the own chain is large enough to be a cause of congestion. */
  boolean isMajor() {
    return ownBytes >= MAJOR_SHARE * totalBytes;
  }
}
