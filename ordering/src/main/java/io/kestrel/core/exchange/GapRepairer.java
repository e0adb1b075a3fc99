package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.exchange.ChainSubscriptions.StreamState;
import io.kestrel.core.runtime.RoundTripEstimator;
import io.kestrel.core.runtime.TimingPolicy;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.Peer;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the batches of one chain that peers claim to hold and that have not arrived in time. It
 * has one open fetch at most. docs/exchange.md lists the rules under "Repair".
 *
 * <p>A small gap on a link with spare capacity is <em>urgent</em>: several ranks may start a backup
 * for it. Any other gap is fetched by one rank at a time, and only while the chain does not grow,
 * so that no batch crosses a full link twice.
 */
final class GapRepairer {
  private static final int MAX_URGENT_BATCH_COUNT = 64;

  /** A fetch whose batches keep arriving may take this many timeouts in all. */
  private static final int MAX_TIMEOUT_COUNT = 8;

  /** The transport's parity follows a lost packet within this time. */
  private static final long PARITY_NANOS = 4 * TimingPolicy.DEFAULT.jitterNanos();

  private static final long BURST_NANOS = TimingPolicy.DEFAULT.jitterNanos() / 10;

  private final int clusterId;
  private final ChainStore chains;
  private final PeerDirectory directory;
  private final ExchangeTiming timing;
  private final LagTracker lag;
  private final RoundTripTable roundTrips;
  private final ExchangeContext context;
  private final ChainRoles roles;
  private final ChainVerifier verifier;
  private final ChainSubscriptions subscriptions;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final ClaimTracker claims = new ClaimTracker();
  private final ChainRate rate;

  private @Nullable OpenFetch fetch;

  /** Where the last fetch from another region began, until an answer makes the chain grow. */
  private long unansweredHeight = Long.MAX_VALUE;

  /** The last peer in another region that has delivered a batch. */
  private @Nullable PublicKey streamSource;

  private boolean lastFetchFailed;
  private long routeGapHeight;

  private long catchUpHeight;
  private long catchUpProgressNanos;
  private long prunedHeight = -1;
  private long prunedReportEndNanos;

  private static final class OpenFetch {
    final PublicKey source;
    long startHeight;
    int maxBatchCount;
    long startNanos;
    long timeoutNanos;
    long deliveredHeight;
    long deliveredNanos;

    /** The height that completes an urgent fetch, whose answer has no end marker. */
    long endHeight = Long.MAX_VALUE;

    OpenFetch(PublicKey source) {
      this.source = source;
    }

    boolean hasTimedOut(long nowNanos) {
      return nowNanos - deliveredNanos > timeoutNanos
          || nowNanos - startNanos > MAX_TIMEOUT_COUNT * timeoutNanos;
    }
  }

  GapRepairer(
      int clusterId,
      ExchangeContext context,
      ChainRoles roles,
      ChainVerifier verifier,
      ChainSubscriptions subscriptions,
      ChainRate rate) {
    this.rate = rate;
    this.clusterId = clusterId;
    this.context = context;
    this.chains = context.chains();
    this.directory = context.directory();
    this.timing = context.timing();
    this.lag = context.lag();
    this.roundTrips = context.roundTrips();
    this.roles = roles;
    this.verifier = verifier;
    this.subscriptions = subscriptions;
    this.scheduler = context.environment().scheduler();
    this.diagnostics = context.environment().diagnostics();
  }

  void recordClaim(PublicKey peer, long height) {
    recordClaim(peer, height, scheduler.getMonotonicNanos());
  }

  /**
   * Notes that a cut has overtaken the batch at {@code height}, which this replica's sender
   * therefore had some time ago.
   */
  void recordOvertakingCut(long height) {
    PublicKey sender = subscriptions.findSender();
    if (sender != null && !subscriptions.receivesBatches() && directory.isResponsive(sender)) {
      recordClaim(
          sender,
          height,
          scheduler.getMonotonicNanos()
              - getSpreadDelayNanos()
              - TimingPolicy.DEFAULT.jitterNanos());
    }
  }

  private void recordClaim(PublicKey peer, long height, long claimNanos) {
    if (height > chains.getHeight(clusterId) && !peer.equals(directory.getIdentityKey())) {
      long receivedHeight = verifier.getReceivedHeight();
      claims.record(peer, height, Math.min(height - 1, receivedHeight), claimNanos);
      if (height > receivedHeight) {
        scheduleRepair(claimNanos);
      }
    }
  }

