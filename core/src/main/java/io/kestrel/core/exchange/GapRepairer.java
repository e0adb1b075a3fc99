package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the batches of one chain that peers claim to hold and that have not arrived in time. It
 * has one open fetch at most. docs/protocol.md lists the rules under "Repair".
 */
final class GapRepairer {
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
  private final ChainRoles roles;
  private final ExchangeTiming timing;
  private final LagTracker lag;
  private final ChainVerifier verifier;
  private final ChainSubscriptions subscriptions;
  private final Network network;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final CongestionDetector congestion;
  private final ToIntFunction<PublicKey> countOpenFetches;
  private final Runnable onBatchMissing;
  private final ClaimTracker claims = new ClaimTracker();

  private @Nullable OpenFetch fetch;
  private boolean fetchAnswered;
  private long congestedFetchNanos = Long.MIN_VALUE;

  /** Falls after a timeout and doubles after an answer, so that answers fit a thin link. */
  private int remoteFetchBatchCount = BatchPublisher.MAX_FETCH_BATCH_COUNT;

  private long catchUpHeight;
  private long catchUpProgressNanos;
  private long prunedHeight = -1;
  private long prunedReportEndNanos;

  private record OpenFetch(PublicKey source, long startHeight, long deadlineNanos) {}

  GapRepairer(
      int clusterId,
      ChainStore chains,
      PeerDirectory directory,
      ChainRoles roles,
      ExchangeTiming timing,
      LagTracker lag,
      ChainVerifier verifier,
      ChainSubscriptions subscriptions,
      CongestionDetector congestion,
      ToIntFunction<PublicKey> countOpenFetches,
      Runnable onBatchMissing,
      Environment environment) {
    this.clusterId = clusterId;
    this.chains = chains;
    this.directory = directory;
    this.roles = roles;
    this.timing = timing;
    this.lag = lag;
    this.verifier = verifier;
    this.subscriptions = subscriptions;
    this.congestion = congestion;
    this.countOpenFetches = countOpenFetches;
    this.onBatchMissing = onBatchMissing;
    this.network = environment.network();
    this.scheduler = environment.scheduler();
    this.diagnostics = environment.diagnostics();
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

  boolean isFetchingFrom(PublicKey peer) {
    return fetch != null && fetch.source().equals(peer);
  }

  void recordDelivery(PublicKey sender, long height) {
    if (fetch != null && fetch.source().equals(sender) && height == fetch.startHeight() + 1) {
      fetchAnswered = true;
    }
  }

  /** Ends the open fetch and returns true, unless {@code sender} is not its source. */
  boolean onFetchEnd(PublicKey sender, long baseHeight) {
    if (fetch == null || !fetch.source().equals(sender)) {
      return false;
    }
    if (baseHeight > chains.getHeight(clusterId)) {
      prunedHeight = baseHeight;
      prunedReportEndNanos = scheduler.getMonotonicNanos() + PRUNED_REPORT_NANOS;
    }
    fetchAnswered = true;
    if (!directory.isLocalPeer(sender)) {
      remoteFetchBatchCount =
          Math.min(2 * remoteFetchBatchCount, BatchPublisher.MAX_FETCH_BATCH_COUNT);
    }
    finishFetch(fetch);
    return true;
  }

  void onPeerFailed(PublicKey peer) {
    claims.recordFailure(peer, scheduler.getMonotonicNanos());
    subscriptions.onPeerFailed(peer);
    if (isFetchingFrom(peer)) {
      fetch = null;
    }
  }

  /** Returns whether a peer recently said that it has pruned the batch that this replica needs. */
  boolean isBehindPrunedLog() {
    return prunedHeight > chains.getHeight(clusterId)
        && scheduler.getMonotonicNanos() < prunedReportEndNanos;
  }

  /** Ends a fetch that has timed out, and starts one that is due. */
  void maintain(Chain chain, int rank, long nowNanos) {
    if (fetch != null && nowNanos > fetch.deadlineNanos()) {
      if (!directory.isLocalPeer(fetch.source())) {
        remoteFetchBatchCount = Math.max(remoteFetchBatchCount / 4, MIN_REMOTE_FETCH_BATCH_COUNT);
      }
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
  boolean isCatchingUp() {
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
}
