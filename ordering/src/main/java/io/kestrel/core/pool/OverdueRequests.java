package io.kestrel.core.pool;

import io.kestrel.core.admission.BankThrottle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Finds the pool's requests that the leader has not proposed in time, and sends them again. */
final class OverdueRequests {
  private static final long OVERDUE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** Only the oldest overdue requests are spread, so that overload does not multiply traffic. */
  private static final int MAX_ESCALATION_COUNT = 8;

  private static final int MAX_REPEAT_COUNT = 256;

  private final PendingRequestTable table;
  private final RequestRouter router;
  private final BankThrottle throttle;
  private final Predicate<PendingRequest> isAwaitingBatch;

  OverdueRequests(
      PendingRequestTable table,
      RequestRouter router,
      BankThrottle throttle,
      Predicate<PendingRequest> isAwaitingBatch) {
    this.table = table;
    this.router = router;
    this.throttle = throttle;
    this.isAwaitingBatch = isAwaitingBatch;
  }

  void resendRequests(long nowNanos, long toleranceNanos) {
    List<PendingRequest> overdue = new ArrayList<>();
    long overdueAgeNanos = OVERDUE_AGE_NANOS + toleranceNanos;
    for (PendingRequest pending : table.getAll()) {
      if (nowNanos - pending.arrivalNanos < overdueAgeNanos) {
        break;
      }
      if (pending.isPrefetched() || pending.isDeferredForDeadline()) {
        continue;
      }
      // A throttled bank's requests would displace those that the leader censors.
      if (overdue.size() < MAX_ESCALATION_COUNT
          && !throttle.isRecentlyThrottled(pending.getBankId())
          && isAwaitingBatch.test(pending)) {
        overdue.add(pending);
      }
    }
    router.resendOverdueRequests(overdue);
    repeatForwarding(nowNanos, 2 * overdueAgeNanos);
  }

  /** A leader drops requests beyond its limits, and would then be suspected of censoring them. */
  private void repeatForwarding(long nowNanos, long intervalNanos) {
    if (!router.isFollowing()) {
      return;
    }
    List<PendingRequest> repeated = new ArrayList<>();
    for (PendingRequest pending : table.getAll()) {
      if (nowNanos - pending.arrivalNanos < intervalNanos || repeated.size() == MAX_REPEAT_COUNT) {
        break;
      }
      if (pending.isSubmittedHere()
          && nowNanos - pending.forwardNanos >= intervalNanos
          && isAwaitingBatch.test(pending)) {
        pending.forwardNanos = nowNanos;
        pending.setInformedLeader(null);
        repeated.add(pending);
      }
    }
    router.forwardToLeader(repeated);
  }
}
