package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.exchange.ExchangeMessage.Content;
import io.kestrel.core.runtime.Backoff;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.TimingPolicy;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This replica's routes for one chain. Its rank decides what it asks of its <em>sender</em>. A
 * <em>backup</em> is a second source of batches: a peer that had one which came late, or the
 * previous sender. It ends once the regular route is as fast, so no change of route leaves a gap.
 */
final class ChainSubscriptions {
  private static final int MIN_SCORED_BATCH_COUNT = 4;
  private static final int REPORT_BATCH_COUNT = Lease.MIN_WINDOW_BATCH_COUNT / 2;
  private static final long MAX_LEADER_PENALTY_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final TimingPolicy POLICY = TimingPolicy.DEFAULT;

  private final int clusterId;
  private final ChainRoles roles;
  private final RoundTripTable roundTrips;
  private final PeerDirectory directory;
  private final Network network;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final RouteScore senderScore = new RouteScore();
  private final RouteScore backupScore = new RouteScore();
  private final RouteScore regularScore = new RouteScore();
  private final Backoff stallBackoff =
      new Backoff(POLICY.leaseNanos(), POLICY.getRouteSetupNanos());

  /** Each retry lets a lying leader delay one batch. */
  private final Backoff leaderBackoff =
      new Backoff(POLICY.penaltyNanos(), MAX_LEADER_PENALTY_NANOS);

  /** Runs after a backup has filled its link. */
  private final Backoff congestionBackoff =
      new Backoff(POLICY.getShortPenaltyNanos(), 4 * POLICY.penaltyNanos());

  private Map<PublicKey, Content> requested = Map.of();
  private Content content = Content.NOTHING;
  private @Nullable PublicKey sender;
  private @Nullable PublicKey backup;

  /** The voter that is asked for its heights while the sender of a stalled chain is silent. */
  private @Nullable PublicKey candidate;

  private @Nullable PublicKey failedLeader;
  private boolean senderLeads;
  private boolean chainStalled;
  private boolean chainBehind;
  private boolean backupFromCoordinator;
  private int senderAttempt;
  private int coordinatorAttempt;
  private long senderStartNanos;
  private long senderDeliveryNanos = Long.MIN_VALUE;
  private long senderSilentNanos = Long.MIN_VALUE;
  private long senderBusyUntilNanos = Long.MIN_VALUE;
  private long streamActivityNanos;
  private long candidateStartNanos;
  private long candidateSilentNanos;
  private long backupStartNanos;
  private long recoveryEndNanos = Long.MIN_VALUE;
  private long backupMinEndNanos = Long.MIN_VALUE;

  private long lastRepairNanos = Long.MIN_VALUE;
  private long renewalNanos = Long.MIN_VALUE;
  private long scoringEndNanos = Long.MIN_VALUE;
  private long scoringStartHeight;
  private long reportedHeight;
  private long streamId;

  ChainSubscriptions(
      int clusterId,
      ChainRoles roles,
      RoundTripTable roundTrips,
      PeerDirectory directory,
      Environment environment) {
    this.clusterId = clusterId;
    this.roles = roles;
    this.roundTrips = roundTrips;
    this.directory = directory;
    this.network = environment.network();
    this.scheduler = environment.scheduler();
    this.diagnostics = environment.diagnostics();
  }

  @Nullable PublicKey findSender() {
    return sender;
  }

  boolean receivesBatches() {
    return requested.containsValue(Content.BATCHES);
  }

  /** Returns whether the sender has delivered a timely copy since the last renewal was due. */
  boolean isSenderDelivering() {
    return senderDeliveryNanos > scheduler.getMonotonicNanos() - POLICY.getRenewalNanos();
  }

  /**
   * Returns whether this replica asks its sender for batches, and gets neither those nor echoes.
   */
  boolean isSenderSilent() {
    return content == Content.BATCHES
        && scheduler.getMonotonicNanos() > senderBusyUntilNanos
        && (sender == null || roundTrips.isSilent(sender));
  }

