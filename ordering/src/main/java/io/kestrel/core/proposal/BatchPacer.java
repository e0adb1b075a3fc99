package io.kestrel.core.proposal;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.ReplicaSettings;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The least time between a cluster's batches. Each batch costs every replica of the network a fixed
 * amount of work, so the interval grows with the cluster's CPU pressure, between a floor and a cap.
 * See journal/pacing.md.
 */
public final class BatchPacer {
  /** Up to this pressure, the interval is at its floor. */
  private static final int FLOOR_PRESSURE_PERCENT = 20;

  private static final int MAX_STRETCH = 5;

  /** A transfer waits for three batches, whose agreements slow down with the same pressure. */
  private static final int INTERVALS_PER_RECEIPT = 6;

  /** The shortest gap between this many cuts is about the coordinator's interval. */
  private static final int OBSERVED_CUT_COUNT = 8;

  private final long configuredIntervalNanos;
  private final long heartbeatIntervalNanos;
  private final PeerDirectory directory;
  private long pressurePercent;

  public BatchPacer(ReplicaSettings settings, PeerDirectory directory) {
    this.configuredIntervalNanos = settings.batchIntervalNanos();
    this.heartbeatIntervalNanos = settings.heartbeatIntervalNanos();
    this.directory = directory;
  }

  /** Takes the median of the voters' CPU pressures, once a second. */
  public void recordCpuPressure(long medianPercent) {
    long maxPercent = 2 * FLOOR_PRESSURE_PERCENT * getMaxIntervalNanos() / configuredIntervalNanos;
    pressurePercent = (pressurePercent + Math.min(medianPercent, maxPercent)) / 2;
  }

  public long getEventLoopLagNanos() {
    return directory.getEventLoopLagNanos();
  }

  /** Returns the floor. It also suffices for a network whose rounds cost twice the default's. */
  public long getBaseIntervalNanos() {
    return Math.max(
        configuredIntervalNanos, directory.scaleBatchInterval(configuredIntervalNanos) / 2);
  }

  /** Each millisecond costs a transfer the same in any network, so only the limits depend on it. */
  public long getIntervalNanos() {
    long pacedNanos = configuredIntervalNanos * pressurePercent / FLOOR_PRESSURE_PERCENT;
    return Math.clamp(pacedNanos, getBaseIntervalNanos(), getMaxIntervalNanos());
  }

  /** Paces clients and bundles, whose cost does not grow with the network as a batch's does. */
  public long getRequestIntervalNanos() {
    return configuredIntervalNanos * getIntervalNanos() / getBaseIntervalNanos();
  }

  /**
   * A stretched interval must not delay a batch beyond its heartbeat, or voters suspect the leader.
   */
  long getMaxIntervalNanos() {
    long baseNanos = getBaseIntervalNanos();
    return Math.max(baseNanos, Math.min(MAX_STRETCH * baseNanos, heartbeatIntervalNanos / 2));
  }

  /** Returns what the stretched interval adds to a transfer's path. */
  public long getExtraDelayNanos() {
    return INTERVALS_PER_RECEIPT * (getIntervalNanos() - getBaseIntervalNanos());
  }

  /** Returns how late a batch or a cut may be before it counts against its proposer. */
  public long getLatenessToleranceNanos() {
    return 3 * getBaseIntervalNanos() + 2 * getIntervalNanos();
  }

  /** Returns how long records wait for the next cut, so that they leave with its acceptance. */
  public long getCutTimeoutNanos(@Nullable Chain coordinator) {
    long observedNanos = coordinator == null ? 0 : findShortestGapNanos(coordinator);
    return Math.clamp(observedNanos, getIntervalNanos(), getMaxIntervalNanos()) * 3 / 2;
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
}