  /** Notes that a working route lacks {@code height}, and returns whether that is new. */
  boolean recordRouteGap(long height) {
    boolean changed = height != routeGapHeight;
    routeGapHeight = height;
    return changed;
  }

  boolean isFetching() {
    return fetch != null;
  }

  boolean isFetchingFrom(PublicKey peer) {
    return fetch != null && fetch.source.equals(peer);
  }

  /** Notes a batch from {@code sender}, before it is verified. */
  void recordDelivery(PublicKey sender, long height) {
    streamSource = directory.isLocalPeer(sender) ? streamSource : sender;
    if (fetch != null && fetch.source.equals(sender)) {
      if (height == fetch.startHeight + 1 && height > verifier.getReceivedHeight()) {
        subscriptions.getBackup().recordRepair(sender);
      }
      if (height > fetch.deliveredHeight && !directory.isLocalPeer(sender)) {
        fetch.deliveredNanos = scheduler.getMonotonicNanos();
      }
      fetch.deliveredHeight = Math.max(fetch.deliveredHeight, height);
    }
  }

  /** Ends the open fetch and returns true, unless {@code sender} is not its source. */
  boolean onFetchEnd(PublicKey sender, long baseHeight) {
    if (fetch == null || !fetch.source.equals(sender)) {
      restartStreamAfterAnswer();
      return false;
    }
    if (baseHeight > chains.getHeight(clusterId)) {
      prunedHeight = baseHeight;
      prunedReportEndNanos =
          scheduler.getMonotonicNanos() + timing.getPolicy().getShortPenaltyNanos();
    }
    finishFetch(fetch, true);
    return true;
  }

  /** The stream closes a large gap faster than fetches do. The answer may follow its timeout. */
  private void restartStreamAfterAnswer() {
    Chain chain = chains.getChain(clusterId);
    if (chain.getHeight() > unansweredHeight) {
      unansweredHeight = Long.MAX_VALUE;
      // On a full link, the repeated window would stall the chain until the next fetch is due.
      if (!timing.isRecent(chain.getTip().header())
          && subscriptions.getStreamState() != StreamState.QUEUED) {
        subscriptions.restartStream();
      }
    }
  }

  void onPeerFailed(PublicKey peer) {
    claims.recordFailure(peer, scheduler.getMonotonicNanos());
    subscriptions.onPeerFailed(peer);
    if (isFetchingFrom(peer)) {
      fetch = null;
      lastFetchFailed = true;
    }
  }

  /** Returns whether a peer recently said that it has pruned the batch that this replica needs. */
  boolean isBehindPrunedLog() {
    return prunedHeight > chains.getHeight(clusterId)
        && scheduler.getMonotonicNanos() < prunedReportEndNanos;
  }

  /** Ends a fetch that is complete or has timed out, and starts one that is due. */
  void updateFetch(Chain chain, int rank) {
    long nowNanos = scheduler.getMonotonicNanos();
    if (fetch != null && verifier.getReceivedHeight() >= fetch.endHeight) {
      fetch = null;
    } else if (fetch != null && fetch.hasTimedOut(nowNanos)) {
      finishFetch(fetch, fetch.deliveredHeight > fetch.startHeight);
    } else if (fetch != null && isOvertakenLocally(fetch, nowNanos)) {
      // The backup stays, since its source may only be slow.
      claims.recordFailure(fetch.source, nowNanos);
      fetch = null;
    }
    if (!isCatchingUp() || chain.getHeight() >= catchUpHeight + getMaxFetchBatchCount()) {
      catchUpHeight = chain.getHeight();
      catchUpProgressNanos = nowNanos;
    }
    if (fetch == null && !isRepairing()) {
      claims.clearShortAnswers();
      lastFetchFailed = false;
      return;
    }
    if (fetch == null && (roles.isOwnChain() || context.hasFetchBudget().getAsBoolean())) {
      long idleNanos = nowNanos - chain.getLastLink().getArrivalNanos();
      PublicKey source =
          claims.selectSource(
              verifier.getReceivedHeight(),
              nowNanos,
              idleNanos,
              peer -> addSpreadDelay(computeGraceNanos(peer, rank, idleNanos)),
              peer -> isCatchingUp() ? estimateLoad(peer) : 0);
      if (source != null) {
        verifier.verifyDeferred();
        startFetch(source, chain.getHeight(), rank);
      }
    }
    if (fetch != null) {
      context.scheduleRepair().accept(nowNanos);
    } else if (isRepairing()) {
      scheduleRepair(claims.findOldestClaimNanos(verifier.getReceivedHeight()));
    }
  }

