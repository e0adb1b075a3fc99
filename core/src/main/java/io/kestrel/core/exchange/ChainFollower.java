package io.kestrel.core.exchange;

import io.kestrel.consensus.ChainTip;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.exchange.ExchangeMessage.Content;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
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
  private final IntPredicate isLinkLimited;
  private final ChainVerifier verifier;
  private final ChainSubscriptions subscriptions;
  private final GapRepairer repairer;
  private final ReturnRoute returnRoute;
  private final EarlyBatches earlyBatches = new EarlyBatches();
  private final LateImportDetector lateImports = new LateImportDetector();

  /** The messages that spread batches above a gap, by height. The verifier's buffer bounds them. */
  private final NavigableMap<Long, byte[]> unspreadMessages = new TreeMap<>();

  private int rank = Integer.MAX_VALUE;
  private long spreadHeight;
  private long lastDeliveryNanos = Long.MIN_VALUE;
  private long pinRenewalNanos = Long.MIN_VALUE;

  ChainFollower(int clusterId, ExchangeContext context, ChainRoles roles, ChainVerifier verifier) {
    Environment environment = context.environment();
    this.clusterId = clusterId;
    this.chains = context.chains();
    this.directory = context.directory();
    this.network = environment.network();
    this.scheduler = environment.scheduler();
    this.diagnostics = environment.diagnostics();
    this.roles = roles;
    this.timing = context.timing();
    this.spreader = context.spreader();
    this.isLinkLimited = context.isLinkLimited();
    this.verifier = verifier;
    this.subscriptions =
        new ChainSubscriptions(clusterId, roles, context.roundTrips(), directory, environment);
    this.repairer = new GapRepairer(clusterId, context, roles, verifier, subscriptions);
    this.returnRoute = new ReturnRoute(context, roles, subscriptions);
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
      if (importer.isCut()
          && timing.isRecent(importer)
          && importer.clusterId() != chains.getOwnClusterId()) {
        lateImports.recordWaitingCut(importer.clusterId(), height, nowNanos);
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

  /** Notes that the chain has grown. */
  void recordArrival() {
    repairer.recordArrival(chains.getChain(clusterId).getLastLink());
    long height = chains.getHeight(clusterId);
    long nowNanos = scheduler.getMonotonicNanos();
    if (lateImports.recordArrival(height, nowNanos, timing.getPolicy())) {
      diagnostics.countEvent("cut_waited_for_batch");
      if (!roles.isOwnChain() && rank == 0 && !isLinkLimited.test(lateImports.getCoordinatorId())) {
        subscriptions.addCoordinatorBackup(lateImports.getCoordinatorId(), height);
      }
    }
  }

  void onBatch(PublicKey sender, ExchangeMessage.BatchDelivery delivery) {
    long height = delivery.height();
    repairer.recordDelivery(sender, height);
    subscriptions.recordCopy(sender);
    boolean held = verifier.holdsHeight(height);
    boolean catchingUp =
        repairer.isCatchingUp() && !returnRoute.isBacklogAwaited(chains.getChain(clusterId));
    boolean fetched = delivery.delivery() == ExchangeMessage.Delivery.FETCH;
    boolean local = directory.isLocalPeer(sender);
    if (catchingUp && local && !fetched && height > verifier.getReceivedHeight() + 1) {
      // Above a gap it would cost a certificate check. It comes with a later fetch.
      return;
    }
    boolean timely = isTimely(height, local);
    if (!held) {
      try {
        acceptBatch(sender, delivery);
      } catch (VerificationException | DecodeException exception) {
        repairer.onPeerFailed(sender);
        throw exception;
      }
      lastDeliveryNanos = scheduler.getMonotonicNanos();
      repairer.recordClaim(sender, height);
      if (!local
          && !verifier.holdsHeight(height)
          && !fetched
          && subscriptions.isSubscribedTo(sender)) {
        earlyBatches.addBatch(chains.getChain(clusterId), sender, delivery);
      }
    }
    if (timely && (verifier.holdsHeight(height) || height <= verifier.getReceivedHeight())) {
      subscriptions.recordTimelyCopy(sender, delivery.delivery(), height);
    }
    // Local peers fetch a backlog at their own pace, since pushing it would fill their queues.
    if (verifier.holdsHeight(height) && !local && !roles.isOwnChain() && !catchingUp) {
      spreadLocally(delivery, held, timely);
    }
    sendUnspreadMessages();
    long nextHeight = chains.getHeight(clusterId) + 1;
    if (!unspreadMessages.isEmpty() && repairer.recordRouteGap(nextHeight)) {
      broadcastLocally(new ExchangeMessage.Gap(clusterId, nextHeight));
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

  void onPeerCold(PublicKey peer) {
    subscriptions.onPeerCold(peer, chains.getHeight(clusterId));
  }

  /** Updates the subscriptions and the open fetch. */
  void updateRoutes() {
    verifier.resolveDeferred();
    Chain chain = chains.getChain(clusterId);
    earlyBatches.takeVerifiable(chain).forEach(this::retryBatch);
    sendUnspreadMessages();
    rank = roles.computeRank(directory.getIdentityKey());
    Content content = roles.selectContent(rank);

    if (repairer.isCatchingUp()) {
      subscriptions.endBackup();
    }
    subscriptions.updateRoutes(chain, rank, content, timing);
    returnRoute.updateRoute(chain, rank);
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

  private void retryBatch(EarlyBatches.Entry entry) {
    try {
      onBatch(entry.sender(), entry.delivery());
    } catch (VerificationException | DecodeException exception) {
      diagnostics.recordRejection(
          "invalid_peer_message",
          "peer=%s: %s",
          entry.sender(),
          String.valueOf(exception.getMessage()));
    }
  }

  /** A relay verifies what it passes on from other clusters, so that its own cluster need not. */
  private void acceptBatch(PublicKey sender, ExchangeMessage.BatchDelivery delivery) {
    boolean local = directory.isLocalPeer(sender);
    CertifiedBatch batch = delivery.decodeBatch();
    if (delivery.delivery() == ExchangeMessage.Delivery.FETCH && repairer.isFetchingFrom(sender)) {
      verifier.acceptFetched(sender, batch, !local && !repairer.isCatchingUp());
    } else if ((delivery.delivery() == ExchangeMessage.Delivery.SPREAD && local)
        || (batch.findCertificate() == null && subscriptions.isSubscribedTo(sender))) {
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

  /**
   * Passes on a batch from another cluster. A subscription's timely copy is passed on even if it is
   * held, which tells a local replica with a backup subscription that it can end it.
   */
  private void spreadLocally(
      ExchangeMessage.BatchDelivery delivery, boolean wasHeld, boolean timely) {
    boolean subscribed = delivery.delivery() == ExchangeMessage.Delivery.SUBSCRIPTION;
    if (wasHeld && !(subscribed && timely && delivery.height() > spreadHeight)) {
      return;
    }
    byte[] message = wasHeld ? encodeHeldCopy(delivery) : delivery.encodeSpread();
    if (message == null) {
      return;
    }
    spreadHeight = Math.max(spreadHeight, delivery.height());
    unspreadMessages.put(delivery.height(), message);
  }

  /**
   * Spreads in height order. A batch above a gap would make local peers fetch the gap from this
   * replica, penalize it for lacking the gap, and then fetch from other regions.
   */
  private void sendUnspreadMessages() {
    while (!unspreadMessages.isEmpty()
        && unspreadMessages.firstKey() <= chains.getHeight(clusterId)) {
      Map.Entry<Long, byte[]> entry = Objects.requireNonNull(unspreadMessages.pollFirstEntry());
      Chain chain = chains.getChain(clusterId);
      if (chain.holdsHeight(entry.getKey())) {
        spreader.spreadBatch(
            chain.getHeader(entry.getKey()), entry.getValue(), /* mayQueue= */ rank == 0);
      }
    }
  }

  /**
   * Nothing has verified a copy of a held batch, so it is compared with the chain and sent with the
   * chain's certificate. Returns null if the chain has no certificate at its height.
   */
  private byte @Nullable [] encodeHeldCopy(ExchangeMessage.BatchDelivery delivery) {
    Chain chain = chains.getChain(clusterId);
    ChainTip held =
        chain.holdsHeight(delivery.height()) ? chain.getLink(delivery.height()).getTip() : null;
    if (held == null || held.certificate() == null) {
      return null;
    }
    Batch copy = delivery.decodeBatch().batch();
    if (!copy.getHeaderHash().equals(held.headerHash())) {
      throw new VerificationException(
          "batch of clusterId=%d height=%d has headerHash=%s, expected the certified %s"
              .formatted(clusterId, delivery.height(), copy.getHeaderHash(), held.headerHash()));
    }
    return ExchangeMessage.BatchDelivery.encodeMessage(
        ExchangeMessage.Delivery.SPREAD, new CertifiedBatch(held.certificate(), copy));
  }
}
