package io.kestrel.core.exchange;

import io.kestrel.consensus.ChainTip;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The receiving side of the exchange for one chain: it takes in batches and repairs gaps. */
final class ChainFollower {
  private static final long TIMELY_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long LOCAL_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long REMOTE_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** Each rank waits this much longer, so that usually one replica of a cluster fetches a batch. */
  private static final long GRACE_PER_RANK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long LOCAL_FETCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long REMOTE_FETCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  /** A congested peer is asked at most this often, so that a wrong estimate stops no chain. */
  private static final long CONGESTED_FETCH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final int MIN_REMOTE_FETCH_BATCH_COUNT = 32;
  private static final long PRUNED_REPORT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final int clusterId;
  private final ChainStore chains;
  private final PeerDirectory directory;
  private final Network network;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final ChainRoles roles;
  private final CongestionDetector congestion;
  private final ExchangeTiming timing;
  private final Predicate<PublicKey> isBusy;
  private final Runnable onBatchMissing;
  private final ChainVerifier verifier;
  private final ChainSubscriptions subscriptions;
  private final @Nullable ChunkReceiver chunks;
  private final ClaimTracker claims = new ClaimTracker();
  private final LateImportDetector lateImports = new LateImportDetector();
  private @Nullable OpenFetch fetch;
  private boolean fetchAnswered;
  private long congestedFetchNanos = Long.MIN_VALUE;

  /** Falls after a timeout and doubles after an answer, so that answers fit a thin link. */
  private int remoteFetchBatchCount = BatchPublisher.MAX_FETCH_BATCH_COUNT;

  private long spreadHeight;
  private long prunedHeight = -1;
  private long prunedReportEndNanos;

  private record OpenFetch(PublicKey source, long startHeight, long deadlineNanos) {}

  ChainFollower(
      int clusterId,
      SigningContext signing,
      ChainStore chains,
      VerificationPolicy policy,
      PeerDirectory directory,
      ChainRoles roles,
      CongestionDetector congestion,
      ExchangeTiming timing,
      Predicate<PublicKey> isBusy,
      Runnable onBatchMissing,
      Environment environment) {
    this.clusterId = clusterId;
    this.chains = chains;
    this.directory = directory;
    this.network = environment.network();
    this.scheduler = environment.scheduler();
    this.diagnostics = environment.diagnostics();
    this.roles = roles;
    this.congestion = congestion;
    this.timing = timing;
    this.isBusy = isBusy;
    this.onBatchMissing = onBatchMissing;
    this.verifier = new ChainVerifier(clusterId, signing, chains, policy, environment);
    this.subscriptions =
        new ChainSubscriptions(clusterId, roles, congestion, directory, environment);
    this.chunks =
        roles.getContent() == ExchangeMessage.Content.CHUNKS
            ? new ChunkReceiver(verifier, subscriptions, directory, environment)
            : null;
  }

  void recordClaim(PublicKey peer, long height) {
    long heldHeight = chains.getHeight(clusterId);
    if (height > heldHeight && !peer.equals(directory.getIdentityKey())) {
      claims.record(peer, height, heldHeight, scheduler.getMonotonicNanos());
      if (height > verifier.getReceivedHeight()) {
        onBatchMissing.run();
      }
    }
  }

  /** Notes that a certified header imports this chain to {@code height}. */
  void recordImport(BatchHeader importer, long height) {
    if (height > verifier.getReceivedHeight()) {
      long nowNanos = scheduler.getMonotonicNanos();
      if (importer.isCut() && importer.clusterId() != chains.getOwnClusterId()) {
        lateImports.recordWaitingCut(importer.clusterId(), height, nowNanos);
      }
      // The holder changes every second, in case the chosen one withholds.
      int attempt = (int) TimeUnit.NANOSECONDS.toSeconds(nowNanos);
      PublicKey holder = roles.selectSender(importer.clusterId(), attempt);
      if (holder != null) {
        recordClaim(holder, height);
      }
    }
  }

  /** Notes that the chain has grown. */
  void recordArrival() {
    long height = chains.getHeight(clusterId);
    long nowNanos = scheduler.getMonotonicNanos();
    if (lateImports.recordArrival(height, nowNanos, timing.getToleranceNanos())) {
      diagnostics.countEvent("cut_waited_for_batch");
      if (!roles.isOwnChain() && roles.computeRank(directory.getIdentityKey()) == 0) {
        subscriptions.addCoordinatorBackup(lateImports.getCoordinatorId(), height, nowNanos);
      }
    }
  }

