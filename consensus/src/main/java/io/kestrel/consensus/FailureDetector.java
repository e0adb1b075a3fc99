package io.kestrel.consensus;

import io.kestrel.consensus.message.ViewStatus;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Suspects the leader after a timeout. Every limit is a fraction of one {@link TimeoutEstimator}'s
 * timeout, plus the measured delays of the messages and the syncs that the limit covers.
 */
final class FailureDetector {
  /** Limits the backoff of the timers that replace nobody, so that lost messages are repeated. */
  private static final int MAX_REPETITION_FACTOR = 8;

  /** A voter's return resets a timeout that has backed off beyond this factor. */
  private static final int MAX_FACTOR_AFTER_RETURN = 4;

  /** Keeps the arithmetic on a peer's report from overflowing. */
  private static final long MAX_SYNC_NANOS = TimeUnit.DAYS.toNanos(1);

  private static final int MIN_TICKS_PER_TIMEOUT = 7;
  private static final int RETRANSMISSIONS_PER_TIMEOUT = 4;
  private static final int SILENCE_DIVISOR = 6;
  private static final int SILENT_ROUND_COUNT = 5;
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

  /** The first commit of a view waits for the writes of the view and of the lock. */
  private static final int WRITES_PER_COMMIT = 2;

  private final Scheduler scheduler;
  private final long baseTimeoutNanos;
  private final AgreementHost host;
  private final SyncTimer syncTimer;
  private final TimeoutEstimator estimator;

  /** The voters whose connection broke after their last message. */
  private final BitSet disconnectedVoters = new BitSet();

  /** Each voter resets the backoff at most once between commits, so liars cannot keep it low. */
  private final BitSet returnedVoters = new BitSet();

  private QuorumTracker quorum;

  /** The sync time of a quorum or of this voter at the last tick, whichever is longer. */
  private long syncNanos;

  private long quorumDelayNanos;
  private long viewStartNanos;
  private long progressNanos;
  private long proposalNanos;

  /** The time of the proposal, or the last later one at which no progress was expected. */
  private long roundStartNanos;

  private long activityNanos;
  private long meanRoundNanos;
  private boolean proposalReceived;
  private boolean awaitingAnnouncement;
  private boolean leaderDisconnected;

  /** The time spent in slow rounds, less a credit for each prompt round. */
  private long slowNanos;

  FailureDetector(
      Scheduler scheduler, long baseTimeoutNanos, AgreementHost host, SyncTimer syncTimer) {
    this.scheduler = scheduler;
    this.baseTimeoutNanos = baseTimeoutNanos;
    this.host = host;
    this.syncTimer = syncTimer;
    this.estimator =
        new TimeoutEstimator(
            scheduler, baseTimeoutNanos, () -> LAGS_PER_ROUND * host.getEventLoopLagNanos());
    this.quorum = new QuorumTracker(host.getTip().nextConfiguration(), _ -> false, scheduler);
  }

  LeaderTimeouts getLeaderTimeouts() {
    return new LeaderTimeouts(
        estimator.getScale(), getRoundDelayNanos(), getCommitTimeoutNanos(), quorumDelayNanos);
  }

  /** Returns how long a peer's suspicion counts unless the peer repeats it. */
  long getMessageLifetimeNanos() {
    return estimator.getCappedTimeoutNanos(MAX_REPETITION_FACTOR);
  }

  /** Returns the value of {@link ViewStatus#syncNanos} for this replica. */
  long getOwnSyncNanos(boolean isVoting) {
    return isVoting && !syncTimer.isHung(estimator.getCappedTimeoutNanos(1))
        ? syncTimer.getSyncNanos()
        : ViewStatus.UNAVAILABLE;
  }

  long getTickNanos() {
    return Math.min(Scheduler.TICK_NANOS, baseTimeoutNanos / MIN_TICKS_PER_TIMEOUT);
  }

  long getRetransmissionNanos() {
    return getMessageLifetimeNanos() / RETRANSMISSIONS_PER_TIMEOUT;
  }

