package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.exchange.BackupRoute.Reason;
import io.kestrel.core.exchange.ExchangeMessage.Content;
import io.kestrel.core.runtime.TimingPolicy;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * This replica's subscriptions to one chain: at a {@link SenderRoute sender}, for the content that
 * its rank gives, and at a {@link BackupRoute backup}.
 */
final class ChainSubscriptions {
  private static final int MIN_SCORED_BATCH_COUNT = 4;
  private static final int REPORT_BATCH_COUNT = Lease.MIN_WINDOW_BATCH_COUNT / 2;
  private static final TimingPolicy POLICY = TimingPolicy.DEFAULT;

  /** What the stream from the sender does, which decides how a gap is repaired. */
  enum StreamState {
    /** The link has spare capacity, so a late batch shows a fault. */
    CURRENT,
    /** The link is full or carries a backlog, so batches are late without a fault. */
    OVERLOADED,
    /** Batches still arrive on a full link, whose transport then repairs any gap. */
    QUEUED
  }

  private final int clusterId;
  private final ChainRoles roles;
  private final ExchangeContext context;
  private final RoundTripTable roundTrips;
  private final PeerDirectory directory;
  private final Scheduler scheduler;
  private final SenderRoute sender;
  private final BackupRoute backup;

  private Map<PublicKey, Content> requested = Map.of();
  private Content content = Content.NOTHING;
  private int coordinatorAttempt;

  /** The last period in which cuts kept waiting for this chain. */
  private long waitStartNanos;

  private long waitEndNanos = Long.MIN_VALUE;
  private long renewalNanos = Long.MIN_VALUE;
  private long reportedHeight;
  private long scoringEndNanos = Long.MIN_VALUE;
  private long scoringStartHeight;
  private long streamId;
  private long streamActivityNanos;

  ChainSubscriptions(int clusterId, ChainRoles roles, ExchangeContext context) {
    this.clusterId = clusterId;
    this.roles = roles;
    this.context = context;
    this.roundTrips = context.roundTrips();
    this.directory = context.directory();
    this.scheduler = context.environment().scheduler();
    this.sender = new SenderRoute(clusterId, roles, context);
    this.backup = new BackupRoute(directory, roundTrips, scheduler);
  }

  @Nullable PublicKey findSender() {
    return sender.findPeer();
  }

  BackupRoute getBackup() {
    return backup;
  }

  StreamState getStreamState() {
    if (sender.isBusy() && sender.isLinkFull()) {
      return StreamState.QUEUED;
    }
    return sender.isOverloaded() ? StreamState.OVERLOADED : StreamState.CURRENT;
  }

  /** Returns whether {@code peer} is the sender, and has recently delivered part of a backlog. */
  boolean isStreamingBacklog(PublicKey peer) {
    return peer.equals(sender.findPeer()) && sender.isChainBehind() && sender.isBusy();
  }

  boolean receivesBatches() {
    return requested.containsValue(Content.BATCHES);
  }

  boolean isSubscribedTo(PublicKey peer) {
    return requested.containsKey(peer);
  }

  /** Returns whether a change of relay could fill the link. An idle network has no backlog. */
  boolean isCapacityLimited() {
    return context.timing().isIdle()
        ? roundTrips.wasRecentlyCongested(clusterId)
        : sender.isCapacityLimited();
  }

  /** Notes any batch from {@code peer}, also a duplicate. */
  void recordCopy(PublicKey peer) {
    if (peer.equals(sender.findPeer())) {
      sender.recordCopy();
      streamActivityNanos = scheduler.getMonotonicNanos();
    }
  }

  /** Scores a copy of a batch that arrived no later, or barely later, than the first copy. */
  void recordTimelyCopy(PublicKey peer, ExchangeMessage.Delivery delivery, long height) {
    PublicKey backupPeer = backup.findPeer();
    if (delivery == ExchangeMessage.Delivery.SPREAD) {
      if (backupPeer != null
          && (directory.isLocalPeer(backupPeer)
              || roles.computeRank(peer) < roles.computeRank(directory.getIdentityKey()))) {
        backup.recordTimelyCopy(height, /* regular= */ true);
      }
    } else if (delivery == ExchangeMessage.Delivery.SUBSCRIPTION) {
      if (peer.equals(sender.findPeer()) && content == Content.BATCHES) {
        sender.recordTimelyCopy(height);
        backup.recordTimelyCopy(height, /* regular= */ true);
      } else if (peer.equals(backupPeer)) {
        backup.recordTimelyCopy(height, /* regular= */ false);
      }
    }
  }

