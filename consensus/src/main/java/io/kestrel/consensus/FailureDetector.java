package io.kestrel.consensus;

import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.BitSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Suspects the leader after a timeout. Every limit is a fraction of one timeout, which grows by
 * half its base value with each leader change and shrinks by as much with each prompt commit. A
 * replica that is short of CPU adds its event loop's lag for the messages that a limit covers.
 */
final class FailureDetector {
  /** Limits the timeout to 8 times its base value, unless CPU is short. */
  private static final int MAX_BACKOFF_LEVEL = 14;

  private static final int MIN_TICKS_PER_TIMEOUT = 7;
  private static final int RETRANSMISSIONS_PER_TIMEOUT = 4;
  private static final int SILENCE_DIVISOR = 4;
  private static final int SILENT_ROUND_COUNT = 3;
  private static final int SMOOTHING_ROUND_COUNT = 8;
  private static final int ANSWER_DIVISOR = 10;
  private static final int GRACE_DIVISOR = 16;
  private static final int PROBE_DIVISOR = 50;
  private static final int ANNOUNCEMENT_DIVISOR = 5;
  private static final int DISCONNECTED_ANNOUNCEMENT_DIVISOR = 25;
  private static final int LAGS_PER_ANSWER = 2;

  /** The message delays from a proposal to its commit certificate. */
  private static final int LAGS_PER_ROUND = 5;

  private static final int SLOW_ROUND_DIVISOR = 6;
  private static final int SLOW_TIMEOUT_COUNT = 2;
  private static final int SLOW_VOTERS_TIMEOUT_COUNT = 80;

  private final Scheduler scheduler;
  private final long baseTimeoutNanos;
  private final LongSupplier eventLoopLagNanos;

  /** The voters whose connection broke after their last message. */
  private final BitSet disconnectedVoters = new BitSet();

  /** The voters that have reported being able to vote since the timeout last grew. */
  private final BitSet presentVoters = new BitSet();

  private int backoffLevel;
  private long viewStartNanos;
  private long progressNanos;
  private long proposalNanos;
  private long activityNanos;
  private long meanRoundNanos;
  private boolean proposalReceived;
  private boolean awaitingAnnouncement;
  private long announcementTimeoutNanos;

  /** The time spent in slow rounds, less a credit for each prompt round. */
  private long slowNanos;

  private int slowViewCount;
  private boolean areVotersSlow;

  FailureDetector(Scheduler scheduler, long baseTimeoutNanos, LongSupplier eventLoopLagNanos) {
    this.eventLoopLagNanos = eventLoopLagNanos;
    this.scheduler = scheduler;
    this.baseTimeoutNanos = baseTimeoutNanos;
  }

  long getTimeoutNanos() {
    return baseTimeoutNanos
        + getBackoffLevel() * (baseTimeoutNanos / 2)
        + computeLagNanos(LAGS_PER_ROUND);
  }

  long getTickNanos() {
    return Math.min(Scheduler.TICK_NANOS, baseTimeoutNanos / MIN_TICKS_PER_TIMEOUT);
  }

  long getRetransmissionNanos() {
    return getTimeoutNanos() / RETRANSMISSIONS_PER_TIMEOUT;
  }

  /** Returns how long a new leader waits for the reports beyond the quorum. */
  long getGraceNanos() {
    return getTimeoutNanos() / GRACE_DIVISOR;
  }

  /** Returns how long a certificate may arrive after the next proposal before peers are asked. */
  long getProbeDelayNanos() {
    return getTimeoutNanos() / PROBE_DIVISOR;
  }

  /** Returns how long a leader that seems silent has to answer a status. */
  long getAnswerTimeoutNanos() {
    return getTimeoutNanos() / ANSWER_DIVISOR + computeLagNanos(LAGS_PER_ANSWER);
  }

  /** Returns how long the leader of the current view has to show that it is running. */
  long getAnnouncementTimeoutNanos() {
    return announcementTimeoutNanos;
  }

  /** Returns whether the leader has had the time to work off what its predecessor left. */
  boolean isLeaderAccountable() {
    return scheduler.getMonotonicNanos() - viewStartNanos >= getTimeoutNanos() / 2;
  }

  void onEpochStarted() {
    disconnectedVoters.clear();
    presentVoters.clear();
    restartTimers();
    awaitingAnnouncement = false;
  }

