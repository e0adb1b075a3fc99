package io.kestrel.core.exchange;

import io.kestrel.consensus.ChainTip;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainLink;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.exchange.ExchangeMessage.BatchDelivery;
import io.kestrel.core.exchange.ExchangeMessage.Delivery;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.TimingPolicy;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The receiving side of the exchange for one chain: it takes in batches, and spreads them. */
final class ChainFollower {

  private final int clusterId;
  private final ChainStore chains;
  private final PeerDirectory directory;
  private final Network network;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final ChainRoles roles;
  private final ExchangeTiming timing;
  private final LocalSpreader spreader;

  private final ChainVerifier verifier;
  private final ChainSubscriptions subscriptions;
  private final GapRepairer repairer;

  private final EarlyBatches earlyBatches = new EarlyBatches();
  private final ChainRate rate;

  /** The chain's batches up to this height are spread as they are appended. */
  private long remoteHeight;

  private int rank = Integer.MAX_VALUE;
  private long spreadHeight;
  private ExchangeMessage.@Nullable Forward pendingForward;
  private long forwardedHeight;
  private long lastDeliveryNanos = Long.MIN_VALUE;
  private long pinRenewalNanos = Long.MIN_VALUE;
  private @Nullable WaitingCut waitingCut;

  /** The oldest cut that has arrived before the batch at {@code height}, which it covers. */
  private record WaitingCut(int coordinatorId, long height, long arrivalNanos) {}

  ChainFollower(int clusterId, ExchangeContext context) {
    Environment environment = context.environment();
    this.clusterId = clusterId;
    this.chains = context.chains();
    this.directory = context.directory();
    this.network = environment.network();
    this.scheduler = environment.scheduler();
    this.diagnostics = environment.diagnostics();
    this.roles = new ChainRoles(clusterId, context);
    this.timing = context.timing();
    this.spreader = context.spreader();
    this.verifier = new ChainVerifier(clusterId, context);
    this.rate = new ChainRate(environment.workers().getCheckCostFactor());
    this.subscriptions = new ChainSubscriptions(clusterId, roles, context);
    this.repairer = new GapRepairer(clusterId, context, roles, verifier, subscriptions, rate);
  }

  /** Returns whether this replica brings the chain into its cluster. */
  boolean isRelaying() {
    return !roles.isOwnChain() && subscriptions.receivesBatches();
  }

  /** Returns the local replica that may queue this chain's batches, or null. */
  @Nullable PublicKey findQueueingRelay() {
    return roles.isOwnChain() || chains.getChain(clusterId).getTip().header().isCut()
        ? null
        : roles.findRelay();
  }

  boolean isLinkLimited() {
    return roles.isPinned();
  }

  long getLastDeliveryNanos() {
    return lastDeliveryNanos;
  }

  GapRepairer getRepairer() {
    return repairer;
  }

  /** Notes that a certified header imports this chain to {@code height}. */
  void recordImport(BatchHeader importer, long height) {
    if (height > verifier.getReceivedHeight()) {
      long nowNanos = scheduler.getMonotonicNanos();
      if (waitingCut == null
          && importer.isCut()
          && !chains.isCoordinating()
          && timing.isRecent(importer)) {
        waitingCut = new WaitingCut(importer.clusterId(), height, nowNanos);
      }
      // The holder changes every second, in case the chosen one withholds.
      int attempt = (int) TimeUnit.NANOSECONDS.toSeconds(nowNanos);
      PublicKey holder = roles.selectSender(importer.clusterId(), attempt);
      if (holder != null) {
        repairer.recordClaim(holder, height);
      }
      if (importer.isCut()) {
        repairer.recordOvertakingCut(height);
      }
    }
  }

  /**
   * Notes that the chain has grown, and spreads {@code batch} if it came from another region.
   * Spreading it above a gap would make local peers fetch the gap from this replica, and penalize
   * it for lacking that.
   */
  void onBatchAppended(CertifiedBatch batch) {
    if (batch.getHeader().height() <= remoteHeight && !isCatchingUp()) {
      spreadBatch(batch);
    }
    ChainLink link = chains.getChain(clusterId).getLastLink();
    rate.recordBatch(
        link.getHeader().timestampMillis(),
        link.getLocation().payloadSizeBytes(),
        link.getArrivalNanos());
    WaitingCut cut = waitingCut;
    if (cut != null && link.getHeader().height() >= cut.height()) {
      waitingCut = null;
      long toleranceNanos =
          timing.getPolicy().jitterNanos() - TimingPolicy.DEFAULT.jitterNanos() / 2;
      if (rank == 0
          && !roles.isOwnChain()
          && link.getArrivalNanos() - cut.arrivalNanos() > toleranceNanos) {
        diagnostics.countEvent("cut_waited_for_batch");
        subscriptions.recordWaitingCut(cut.coordinatorId(), cut.arrivalNanos(), cut.height());
      }
    }
  }

