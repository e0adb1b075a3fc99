package io.kestrel.client.internal.submission;

import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.protocol.api.Share;

/** What one bank has used of one voter's {@link Share}, in units of {@code RequestCost}. */
final class VoterUsage {
  /** A rate's tokens accumulate for two ticks, so that a bank which waits for one loses none. */
  private static final double BURST_SECONDS = 0.2;

  private final ReplicaLink link;
  private final int shareCount;
  private long openCost;
  private double tokenCount;
  private long refillNanos;

  VoterUsage(ReplicaLink link, int shareCount) {
    this.shareCount = shareCount;
    this.link = link;
  }

  ReplicaLink getLink() {
    return link;
  }

  /** Returns the most that the share allows at once. */
  double getShareSize() {
    Share share = link.getShare();
    return shareCount
        * (share.hasCostPerSecond()
            ? BURST_SECONDS * Integer.toUnsignedLong(share.getCostPerSecond())
            : Integer.toUnsignedLong(share.getCredit()));
  }

  /**
   * Returns the cost that the share still allows, which is infinite without a share. One request of
   * any cost may follow a positive result.
   */
  double computeRoom(long nowNanos) {
    Share share = link.getShare();
    double elapsedSeconds = (nowNanos - refillNanos) / 1e9;
    refillNanos = nowNanos;
    if (share.hasCostPerSecond()) {
      tokenCount += getShareSize() * elapsedSeconds / BURST_SECONDS;
      tokenCount = Math.min(tokenCount, getShareSize() + 1);
      return tokenCount;
    }
    tokenCount = 0;
    return share.hasCredit() ? getShareSize() - openCost : Double.POSITIVE_INFINITY;
  }

  void addRequest(int cost) {
    openCost += cost;
    tokenCount -= cost;
  }

  void removeRequest(int cost) {
    openCost -= cost;
  }

  boolean isUnused() {
    return openCost == 0 && !link.hasShare();
  }
}
