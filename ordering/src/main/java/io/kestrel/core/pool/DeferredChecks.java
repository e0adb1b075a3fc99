package io.kestrel.core.pool;

import io.kestrel.core.pool.PendingRequest.Forwarding;
import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.core.verification.RelayBudgets;
import io.kestrel.core.verification.RequestChecker;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.RequestHeader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The requests that clients gave this replica, and that it forwarded to the leader unchecked. The
 * leader and its checkers check them anyway. This replica does so only if it needs the result: for
 * its vote, to find the position of a duplicate, or because the leader has left the request out.
 * See journal/bank-signature-checks.md.
 */
final class DeferredChecks {
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

  /** How long checks come first again after the leader was slow, or ignored an unchecked bundle. */
  private static final long SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final RequestChecker<PendingRequest> checker;
  private final Scheduler scheduler;

  /** Mirrors the leader's budget for this replica's wasted checks, with a margin. */
  private final TokenBucket wastedCheckBudget;

  /**
   * In arrival order. Those whose check has started, or that are certified, leave from the head.
   */
  private final Deque<PendingRequest> requests = new ArrayDeque<>();

  private final Map<Integer, Long> lastExpiryMillisByBankId = new HashMap<>();

  private long suspensionEndNanos = Long.MIN_VALUE;

  DeferredChecks(RequestChecker<PendingRequest> checker, Scheduler scheduler) {
    this.checker = checker;
    this.scheduler = scheduler;
    this.wastedCheckBudget =
        new TokenBucket(scheduler, RelayBudgets.WASTED_CHECK_MICROS_PER_SECOND / 2);
  }

  /**
   * Returns false if {@code pending} must be checked before it is forwarded. A false return can
   * stay undecided for seconds, during which it would use this replica's quota at the leader.
   */
  boolean tryDefer(PendingRequest pending) {
    boolean deferred =
        pending.returnCount == 0
            && !mayBeResent(pending.request.getHeader())
            && scheduler.getMonotonicNanos() >= suspensionEndNanos
            && wastedCheckBudget.getDelayNanos() == 0;
    if (deferred) {
      pending.advanceForwarding(Forwarding.SENT_UNCHECKED);
      requests.add(pending);
    }
    return deferred;
  }

  void recordCertified(RequestHeader header) {
    lastExpiryMillisByBankId.put(header.bankId(), header.expiryMillis());
  }

  /**
   * A request that is older than its bank's last certified one may be recorded, and then no leader
   * proposes it.
   */
  private boolean mayBeResent(RequestHeader header) {
    return header.expiryMillis() < lastExpiryMillisByBankId.getOrDefault(header.bankId(), 0L);
  }

  /** Starts the check of {@code pending}, if it is still deferred. */
  void startCheck(PendingRequest pending, boolean forLeader) {
    if (pending.getForwarding() == Forwarding.SENT_UNCHECKED) {
      pending.advanceForwarding(Forwarding.SENT);
    }
    checker.startCheck(pending, forLeader);
  }

  /** Marks the overdue requests as omitted, and returns those whose checks are complete already. */
  List<PendingRequest> startOverdueChecks(long toleranceNanos) {
    return startChecksThrough(scheduler.getMonotonicNanos() - TIMEOUT_NANOS - toleranceNanos);
  }

  /** Does what {@link #startOverdueChecks} does, for requests of any age. */
  List<PendingRequest> startAllChecks() {
    return startChecksThrough(Long.MAX_VALUE);
  }

  /** Learns from the check of a request that the leader received unchecked and has not proposed. */
  void recordOmission(PendingRequest checked, boolean isWasted) {
    checked.advanceForwarding(Forwarding.SENT);
    if (isWasted) {
      wastedCheckBudget.charge(RelayBudgets.computeChargeMicros(checked));
    } else {
      suspendDeferral();
    }
  }

  void suspendDeferral() {
    suspensionEndNanos = scheduler.getMonotonicNanos() + SUSPENSION_NANOS;
  }

  private List<PendingRequest> startChecksThrough(long arrivalNanos) {
    List<PendingRequest> complete = new ArrayList<>();
    while (!requests.isEmpty() && requests.getFirst().arrivalNanos <= arrivalNanos) {
      PendingRequest pending = requests.removeFirst();
      if (pending.getForwarding() == Forwarding.SENT_UNCHECKED && pending.isPooled()) {
        pending.advanceForwarding(Forwarding.OMITTED);
        pending.setInformedLeader(null);
        checker.startCheck(pending, /* fromLeader= */ false);
        if (pending.isComplete()) {
          complete.add(pending);
        }
      }
    }
    return complete;
  }
}
