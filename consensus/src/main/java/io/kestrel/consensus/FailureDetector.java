package io.kestrel.consensus;

import io.kestrel.protocol.runtime.Scheduler;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Suspects the leader after a timeout. Every limit is a fraction of one timeout, which grows by
 * half its base value with each leader change and shrinks by as much with each prompt commit.
 */
final class FailureDetector {
  /** Limits the timeout to 8 times its base value. */
  private static final int MAX_BACKOFF_LEVEL = 14;

  private static final int MIN_TICKS_PER_TIMEOUT = 7;
  private static final int RETRANSMISSIONS_PER_TIMEOUT = 4;
  private static final int GRACE_DIVISOR = 16;
  private static final int PROBE_DIVISOR = 50;
  private static final int ANNOUNCEMENT_DIVISOR = 5;
  private static final int DISCONNECTED_ANNOUNCEMENT_DIVISOR = 25;
  private static final int SLOW_ROUND_DIVISOR = 6;
  private static final int SLOW_TIMEOUT_COUNT = 2;

  private final Scheduler scheduler;
  private final long baseTimeoutNanos;

  /** The voters whose connection broke after their last message. */
  private final BitSet disconnectedVoters = new BitSet();

  /** The voters that have reported being able to vote since the timeout last grew. */
  private final BitSet presentVoters = new BitSet();

  private int backoffLevel;
  private long viewStartNanos;
  private long progressNanos;
  private long proposalNanos;
  private boolean proposalReceived;
  private boolean awaitingAnnouncement;
  private long announcementTimeoutNanos;

  /** The time spent in slow rounds, less a credit for each prompt round. */
  private long slowNanos;

  FailureDetector(Scheduler scheduler, long baseTimeoutNanos) {
    this.scheduler = scheduler;
    this.baseTimeoutNanos = baseTimeoutNanos;
  }

  long getTimeoutNanos() {
    return baseTimeoutNanos + backoffLevel * (baseTimeoutNanos / 2);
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

  void onViewChanged(int leaderIndex, int quorumSize) {
    // Without a quorum no timeout is long enough, and a long one would only delay the recovery.
    if (presentVoters.cardinality() + 1 >= quorumSize) {
      backoffLevel = Math.min(backoffLevel + 1, MAX_BACKOFF_LEVEL);
      presentVoters.clear();
    }
    restartTimers();
    awaitingAnnouncement = true;
    announcementTimeoutNanos =
        getTimeoutNanos()
            / (disconnectedVoters.get(leaderIndex)
                ? DISCONNECTED_ANNOUNCEMENT_DIVISOR
                : ANNOUNCEMENT_DIVISOR);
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

  void onCommit() {
    long nowNanos = scheduler.getMonotonicNanos();
    long roundNanos = proposalReceived ? nowNanos - proposalNanos : 0;
    long slowRoundNanos = getTimeoutNanos() / SLOW_ROUND_DIVISOR;
    slowNanos =
        roundNanos > slowRoundNanos
            ? slowNanos + roundNanos
            : Math.max(0, slowNanos - slowRoundNanos);
    if (roundNanos < slowRoundNanos / 2 && nowNanos - progressNanos < getTimeoutNanos() / 2) {
      backoffLevel = Math.max(0, backoffLevel - 1);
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
    return slowNanos > SLOW_TIMEOUT_COUNT * getTimeoutNanos() ? "it is persistently slow" : null;
  }

  private void restartTimers() {
    viewStartNanos = scheduler.getMonotonicNanos();
    progressNanos = viewStartNanos;
    proposalReceived = false;
    slowNanos = 0;
  }
}