  /** Returns whether this replica receives a backlog for which no cut waits. */
  private boolean isCatchingUp() {
    Chain chain = chains.getChain(clusterId);
    if (!repairer.isCatchingUp()
        || subscriptions.getBackup().hasReason(BackupRoute.Reason.REGION_ABSENT)) {
      return false;
    }
    Chain coordinator = timing.findLiveCoordinator(chain);
    return coordinator == null || !timing.isOtherRegionReturning(chain, coordinator);
  }

  /** Notes that the next batch from {@code localPeer} is to be passed on. */
  void onForward(PublicKey localPeer, ExchangeMessage.Forward forward) {
    if (forward.height() > forwardedHeight && roles.computeRank(localPeer) == 0) {
      pendingForward = forward;
    }
  }

  void onBatch(PublicKey sender, BatchDelivery delivery) {
    handleBatch(sender, delivery);
    retryEarlyBatches();
    long nextHeight = chains.getHeight(clusterId) + 1;
    if (remoteHeight > nextHeight && repairer.recordRouteGap(nextHeight)) {
      broadcastLocally(new ExchangeMessage.Gap(clusterId, nextHeight));
    }
  }

  private void handleBatch(PublicKey sender, BatchDelivery delivery) {
    long height = delivery.height();
    repairer.recordDelivery(sender, height);
    subscriptions.recordCopy(sender);
    boolean catchingUp = isCatchingUp();
    boolean local = directory.isLocalPeer(sender);
    if (catchingUp
        && local
        && delivery.delivery() != Delivery.FETCH
        && height > verifier.getNextHeight()) {
      // Above a gap it would cost a certificate check. It comes with a later fetch.
      return;
    }
    // Local peers fetch a backlog at their own pace, since pushing it would fill their queues.
    boolean spreads = !local && !roles.isOwnChain() && !catchingUp;
    boolean timely = isTimely(height, local);
    boolean held = verifier.holdsHeight(height);
    if (!held) {
      acceptBatch(sender, delivery, spreads);
    } else if (spreads
        && timely
        && delivery.delivery() == Delivery.SUBSCRIPTION
        && height > spreadHeight) {
      // This tells a local replica that it can end its backup.
      decodeHeldCopy(delivery).ifPresent(this::spreadBatch);
    }
    if (timely && (verifier.holdsHeight(height) || height <= verifier.getReceivedHeight())) {
      // Any voter may pass on the relay's copy of a heavy chain.
      PublicKey origin =
          rate.isHeavy() && delivery.delivery() == Delivery.SPREAD ? roles.findRelay() : null;
      subscriptions.recordTimelyCopy(
          Objects.requireNonNullElse(origin, sender), delivery.delivery(), height);
    }
    if (pendingForward != null
        && pendingForward.height() == height
        && verifier.holdsHeight(height)) {
      forwardBatch(pendingForward, delivery, held);
    }
  }

  private void forwardBatch(
      ExchangeMessage.Forward forward, BatchDelivery delivery, boolean wasHeld) {
    pendingForward = null;
    forwardedHeight = forward.height();
    if (!wasHeld && delivery.delivery() == Delivery.SPREAD) {
      spreader.forwardBatch(forward.receivers(), delivery.buffer());
    } else {
      decodeHeldCopy(delivery)
          .map(copy -> BatchDelivery.encodeMessage(Delivery.SPREAD, copy))
          .ifPresent(message -> spreader.forwardBatch(forward.receivers(), message));
    }
  }

  void resolveDeferred() {
    verifier.resolveDeferred();
  }

  void onFetchEnd(PublicKey sender, long baseHeight) {
    if (repairer.onFetchEnd(sender, baseHeight)) {
      updateRoutes();
    }
  }

  void onPin(PublicKey localPeer) {
    roles.recordPin(localPeer);
  }

  void onPeerDeprioritized(PublicKey peer) {
    subscriptions.onPeerDeprioritized(peer, chains.getHeight(clusterId));
  }

  /** Updates the subscriptions and the open fetch. */
  void updateRoutes() {
    verifier.resolveDeferred();
    Chain chain = chains.getChain(clusterId);
    retryEarlyBatches();
    rank = roles.computeRank(directory.getIdentityKey());
    if (repairer.isCatchingUp()
        && !subscriptions.getBackup().hasReason(BackupRoute.Reason.REGION_ABSENT)) {
      // A replica that is far behind could not use its batches.
      subscriptions.getBackup().endRoute();
    }
    subscriptions.updateRoutes(chain, rank, rate.isHeavy());
    repairer.updateFetch(chain, rank);
    if (rank == 0 && isRelaying() && subscriptions.isCapacityLimited()) {
      renewPin();
    }
  }

