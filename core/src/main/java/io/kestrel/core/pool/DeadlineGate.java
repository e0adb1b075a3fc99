package io.kestrel.core.pool;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.merge.CutExecutor;
import io.kestrel.core.merge.MajorityClock;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/**
 * Keeps a request out of batches until it is known to precede each of its deadlines, or execution
 * is certain to fail that deadline. Execution knows only the batches' times, which are all in the
 * past if this region's chain time is slow while the other regions' batches are missing.
 */
final class DeadlineGate {
  /** Each role is stricter than the previous one, so correct replicas cost each other no view. */
  private enum Role {
    /** Votes for a request that it received before the deadline. */
    VOTER(6, 0),
    /** Proposes a request that reaches the voters before the deadline. */
    LEADER(4, 100),
    /** Expects the leader to propose a request. */
    MONITOR(4, 1_000);

    private final int sampleCount;
    private final long marginNanos;

    Role(int sampleCount, long marginMillis) {
      this.sampleCount = sampleCount;
      this.marginNanos = TimeUnit.MILLISECONDS.toNanos(marginMillis);
    }
  }

  private final ChainStore chains;
  private final CutExecutor executor;
  private final Ledger ledger;
  private final MajorityClock clock;
  private final RequestRouter router;
  private final Scheduler scheduler;

  /**
   * A view can fail because a restarted voter has no bound. It has one once a majority has imported
   * the next batch, which has this height.
   */
  private long minImportedHeight;

  DeadlineGate(
      ChainStore chains,
      CutExecutor executor,
      MajorityClock clock,
      RequestRouter router,
      Scheduler scheduler) {
    this.chains = chains;
    this.executor = executor;
    this.ledger = executor.getLedger();
    this.clock = clock;
    this.router = router;
    this.scheduler = scheduler;
  }

  void onLeaderChanged() {
    if (ledger.getRules().hasDeadlineVotes()) {
      minImportedHeight = chains.getHeight(chains.getOwnClusterId()) + 1;
    }
  }

  /**
   * Returns a function, for one pass over the pool, that gives the time since when a batch may hold
   * a request, or {@link Long#MAX_VALUE} if it may not.
   */
  ToLongFunction<PendingRequest> createReleaseCheck(boolean following) {
    Check check = new Check(following ? Role.MONITOR : Role.LEADER);
    return pending -> {
      if (!check.isReleased(pending.getDeadlines(), check.nowNanos)) {
        pending.deadlineReleaseNanos = Long.MAX_VALUE;
      } else if (pending.isDeferredForDeadline()) {
        pending.deadlineReleaseNanos = check.nowNanos;
      }
      return pending.deadlineReleaseNanos;
    };
  }

  /** Returns a check that gives true once this replica may vote for {@code requests}. */
  BooleanSupplier createProposalCheck(List<MarkedRequest> requests, PendingRequestTable table) {
    record Proposed(RequestDeadlines deadlines, long arrivalNanos) {}
    List<Proposed> waiting = new ArrayList<>();
    long proposalNanos = scheduler.getMonotonicNanos();
    for (MarkedRequest marked : requests) {
      if (RequestDeadlines.hasDeadlines(marked.request())) {
        PendingRequest pending = table.find(marked.request());
        waiting.add(
            pending == null
                ? new Proposed(new RequestDeadlines(marked.request()), proposalNanos)
                : new Proposed(pending.getDeadlines(), pending.arrivalNanos));
      }
    }
    return () -> {
      Check check = new Check(Role.VOTER);
      waiting.removeIf(proposed -> check.isReleased(proposed.deadlines(), proposed.arrivalNanos()));
      return waiting.isEmpty() || !ledger.getRules().hasDeadlineVotes();
    };
  }

  /** Samples the clocks at most once. */
  private final class Check {
    private final Role role;
    private final long nowNanos = scheduler.getMonotonicNanos();
    private OptionalLong maxTimeMillis = OptionalLong.empty();

    Check(Role role) {
      this.role = role;
    }

    boolean isReleased(RequestDeadlines deadlines, long arrivalNanos) {
      if (deadlines.isEmpty()) {
        return true;
      }
      // The next batch executes at this time or later, so each earlier deadline fails.
      long passedMillis =
          Ledger.estimateTimeMillis(chains.getChainTimeMillis(), executor.getNetworkTimeMillis());
      long deadlineMillis = deadlines.findEarliestMillis(ledger, passedMillis);
      if (deadlineMillis == RequestDeadlines.NO_DEADLINE) {
        return true;
      }
      if (maxTimeMillis.isEmpty()) {
        maxTimeMillis = OptionalLong.of(computeMaxTimeMillis());
      }
      return maxTimeMillis.getAsLong() != MajorityClock.UNBOUNDED
          && maxTimeMillis.getAsLong() - TimeUnit.NANOSECONDS.toMillis(nowNanos - arrivalNanos)
              <= deadlineMillis;
    }

    private long computeMaxTimeMillis() {
      long timeMillis = clock.computeMaxTimeMillis(ledger.getTopology(), role.sampleCount);
      if (role == Role.VOTER || timeMillis == MajorityClock.UNBOUNDED) {
        return timeMillis;
      }
      return clock.findImportedHeight(ledger.getTopology()) < minImportedHeight
          ? MajorityClock.UNBOUNDED
          : timeMillis
              + TimeUnit.NANOSECONDS.toMillis(role.marginNanos + router.getWaitToleranceNanos());
    }
  }
}
