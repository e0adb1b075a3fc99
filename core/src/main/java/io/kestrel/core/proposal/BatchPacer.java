package io.kestrel.core.proposal;

import io.kestrel.core.chain.PeerDirectory;
import java.util.concurrent.TimeUnit;

/**
 * The least time between a leader's batches. Each batch costs every replica of the network a fixed
 * amount of work. Agreements that take longer than the fastest recent one are a sign that replicas
 * wait for a core, so the interval grows with the difference, which frees the cores. With cores to
 * spare it stays near its base value, however slow the cluster's links and disks are.
 */
public final class BatchPacer {
  private static final int STRETCH_PER_EXCESS = 2;
  private static final int MAX_STRETCH = 5;

  /** The average covers about this many agreements, so that one pause does not move it far. */
  private static final int SMOOTHING_COUNT = 32;

  /** The fastest agreement ages by this much with each batch, in case the cluster has changed. */
  private static final long MINIMUM_DRIFT_NANOS = TimeUnit.MICROSECONDS.toNanos(20);

  // A large batch is slow also on idle machines, and a longer interval would make it larger still.
  // Its usual time to send and execute does not count as waiting (journal/capacity.md).
  private static final int SMALL_PAYLOAD_BYTES = 64 << 10;
  private static final long NANOS_PER_PAYLOAD_BYTE = 100;

  private final long configuredIntervalNanos;
  private final PeerDirectory directory;
  private long meanAgreementNanos;
  private long fastestAgreementNanos;

  public BatchPacer(long configuredIntervalNanos, PeerDirectory directory) {
    this.configuredIntervalNanos = configuredIntervalNanos;
    this.directory = directory;
  }

  /** Records the time from a proposal of this replica to its certificate. */
  void recordAgreement(long durationNanos, int payloadSizeBytes) {
    long volumeNanos = Math.max(0, payloadSizeBytes - SMALL_PAYLOAD_BYTES) * NANOS_PER_PAYLOAD_BYTE;
    // The estimate may be too high for these links, so it never makes an agreement the fastest.
    long sampleNanos =
        Math.max(durationNanos - volumeNanos, Math.min(durationNanos, fastestAgreementNanos));
    sampleNanos = Math.min(sampleNanos, MAX_STRETCH * getBaseIntervalNanos());
    meanAgreementNanos += (sampleNanos - meanAgreementNanos) / SMOOTHING_COUNT;
    fastestAgreementNanos = Math.min(sampleNanos, fastestAgreementNanos + MINIMUM_DRIFT_NANOS);
  }

  long getBaseIntervalNanos() {
    return directory.scaleInterval(configuredIntervalNanos);
  }

  /**
   * Returns how long records wait for the next cut, so that they leave with its acceptance. The
   * coordinator is usually the larger cluster, whose interval has grown by more than this one's.
   */
  long getCutTimeoutNanos() {
    long baseNanos = getBaseIntervalNanos();
    return baseNanos * 3 / 2 + 3 * (getIntervalNanos() - baseNanos);
  }

  public long getIntervalNanos() {
    long baseNanos = getBaseIntervalNanos();
    long excessNanos = meanAgreementNanos - fastestAgreementNanos;
    // The longer interval of a large network already leaves room for a slow agreement.
    return Math.clamp(
        configuredIntervalNanos + STRETCH_PER_EXCESS * excessNanos,
        baseNanos,
        MAX_STRETCH * baseNanos);
  }
}