  /** Returns how long a new leader waits for the reports beyond the quorum. */
  long getGraceNanos() {
    return getTimeoutNanos() / GRACE_DIVISOR;
  }

  /** Returns how long a certificate may arrive after the next proposal before peers are asked. */
  long getProbeDelayNanos() {
    return getMessageLifetimeNanos() / PROBE_DIVISOR;
  }

  /** Returns how long a leader that seems silent has to answer a status. */
  long getAnswerTimeoutNanos() {
    return getTimeoutNanos() / ANSWER_DIVISOR + computeLagNanos(LAGS_PER_ANSWER);
  }

  /** Returns how long the leader of the current view has to show that it is running. */
  long getAnnouncementTimeoutNanos() {
    return leaderDisconnected
        ? getTimeoutNanos() / DISCONNECTED_ANNOUNCEMENT_DIVISOR
        : getTimeoutNanos() / ANNOUNCEMENT_DIVISOR + computeLagNanos(1);
  }

  /** Returns whether the leader has had the time to work off what its predecessor left. */
  boolean isLeaderAccountable() {
    return scheduler.getMonotonicNanos() - viewStartNanos >= getTimeoutNanos() / 2;
  }

  void onEpochStarted(VoterSet voters) {
    disconnectedVoters.clear();
    quorum =
        new QuorumTracker(
            voters.getConfiguration(),
            index ->
                index != voters.getOwnIndex()
                    && host.isPeerResponsive(voters.getIdentityKey(index)),
            scheduler);
    restartTimers();
    awaitingAnnouncement = false;
  }

  void onViewChanged(long view, int leaderIndex, Configuration configuration) {
    if (quorum.takeRespondingQuorum(view)) {
      estimator.backOff(configuration.getFaultTolerance());
    }
    restartTimers();
    awaitingAnnouncement = true;
    leaderDisconnected = disconnectedVoters.get(leaderIndex);
  }

  void onTick(boolean isVoting) {
    OptionalLong quorumSyncNanos = quorum.findQuorumSyncNanos(getOwnSyncNanos(isVoting));
    // Without a quorum no timeout is long enough, and a long one would only delay the recovery.
    if (quorumSyncNanos.isEmpty()) {
      estimator.discardStallTime();
    }
    syncNanos =
        Math.min(Math.max(quorumSyncNanos.orElse(0), syncTimer.getSyncNanos()), MAX_SYNC_NANOS);
    quorumDelayNanos =
        quorumSyncNanos.isEmpty()
            ? 0
            : WRITES_PER_COMMIT
                    * SyncTimer.SYNCS_PER_WRITE
                    * Math.min(quorumSyncNanos.getAsLong(), MAX_SYNC_NANOS)
                + computeLagNanos(LAGS_PER_ROUND);
  }

  /**
   * Takes a status of this epoch. While a voter is absent, a liar can complete a quorum that
   * responds and never commits, so the backoff of that time says nothing once the voter returns.
   */
  void onStatus(int senderIndex, ViewStatus status) {
    boolean hasReturned = quorum.recordStatus(senderIndex, status, 2 * getMessageLifetimeNanos());
    if (hasReturned
        && !returnedVoters.get(senderIndex)
        && getTimeoutNanos() > estimator.getCappedTimeoutNanos(MAX_FACTOR_AFTER_RETURN)) {
      returnedVoters.set(senderIndex);
      estimator.resetBackoff();
    }
  }

  void onVoterConnectionChanged(int voterIndex, boolean connected) {
    disconnectedVoters.set(voterIndex, !connected);
  }

  void onLeaderAnnounced() {
    awaitingAnnouncement = false;
  }

  void onProposal() {
    awaitingAnnouncement = false;
    if (!proposalReceived) {
      proposalReceived = true;
      proposalNanos = scheduler.getMonotonicNanos();
      roundStartNanos = proposalNanos;
    }
  }

  /** Reports an own vote, which the leader needs time to act on, or a status of the leader. */
  void onActivity() {
    activityNanos = scheduler.getMonotonicNanos();
  }