  /** Returns whether batches still arrive on a full link, whose transport then repairs any gap. */
  boolean isStreamQueued() {
    return sender != null
        && scheduler.getMonotonicNanos() < senderBusyUntilNanos
        && isLinkFull(sender);
  }

  boolean isSubscribedTo(PublicKey peer) {
    return requested.containsKey(peer);
  }

  /** Returns whether the link from {@code source} may carry a second copy of this chain. */
  boolean hasSpareCapacity(PublicKey source) {
    return directory.isLocalPeer(source)
        || (!roundTrips.isCongested(source)
            && congestionBackoff.isRetryDue(scheduler.getMonotonicNanos()));
  }

  /** Returns whether late batches are expected: the sender's link is full, or carries a backlog. */
  boolean isRouteOverloaded() {
    return scheduler.getMonotonicNanos() < recoveryEndNanos
        || (sender != null && roundTrips.isCongested(sender));
  }

  /** Returns whether a change of route would probably fill the link. */
  boolean isCapacityLimited() {
    return isRouteOverloaded() || roundTrips.wasRecentlyCongested(clusterId);
  }

  /** A new sender's minimum round trip includes the queue, so the cluster's history counts too. */
  private boolean isLinkFull(PublicKey peer) {
    return roundTrips.isCongested(peer)
        || (chainBehind
            && directory.isResponsive(peer)
            && roundTrips.wasRecentlyCongested(clusterId));
  }

  /** Notes any batch from {@code peer}, also a duplicate. */
  void recordCopy(PublicKey peer) {
    if (peer.equals(sender)) {
      senderBusyUntilNanos = scheduler.getMonotonicNanos() + POLICY.leaseNanos();
      streamActivityNanos = scheduler.getMonotonicNanos();
    }
  }

  /** Scores a copy of a batch that arrived no later, or barely later, than the first copy. */
  void recordTimelyCopy(PublicKey peer, ExchangeMessage.Delivery delivery, long height) {
    if (delivery == ExchangeMessage.Delivery.SPREAD) {
      if (backup != null && isPreferredToBackup(peer, backup)) {
        regularScore.recordTimely(height);
      }
    } else if (delivery == ExchangeMessage.Delivery.SUBSCRIPTION) {
      if (peer.equals(sender) && content == Content.BATCHES) {
        senderScore.recordTimely(height);
        senderDeliveryNanos = scheduler.getMonotonicNanos();
        regularScore.recordTimely(height);
      } else if (peer.equals(backup)) {
        backupScore.recordTimely(height);
      }
    }
  }

  /**
   * Subscribes to {@code source}, which has a late batch, and returns whether it did. A local peer
   * replaces no backup.
   */
  boolean addBackup(PublicKey source, long height) {
    boolean mayReplace =
        backup == null || !(directory.isLocalPeer(source) || backupFromCoordinator);
    if (mayReplace && requested.get(source) != Content.BATCHES && startBackup(source, height)) {
      diagnostics.countEvent("backup_subscription_started");
      sendSubscriptions(height, POLICY.getRenewalNanos());
      return true;
    }
    return false;
  }

  /**
   * Notes that a fetch was faster than every route. The backup then stays; a local one, if that
   * recurs.
   */
  void recordRepair(PublicKey source) {
    long nowNanos = scheduler.getMonotonicNanos();
    if (!directory.isLocalPeer(source)) {
      extendBackup(POLICY.penaltyNanos());
    } else if (nowNanos < lastRepairNanos + POLICY.getShortPenaltyNanos()) {
      extendBackup(POLICY.getShortPenaltyNanos());
    }
    lastRepairNanos = nowNanos;
  }

  /**
   * Makes a voter of the coordinator the backup. It passes on each batch before the cut that covers
   * it, so no cut waits for this chain. If cuts still wait, another voter follows.
   */
  void addCoordinatorBackup(int coordinatorId, long height) {
    if (scheduler.getMonotonicNanos() < recoveryEndNanos
        || (backup != null && backupFromCoordinator && !isSetUp(backupStartNanos))) {
      return;
    }
    PublicKey source = roles.selectSender(coordinatorId, coordinatorAttempt++);
    if (source != null && startBackup(source, height)) {
      diagnostics.countEvent("backup_subscription_started");
      backupFromCoordinator = true;
      extendBackup(POLICY.getShortPenaltyNanos());
    }
  }

