package io.kestrel.client.internal.submission;

import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.protocol.api.Share;
import io.kestrel.protocol.transfer.RequestHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a bank may sign another request, and which voter gets it. A signed transfer can
 * be refused only after its expiry, so the excess stays unsigned in the {@link BankQueue}, where it
 * forms larger requests.
 *
 * <p>Each voter's {@link Share} limits only what the bank sends to that voter. The bank waits when
 * its first f + 1 voters together have no room, so liars cannot throttle it. A liar that offers too
 * much gets the load itself. See journal/admission.md.
 */
final class BankAllowance {
  /** The voter of the next request, and the most transfers that it may hold. */
  record Grant(ReplicaLink link, int transferCount) {}

  /** A replica's limit for one bank, less one request. */
  private static final int MAX_OPEN_TRANSFER_COUNT = 131_072 - RequestHeader.MAX_TRANSFER_COUNT;

  /** A smaller request would consist mostly of its signature's cost. */
  private static final int MIN_GRANTED_TRANSFER_COUNT = 16;

  /** Larger requests save few signatures. */
  private static final int EFFICIENT_TRANSFER_COUNT = 128;

  /**
   * In an overload, larger requests are at most this part of the bank's open cost. A request is
   * indivisible, and all banks wait while it crosses a saturated link.
   */
  private static final int MIN_REQUEST_COUNT = 32;

  /** A voter announces a share within this time, so a bank's open cost may double once in it. */
  private static final long RAMP_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The burst that is allowed without evidence: about 700 signatures or 30 full requests. */
  private static final long INITIAL_RAMP_COST = 32_768;

  /** A bank that has waited for a share has a backlog, and grows by only a quarter per period. */
  private static final long BACKLOG_MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final List<VoterUsage> usages = new ArrayList<>(0);
  private final int shareCount;
  private long openCost;
  private int openTransferCount;
  private long rampStartCost;
  private long rampStartNanos;
  private boolean hasWaited;
  private long lastWaitNanos;

  /** Creates an allowance of {@code shareCount} times each voter's share. */
  BankAllowance(int shareCount) {
    this.shareCount = shareCount;
  }

  /**
   * Returns null if the bank must wait for a receipt or a larger share.
   *
   * @param usualLink the voter that gets all requests while it announces no share
   */
  @Nullable Grant findGrant(
      ClusterSession session, ReplicaLink usualLink, int spreadIndex, int maxCount, long nowNanos) {
    if (openTransferCount > MAX_OPEN_TRANSFER_COUNT) {
      return null;
    }
    ReplicaLink bestLink = usualLink;
    double bestRoom = computeRoom(usualLink, nowNanos);
    double totalRoom = bestRoom;
    int voterCount = session.getConfiguration().getWeakQuorumSize();
    for (int index = 1; index < voterCount && bestRoom < Double.POSITIVE_INFINITY; index++) {
      ReplicaLink link = session.getSelector().selectForWrite(spreadIndex, index);
      if (link == null || link.equals(usualLink)) {
        break;
      }
      double room = computeRoom(link, nowNanos);
      totalRoom += room;
      if (room > bestRoom) {
        bestLink = link;
        bestRoom = room;
      }
    }
    // Resends leave requests at further voters, so the sum of all has a limit too.
    double maxOpenCost = voterCount * shareCount * session.getSelector().computeCreditBound();
    if (totalRoom <= 0 || openCost >= maxOpenCost) {
      hasWaited = true;
      lastWaitNanos = nowNanos;
      return null;
    }
    boolean isUnlimited = bestRoom == Double.POSITIVE_INFINITY;
    if (isUnlimited && !hasRampRoom(nowNanos)) {
      return null;
    }
    double transferCount = maxCount;
    if (usualLink.hasShare() || isThrottled(nowNanos)) {
      transferCount = Math.max(EFFICIENT_TRANSFER_COUNT, openCost / MIN_REQUEST_COUNT);
    }
    if (!isUnlimited) {
      // Half of the share, so that one request is open while the next is collected.
      transferCount = Math.min(transferCount, getUsage(bestLink).getShareSize() / 2);
    }
    return new Grant(
        bestLink, (int) Math.min(Math.max(transferCount, MIN_GRANTED_TRANSFER_COUNT), maxCount));
  }

  /** See {@link VoterUsage#computeRoom}. */
  double computeRoom(ReplicaLink link, long nowNanos) {
    return getUsage(link).computeRoom(nowNanos);
  }

  private boolean hasRampRoom(long nowNanos) {
    if (nowNanos - rampStartNanos >= RAMP_PERIOD_NANOS || rampStartNanos == 0) {
      rampStartNanos = nowNanos;
      rampStartCost = openCost;
    }
    return openCost
        <= rampStartCost
            + (isThrottled(nowNanos) ? rampStartCost / 4 : rampStartCost + INITIAL_RAMP_COST);
  }

  /** Returns whether the shares have recently made the bank wait. */
  private boolean isThrottled(long nowNanos) {
    return hasWaited && nowNanos - lastWaitNanos < BACKLOG_MEMORY_NANOS;
  }

  /** Records that a request now waits at {@code link}, after its signature or a resend. */
  void addRequest(ReplicaLink link, int cost, int transferCount) {
    getUsage(link).addRequest(cost);
    openCost += cost;
    openTransferCount += transferCount;
  }

  void removeRequest(ReplicaLink link, int cost, int transferCount) {
    getUsage(link).removeRequest(cost);
    openCost -= cost;
    openTransferCount -= transferCount;
  }

  private VoterUsage getUsage(ReplicaLink link) {
    for (VoterUsage usage : usages) {
      if (usage.getLink().equals(link)) {
        return usage;
      }
    }
    usages.removeIf(VoterUsage::isUnused);
    usages.add(new VoterUsage(link, shareCount));
    return usages.get(usages.size() - 1);
  }
}
