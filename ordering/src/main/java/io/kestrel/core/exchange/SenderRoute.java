package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.exchange.ExchangeMessage.Content;
import io.kestrel.core.runtime.Backoff;
import io.kestrel.core.runtime.TimingPolicy;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Selects the voter of a chain's own cluster that this replica subscribes to, and replaces it. */
final class SenderRoute {
  private static final long MAX_LEADER_PENALTY_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final TimingPolicy POLICY = TimingPolicy.DEFAULT;

  private final int clusterId;
  private final ChainRoles roles;
  private final RoundTripTable roundTrips;
  private final PeerDirectory directory;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final RouteScore score = new RouteScore();
  private final Backoff stallBackoff =
      new Backoff(POLICY.leaseNanos(), POLICY.getRouteSetupNanos());

  /** Each retry lets a lying leader delay one batch. */
  private final Backoff leaderBackoff =
      new Backoff(POLICY.penaltyNanos(), MAX_LEADER_PENALTY_NANOS);

  private @Nullable PublicKey sender;
  private @Nullable Candidate candidate;
  private @Nullable PublicKey failedLeader;
  private boolean senderLeads;
  private boolean chainStalled;
  private boolean chainBehind;
  private int attempt;
  private long startNanos;
  private long timelyCopyNanos = Long.MIN_VALUE;
  private long silentNanos = Long.MIN_VALUE;
  private long busyUntilNanos = Long.MIN_VALUE;
  private long recoveryEndNanos = Long.MIN_VALUE;

  /** The voter that is asked for its heights while the sender of a stalled chain is silent. */
  private record Candidate(PublicKey peer, long startNanos, long silentNanos) {}

  SenderRoute(int clusterId, ChainRoles roles, ExchangeContext context) {
    this.clusterId = clusterId;
    this.roles = roles;
    this.roundTrips = context.roundTrips();
    this.directory = context.directory();
    this.scheduler = context.environment().scheduler();
    this.diagnostics = context.environment().diagnostics();
  }

  @Nullable PublicKey findPeer() {
    return sender;
  }

  @Nullable PublicKey findCandidate() {
    return candidate == null ? null : candidate.peer();
  }

  /** Returns whether the chain's tip was old at the last update. */
  boolean isChainBehind() {
    return chainBehind;
  }

  /** Returns whether the sender has delivered any batch within a lease. */
  boolean isBusy() {
    return scheduler.getMonotonicNanos() < busyUntilNanos;
  }

  /** Returns whether the sender has delivered a timely copy since the last renewal was due. */
  boolean isDelivering() {
    return timelyCopyNanos > scheduler.getMonotonicNanos() - POLICY.getRenewalNanos();
  }

  /** Returns whether the route setup time has elapsed since the sender's stream started. */
  boolean isSetUp() {
    return scheduler.getMonotonicNanos() - startNanos > POLICY.getRouteSetupNanos();
  }

  /** Returns whether the chain has stalled, and its backlog may still be on the link. */
  boolean isRecovering() {
    return scheduler.getMonotonicNanos() < recoveryEndNanos;
  }

  /** Returns whether late batches are expected: the sender's link is full, or carries a backlog. */
  boolean isOverloaded() {
    return isRecovering() || (sender != null && roundTrips.isCongested(sender));
  }

  /** Returns whether a change of route would probably fill the link. */
  boolean isCapacityLimited() {
    return isOverloaded() || roundTrips.wasRecentlyCongested(clusterId);
  }

  /** A new sender's minimum round trip includes the queue, so the cluster's history counts too. */
  boolean isLinkFull() {
    return sender != null
        && (roundTrips.isCongested(sender)
            || (chainBehind
                && directory.isResponsive(sender)
                && roundTrips.wasRecentlyCongested(clusterId)));
  }

  void recordCopy() {
    busyUntilNanos = scheduler.getMonotonicNanos() + POLICY.leaseNanos();
  }

  void recordTimelyCopy(long height) {
    score.recordTimely(height);
    timelyCopyNanos = scheduler.getMonotonicNanos();
  }

  void recordChainBehind(boolean behind) {
    chainBehind = behind;
    if (!behind) {
      recoveryEndNanos =
          Math.min(recoveryEndNanos, scheduler.getMonotonicNanos() + POLICY.leaseNanos());
    }
  }

  /** Gives the sender the time to set up a new stream. */
  void restartSetup() {
    startNanos = scheduler.getMonotonicNanos();
  }

  void startScoring(long height) {
    score.startWindow(height);
  }

  void endRoute() {
    sender = null;
    candidate = null;
  }