  void onPeerFailed(PublicKey peer) {
    if (peer.equals(backup)) {
      backup = null;
    }
    if (peer.equals(sender)) {
      replaceSender();
    }
  }

  /** Moves away from {@code peer}, which still delivers. */
  void onPeerCold(PublicKey peer, long height) {
    if (peer.equals(sender)) {
      keepSenderAsBackup(height);
      replaceSender();
    }
  }

  /** Selects the routes that give {@code newContent}, and renews their leases. */
  void updateRoutes(Chain chain, int rank, Content newContent, ExchangeTiming timing) {
    chainBehind = !timing.isRecent(chain.getTip().header());
    if (!chainBehind) {
      recoveryEndNanos =
          Math.min(recoveryEndNanos, scheduler.getMonotonicNanos() + POLICY.leaseNanos());
    }
    long height = chain.getHeight();
    if ((newContent == Content.BATCHES) != (content == Content.BATCHES)) {
      keepSenderAsBackup(height);
      backupMinEndNanos = Long.MIN_VALUE;
      senderStartNanos = scheduler.getMonotonicNanos();
      startScoring(height);
    }
    content = newContent;
    if (backup != null && roundTrips.isCongested(backup)) {
      backup = null;
      congestionBackoff.recordFailure(scheduler.getMonotonicNanos());
    }
    long batchCount = height - scoringStartHeight;
    if (scheduler.getMonotonicNanos() >= scoringEndNanos && batchCount >= MIN_SCORED_BATCH_COUNT) {
      evaluateSender(batchCount);
      evaluateBackup(batchCount);
      startScoring(height);
    }
    if (content == Content.NOTHING) {
      sender = null;
      candidate = null;
    } else {
      detectStall(chain);
      selectSender(chain, rank);
      restartBlockedStream();
    }
    long intervalNanos = POLICY.getRenewalNanos();
    long watchingNanos = Math.min(2 * intervalNanos, directory.scaleInterval(intervalNanos));
    sendSubscriptions(
        height,
        timing.isIdle() ? 2 * intervalNanos : receivesBatches() ? intervalNanos : watchingNanos);
  }

  /** Has the sender repeat everything above the tip, because its stream has large gaps. */
  void restartStream() {
    streamId++;
    streamActivityNanos = scheduler.getMonotonicNanos();
    renewalNanos = Long.MIN_VALUE;
  }

  /** A stream that stops on an idle link has a gap, above which its window is exhausted. */
  private void restartBlockedStream() {
    long nowNanos = scheduler.getMonotonicNanos();
    if (!chainBehind
        || content != Content.BATCHES
        || sender == null
        || !roundTrips.isAnsweringPromptly(sender)) {
      streamActivityNanos = nowNanos;
    } else if (nowNanos - streamActivityNanos > POLICY.getScoringNanos()) {
      restartStream();
    }
  }

  /** Ends the backup. A replica that is far behind could not use its batches. */
  void endBackup() {
    backup = null;
  }

  /**
   * Chains have heartbeats, so one that does not grow has a faulty sender or has lost its quorum.
   */
  private void detectStall(Chain chain) {
    long nowNanos = scheduler.getMonotonicNanos();
    long arrivalNanos = Math.max(senderDeliveryNanos, chain.getLastLink().getArrivalNanos());
    if (nowNanos - arrivalNanos <= POLICY.leaseNanos() + 2 * directory.getEventLoopLagNanos()) {
      // A return to the leader would send the backlog twice.
      chainStalled &= isCapacityLimited();
      stallBackoff.reset();
      candidate = null;
      return;
    }
    recoveryEndNanos = nowNanos + POLICY.getShortPenaltyNanos();
    if (sender == null || nowNanos - senderStartNanos <= POLICY.leaseNanos()) {
      return;
    }
    if (content == Content.BATCHES && roundTrips.isSilent(sender)) {
      senderSilentNanos = nowNanos;
      if (probeCandidate(chain, nowNanos)) {
        replaceStalledSender();
      }
    } else if (!roundTrips.isCongested(sender)
        && (nowNanos > senderBusyUntilNanos || isSetUp(Math.max(arrivalNanos, senderSilentNanos)))
        && nowNanos > senderSilentNanos + POLICY.getScoringNanos()
        && stallBackoff.isRetryDue(nowNanos)) {
      replaceStalledSender();
    }
  }