  boolean isRepairing() {
    return fetch != null
        || claims.findOldestClaimNanos(verifier.getReceivedHeight()) != Long.MAX_VALUE;
  }

  private void scheduleRepair(long claimNanos) {
    context
        .scheduleRepair()
        .accept(claimNanos + getSpreadDelayNanos() + timing.getPolicy().jitterNanos());
  }

  private long addSpreadDelay(long graceNanos) {
    return graceNanos == Long.MAX_VALUE ? graceNanos : graceNanos + getSpreadDelayNanos();
  }

  /** Returns how long a batch may wait in the queue of a local relay. */
  private long getSpreadDelayNanos() {
    return subscriptions.receivesBatches()
        ? 0
        : timing.getSpreadDelayNanos(chains.getChain(clusterId).getTip().header());
  }

  /**
   * Returns whether a local peer has batches for which a new backup has been silent a round trip,
   * or that a remote answer is still delivering over a full link.
   */
  private boolean isOvertakenLocally(OpenFetch open, long nowNanos) {
    boolean isSlow =
        open.endHeight != Long.MAX_VALUE
            ? open.deliveredHeight == open.startHeight
            : !directory.isLocalPeer(open.source) && isLinkLimited(open.source);
    return isSlow
        && nowNanos - open.startNanos > roundTrips.getEstimator(open.source).getSmoothedNanos()
        && claims.selectSource(
                verifier.getReceivedHeight(),
                nowNanos,
                0,
                peer ->
                    directory.isLocalPeer(peer) ? timing.getPolicy().jitterNanos() : Long.MAX_VALUE,
                _ -> 0)
            != null;
  }

  /** The peers that had pruned the heights below the snapshot can serve those above it. */
  void onRestored() {
    claims.clearFailures();
  }

  void forgetUnknownPeers() {
    claims.retainPeers(peer -> directory.findPeer(peer) != null);
  }

  /** Returns whether this replica is seconds behind its cluster, its sender or a verified batch. */
  boolean isCatchingUp() {
    // A source may lie, so its claim counts only while the chain's own timestamp agrees.
    boolean recent = timing.isRecent(chains.getChain(clusterId).getTip().header());
    long claimedCount =
        recent
            ? 0
            : Math.max(
                    claims.getClaimedHeight(subscriptions.findSender()),
                    claims.getClaimedHeight(streamSource))
                - chains.getHeight(clusterId);
    return lag.isLagging()
        || Math.max(claimedCount, verifier.countMissingBatches()) > timing.getMaxLagBatchCount();
  }

  private int getMaxFetchBatchCount() {
    return directory.scaleBatchCount(BatchPublisher.MAX_FETCH_BATCH_COUNT);
  }

  private boolean isGapSmall(PublicKey source) {
    return !isCatchingUp()
        && claims.getClaimedHeight(source) - verifier.getReceivedHeight() <= MAX_URGENT_BATCH_COUNT;
  }

  private boolean isUrgent(PublicKey source) {
    return isGapSmall(source)
        && verifier.countMissingBatches() <= MAX_URGENT_BATCH_COUNT
        && subscriptions.getBackup().hasSpareCapacity(source)
        && (directory.isLocalPeer(source) || subscriptions.getStreamState() == StreamState.CURRENT);
  }

  /** Returns how long a claim of {@code source} must be unmet before it is fetched. */
  private long computeGraceNanos(PublicKey source, int rank, long idleNanos) {
    TimingPolicy policy = timing.getPolicy();
    if (context.countOpenFetches().applyAsInt(source) >= BatchPublisher.MAX_FETCHES_PER_PEER) {
      return Long.MAX_VALUE;
    }
    if (directory.isLocalPeer(source)) {
      return policy.jitterNanos();
    }
    if (rate.isSurging(scheduler.getMonotonicNanos())
        && idleNanos < 3 * policy.getRemoteJitterNanos()) {
      // The batches are probably queued on the link, where a second copy would delay them further.
      return Long.MAX_VALUE;
    }
    if (rank <= roles.getWatcherCount() && isUrgent(source)) {
      // The batches above a gap that has just closed follow at once.
      return idleNanos < BURST_NANOS ? Long.MAX_VALUE : computeUrgentGraceNanos(source, rank);
    }
    long stallNanos = computeStallNanos(source, rank);
    // A liar may close the gap more slowly than the chain grows.
    boolean slow =
        rank > 0
            && rank <= roles.getWatcherCount()
            && !lag.isLagging()
            && subscriptions.getStreamState() == StreamState.CURRENT
            && scheduler.getMonotonicNanos() - catchUpProgressNanos >= stallNanos;
    return slow || idleNanos >= stallNanos ? stallNanos : Long.MAX_VALUE;
  }