  void onViewChanged(int leaderIndex, Configuration configuration) {
    slowViewCount += slowNanos > 0 ? 1 : 0;
    // One of f + 1 slow leaders in a row is correct, so another change is unlikely to help.
    areVotersSlow = slowViewCount > configuration.getFaultTolerance();
    // Without a quorum no timeout is long enough, and a long one would only delay the recovery.
    if (presentVoters.cardinality() + 1 >= configuration.getQuorumSize()) {
      backoffLevel = getBackoffLevel() + 1;
      presentVoters.clear();
    }
    restartTimers();
    awaitingAnnouncement = true;
    announcementTimeoutNanos =
        disconnectedVoters.get(leaderIndex)
            ? getTimeoutNanos() / DISCONNECTED_ANNOUNCEMENT_DIVISOR
            : getTimeoutNanos() / ANNOUNCEMENT_DIVISOR + computeLagNanos(1);
  }

  void onVoterConnectionChanged(int voterIndex, boolean connected) {
    disconnectedVoters.set(voterIndex, !connected);
  }

  void onVoterPresent(int voterIndex) {
    presentVoters.set(voterIndex);
  }

  void onLeaderAnnounced() {
    awaitingAnnouncement = false;
  }

  void onProposal() {
    awaitingAnnouncement = false;
    if (!proposalReceived) {
      proposalReceived = true;
      proposalNanos = scheduler.getMonotonicNanos();
    }
  }

  /** Reports an own vote, which the leader needs time to act on, or a status of the leader. */
  void onActivity() {
    activityNanos = scheduler.getMonotonicNanos();
  }

  /**
   * Returns when a leader that has work counts as silent. Suspicions do not bind, so this follows
   * the measured time of a round; see journal/fast-failover.md.
   */
  long computeSilenceDeadlineNanos(long proposalDueNanos) {
    long timeoutNanos =
        getTimeoutNanos() / SILENCE_DIVISOR
            + SILENT_ROUND_COUNT * meanRoundNanos
            + computeLagNanos(LAGS_PER_ANSWER);
    if (proposalReceived) {
      return Math.max(proposalNanos, activityNanos) + timeoutNanos;
    }
    return proposalDueNanos == Long.MAX_VALUE
        ? Long.MAX_VALUE
        : Math.max(
            Math.max(progressNanos, activityNanos) + timeoutNanos,
            proposalDueNanos + timeoutNanos / 2);
  }

  /** The leader is not slow for the part of a round that this voter's own sync takes too. */
  void onCommit(long ownSyncNanos) {
    long nowNanos = scheduler.getMonotonicNanos();
    long roundNanos = proposalReceived ? nowNanos - proposalNanos : 0;
    if (proposalReceived) {
      meanRoundNanos += (roundNanos - meanRoundNanos) / SMOOTHING_ROUND_COUNT;
    }
    long slowRoundNanos = getTimeoutNanos() / SLOW_ROUND_DIVISOR;
    slowNanos =
        roundNanos - ownSyncNanos - computeLagNanos(LAGS_PER_ROUND) > slowRoundNanos
            ? slowNanos + roundNanos
            : Math.max(0, slowNanos - slowRoundNanos);
    if (roundNanos < slowRoundNanos / 2 && nowNanos - progressNanos < getTimeoutNanos() / 2) {
      backoffLevel = Math.max(0, getBackoffLevel() - 1);
    }
    if (slowNanos == 0 && meanRoundNanos < baseTimeoutNanos / SLOW_ROUND_DIVISOR * 3 / 4) {
      slowViewCount = 0;
      areVotersSlow = false;
    }
    progressNanos = nowNanos;
    proposalReceived = false;
  }

  /** Returns why the leader should be replaced, or null. */
  @Nullable String findFault(boolean progressExpected) {
    long nowNanos = scheduler.getMonotonicNanos();
    if (!progressExpected) {
      progressNanos = nowNanos;
    }
    if (awaitingAnnouncement && nowNanos - viewStartNanos >= announcementTimeoutNanos) {
      return "it has not entered its view";
    }
    if (nowNanos - progressNanos >= getTimeoutNanos()) {
      return "it certified no batch within the leader timeout";
    }
    return isPersistentlySlow() ? "it is persistently slow" : null;
  }

  private boolean isPersistentlySlow() {
    return slowNanos
        > (areVotersSlow ? SLOW_VOTERS_TIMEOUT_COUNT : SLOW_TIMEOUT_COUNT) * getTimeoutNanos();
  }

  private int getBackoffLevel() {
    return eventLoopLagNanos.getAsLong() > 0
        ? backoffLevel
        : Math.min(backoffLevel, MAX_BACKOFF_LEVEL);
  }

  private long computeLagNanos(int lagCount) {
    return lagCount * eventLoopLagNanos.getAsLong();
  }

  private void restartTimers() {
    viewStartNanos = scheduler.getMonotonicNanos();
    progressNanos = viewStartNanos;
    proposalReceived = false;
    slowNanos = 0;
  }
}