  /**
   * Returns whether the next sender has been answering for a renewal interval. In an outage of the
   * link none answers, and each that had been asked for batches would send the backlog afterwards.
   */
  private boolean probeCandidate(Chain chain, long nowNanos) {
    if (candidate != null && !roundTrips.isSilent(candidate)) {
      return nowNanos - candidateSilentNanos > POLICY.getRenewalNanos();
    }
    candidateSilentNanos = nowNanos;
    if (candidate == null || nowNanos - candidateStartNanos > POLICY.leaseNanos()) {
      senderAttempt += candidate == null ? 0 : 1;
      candidate = selectFollower(chain, senderAttempt + 1);
      candidateStartNanos = nowNanos;
    }
    return false;
  }

  private @Nullable PublicKey selectFollower(Chain chain, int attempt) {
    PublicKey leader = chain.getExpectedLeader();
    return roles.selectSender(
        directory.getRelays(clusterId).stream().filter(relay -> !relay.equals(leader)).toList(),
        attempt);
  }

  private void replaceStalledSender() {
    stallBackoff.recordFailure(scheduler.getMonotonicNanos());
    // A stall may not be the leader's fault, so it is skipped only until the chain has recovered.
    chainStalled = true;

    senderLeads = false;
    replaceSender();
  }

  /** Rank 0 prefers the chain's leader, which has each certificate one message delay earlier. */
  private void selectSender(Chain chain, int rank) {
    long nowNanos = scheduler.getMonotonicNanos();
    List<PublicKey> relays = directory.getRelays(clusterId);
    PublicKey leader = chain.getExpectedLeader();
    senderLeads =
        rank == 0
            && !chainStalled
            && !roles.isOwnChain()
            && relays.contains(leader)
            && (!leader.equals(failedLeader) || leaderBackoff.isRetryDue(nowNanos));
    if (sender == null
        || !relays.contains(sender)
        || (sender.equals(leader) != senderLeads && !isLinkFull(sender))) {
      keepSenderAsBackup(chain.getHeight());

      sender = senderLeads ? leader : selectFollower(chain, senderAttempt);
      senderStartNanos = nowNanos;

      startScoring(chain.getHeight());
    }
  }

  private void evaluateSender(long batchCount) {
    // On a full link another sender would be as late.
    if (sender == null
        || !isSetUp(senderStartNanos)
        || isLinkFull(sender)
        || roundTrips.isQueueSuspected(sender)) {
      return;
    }
    // Another route may have resumed first after an outage, and delivered this period's batches.
    if (scheduler.getMonotonicNanos() <= senderSilentNanos + POLICY.getScoringNanos()) {
      return;
    }
    // After an outage, its first batches duplicate those that an earlier stream had queued.
    if (scheduler.getMonotonicNanos() < Math.min(recoveryEndNanos, senderBusyUntilNanos)) {
      return;
    }
    if (content == Content.BATCHES
        ? senderScore.getTimelyCount() < batchCount / 2
        : !directory.isResponsive(sender)) {
      replaceSender();
    }
  }

