package io.kestrel.core.pool;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.merge.CutExecutor;
import io.kestrel.core.merge.MajorityClock;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.Reservation;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Request;
import java.util.concurrent.TimeUnit;

/**
 * Defers a request that may have arrived after one of its deadlines, until it is known to be timely
 * or execution is certain to fail it. Execution knows only the batches' times, which are all in the
 * past if this region's chain time is slow while the other regions' batches are missing.
 */
final class DeadlineGate {
  /** A leader gets a request later than its followers, and has other samples of the clocks. */
  private static final long FOLLOWER_MARGIN_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After an outage, the other regions may resume this much later than the first majority. */
  private static final long RESUMPTION_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  private final ChainStore chains;
  private final CutExecutor executor;
  private final Ledger ledger;
  private final Scheduler scheduler;
  private final MajorityClock clock;

  DeadlineGate(ChainStore chains, CutExecutor executor, Scheduler scheduler) {
    this.chains = chains;
    this.executor = executor;
    this.ledger = executor.getLedger();
    this.scheduler = scheduler;
    this.clock = new MajorityClock(chains, executor);
  }

  /** Returns since when a batch may hold the request, or {@link Long#MAX_VALUE} if it may not. */
  long getReleaseNanos(PendingRequest pending, boolean following) {
    if (pending.deadlineReleaseNanos == Long.MAX_VALUE
        && isReleased(pending, pending.arrivalNanos + (following ? FOLLOWER_MARGIN_NANOS : 0))) {
      pending.deadlineReleaseNanos =
          pending.wasDeferredForDeadline ? scheduler.getMonotonicNanos() : pending.arrivalNanos;
    }
    pending.wasDeferredForDeadline |= pending.deadlineReleaseNanos == Long.MAX_VALUE;
    return pending.deadlineReleaseNanos;
  }

  /**
   * While a region is down, the network time can stay slow for longer than a request lives. So a
   * request with other transfers waits only until the regions that respond have dated a cut.
   */
  private boolean isReleased(PendingRequest pending, long arrivalNanos) {
    int doubtfulCount = countDoubtfulTransfers(pending.request, arrivalNanos);
    if (doubtfulCount == 0) {
      return true;
    }
    if (doubtfulCount == pending.request.getTransferCount()
        || !clock.hasExecutedMajorityAfter(ledger.getTopology(), arrivalNanos)) {
      return false;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    pending.majorityExecutedNanos = Math.min(pending.majorityExecutedNanos, nowNanos);
    return nowNanos - pending.majorityExecutedNanos >= RESUMPTION_GRACE_NANOS;
  }

  private int countDoubtfulTransfers(Request request, long arrivalNanos) {
    // The next batch executes at this time or later, so each earlier deadline fails.
    long passedMillis =
        Math.max(
            executor.getNetworkTimeMillis(),
            chains.getChainTimeMillis() - executor.getLeadMillis(chains.getOwnClusterId()));
    int doubtfulCount = 0;
    for (int index = 0; index < request.getTransferCount(); index++) {
      if (request.getKind(index).usesNetworkTime()) {
        long deadlineMillis = findDeadlineMillis(request.getTransfer(index).action(), passedMillis);
        if (deadlineMillis >= passedMillis
            && clock.computeMaxTimeMillis(ledger.getTopology(), arrivalNanos) > deadlineMillis) {
          doubtfulCount++;
        }
      }
    }
    return doubtfulCount;
  }

  /**
   * Returns {@link Long#MAX_VALUE} if no deadline applies. A reservation that has not executed here
   * may have any deadline, of which {@code passedMillis} is the earliest that matters.
   */
  private long findDeadlineMillis(Action action, long passedMillis) {
    return switch (action) {
      case Action.Reservation(long deadlineMillis) -> deadlineMillis;
      case Group group -> group.expiryMillis();
      case Action.ReservationEnd end when end.reservation().position() >= ledger.getSize() ->
          passedMillis;
      case Action.ReservationEnd end -> {
        Reservation reservation = ledger.findReservation(end.reservation().position());
        yield reservation == null ? Long.MAX_VALUE : reservation.deadlineMillis();
      }
      default -> Long.MAX_VALUE;
    };
  }
}