  void onBatch(PublicKey sender, ExchangeMessage.BatchDelivery delivery) {
    long height = delivery.height();
    if (fetch != null && fetch.source().equals(sender) && height == fetch.startHeight() + 1) {
      fetchAnswered = true;
    }
    boolean held = verifier.holdsHeight(height);
    boolean timely = isTimely(height);
    if (!held) {
      try {
        acceptBatch(sender, delivery);
      } catch (VerificationException | DecodeException exception) {
        onPeerFailed(sender);
        throw exception;
      }
      recordClaim(sender, height);
    }
    if (timely && (verifier.holdsHeight(height) || height <= verifier.getReceivedHeight())) {
      subscriptions.recordTimelyCopy(sender, delivery.delivery(), height);
    }
    if (verifier.holdsHeight(height) && !directory.isLocalPeer(sender) && !roles.isOwnChain()) {
      spreadLocally(delivery, held, timely);
    }
  }

  boolean isFetchingFrom(PublicKey peer) {
    return fetch != null && fetch.source().equals(peer);
  }

  void maintainVerifier() {
    verifier.maintain();
  }

  void onChunk(PublicKey sender, ExchangeMessage.ChunkDelivery delivery) {
    if (chunks != null) {
      chunks.advanceTo(chains.getHeight(clusterId));
      chunks.onChunk(sender, delivery, isTimely(delivery.height()));
    }
  }

  void onFetchEnd(PublicKey sender, long baseHeight) {
    if (fetch != null && fetch.source().equals(sender)) {
      if (baseHeight > chains.getHeight(clusterId)) {
        prunedHeight = baseHeight;
        prunedReportEndNanos = scheduler.getMonotonicNanos() + PRUNED_REPORT_NANOS;
      }
      fetchAnswered = true;
      if (!directory.isLocalPeer(sender))
        remoteFetchBatchCount =
            Math.min(2 * remoteFetchBatchCount, BatchPublisher.MAX_FETCH_BATCH_COUNT);
      finishFetch(fetch);
      maintain();
    }
  }

  void onPeerFailed(PublicKey peer) {
    claims.recordFailure(peer, scheduler.getMonotonicNanos());
    subscriptions.onPeerFailed(peer);
    if (fetch != null && fetch.source().equals(peer)) {
      fetch = null;
    }
  }

  void onPeerCold(PublicKey peer) {
    subscriptions.onPeerCold(peer);
  }

  /** Returns whether a peer recently said that it has pruned the batch that this replica needs. */
  boolean isBehindPrunedLog() {
    return prunedHeight > chains.getHeight(clusterId)
        && scheduler.getMonotonicNanos() < prunedReportEndNanos;
  }

  void maintain() {
    long nowNanos = scheduler.getMonotonicNanos();
    verifier.maintain();
    Chain chain = chains.getChain(clusterId);
    int rank = roles.computeRank(directory.getIdentityKey());
    subscriptions.maintain(chain, rank, timing.isIdle(), nowNanos);
    if (fetch != null && nowNanos > fetch.deadlineNanos()) {
      if (!directory.isLocalPeer(fetch.source()))
        remoteFetchBatchCount = Math.max(remoteFetchBatchCount / 4, MIN_REMOTE_FETCH_BATCH_COUNT);
      finishFetch(fetch);
    }
    if (fetch == null) {
      long idleNanos = nowNanos - chain.getLastLink().getArrivalNanos();
      PublicKey source =
          claims.selectSource(
              verifier.getReceivedHeight(),
              nowNanos,
              idleNanos,
              peer -> computeGraceNanos(peer, rank, idleNanos));
      if (source != null) {
        verifier.verifyDeferred();
        startFetch(source, chain.getHeight(), nowNanos);
      }
    }
    if (fetch != null || claims.hasClaimAbove(verifier.getReceivedHeight())) {
      onBatchMissing.run();
    }
  }

  /** The peers that had pruned the heights below the snapshot can serve those above it. */
  void onRestored() {
    claims.clearFailures();
  }

  void forgetUnknownPeers() {
    claims.retainPeers(peer -> directory.findPeer(peer) != null);
  }

