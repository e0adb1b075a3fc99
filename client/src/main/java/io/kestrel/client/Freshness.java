package io.kestrel.client;

import java.time.Duration;

/**
 * Whether the answer to a read may lack transfers that already have a receipt (docs/outcomes.md).
 *
 * @param isStale false if the answer includes every transfer whose receipt the home cluster issued
 *     before the read began
 * @param age zero for a current answer. Otherwise the time, by this machine's clock, since the
 *     answer's ledger was last known to be complete.
 */
public record Freshness(boolean isStale, Duration age) {
  public static final Freshness CURRENT = new Freshness(false, Duration.ZERO);

  public static Freshness createStale(Duration age) {
    return new Freshness(true, age);
  }
}
