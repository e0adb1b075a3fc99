package io.kestrel.core.pool;

import io.kestrel.core.admission.FairQuota;
import io.kestrel.core.deduplication.RecentTransferIds;
import io.kestrel.core.stage.Refusal;
import io.kestrel.core.stage.RefusalCode;
import io.kestrel.core.verification.CheckCost;
import io.kestrel.protocol.transfer.Request;
import org.jspecify.annotations.Nullable;

/** Decides whether the pool has room for a request. */
final class PoolCapacity {
  private static final long MAX_UNEXECUTED_TRANSFER_COUNT = 400_000;

  private final PendingRequestTable table;
  private final RecentTransferIds recentIds;

  PoolCapacity(PendingRequestTable table, RecentTransferIds recentIds) {
    this.table = table;
    this.recentIds = recentIds;
  }

  boolean admitsFromPeer(FairQuota.PeerOwner peer, Request request) {
    return !isOverloaded(table.poolQuota)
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
    return null;
  }

  private boolean isOverloaded(RequestQuota quota) {
    return quota.isFull() || recentIds.getUnexecutedCount() >= MAX_UNEXECUTED_TRANSFER_COUNT;
  }
}