  /**
   * Subscribes to {@code source}, which has a late batch, and returns whether it did. A local peer
   * replaces no backup.
   */
  boolean addBackup(PublicKey source, long height) {
    boolean mayReplace =
        backup.findPeer() == null
            || (!directory.isLocalPeer(source) && backup.hasReason(Reason.REPAIR));
    if (mayReplace
        && requested.get(source) != Content.BATCHES
        && startBackup(source, Reason.REPAIR, height)) {
      context.environment().diagnostics().countEvent("backup_subscription_started");
      sendSubscriptions(height, POLICY.getRenewalNanos());
      return true;
    }
    return false;
  }

  /**
   * Notes, at the relay, that a cut has waited for this chain since {@code cutNanos}. A cluster
   * accepts a cut only with its batches, so if that lasts, a voter of the coordinator becomes the
   * backup.
   */
  void recordWaitingCut(int coordinatorId, long cutNanos, long height) {
    long nowNanos = scheduler.getMonotonicNanos();
    waitStartNanos =
        cutNanos > waitEndNanos + POLICY.getRenewalNanos() / 2 ? nowNanos : waitStartNanos;
    waitEndNanos = nowNanos;
    // A long wait is usually a queue, which may drain by itself.
    long timeoutNanos =
        nowNanos - cutNanos > 3 * POLICY.jitterNanos()
            ? POLICY.getRouteSetupNanos()
            : POLICY.getScoringNanos();
    if (waitEndNanos - waitStartNanos < timeoutNanos
        || sender.isRecovering()
        || context.isLinkLimited().test(coordinatorId)
        || (backup.hasReason(Reason.CUTS_WAIT) && !backup.isSetUp())) {
      return;
    }
    waitStartNanos = nowNanos;
    if (startBackup(
        roles.selectSender(coordinatorId, coordinatorAttempt++), Reason.CUTS_WAIT, height)) {
      context.environment().diagnostics().countEvent("backup_subscription_started");
      backup.extendRoute(POLICY.getShortPenaltyNanos());
    }
  }

  void onPeerFailed(PublicKey peer) {
    if (peer.equals(backup.findPeer())) {
      backup.endRoute();
    }
    if (peer.equals(sender.findPeer())) {
      sender.replaceSender();
    }
  }

  /** Moves away from {@code peer}, which still delivers. */
  void onPeerDeprioritized(PublicKey peer, long height) {
    if (peer.equals(sender.findPeer())) {
      keepAsBackup(peer, height);
      sender.replaceSender();
    }
  }

  /** Has the sender repeat everything above the tip, because its stream has large gaps. */
  void restartStream() {
    streamId++;
    streamActivityNanos = scheduler.getMonotonicNanos();
    renewalNanos = Long.MIN_VALUE;
  }

  /**
   * Selects the routes for {@code rank}, and renews their leases.
   *
   * @param heavy whether the chain's rate is so high that each region should have its own sender
   */
  void updateRoutes(Chain chain, int rank, boolean heavy) {
    long height = chain.getHeight();
    Content newContent = roles.selectContent(rank);
    sender.recordChainBehind(!context.timing().isRecent(chain.getTip().header()));
    if ((newContent == Content.BATCHES) != (content == Content.BATCHES)) {
      keepAsBackup(sender.findPeer(), height);
      backup.cancelExtension();
      sender.restartSetup();
      startScoring(height);
    }
    content = newContent;
    backup.endIfCongested();
    evaluateRoutes(height);
    if (content == Content.NOTHING) {
      sender.endRoute();
    } else {
      sender.detectStall(chain, content);
      PublicKey previous = sender.findPeer();
      if (sender.selectSender(chain, rank == 0 && !heavy && !roles.isOwnChain())) {
        keepAsBackup(previous, height);
        startScoring(height);
      }
      restartBlockedStream();
    }
    updateAbsenceBackup(chain, rank);
    sendSubscriptions(height, context.timing().getRenewalNanos());
  }

  private void evaluateRoutes(long height) {
    long batchCount = height - scoringStartHeight;
    if (scheduler.getMonotonicNanos() >= scoringEndNanos && batchCount >= MIN_SCORED_BATCH_COUNT) {
      sender.evaluateRoute(batchCount, content);
      if (roles.isOwnChain()) {
        // A voter's regular route for its own chain is the agreement itself, so it tries that
        // again.
        backup.endRoute();
      }
      backup.evaluateRoute(batchCount);
      startScoring(height);
    }
  }

