package io.kestrel.core.pool;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.deadline.MajorityClock;
import io.kestrel.core.deadline.RequestDeadlines;
import io.kestrel.ledger.LedgerReader;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Request;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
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
    VOTER(MajorityClock.MAX_SAMPLE_COUNT, 0),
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

  /** About 3 MB, and eight times one bank's quota of requests. */
  private static final int MAX_ANNOUNCEMENT_COUNT = 16_384;

  /** Execution lets a smaller lead shorten a deadline in any case. */
  private static final long MIN_STEP_MILLIS = 2_000;

  private final ChainStore chains;

  private final ViewHolder views;
  private final MajorityClock clock;
  private final BundleContext context;
  private final BundleSender sender;
  private final Scheduler scheduler;

  /**
   * A view can fail because a restarted voter has no bound. It has one once a majority has imported
   * the next batch, which has this height.
   */
  private long minImportedHeight;

  private long leaderChangeNanos = Long.MIN_VALUE;

  /** When a leader first sent each recent request with deadlines. */
  private final SequencedMap<ByteBuffer, Long> announcementNanosBySignature = new LinkedHashMap<>();

  DeadlineGate(
      ChainStore chains,
      ViewHolder views,
      MajorityClock clock,
      BundleContext context,
      BundleSender sender) {
    this.chains = chains;
    this.views = views;
    this.clock = clock;
    this.context = context;
    this.sender = sender;
    this.scheduler = context.environment().scheduler();
  }

  void onLeaderChanged() {
    leaderChangeNanos = scheduler.getMonotonicNanos();
    if (views.getLedger().getRules().hasDeadlineVotes()) {
      minImportedHeight = chains.getHeight(chains.getOwnClusterId()) + 1;
    }
  }

  /** Notes that the leader has sent {@code request}, whether or not the pool has room for it. */
  void recordAnnouncement(Request request) {
    if (RequestDeadlines.hasDeadlines(request)) {
      announcementNanosBySignature.putIfAbsent(
          copySignature(request), scheduler.getMonotonicNanos());
      if (announcementNanosBySignature.size() > MAX_ANNOUNCEMENT_COUNT) {
        announcementNanosBySignature.pollFirstEntry();
      }
    }
  }

  private long getAnnouncementNanos(Request request, long defaultNanos) {
    return announcementNanosBySignature.getOrDefault(copySignature(request), defaultNanos);
  }

  private static ByteBuffer copySignature(Request request) {
    int offset = request.getSignatureOffset();
    return ByteBuffer.wrap(
        Arrays.copyOfRange(request.getBuffer(), offset, offset + Signature.SIZE));
  }

  /**
   * Returns a function, for one pass over the pool, that gives the time since when a batch may hold
   * a request, or {@link Long#MAX_VALUE} if it may not.
   *
   * @param timestampMillis that of the batch, or of its parent if none is being built
   */
  ToLongFunction<PendingRequest> createReleaseCheck(boolean following, long timestampMillis) {
    Check check = new Check(following ? Role.MONITOR : Role.LEADER, timestampMillis);
    return pending -> {
      if (pending.getDeadlines().isEmpty()
          || (following ? isProposalDue(check, pending) : tryRelease(check, pending))) {
        pending.deadlineReleaseNanos = Math.min(pending.deadlineReleaseNanos, check.nowNanos);
      } else {
        pending.deadlineReleaseNanos = Long.MAX_VALUE;
      }
      return pending.deadlineReleaseNanos;
    };
  }

  private boolean isProposalDue(Check check, PendingRequest pending) {
    long startNanos = Math.max(pending.dueNanos, leaderChangeNanos);
    return check.isReleased(
        pending.getDeadlines(),
        Math.max(startNanos, getAnnouncementNanos(pending.request, startNanos)));
  }

  /**
   * Sends every voter a request that it defers, which fixes the time by which they judge it. By the
   * current time, one of its deadlines after another could be imminent.
   */
  private boolean tryRelease(Check check, PendingRequest pending) {
    boolean isAnnounced = pending.announcementNanos > leaderChangeNanos;
    if (check.isReleased(
        pending.getDeadlines(), isAnnounced ? pending.announcementNanos : check.nowNanos)) {
      return true;
    }
    if (!isAnnounced && check.isBounded()) {
      pending.announcementNanos = check.nowNanos;
      sender.announceRequest(pending.request);
    }
    return false;
  }

  /** Returns a check that gives true once this replica may vote for {@code requests}. */
  BooleanSupplier createProposalCheck(List<MarkedRequest> requests, PendingRequestTable table) {
    record Proposed(RequestDeadlines deadlines, long arrivalNanos) {}
    List<Proposed> waiting = new ArrayList<>();
    long proposalNanos = scheduler.getMonotonicNanos();
    for (MarkedRequest marked : requests) {
      if (RequestDeadlines.hasDeadlines(marked.request())) {
        PendingRequest pending = table.find(marked.request());
        long arrivalNanos = getAnnouncementNanos(marked.request(), proposalNanos);
        waiting.add(
            pending == null
                ? new Proposed(new RequestDeadlines(marked.request()), arrivalNanos)
                : new Proposed(
                    pending.getDeadlines(), Math.min(arrivalNanos, pending.arrivalNanos)));
      }
    }
    return () -> {
      Check check = new Check(Role.VOTER, chains.getChainTimeMillis());
      waiting.removeIf(proposed -> check.isReleased(proposed.deadlines(), proposed.arrivalNanos()));
      return waiting.isEmpty() || !views.getLedger().getRules().hasDeadlineVotes();
    };
  }

  /** Samples the clocks at most once. */
  private final class Check {
    private final Role role;
    private final long timestampMillis;
    private final long nowNanos = scheduler.getMonotonicNanos();
    private OptionalLong maxTimeMillis = OptionalLong.empty();

    Check(Role role, long timestampMillis) {
      this.role = role;
      this.timestampMillis = timestampMillis;
    }

    boolean isReleased(RequestDeadlines deadlines, long arrivalNanos) {
      // The next batch executes at this time or later, so each earlier deadline fails.
      long passedMillis =
          LedgerReader.estimateTimeMillis(
              chains.getChainTimeMillis(), views.getNetworkTimeMillis());
      long deadlineMillis = deadlines.findEarliestMillis(views, passedMillis);
      if (deadlineMillis == RequestDeadlines.NO_DEADLINE) {
        return true;
      }
      return isBounded()
          && (role == Role.VOTER || !isAwaitingLead(deadlineMillis))
          && maxTimeMillis.getAsLong() - TimeUnit.NANOSECONDS.toMillis(nowNanos - arrivalNanos)
              <= deadlineMillis;
    }

    /**
     * After a step of the own clocks, execution fails a deadline until it has proved the lead. A
     * deadline that has passed since the arrival is no reason to wait, or the next one would be.
     */
    private boolean isAwaitingLead(long deadlineMillis) {
      long latestMillis = timestampMillis - views.getLeadMillis(chains.getOwnClusterId());
      return latestMillis > deadlineMillis
          && latestMillis - MIN_STEP_MILLIS > maxTimeMillis.getAsLong();
    }

    boolean isBounded() {
      if (maxTimeMillis.isEmpty()) {
        maxTimeMillis = OptionalLong.of(computeMaxTimeMillis());
      }
      return maxTimeMillis.getAsLong() != MajorityClock.UNBOUNDED;
    }

    private long computeMaxTimeMillis() {
      long timeMillis =
          clock.computeMaxTimeMillis(views.getLedger().getTopology(), role.sampleCount);
      if (role == Role.VOTER || timeMillis == MajorityClock.UNBOUNDED) {
        return timeMillis;
      }
      return clock.findImportedHeight(views.getLedger().getTopology()) < minImportedHeight
          ? MajorityClock.UNBOUNDED
          : timeMillis
              + TimeUnit.NANOSECONDS.toMillis(role.marginNanos + context.getWaitToleranceNanos());
    }
  }
}
