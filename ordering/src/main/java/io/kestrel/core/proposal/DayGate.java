package io.kestrel.core.proposal;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.stage.DayHistory;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Keeps requests out of the batches of a day that the ledger has not reached. Every cut that can
 * order a batch follows the executed one, so no transfer is then listed under an earlier day than
 * its own.
 *
 * <p>A region whose clocks are ahead of the acceptors' would wait for their midnight. So it also
 * suffices that a recent own batch of that day executed a while ago, without starting the day.
 */
public final class DayGate {
  /** After an outage, a cluster continues its old time until its voters have compared clocks. */
  private static final long CLOCK_AGREEMENT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Leaves time for the heartbeats and a commit, also when CPU is short. */
  private static final long MAX_BATCH_AGE_MILLIS = 10_000;

  private record Execution(long timestampMillis, long executedNanos) {}

  private final ChainStore chains;
  private final ViewHolder views;
  private final Scheduler scheduler;

  /** The own batches that are ahead of the ledger's day, and have just executed. */
  private final Deque<Execution> recentExecutions = new ArrayDeque<>();

  /** The timestamp of the newest such batch that has left {@link #recentExecutions}, or 0. */
  private long settledMillis;

  public DayGate(ChainStore chains, ViewHolder views, Scheduler scheduler) {
    this.chains = chains;
    this.views = views;
    this.scheduler = scheduler;
  }

  static boolean isLaterDay(long timestampMillis, long otherMillis) {
    return TimeUnit.MILLISECONDS.toDays(timestampMillis)
        > TimeUnit.MILLISECONDS.toDays(otherMillis);
  }

  public void onCutExecuted() {
    settleExecutions();
    for (ExecutionPoint.ChainPoint chain : views.getView().point().chains()) {
      long timestampMillis = chain.header().timestampMillis();
      if (chain.header().clusterId() == chains.getOwnClusterId()
          && !hasReachedDay(timestampMillis)) {
        recentExecutions.addLast(new Execution(timestampMillis, scheduler.getMonotonicNanos()));
      }
    }
  }

  /** Returns whether an own batch with {@code timestampMillis} may hold requests now. */
  boolean admitsRequests(long timestampMillis) {
    settleExecutions();
    return hasReachedDay(timestampMillis)
        || (!isLaterDay(timestampMillis, settledMillis)
            && timestampMillis - settledMillis <= MAX_BATCH_AGE_MILLIS);
  }

  /** A network that has recorded no day has no earlier one to keep a transfer from. */
  private boolean hasReachedDay(long timestampMillis) {
    List<DayHistory.DayStart> starts = views.getView().point().dayHistory().starts();
    long executedDay = starts.isEmpty() ? 0 : starts.getLast().epochDay();
    return executedDay == 0 || executedDay >= TimeUnit.MILLISECONDS.toDays(timestampMillis);
  }

  private void settleExecutions() {
    long maxNanos = scheduler.getMonotonicNanos() - CLOCK_AGREEMENT_NANOS;
    while (!recentExecutions.isEmpty() && recentExecutions.getFirst().executedNanos() <= maxNanos) {
      settledMillis = recentExecutions.removeFirst().timestampMillis();
    }
  }
}