  /**
   * Returns when a leader that has work counts as silent. Suspicions do not bind, so this follows
   * the measured time of a round; see journal/fast-failover.md. A shortage of CPU lengthens the
   * rounds too, but delays the leader's answer to a status only by {@link #LAGS_PER_ANSWER} lags.
   */
  long computeSilenceDeadlineNanos(long proposalDueNanos) {
    return computeSilenceDeadlineNanos(proposalDueNanos, computeLagNanos(LAGS_PER_ANSWER));
  }

  /** Returns that deadline without the answer's lag. Any change of it ends a status query. */
  long computeBaseSilenceDeadlineNanos(long proposalDueNanos) {
    return computeSilenceDeadlineNanos(proposalDueNanos, /* lagNanos= */ 0);
  }

  private long computeSilenceDeadlineNanos(long proposalDueNanos, long lagNanos) {
    long timeoutNanos =
        Math.min(
                getTimeoutNanos() / SILENCE_DIVISOR + SILENT_ROUND_COUNT * meanRoundNanos,
                getCommitTimeoutNanos() - computeLagNanos(LAGS_PER_ROUND))
            + lagNanos;
    if (proposalReceived) {
      return Math.max(proposalNanos, activityNanos) + timeoutNanos;
    }
    return proposalDueNanos == Long.MAX_VALUE
        ? Long.MAX_VALUE
        : Math.max(
            Math.max(progressNanos, activityNanos) + timeoutNanos,
            proposalDueNanos + timeoutNanos / 2);
  }

  void onCommit() {
    long nowNanos = scheduler.getMonotonicNanos();
    long roundNanos = proposalReceived ? nowNanos - roundStartNanos : 0;
    long slowRoundNanos = getTimeoutNanos() / SLOW_ROUND_DIVISOR + getRoundDelayNanos();
    if (proposalReceived) {
      meanRoundNanos +=
          (Math.min(roundNanos, getTimeoutNanos()) - meanRoundNanos) / SMOOTHING_ROUND_COUNT;
    }
    slowNanos =
        roundNanos > slowRoundNanos
            ? slowNanos + roundNanos
            : Math.max(0, slowNanos - slowRoundNanos);
    // The measured delays have their own allowance, so they need no backoff.
    long waitNanos =
        Math.max(proposalReceived ? 0 : nowNanos - progressNanos, host.getBacklogAgeNanos());
    estimator.recordProgress(
        Math.max(
            SLOW_ROUND_DIVISOR * (roundNanos - getRoundDelayNanos()),
            waitNanos - WRITES_PER_COMMIT * getWriteNanos()));
    returnedVoters.clear();
    progressNanos = nowNanos;
    proposalReceived = false;
  }

  /** Returns why the leader should be replaced, or null. */
  @Nullable String findFault(boolean progressExpected) {
    long nowNanos = scheduler.getMonotonicNanos();
    if (!progressExpected) {
      progressNanos = nowNanos;
      roundStartNanos = nowNanos;
    }
    if (awaitingAnnouncement && nowNanos - viewStartNanos >= getAnnouncementTimeoutNanos()) {
      return "it has not entered its view";
    }
    if (nowNanos - progressNanos >= getCommitTimeoutNanos()) {
      return "it certified no batch within the leader timeout";
    }
    return slowNanos > SLOW_TIMEOUT_COUNT * getCommitTimeoutNanos()
        ? "it is persistently slow"
        : null;
  }

  private long getTimeoutNanos() {
    return estimator.getTimeoutNanos();
  }

  private long getCommitTimeoutNanos() {
    return getTimeoutNanos() + WRITES_PER_COMMIT * getWriteNanos();
  }

  private long getRoundDelayNanos() {
    return getWriteNanos() + computeLagNanos(LAGS_PER_ROUND);
  }

  private long getWriteNanos() {
    return SyncTimer.SYNCS_PER_WRITE * syncNanos;
  }

  private long computeLagNanos(int lagCount) {
    return lagCount * host.getEventLoopLagNanos();
  }

  private void restartTimers() {
    viewStartNanos = scheduler.getMonotonicNanos();
    progressNanos = viewStartNanos;
    proposalReceived = false;
    slowNanos = 0;
  }
}