  private void renewPin() {
    if (scheduler.getMonotonicNanos() >= pinRenewalNanos) {
      pinRenewalNanos = scheduler.getMonotonicNanos() + timing.getPolicy().getRenewalNanos();
      roles.recordPin(directory.getIdentityKey());
      broadcastLocally(new ExchangeMessage.Pin(clusterId));
    }
  }

  private void broadcastLocally(ExchangeMessage message) {
    byte[] bytes = message.toBytes();
    directory.getLocalPeers().forEach(peer -> network.send(peer, Topic.EXCHANGE, bytes));
  }

  private void retryEarlyBatches() {
    while (true) {
      EarlyBatches.Entry entry = earlyBatches.takeBatch(verifier.getNextHeight());
      if (entry == null) {
        return;
      }
      try {
        handleBatch(entry.sender(), entry.delivery());
      } catch (VerificationException | DecodeException exception) {
        diagnostics.recordRejection(
            "invalid_peer_message",
            "peer=%s: %s",
            entry.sender(),
            String.valueOf(exception.getMessage()));
      }
    }
  }

  private void acceptBatch(PublicKey sender, BatchDelivery delivery, boolean spreads) {
    long previousRemoteHeight = remoteHeight;
    remoteHeight = spreads ? Math.max(remoteHeight, delivery.height()) : remoteHeight;
    try {
      verifyBatch(sender, delivery);
    } catch (VerificationException | DecodeException exception) {
      repairer.onPeerFailed(sender);
      throw exception;
    } finally {
      remoteHeight = verifier.holdsHeight(delivery.height()) ? remoteHeight : previousRemoteHeight;
    }
    lastDeliveryNanos = scheduler.getMonotonicNanos();
    repairer.recordClaim(sender, delivery.height());
    if (delivery.height() > verifier.getNextHeight()
        && !verifier.holdsHeight(delivery.height())
        && delivery.delivery() == Delivery.SUBSCRIPTION
        && subscriptions.isSubscribedTo(sender)) {
      earlyBatches.addBatch(chains.getChain(clusterId), sender, delivery);
    }
  }

  /** A replica verifies at once what it passes on. */
  private void verifyBatch(PublicKey sender, BatchDelivery delivery) {
    boolean local = directory.isLocalPeer(sender);
    boolean forwards = pendingForward != null && pendingForward.height() == delivery.height();
    CertifiedBatch batch = delivery.decodeBatch();
    if (delivery.delivery() == Delivery.FETCH && repairer.isFetchingFrom(sender)) {
      verifier.acceptFetched(sender, batch, !local && !repairer.isCatchingUp());
    } else if ((delivery.delivery() == Delivery.SPREAD && local && !forwards)
        || (batch.findCertificate() == null && (local || subscriptions.isSubscribedTo(sender)))) {
      verifier.acceptSpread(sender, batch);
    } else {
      verifier.accept(batch);
    }
  }

  /** Returns whether a copy that arrives now is the first, or barely later than the first. */
  private boolean isTimely(long height, boolean local) {
    Chain chain = chains.getChain(clusterId);
    long queueNanos = local ? timing.getSpreadDelayNanos(chain.getTip().header()) : 0;
    return !chain.holdsHeight(height)
        || scheduler.getMonotonicNanos() - chain.getLink(height).getArrivalNanos()
            <= timing.getPolicy().jitterNanos() + queueNanos;
  }

  private void spreadBatch(CertifiedBatch batch) {
    spreadHeight = batch.getHeader().height();
    byte[] message = BatchDelivery.encodeMessage(Delivery.SPREAD, batch);
    if (rank == 0 && rate.isHeavy()) {
      spreader.spreadThroughPeers(clusterId, spreadHeight, message);
    } else {
      spreader.spreadBatch(batch.getHeader(), message, /* mayQueue= */ rank == 0);
    }
  }

  /**
   * Nothing has verified a copy of a held batch, so it is compared with the chain and sent with the
   * chain's certificate. The result is empty if the chain has no certificate at its height.
   */
  private Optional<CertifiedBatch> decodeHeldCopy(BatchDelivery delivery) {
    Chain chain = chains.getChain(clusterId);
    ChainTip held =
        chain.holdsHeight(delivery.height()) ? chain.getLink(delivery.height()).getTip() : null;
    if (held == null || held.certificate() == null) {
      return Optional.empty();
    }
    Batch copy = delivery.decodeBatch().batch();
    if (!copy.getHeaderHash().equals(held.headerHash())) {
      throw new VerificationException(
          "batch of clusterId=%d height=%d has headerHash=%s, expected the certified %s"
              .formatted(clusterId, delivery.height(), copy.getHeaderHash(), held.headerHash()));
    }
    return Optional.of(new CertifiedBatch(held.certificate(), copy));
  }
}
