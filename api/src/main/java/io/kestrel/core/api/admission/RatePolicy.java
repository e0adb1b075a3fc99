package io.kestrel.core.api.admission;

import io.kestrel.protocol.api.Share;

/**
 * Limits the cost that each bank sends per second, after FoundationDB's Ratekeeper. The total is
 * the rate at which the queue drains, corrected by the queue's distance from its target.
 */
final class RatePolicy implements SharePolicy {
  private static final double ARRIVAL_SMOOTHING_SECONDS = 0.5;

  /** The time in which the total rate would return the queue to its target. */
  private static final double CORRECTION_SECONDS = 1;

  private static final double MIN_RATE_FRACTION = 0.25;

  /** The latency that converts a rate into an open cost. */
  private static final double LATENCY_SECONDS = 1;

  @Override
  public long computeShare(long share, Load load) {
    double periodSeconds = load.periodNanos() / 1e9;
    double decay = StrictMath.exp(-periodSeconds / ARRIVAL_SMOOTHING_SECONDS);
    long maxOpenCost = share == 0 ? MAX_SHARE : 2 * computeMaxOpenCost(share);
    long missingCost = load.targetQueuedCost() + load.freeCost();
    for (BankFlow bank : load.banks()) {
      missingCost -= bank.getQueuedCostWithin(maxOpenCost);
      // The sum has not decayed before an overload.
      bank.recentArrivalCost = share == 0 ? bank.getOpenCost() : decay * bank.recentArrivalCost;
    }
    double totalRate =
        Math.max(
            load.costPerSecond() + missingCost / CORRECTION_SECONDS,
            MIN_RATE_FRACTION * load.costPerSecond());
    long level = SharePolicy.findLevel(rate -> sumArrivalRates(load, rate), totalRate);
    if (share == 0) {
      return Math.clamp((long) totalRate, 1, level);
    }
    // The arrivals follow the share with the delay of the smoothing.
    double factor = Math.min(totalRate / Math.max(1, sumArrivalRates(load, share)), 4);
    long raised = (long) Math.ceil(share * (1 + (factor - 1) * (1 - decay)));
    return Math.clamp(level < share ? level : raised, 1, MAX_SHARE);
  }

  private static double sumArrivalRates(Load load, long maxRate) {
    return load.banks().stream()
        .mapToDouble(
            bank ->
                Math.min(
                    bank.recentArrivalCost / ARRIVAL_SMOOTHING_SECONDS, bank.getWeight() * maxRate))
        .sum();
  }

  @Override
  public long computeMaxOpenCost(long share) {
    return (long) (share * LATENCY_SECONDS);
  }

  @Override
  public Share createFrame(long share) {
    return Share.newBuilder().setCostPerSecond((int) share).build();
  }
}