  /** The coordinator orders a returning region's backlog as soon as its own link has recovered. */
  private void updateAbsenceBackup(Chain chain, int rank) {
    Chain coordinator =
        rank == 0 && !roles.isOwnChain() ? context.timing().findLiveCoordinator(chain) : null;
    boolean remote =
        coordinator != null && coordinator.getClusterId() != context.chains().getOwnClusterId();
    // A new sender's stream can start late or stall during the route setup time.
    boolean awaitsSetup =
        coordinator != null
            && context.timing().isOtherRegionReturning(chain, coordinator)
            && !sender.isSetUp();
    PublicKey source =
        coordinator != null && remote && (sender.isRecovering() || awaitsSetup)
            ? roles.selectSender(coordinator.getClusterId(), 0)
            : null;
    if (backup.hasReason(Reason.REGION_ABSENT)) {
      if (!Objects.equals(source, backup.findPeer())
          || (!awaitsSetup && !sender.isChainBehind() && sender.isDelivering())) {
        backup.endRoute();
      }
    } else if (scheduler.getMonotonicNanos() - chain.getLastLink().getArrivalNanos()
            > POLICY.leaseNanos()
        && !roundTrips.wasRecentlyCongested(clusterId)) {
      startBackup(source, Reason.REGION_ABSENT, chain.getHeight());
    }
  }

  /** A stream that stops on an idle link has a gap, above which its window is exhausted. */
  private void restartBlockedStream() {
    long nowNanos = scheduler.getMonotonicNanos();
    PublicKey peer = sender.findPeer();
    if (!sender.isChainBehind()
        || content != Content.BATCHES
        || peer == null
        || !roundTrips.isAnsweringPromptly(peer)) {
      streamActivityNanos = nowNanos;
    } else if (nowNanos - streamActivityNanos > POLICY.getScoringNanos()) {
      restartStream();
    }
  }

  private void keepAsBackup(@Nullable PublicKey previousSender, long height) {
    if (backup.findPeer() == null && content == Content.BATCHES) {
      startBackup(previousSender, Reason.REPAIR, height);
    }
  }

  private boolean startBackup(@Nullable PublicKey source, Reason reason, long height) {
    boolean started = source != null && backup.tryStart(source, reason);
    if (started) {
      startScoring(height);
    }
    return started;
  }

  private void startScoring(long height) {
    scoringEndNanos = scheduler.getMonotonicNanos() + POLICY.getScoringNanos();
    scoringStartHeight = height;
    sender.startScoring(height);
    backup.startScoring(height);
  }

  /** Sends a change at once, and again a tick later, since a subscription is one datagram. */
  private void sendSubscriptions(long height, long intervalNanos) {
    Map<PublicKey, Content> contents = selectContents();
    long nowNanos = scheduler.getMonotonicNanos();
    boolean changed = !contents.equals(requested);
    boolean windowAdvanced = receivesBatches() && height >= reportedHeight + REPORT_BATCH_COUNT;
    if (changed || windowAdvanced || nowNanos >= renewalNanos) {
      reportedHeight = height;
      Map<PublicKey, Content> messages = new LinkedHashMap<>(contents);
      requested.keySet().forEach(peer -> messages.putIfAbsent(peer, Content.NOTHING));
      requested = contents;
      renewalNanos = nowNanos + (changed ? Scheduler.TICK_NANOS / 2 : intervalNanos);
      messages.forEach(this::sendSubscription);
    }
  }

  private Map<PublicKey, Content> selectContents() {
    Map<PublicKey, Content> contents = new LinkedHashMap<>();
    PublicKey candidatePeer = sender.findCandidate();
    if (candidatePeer != null) {
      contents.put(candidatePeer, Content.HEIGHTS);
    }
    PublicKey senderPeer = sender.findPeer();
    if (senderPeer != null) {
      boolean mayPush = content != Content.STANDBY || backup.hasSpareCapacity(senderPeer);
      contents.put(senderPeer, mayPush ? content : Content.HEIGHTS);
    }
    PublicKey backupPeer = backup.findPeer();
    if (backupPeer != null) {
      contents.put(backupPeer, Content.BATCHES);
    }
    return contents;
  }

  private void sendSubscription(PublicKey peer, Content peerContent) {
    // A new sender's backlog would duplicate what the backup sends. A local one is fetched.
    boolean resumes =
        !directory.isLocalPeer(peer)
            && (backup.findPeer() == null
                || peer.equals(backup.findPeer())
                || sender.isChainBehind());
    ExchangeMessage message =
        new ExchangeMessage.Subscribe(
            clusterId,
            peerContent,
            reportedHeight,
            resumes,
            streamId,
            scheduler.getMonotonicNanos(),
            !sender.isCapacityLimited());
    context.environment().network().send(peer, Topic.EXCHANGE, message.toBytes());
  }
}
