package io.kestrel.core.api.admission;

import io.kestrel.protocol.api.Share;
import io.kestrel.protocol.transfer.RequestCost;
import java.util.List;

/**
 * Limits the cost of each bank's open requests, after Cho et al., "Overload Control for µs-scale
 * RPCs with Breakwater" (2020). A receipt returns its request's credit, so credits need no frames
 * of their own, and a stall stops the banks by itself.
 */
final class CreditPolicy implements SharePolicy {
  /** An increase takes effect after the next update, so one update makes only a part of it. */
  private static final double GROWTH_GAIN = 0.5;

  private static final double MAX_GROWTH_WITH_FULL_QUEUE = 1.125;

  /** Banks hear of an increase late, and would then all use a share that has kept growing. */
  private static final int MAX_UNUSED_FACTOR = 3;

  @Override
  public long computeShare(long share, Load load) {
    List<BankFlow> waiting = load.banks().stream().filter(bank -> bank.queuedCost > 0).toList();
    long level =
        SharePolicy.findLevel(
            credit -> waiting.stream().mapToLong(bank -> bank.getQueuedCostWithin(credit)).sum(),
            (double) load.targetQueuedCost());
    if (share == 0) {
      return Math.min(level, load.banks().stream().mapToLong(BankFlow::getOpenCost).sum());
    }
    if (level < MAX_SHARE) {
      return Math.min(level, (long) Math.ceil(MAX_GROWTH_WITH_FULL_QUEUE * share));
    }
    long missingCost = load.targetQueuedCost() + load.freeCost();
    long usedCost = 1;
    long maxOpenCost = RequestCost.SIGNATURE_COST;
    for (BankFlow bank : load.banks()) {
      missingCost -= bank.queuedCost;
      maxOpenCost = Math.max(maxOpenCost, bank.getOpenCost() / bank.key.shareCount());
      usedCost += Math.min(bank.getOpenCost(), bank.key.shareCount() * share);
    }
    double growth = Math.min(GROWTH_GAIN * missingCost / usedCost, 1);
    return Math.clamp(
        (long) Math.ceil((1 + growth) * share),
        1,
        Math.max(share, MAX_UNUSED_FACTOR * maxOpenCost));
  }

  @Override
  public long computeMaxOpenCost(long share) {
    return share;
  }

  @Override
  public Share createFrame(long share) {
    return Share.newBuilder().setCredit((int) share).build();
  }
}