  /**
   * Rank 1 is the first to see that rank 0, or its sender, is silent. Later ranks, and a source
   * without a connection, wait for the earlier answers. The first f + 1 include a correct one.
   */
  private long computeUrgentGraceNanos(PublicKey source, int rank) {
    TimingPolicy policy = timing.getPolicy();
    RoundTripEstimator roundTrip = roundTrips.getEstimator(source);
    int earlierCount = Math.max(0, rank - 1) + (roundTrips.isMeasured(source) ? 0 : 1);
    // A link that was full has little parity, so the transport is probably repeating a lost packet.
    boolean retransmits = roundTrips.wasRecentlyCongested(clusterId) || roles.isPinned();
    return policy.getRemoteJitterNanos()
        + earlierCount * (roundTrip.getSmoothedNanos() + policy.jitterNanos())
        + (routeGapHeight == verifier.getReceivedHeight() + 1 ? PARITY_NANOS : 0)
        + (retransmits ? roundTrip.getTimeoutNanos() : 0);
  }

  /** Returns how long the chain must stand still before a gap that is not urgent is fetched. */
  private long computeStallNanos(PublicKey source, int rank) {
    TimingPolicy policy = timing.getPolicy();
    if (lag.isLagging()) {
      // Its own cluster has the batches, and gets two attempts.
      return 2 * policy.leaseNanos();
    }
    boolean retransmitting =
        subscriptions.getStreamState() == StreamState.QUEUED && verifier.countMissingBatches() > 0;
    if (rank == 0 && isBypass(source)) {
      // A header that imports the batches delays its region, whatever the state of their own route.
      return policy.getRemoteJitterNanos() + PARITY_NANOS;
    }
    RoundTripEstimator roundTrip = roundTrips.getEstimator(source);
    long turnNanos =
        (1L + rank)
            * (isPathIdle(source)
                ? roundTrip.getSmoothedNanos() + policy.getRemoteJitterNanos()
                : 2 * (roundTrip.getTimeoutNanos() + policy.jitterNanos()));
    // The answer would displace the retransmissions, and the stream would then be sent twice.
    return retransmitting ? Math.max(turnNanos, policy.getRouteSetupNanos()) : turnNanos;
  }

  /** A later rank gets few echoes, so it also heeds the relay's report of a full link. */
  private boolean isLinkIdle(PublicKey source, int rank) {
    return isPathIdle(source) && (rank == 0 || !isLinkLimited(source));
  }

  /**
   * Echoes can overtake a backlog that waits in the sender's transport, so one prompt echo does not
   * show that the stream has a gap. An answer would then duplicate the stream.
   */
  private boolean isPathIdle(PublicKey source) {
    return roundTrips.isLinkIdle(source)
        && !(subscriptions.isStreamingBacklog(source) && roundTrips.isRoundTripInflated(source));
  }

  /**
   * Returns whether the link from the cluster of {@code source} is reported as full. This chain's
   * own pin does not describe a third region's link, and is also set while its sender is
   * unreachable.
   */
  private boolean isLinkLimited(PublicKey source) {
    Peer peer = directory.findPeer(source);
    return peer != null && context.isLinkLimited().test(peer.clusterId());
  }

  /** Returns whether {@code source} is in a third region, and one small answer closes the gap. */
  private boolean isBypass(PublicKey source) {
    Peer peer = directory.findPeer(source);
    return peer != null
        && peer.clusterId() != clusterId
        && !isLinkLimited(source)
        && isGapSmall(source);
  }

