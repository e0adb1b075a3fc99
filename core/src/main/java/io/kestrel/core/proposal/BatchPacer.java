package io.kestrel.core.proposal;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.runtime.Workers;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The least time between a leader's batches. Each batch costs every replica of the network a fixed
 * amount of work. Agreements that take longer than the fastest recent one are a sign that replicas
 * wait for a core, so the interval grows with the difference, which frees the cores. With idle
 * cores it stays at its base value, since the difference is then the jitter of links and disks.
 */
public final class BatchPacer {
  /** Many small clusters get the higher value; see journal/many-processes.md. */
  private static final int MIN_STRETCH_PER_EXCESS = 2;

  private static final int MAX_STRETCH_PER_EXCESS = 6;
  private static final int MAX_STRETCH = 5;

  /** The average covers about this many agreements, so that one pause does not move it far. */
  private static final int SMOOTHING_COUNT = 32;

  /** The fastest agreement ages by this much with each batch, in case the cluster has changed. */
  private static final long MINIMUM_DRIFT_NANOS = TimeUnit.MICROSECONDS.toNanos(20);

  // A large batch is slow also on idle machines, and a longer interval would make it larger still.
  // Its usual time to send and execute does not count as waiting (journal/capacity.md).
  private static final int SMALL_PAYLOAD_BYTES = 64 << 10;
  private static final long NANOS_PER_PAYLOAD_BYTE = 100;

  /** The shortest gap between this many cuts is about the coordinator's interval. */
  private static final int OBSERVED_CUT_COUNT = 8;

  private final long configuredIntervalNanos;
  private final long heartbeatIntervalNanos;
  private final PeerDirectory directory;
  private final Workers workers;
  private long meanAgreementNanos;
  private long fastestAgreementNanos;

  public BatchPacer(ReplicaSettings settings, PeerDirectory directory, Workers workers) {
    this.workers = workers;
    this.configuredIntervalNanos = settings.batchIntervalNanos();
    this.heartbeatIntervalNanos = settings.heartbeatIntervalNanos();
    this.directory = directory;
  }

  /** Records the time from a proposal of this replica to its certificate. */
  void recordAgreement(long durationNanos, int payloadSizeBytes) {
    long volumeNanos = Math.max(0, payloadSizeBytes - SMALL_PAYLOAD_BYTES) * NANOS_PER_PAYLOAD_BYTE;
    // The estimate may be too high for these links, so it never makes an agreement the fastest.
    long sampleNanos =
        Math.max(durationNanos - volumeNanos, Math.min(durationNanos, fastestAgreementNanos));
    // One pause must not lengthen the interval of a large network for seconds.
    long maxSampleNanos =
        Math.clamp(
            2 * meanAgreementNanos,
            MAX_STRETCH * configuredIntervalNanos,
            MAX_STRETCH * getBaseIntervalNanos());
    sampleNanos = Math.min(sampleNanos, maxSampleNanos);
    meanAgreementNanos += (sampleNanos - meanAgreementNanos) / SMOOTHING_COUNT;
    fastestAgreementNanos = Math.min(sampleNanos, fastestAgreementNanos + MINIMUM_DRIFT_NANOS);
  }

  public long getEventLoopLagNanos() {
    return directory.getEventLoopLagNanos();
  }

  public long getBaseIntervalNanos() {
    return directory.scaleInterval(configuredIntervalNanos);
  }

  /**
   * Returns how long records wait for the next cut, so that they leave with its acceptance. The
   * coordinator is usually the larger cluster, whose interval has grown by more than this one's.
   */
  long getCutTimeoutNanos(@Nullable Chain coordinator) {
    long baseNanos = getBaseIntervalNanos();
    long expectedNanos = baseNanos + 2 * (getIntervalNanos() - baseNanos);
    long observedNanos = coordinator == null ? 0 : findShortestGapNanos(coordinator);
    return Math.min(Math.max(expectedNanos, observedNanos), getMaxIntervalNanos()) * 3 / 2;
  }

  private static long findShortestGapNanos(Chain chain) {
    long firstHeight = Math.max(chain.getBaseHeight(), chain.getHeight() - OBSERVED_CUT_COUNT);
    long shortestMillis = Long.MAX_VALUE;
    for (long height = chain.getHeight(); height > firstHeight; height--) {
      long gapMillis =
          chain.getHeader(height).timestampMillis() - chain.getHeader(height - 1).timestampMillis();
      shortestMillis = Math.min(shortestMillis, gapMillis);
    }
    return TimeUnit.MILLISECONDS.toNanos(shortestMillis);
  }

  public long getIntervalNanos() {
    long baseNanos = getBaseIntervalNanos();
    long excessNanos = workers.hasIdleCores() ? 0 : meanAgreementNanos - fastestAgreementNanos;
    // A large quorum's agreements vary even with free cores, so it keeps the lowest factor.
    double stretchPerExcess =
        Math.min(
            MIN_STRETCH_PER_EXCESS * directory.getClusterCountFactor(), MAX_STRETCH_PER_EXCESS);
    long intervalNanos =
        Math.clamp(
            configuredIntervalNanos + Math.round(stretchPerExcess * excessNanos),
            baseNanos,
            getMaxIntervalNanos());
    // Otherwise back-to-back batches would take all the CPU that a recovering voter needs.
    long lagNanos = workers.hasIdleCores() ? 0 : getEventLoopLagNanos();
    return Math.max(intervalNanos, Math.min(2 * lagNanos, heartbeatIntervalNanos * 3 / 4));
  }

  /**
   * A stretched interval must not delay a batch beyond its heartbeat, or voters suspect the leader.
   */
  long getMaxIntervalNanos() {
    long baseNanos = getBaseIntervalNanos();
    return Math.max(baseNanos, Math.min(MAX_STRETCH * baseNanos, heartbeatIntervalNanos / 2));
  }
}