  private void evaluateBackup(long batchCount) {
    if (backup == null) {
      return;
    }
    int regularCount = regularScore.getTimelyCount();
    boolean regularIsFast = regularCount >= batchCount * 9 / 10;
    if (roles.isOwnChain()
        || (regularIsFast && scheduler.getMonotonicNanos() >= backupMinEndNanos)) {
      // A voter's regular route for its own chain is the agreement itself, so it tries that again.
      backup = null;
    } else if (!regularIsFast && isSetUp(backupStartNanos)) {
      if (regularCount < batchCount / 2) {
        // Otherwise a liar could repeat the delay in every scoring period.
        extendBackup(POLICY.penaltyNanos());
      }
      if (backupFromCoordinator) {
        // Its copy only has to precede its cut, so it may well be the later one.
        extendBackup(POLICY.getShortPenaltyNanos());
      } else if (backupScore.getTimelyCount() < batchCount / 2) {
        backup = null;
      }
    }
  }

  private boolean isSetUp(long routeStartNanos) {
    return scheduler.getMonotonicNanos() - routeStartNanos > POLICY.getRouteSetupNanos();
  }

  private boolean isPreferredToBackup(PublicKey localPeer, PublicKey backupSource) {
    return directory.isLocalPeer(backupSource)
        || roles.computeRank(localPeer) < roles.computeRank(directory.getIdentityKey());
  }

  private void keepSenderAsBackup(long height) {
    if (backup == null && sender != null && content == Content.BATCHES) {
      startBackup(sender, height);
    }
  }

  private boolean startBackup(PublicKey source, long height) {
    if (!hasSpareCapacity(source)) {
      return false;
    }
    backup = source;

    backupFromCoordinator = false;
    backupStartNanos = scheduler.getMonotonicNanos();
    startScoring(height);
    return true;
  }

  private void extendBackup(long durationNanos) {
    backupMinEndNanos = Math.max(backupMinEndNanos, scheduler.getMonotonicNanos() + durationNanos);
  }

  private void replaceSender() {
    diagnostics.countEvent("batch_sender_replaced");

    if (senderLeads) {
      if (!Objects.equals(sender, failedLeader)) {
        leaderBackoff.reset();
      }
      failedLeader = sender;
      leaderBackoff.recordFailure(scheduler.getMonotonicNanos());
    }
    sender = null;
    candidate = null;
    senderAttempt++;
  }

  private void startScoring(long height) {
    scoringEndNanos = scheduler.getMonotonicNanos() + POLICY.getScoringNanos();
    scoringStartHeight = height;
    senderScore.startWindow(height);
    backupScore.startWindow(height);
    regularScore.startWindow(height);
  }

  /** A new sender's backlog would duplicate what the backup sends. A local one is fetched. */
  private boolean needsBacklog(PublicKey peer) {
    return !directory.isLocalPeer(peer) && (backup == null || peer.equals(backup) || chainBehind);
  }

  /** Sends a change at once, and again a tick later, since a subscription is one datagram. */
  private void sendSubscriptions(long height, long intervalNanos) {
    Map<PublicKey, Content> contents = new LinkedHashMap<>();
    if (candidate != null) {
      contents.put(candidate, Content.HEIGHTS);
    }
    if (sender != null) {
      boolean mayPush = content != Content.STANDBY || hasSpareCapacity(sender);
      contents.put(sender, mayPush ? content : Content.HEIGHTS);
    }
    if (backup != null) {
      contents.put(backup, Content.BATCHES);
    }
    long nowNanos = scheduler.getMonotonicNanos();
    boolean changed = !contents.equals(requested);
    boolean windowAdvanced = receivesBatches() && height >= reportedHeight + REPORT_BATCH_COUNT;
    if (changed || windowAdvanced || nowNanos >= renewalNanos) {
      reportedHeight = height;
      Map<PublicKey, Content> messages = new LinkedHashMap<>(contents);
      requested.keySet().forEach(peer -> messages.putIfAbsent(peer, Content.NOTHING));
      requested = contents;
      renewalNanos = nowNanos + (changed ? Scheduler.TICK_NANOS / 2 : intervalNanos);
      messages.forEach(
          (peer, peerContent) ->
              network.send(
                  peer,
                  Topic.EXCHANGE,
                  new ExchangeMessage.Subscribe(
                          clusterId,
                          peerContent,
                          height,
                          needsBacklog(peer),
                          streamId,
                          nowNanos,
                          !isCapacityLimited())
                      .toBytes()));
    }
  }
}