  /**
   * Selects a sender if none suits, and returns whether it did.
   *
   * @param prefersLeader the chain's leader has each certificate one message delay earlier
   */
  boolean selectSender(Chain chain, boolean prefersLeader) {
    List<PublicKey> relays = directory.getRelays(clusterId);
    PublicKey leader = chain.getExpectedLeader();
    senderLeads =
        prefersLeader
            && !chainStalled
            && relays.contains(leader)
            && (!leader.equals(failedLeader)
                || leaderBackoff.isRetryDue(scheduler.getMonotonicNanos()));
    if (sender != null
        && relays.contains(sender)
        && (sender.equals(leader) == senderLeads
            || isLinkFull()
            // The leader would save one local message, and the move sends batches twice.
            || (senderLeads && isDelivering() && roundTrips.hadRecentQueue(sender)))) {
      return false;
    }
    sender = senderLeads ? leader : selectFollower(chain, attempt);
    restartSetup();
    return true;
  }

  /**
   * Chains have heartbeats, so one that does not grow has a faulty sender or has lost its quorum.
   */
  void detectStall(Chain chain, Content content) {
    long nowNanos = scheduler.getMonotonicNanos();
    long arrivalNanos = Math.max(timelyCopyNanos, chain.getLastLink().getArrivalNanos());
    if (nowNanos - arrivalNanos <= POLICY.leaseNanos() + 2 * directory.getEventLoopLagNanos()) {
      // A return to the leader would send the backlog twice.
      chainStalled &= isCapacityLimited();
      stallBackoff.reset();
      candidate = null;
      return;
    }
    recoveryEndNanos = nowNanos + POLICY.getShortPenaltyNanos();
    if (sender == null || nowNanos - startNanos <= POLICY.leaseNanos()) {
      return;
    }
    boolean faulty;
    if (content == Content.BATCHES && roundTrips.isSilent(sender)) {
      silentNanos = nowNanos;
      faulty = probeCandidate(chain, nowNanos);
    } else {
      faulty =
          !roundTrips.isCongested(sender)
              && (!isBusy()
                  || nowNanos - Math.max(arrivalNanos, silentNanos) > POLICY.getRouteSetupNanos())
              && !wasRecentlySilent()
              && stallBackoff.isRetryDue(nowNanos);
    }
    if (faulty) {
      stallBackoff.recordFailure(nowNanos);
      // A stall may not be the leader's fault, so it is skipped only until the chain has recovered.
      chainStalled = true;
      senderLeads = false;
      replaceSender();
    }
  }

  /** Replaces a slow or silent sender, after a scoring period of {@code batchCount} batches. */
  void evaluateRoute(long batchCount, Content content) {
    // On a full link another sender would be as late. After an outage, another route may have
    // resumed
    // first, and this one's first batches duplicate those that an earlier stream had queued.
    if (sender == null
        || !isSetUp()
        || isLinkFull()
        || roundTrips.isQueueSuspected(sender)
        || wasRecentlySilent()
        || (isRecovering() && isBusy())) {
      return;
    }
    if (content == Content.BATCHES
        ? score.getTimelyCount() < batchCount / 2
        : !directory.isResponsive(sender)) {
      replaceSender();
    }
  }

  void replaceSender() {
    diagnostics.countEvent("batch_sender_replaced");
    if (senderLeads) {
      if (!Objects.equals(sender, failedLeader)) {
        leaderBackoff.reset();
      }
      failedLeader = sender;
      leaderBackoff.recordFailure(scheduler.getMonotonicNanos());
    }
    endRoute();
    attempt++;
  }

  private boolean wasRecentlySilent() {
    return scheduler.getMonotonicNanos() <= silentNanos + POLICY.getScoringNanos();
  }

  /**
   * Returns whether the next sender has been answering for a renewal interval. In an outage of the
   * link none answers, and each that had been asked for batches would send the backlog afterwards.
   */
  private boolean probeCandidate(Chain chain, long nowNanos) {
    if (candidate != null && !roundTrips.isSilent(candidate.peer())) {
      return nowNanos - candidate.silentNanos() > POLICY.getRenewalNanos();
    }
    if (candidate != null && nowNanos - candidate.startNanos() <= POLICY.leaseNanos()) {
      candidate = new Candidate(candidate.peer(), candidate.startNanos(), nowNanos);
    } else {
      attempt += candidate == null ? 0 : 1;
      PublicKey peer = selectFollower(chain, attempt + 1);
      candidate = peer == null ? null : new Candidate(peer, nowNanos, nowNanos);
    }
    return false;
  }

  private @Nullable PublicKey selectFollower(Chain chain, int followerAttempt) {
    PublicKey leader = chain.getExpectedLeader();
    return roles.selectSender(
        directory.getRelays(clusterId).stream().filter(relay -> !relay.equals(leader)).toList(),
        followerAttempt);
  }
}
