package io.kestrel.core.pool;

import io.kestrel.core.admission.BankThrottle;
import io.kestrel.core.admission.FairQuota;
import io.kestrel.core.deduplication.RecentTransferIds;
import io.kestrel.core.stage.Refusal;
import io.kestrel.core.stage.RefusalCode;
import io.kestrel.core.verification.CheckCost;
import io.kestrel.protocol.transfer.Request;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides whether the pool has room for a request. */
final class PoolCapacity {
  private static final long MAX_UNEXECUTED_TRANSFER_COUNT = 400_000;

  /** Longer than a change of coordinator throttles a bank, so only lasting overload is refused. */
  private static final long MAX_THROTTLED_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final PendingRequestTable table;
  private final RecentTransferIds recentIds;
  private final OverdueRequests overdueRequests;
  private final BankThrottle throttle;

  PoolCapacity(
      PendingRequestTable table,
      RecentTransferIds recentIds,
      OverdueRequests overdueRequests,
      BankThrottle throttle) {
    this.table = table;
    this.recentIds = recentIds;
    this.overdueRequests = overdueRequests;
    this.throttle = throttle;
  }

  boolean admitsFromPeer(FairQuota.PeerOwner peer, Request request) {
    return !isOverloaded(table.poolQuota)
        && CheckCost.countReturns(request) <= CheckCost.MAX_RETURN_COUNT
        && !table.poolQuota.isExhaustedBy(peer)
        && !table.poolQuota.isExhaustedBy(FairQuota.BankOwner.create(request));
  }

  /** Returns why a client's request does not fit, or null. */
  @Nullable Refusal findRefusal(Request request) {
    int returnCount = CheckCost.countReturns(request);
    if (returnCount > CheckCost.MAX_RETURN_COUNT) {
      return Refusal.create(
          RefusalCode.INVALID_RETURN,
          "returnCount=%d, expected at most %d in one request",
          returnCount,
          CheckCost.MAX_RETURN_COUNT);
    }
    RequestQuota quota = table.clientQuota;
    if (isOverloaded(quota)) {
      return Refusal.create(
          RefusalCode.OVERLOADED,
          "waitingTransferCount=%d waitingRequestCount=%d unexecutedTransferCount=%d; retry"
              + " later",
          quota.transfers.getTotalUsage(),
          quota.signatures.getTotalUsage(),
          recentIds.getUnexecutedCount());
    }
    FairQuota.BankOwner bank = FairQuota.BankOwner.create(request);
    if (quota.isExhaustedBy(bank)) {
      return Refusal.create(
          RefusalCode.QUOTA_EXCEEDED,
          "bankId=%d has used its share with waitingTransferCount=%d waitingRequestCount=%d;"
              + " retry later",
          bank.bankId(),
          quota.transfers.getUsage(bank),
          quota.signatures.getUsage(bank));
    }
    if (overdueRequests.getOverdueNanos(bank) > MAX_THROTTLED_NANOS
        && throttle.isRecentlyThrottled(bank.bankId())
        && table.find(request) == null) {
      return Refusal.create(
          RefusalCode.QUOTA_EXCEEDED,
          "bankId=%d submits more than the network orders, with unorderedBytes=%d"
              + " waitingTransferCount=%d; retry later",
          bank.bankId(),
          throttle.getUnorderedBytes(bank.bankId()),
          quota.transfers.getUsage(bank));
    }
    return null;
  }

  private boolean isOverloaded(RequestQuota quota) {
    return quota.isFull() || recentIds.getUnexecutedCount() >= MAX_UNEXECUTED_TRANSFER_COUNT;
  }
}
