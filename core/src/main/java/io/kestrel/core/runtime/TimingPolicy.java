package io.kestrel.core.runtime;

import java.util.concurrent.TimeUnit;

/**
 * The durations from which the timers of routing and repair derive, apart from measured round
 * trips.
 *
 * @param jitterNanos how much later than another a copy of a message may arrive without a fault
 * @param leaseNanos how long a subscription lasts without renewal; the same on all replicas
 * @param penaltyNanos how long a route that has failed is avoided
 */
public record TimingPolicy(long jitterNanos, long leaseNanos, long penaltyNanos) {
  /** A cluster certifies a batch at least this often, whatever its heartbeat interval. */
  private static final long MAX_HEARTBEAT_NANOS = TimeUnit.SECONDS.toNanos(1);

  public static final TimingPolicy DEFAULT =
      new TimingPolicy(
          TimeUnit.MILLISECONDS.toNanos(20),
          TimeUnit.MILLISECONDS.toNanos(1_500),
          TimeUnit.SECONDS.toNanos(30));

  public TimingPolicy {
    requireAbove("jitterNanos", jitterNanos, 0);
    requireAbove("leaseNanos", leaseNanos, MAX_HEARTBEAT_NANOS);
    requireAbove("penaltyNanos", penaltyNanos, 2 * leaseNanos);
  }

  public TimingPolicy withExtraJitter(long extraNanos) {
    return new TimingPolicy(jitterNanos + extraNanos, leaseNanos, penaltyNanos);
  }

  /** Returns the same as {@link #jitterNanos} between regions, where parity may arrive later. */
  public long getRemoteJitterNanos() {
    return jitterNanos + DEFAULT.jitterNanos;
  }

  /** Returns the interval of renewals, at which a lease survives the loss of two in a row. */
  public long getRenewalNanos() {
    return leaseNanos / 4;
  }

  /** Returns the period over which routes are compared. */
  public long getScoringNanos() {
    return leaseNanos / 2;
  }

  /** Returns the time that a new route gets for its handshakes. */
  public long getRouteSetupNanos() {
    return 2 * leaseNanos;
  }

  /** Returns how long a route that is only occasionally late is avoided. */
  public long getShortPenaltyNanos() {
    return penaltyNanos / 3;
  }

  private static void requireAbove(String name, long value, long limit) {
    if (value <= limit) {
      throw new IllegalArgumentException(
          "%s=%d, expected more than %d".formatted(name, value, limit));
    }
  }
}
