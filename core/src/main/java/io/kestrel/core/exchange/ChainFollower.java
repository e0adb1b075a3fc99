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
import java.util.function.ToIntFunction;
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

  /**
   * The answers to a lagging replica wait for its CPU, so repeating a fetch would only add work.
   */
  private static final long LAGGING_FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A lagging replica asks another region only after its own has failed it for this long. */
  private static final long LAGGING_REMOTE_GRACE_NANOS = 2 * LAGGING_FETCH_TIMEOUT_NANOS;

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
  private final LagTracker lag;
  private final ToIntFunction<PublicKey> countOpenFetches;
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

  private long catchUpHeight;
  private long catchUpProgressNanos;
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
      LagTracker lag,
      ToIntFunction<PublicKey> countOpenFetches,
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
    this.lag = lag;
    this.countOpenFetches = countOpenFetches;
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
    boolean catchingUp = isCatchingUp();
    boolean fetched = delivery.delivery() == ExchangeMessage.Delivery.FETCH;
    boolean local = directory.isLocalPeer(sender);
    if (catchingUp && local && !fetched && height > verifier.getReceivedHeight() + 1) {
      // Above a gap it would cost a certificate check. It comes with a later fetch.
      return;
    }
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
    // Local peers fetch a backlog at their own pace, since pushing it would fill their queues.
    if (verifier.holdsHeight(height) && !local && !roles.isOwnChain() && !(catchingUp && fetched)) {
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
    subscriptions.onPeerFailed(peer);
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
    trackCatchUp(chain.getHeight(), nowNanos);
    if (fetch == null) {
      long idleNanos = nowNanos - chain.getLastLink().getArrivalNanos();
      PublicKey source =
          claims.selectSource(
              verifier.getReceivedHeight(),
              nowNanos,
              idleNanos,
              peer -> computeGraceNanos(peer, rank, idleNanos),
              peer -> isCatchingUp() ? estimateLoad(peer) : 0);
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

  /**
   * Returns whether this replica is seconds behind its cluster, or behind a verified batch. The
   * relays of a small network may push such a backlog, which is faster on a thin wide-area link.
   */
  private boolean isCatchingUp() {
    return lag.isLagging()
        || (timing.isNetworkLarge() && verifier.countMissingBatches() > lag.getMaxLagBatchCount());
  }

  /** Notes when the chain last had no large gap, or had closed it by a full answer. */
  private void trackCatchUp(long height, long nowNanos) {
    if (!isCatchingUp() || height >= catchUpHeight + getMaxFetchBatchCount()) {
      catchUpHeight = height;
      catchUpProgressNanos = nowNanos;
    }
  }

  private int getMaxFetchBatchCount() {
    return directory.scaleBatchCount(BatchPublisher.MAX_FETCH_BATCH_COUNT);
  }

  /** A relay verifies what it passes on from other clusters, so that its own cluster need not. */
  private void acceptBatch(PublicKey sender, ExchangeMessage.BatchDelivery delivery) {
    boolean local = directory.isLocalPeer(sender);
    if (delivery.delivery() == ExchangeMessage.Delivery.FETCH
        && fetch != null
        && fetch.source().equals(sender)) {
      verifier.acceptFetched(sender, delivery.decodeBatch(), !local && !isCatchingUp());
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
    if (countOpenFetches.applyAsInt(source) >= BatchPublisher.MAX_FETCHES_PER_PEER) {
      return Long.MAX_VALUE;
    }
    if (directory.isLocalPeer(source)) {
      return LOCAL_GRACE_NANOS + timing.getToleranceNanos();
    }
    if (scheduler.getMonotonicNanos() < congestedFetchNanos && congestion.isCongested(source)) {
      return Long.MAX_VALUE;
    }
    if (lag.isLagging()) {
      return idleNanos >= LAGGING_REMOTE_GRACE_NANOS ? LAGGING_REMOTE_GRACE_NANOS : Long.MAX_VALUE;
    }
    if (rank > 0 && isCatchingUp() && !hasCatchUpStalled(rank)) {
      return Long.MAX_VALUE;
    }
    long graceNanos = REMOTE_GRACE_NANOS + timing.getToleranceNanos() + rank * GRACE_PER_RANK_NANOS;
    return rank <= roles.getWatcherCount() || idleNanos >= graceNanos ? graceNanos : Long.MAX_VALUE;
  }

  /**
   * Rank 0 closes a large gap for the whole cluster. The next ranks join it one by one, and only
   * while it brings less than a full answer per timeout.
   */
  private boolean hasCatchUpStalled(int rank) {
    return scheduler.getMonotonicNanos() - catchUpProgressNanos
        > REMOTE_FETCH_TIMEOUT_NANOS + rank * (GRACE_PER_RANK_NANOS + timing.getToleranceNanos());
  }

  /** Spreads the chains over the sources, so that no voter's votes wait behind its answers. */
  private int estimateLoad(PublicKey source) {
    return countOpenFetches.applyAsInt(source)
        + (directory.isCold(source) ? BatchPublisher.MAX_FETCHES_PER_PEER : 0);
  }

  /**
   * An answer covers the same time in any network, so that the chains catch up together and
   * execution can follow them.
   */
  private void startFetch(PublicKey source, long height, long nowNanos) {
    diagnostics.countEvent("batch_fetch_started");
    boolean local = directory.isLocalPeer(source);
    int maxBatchCount =
        Math.min(getMaxFetchBatchCount(), local ? Integer.MAX_VALUE : remoteFetchBatchCount);
    long gapEndHeight = verifier.getGapEndHeight();
    long timeoutNanos = local ? LOCAL_FETCH_TIMEOUT_NANOS : REMOTE_FETCH_TIMEOUT_NANOS;
    if (isCatchingUp()) {
      timeoutNanos =
          (local ? LAGGING_FETCH_TIMEOUT_NANOS : timeoutNanos) + 2 * timing.getToleranceNanos();
    } else if (gapEndHeight == Long.MAX_VALUE) {
      subscriptions.addBackup(source, height, nowNanos);
    } else {
      subscriptions.recordGap(source, height, nowNanos);
    }
    fetchAnswered = false;
    congestedFetchNanos = nowNanos + CONGESTED_FETCH_INTERVAL_NANOS;
    fetch = new OpenFetch(source, height, nowNanos + timing.getToleranceNanos() + timeoutNanos);
    long lastHeight = Math.min(gapEndHeight, height + maxBatchCount);
    network.send(
        source,
        Topic.EXCHANGE,
        new ExchangeMessage.Fetch(clusterId, height + 1, lastHeight).toBytes());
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

  private boolean hasGrownByFullAnswer(Chain chain, long startHeight) {
    long payloadBytes = 0;
    for (long height = chain.getHeight();
        height > Math.max(startHeight, chain.getBaseHeight());
        height--) {
      payloadBytes += chain.getLink(height).getLocation().payloadSizeBytes();
    }
    long batchCount = chain.getHeight() - startHeight;
    return batchCount >= getMaxFetchBatchCount()
        || BatchPublisher.isFullAnswer(batchCount, payloadBytes);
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
      if (!lag.isPeerLagging(peer)) {
        network.send(peer, Topic.EXCHANGE, message);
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