  /** A relay verifies what it receives from other clusters, so that its own cluster need not. */
  private void acceptBatch(PublicKey sender, ExchangeMessage.BatchDelivery delivery) {
    boolean local = directory.isLocalPeer(sender);
    if (delivery.delivery() == ExchangeMessage.Delivery.FETCH
        && fetch != null
        && fetch.source().equals(sender)) {
      verifier.acceptFetched(sender, delivery.decodeBatch(), !local);
    } else if (delivery.delivery() == ExchangeMessage.Delivery.SPREAD && local) {
      verifier.acceptSpread(sender, delivery.decodeBatch());
    } else {
      verifier.accept(delivery.decodeBatch());
    }
  }

  /** Returns whether a copy that arrives now is the first, or barely later than the first. */
  private boolean isTimely(long height) {
    Chain chain = chains.getChain(clusterId);
    return !chain.holdsHeight(height)
        || scheduler.getMonotonicNanos() - chain.getLink(height).getArrivalNanos()
            <= TIMELY_MARGIN_NANOS + timing.getToleranceNanos();
  }

  /**
   * The first f + 1 ranks include a correct replica. The others would only add copies to a link
   * that is slow already, so they turn to another cluster only while the chain does not grow at
   * all.
   */
  private long computeGraceNanos(PublicKey source, int rank, long idleNanos) {
    if (isBusy.test(source)) {
      return Long.MAX_VALUE;
    }
    if (directory.isLocalPeer(source)) {
      return LOCAL_GRACE_NANOS + timing.getToleranceNanos();
    }
    if (scheduler.getMonotonicNanos() < congestedFetchNanos && congestion.isCongested(source)) {
      return Long.MAX_VALUE;
    }
    long graceNanos = REMOTE_GRACE_NANOS + timing.getToleranceNanos() + rank * GRACE_PER_RANK_NANOS;
    return rank <= roles.getWatcherCount() || idleNanos >= graceNanos ? graceNanos : Long.MAX_VALUE;
  }

  private void startFetch(PublicKey source, long height, long nowNanos) {
    diagnostics.countEvent("batch_fetch_started");
    boolean local = directory.isLocalPeer(source);
    fetchAnswered = false;
    congestedFetchNanos = nowNanos + CONGESTED_FETCH_INTERVAL_NANOS;
    fetch =
        new OpenFetch(
            source,
            height,
            nowNanos
                + timing.getToleranceNanos()
                + (local ? LOCAL_FETCH_TIMEOUT_NANOS : REMOTE_FETCH_TIMEOUT_NANOS));
    long gapEndHeight = verifier.getGapEndHeight();
    if (gapEndHeight == Long.MAX_VALUE) {
      subscriptions.addBackup(source, height, nowNanos);
    } else {
      subscriptions.recordGap(source, height, nowNanos);
    }
    network.send(
        source,
        Topic.EXCHANGE,
        new ExchangeMessage.Fetch(
                clusterId,
                height + 1,
                local ? gapEndHeight : Math.min(gapEndHeight, height + remoteFetchBatchCount))
            .toBytes());
  }

  private void finishFetch(OpenFetch finished) {
    fetch = null;
    verifier.verifyDeferred();
    Chain chain = chains.getChain(clusterId);
    if (fetchAnswered && chain.getHeight() > finished.startHeight()) {
      claims.recordSuccess(finished.source(), hasGrownByFullAnswer(chain, finished.startHeight()));
    } else {
      diagnostics.countEvent("batch_fetch_failed");
      claims.recordFailure(finished.source(), scheduler.getMonotonicNanos());
      if (!congestion.isCongested(finished.source())) {
        subscriptions.onPeerFailed(finished.source());
      }
    }
  }

  private static boolean hasGrownByFullAnswer(Chain chain, long startHeight) {
    long payloadBytes = 0;
    for (long height = chain.getHeight();
        height > Math.max(startHeight, chain.getBaseHeight());
        height--) {
      payloadBytes += chain.getLink(height).getLocation().payloadSizeBytes();
    }
    return BatchPublisher.isFullAnswer(chain.getHeight() - startHeight, payloadBytes);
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
    for (PublicKey peer : directory.getLocalPeers()) {
      network.send(peer, Topic.EXCHANGE, message);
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