  /** Spreads the chains over the sources, so that no voter's votes wait behind its answers. */
  private int estimateLoad(PublicKey source) {
    return context.countOpenFetches().applyAsInt(source)
        + (directory.isDeprioritized(source) ? BatchPublisher.MAX_FETCHES_PER_PEER : 0);
  }

  private void startFetch(PublicKey source, long height, int rank) {
    diagnostics.countEvent("batch_fetch_started");
    boolean local = directory.isLocalPeer(source);
    OpenFetch started = new OpenFetch(source);
    started.startHeight = height;
    started.deliveredHeight = height;
    started.startNanos = scheduler.getMonotonicNanos();
    started.deliveredNanos = started.startNanos;
    started.timeoutNanos = computeTimeoutNanos(source) + 2 * timing.getPolicy().jitterNanos();
    fetch = started;
    started.maxBatchCount =
        Math.min(
            getMaxFetchBatchCount(),
            local || isLinkIdle(source, rank) ? Integer.MAX_VALUE : MAX_URGENT_BATCH_COUNT);
    // The batches above a buffered one are on their way.
    long missingCount = verifier.countMissingBatches();
    long lastHeight =
        height
            + (missingCount > 0
                ? Math.min(missingCount, started.maxBatchCount)
                : started.maxBatchCount);
    // A remote backup's stream begins with the gap. Only the ordered answer to a fetch can prove a
    // batch whose certificate a lying relay has damaged.
    if ((local || rank <= roles.getWatcherCount())
        && isUrgent(source)
        && subscriptions.addBackup(source, height)
        && !local
        && !lastFetchFailed) {
      started.endHeight = Math.min(lastHeight, claims.getClaimedHeight(source));
      return;
    }
    unansweredHeight = local ? Long.MAX_VALUE : height;
    byte[] message =
        new ExchangeMessage.Fetch(
                clusterId,
                height + 1,
                lastHeight,
                verifier.findBufferedOffsets(started.maxBatchCount))
            .toBytes();
    context.environment().network().send(source, Topic.EXCHANGE, message);
  }

  private long computeTimeoutNanos(PublicKey source) {
    if (directory.isLocalPeer(source)) {
      // The answers to a lagging replica wait for its CPU, so a repetition only adds work.
      return isCatchingUp() || roles.isWarmingUp()
          ? timing.getPolicy().leaseNanos() + 2 * directory.getEventLoopLagNanos()
          : RoundTripEstimator.MIN_TIMEOUT_NANOS;
    }
    // The request or a part of the answer may need a retransmission.
    return 2 * roundTrips.getEstimator(source).getTimeoutNanos();
  }

  private void finishFetch(OpenFetch finished, boolean answered) {
    long nowNanos = scheduler.getMonotonicNanos();
    fetch = null;
    verifier.verifyDeferred();
    Chain chain = chains.getChain(clusterId);
    boolean succeeded = answered && chain.getHeight() > finished.startHeight;
    if (!directory.isLocalPeer(finished.source)) {
      lastFetchFailed = !succeeded;
      restartStreamAfterAnswer();
    } else if (!succeeded && !isBehindPrunedLog()) {
      roles.recordWithholding(finished.source);
    }
    if (succeeded) {
      claims.recordSuccess(finished.source, hasGrownByFullAnswer(chain, finished));
    } else {
      diagnostics.countEvent("batch_fetch_failed");
      claims.recordFailure(finished.source, nowNanos);
      // Its link may be out, so a silent sender is replaced only once another one works.
      boolean silentSender =
          !directory.isLocalPeer(finished.source)
              && !answered
              && finished.source.equals(subscriptions.findSender())
              && !roundTrips.hasAnsweredSince(
                  finished.source, nowNanos - timing.getPolicy().getScoringNanos())
              && roles.computeRank(directory.getIdentityKey()) == 0;
      if (!silentSender && !roundTrips.isCongested(finished.source)) {
        subscriptions.onPeerFailed(finished.source);
      }
    }
  }

  private boolean hasGrownByFullAnswer(Chain chain, OpenFetch finished) {
    long payloadBytes = 0;
    for (long height = chain.getHeight();
        height > Math.max(finished.startHeight, chain.getBaseHeight());
        height--) {
      payloadBytes += chain.getLink(height).getLocation().payloadSizeBytes();
    }
    long batchCount = chain.getHeight() - finished.startHeight;
    return batchCount >= finished.maxBatchCount
        || BatchPublisher.isFullAnswer(batchCount, payloadBytes);
  }
}
