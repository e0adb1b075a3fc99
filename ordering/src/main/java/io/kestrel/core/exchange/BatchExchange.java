package io.kestrel.core.exchange;

import io.kestrel.core.chain.BatchFetcher;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainListener;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ClusterClock;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.ReplicaLog;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.TimingPolicy;
import io.kestrel.core.runtime.WideAreaPayloads;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings every certified batch to this replica, and passes batches on. Receivers drive it, so it
 * depends on no leader and on no single sender.
 *
 * <ol>
 *   <li>One replica of each cluster subscribes to each remote chain, and spreads it locally. A
 *       second one keeps a standby route.
 *   <li>Statuses, imports and proposals show which heights exist.
 *   <li>A height that does not arrive in time is fetched from a peer that claimed it, in any
 *       cluster, and that peer becomes a backup source until the regular route recovers.
 * </ol>
 */
public final class BatchExchange implements BatchFetcher, ChainListener {

  /** A large network has many routes, and updates them less often. */
  private static final int MAX_TICKS_PER_UPDATE = 4;

  /** The open fetches of a replica that lags or is short of CPU. Votes queue behind the answers. */
  private static final int MAX_SLOW_FETCH_COUNT = 4;

  private final ExchangeContext context;
  private final ChainStore chains;
  private final PeerDirectory directory;
  private final ClusterClock clock;
  private final Environment environment;
  private final LagTracker lag;
  private final WarmUpTracker warmUp;
  private final RoundTripTable roundTrips;
  private final ExchangeTiming timing;
  private final BatchPublisher publisher;
  private final StalledChainForwarder forwarder;
  private final BatchUrgency urgency;
  private final LocalSpreader spreader;
  private final NavigableMap<Integer, ChainFollower> followers = new TreeMap<>();
  private long tickCount = -1;
  private boolean proofsChanged;
  private @Nullable Cancellable repairTimer;
  private long repairDueNanos = Long.MAX_VALUE;
  private boolean routesChanged;

  public BatchExchange(
      WideAreaPayloads payloads,
      SigningContext signing,
      ChainStore chains,
      ReplicaLog log,
      PeerDirectory directory,
      ClusterClock clock,
      Environment environment) {
    this.chains = chains;
    this.directory = directory;
    this.clock = clock;
    this.environment = environment;
    this.lag = new LagTracker(chains, directory);
    this.warmUp =
        new WarmUpTracker(chains.getOwnClusterId(), directory, lag, environment.scheduler());
    this.roundTrips = new RoundTripTable(directory, environment.scheduler());
    this.timing = new ExchangeTiming(chains, lag, directory, environment.scheduler());
    this.publisher = new BatchPublisher(chains, log, directory, warmUp, timing, environment);
    this.forwarder = new StalledChainForwarder(chains, directory, publisher);
    this.urgency =
        new BatchUrgency(chains, directory.getAcceptors(), timing, publisher::hasSubscribers);
    this.spreader = new LocalSpreader(chains, directory, lag, timing, urgency, environment);
    this.context =
        new ExchangeContext(
            payloads,
            signing,
            chains,
            directory,
            timing,
            lag,
            warmUp,
            urgency,
            roundTrips,
            spreader,
            this::countOpenFetches,
            this::hasFetchBudget,
            this::isLinkLimited,
            this::scheduleRepair,
            environment);
  }

  /** Starts after the replay of the log. */
  public void start() {
    publisher.start();
    chains.addListener(this);
    environment.scheduler().schedulePeriodically(Scheduler.TICK_NANOS, this::onTick);
    environment
        .scheduler()
        .schedulePeriodically(
            TimingPolicy.DEFAULT.getShortPenaltyNanos(), this::forgetUnknownPeers);
  }

  /** Returns whether a peer claims to have pruned batches that this replica needs. */
  public boolean isBehindPrunedLog() {
    return streamFollowers().anyMatch(follower -> follower.getRepairer().isBehindPrunedLog());
  }

  /** Returns whether peers claim to be seconds ahead of this replica on any chain. */
  public boolean isCatchingUp() {
    return streamFollowers().anyMatch(follower -> follower.getRepairer().isCatchingUp());
  }

  /** Returns when a new batch of a chain last arrived, proved or not. */
  public long getLastDeliveryNanos(int clusterId) {
    return getFollower(clusterId).getLastDeliveryNanos();
  }

  /** While {@code draining}, the peers take over this replica's routes. */
  public void setDraining(boolean draining) {
    warmUp.recordDeclaration(directory.getIdentityKey(), draining);
    publisher.broadcastStatus();
  }

  /** Returns whether transfers would wait for a repair if this replica stopped now. */
  public boolean carriesTransfers() {
    return !timing.isIdle()
        && chains.getChains().stream()
            .map(Chain::getClusterId)
            .anyMatch(id -> getFollower(id).isRelaying() || publisher.hasSubscribers(id));
  }

  public void onMessage(PublicKey sender, byte[] bytes) {
    boolean local = directory.isLocalPeer(sender);
    switch (ByteReader.decode(bytes, ExchangeMessage::decode)) {
      case ExchangeMessage.Status status -> onStatus(sender, status);
      case ExchangeMessage.Subscribe subscribe -> publisher.onSubscribe(sender, subscribe);

      case ExchangeMessage.Fetch fetch -> publisher.onFetch(sender, fetch);
      case ExchangeMessage.Pin pin ->
          runIfFollowed(local, pin.clusterId(), follower -> follower.onPin(sender));
      case ExchangeMessage.Gap gap ->
          runIfFollowed(
              local,
              gap.clusterId(),
              follower -> follower.getRepairer().recordRouteGap(gap.height()));
      case ExchangeMessage.Forward forward ->
          runIfFollowed(
              local, forward.clusterId(), follower -> follower.onForward(sender, forward));
      case ExchangeMessage.FetchEnd end ->
          runIfFollowed(
              true, end.clusterId(), follower -> follower.onFetchEnd(sender, end.baseHeight()));
      case ExchangeMessage.BatchDelivery batch ->
          runIfFollowed(true, batch.clusterId(), follower -> follower.onBatch(sender, batch));
    }
    resolveDeferredBatches();
  }

  private void runIfFollowed(boolean permitted, int clusterId, Consumer<ChainFollower> handler) {
    if (permitted && chains.findChain(clusterId) != null) {
      handler.accept(getFollower(clusterId));
    }
  }

  public void onPeerConnected(PublicKey peer) {
    if (directory.isLocalPeer(peer)) {
      publisher.sendStatus(List.of(peer));
    }
  }

  public void onPeerDisconnected(PublicKey peer) {
    if (directory.findPeer(peer) != null) {
      streamFollowers().forEach(follower -> follower.getRepairer().onPeerFailed(peer));
      scheduleRouteUpdate();
    }
  }

  @Override
  public void recordClaim(PublicKey peer, int clusterId, long height) {
    Chain chain = chains.findChain(clusterId);
    if (chain != null && height > chain.getHeight()) {
      getFollower(clusterId).getRepairer().recordClaim(peer, height);
    }
  }

  @Override
  public void requireImports(BatchHeader proposal, PublicKey leader) {
    ChainHeights imports = proposal.imports();
    urgency.setProposedImports(imports);
    for (int index = 0; index < imports.getCount(); index++) {
      int clusterId = imports.getClusterIdAt(index);
      if (imports.getHeightAt(index) > chains.getHeight(clusterId)) {
        recordClaim(leader, clusterId, imports.getHeightAt(index));
        proofsChanged = true;
      }
    }
    resolveDeferredBatches();
  }

  public void onCutExecuted() {
    spreader.flushQueue();
  }

  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    if (batch.getHeader().isCut()) {
      proofsChanged = true;
      timing.recordCut();
    }
    spreader.onBatchAppended(batch.getHeader());
    ChainHeights imports = batch.getHeader().imports();
    for (int index = 0; index < imports.getCount(); index++) {
      Chain imported = chains.findChain(imports.getClusterIdAt(index));
      if (imported != null && imports.getHeightAt(index) > imported.getHeight()) {
        getFollower(imported.getClusterId())
            .recordImport(batch.getHeader(), imports.getHeightAt(index));
      }
    }
    getFollower(chain.getClusterId()).onBatchAppended(batch);
    if (batch.getHeader().isCut() && chain.getClusterId() == chains.getOwnClusterId()) {
      forwarder.onCutAppended(chain, timing.getPolicy());
    }
    if (payload.nextConfiguration() != null) {
      // A removed voter may still have subscribers, so it must not miss the next batch.
      environment.scheduler().schedule(0, this::updateFollowers);
    }
  }

  public void onRestored() {
    streamFollowers().forEach(follower -> follower.getRepairer().onRestored());
  }

  private void onStatus(PublicKey sender, ExchangeMessage.Status status) {
    ChainHeights heights = status.heights();
    for (int index = 0; index < heights.getCount(); index++) {
      recordClaim(sender, heights.getClusterIdAt(index), heights.getHeightAt(index));
    }
    if (directory.isLocalPeer(sender)) {
      clock.recordReport(sender, status.wallClockMillis());
      warmUp.recordUptime(sender, status.uptimeMillis());
      warmUp.recordDeclaration(sender, status.deprioritized());
      lag.recordHeights(sender, heights, timing.getMaxLagBatchCount());
      directory.recordDeprioritized(sender, warmUp.isDeprioritized(sender));
      directory.recordDeprioritized(
          directory.getIdentityKey(), warmUp.isDeprioritized(directory.getIdentityKey()));
    }
    if (status.echoNanos() != ExchangeMessage.Status.NO_ECHO) {
      roundTrips.recordEcho(sender, status.echoNanos());
    }
    if (status.deprioritized()) {
      streamFollowers().forEach(follower -> follower.onPeerDeprioritized(sender));
      scheduleRouteUpdate();
    }
  }

  private void forgetUnknownPeers() {
    warmUp.forgetUnknownPeers();
    lag.forgetUnknownPeers();
    roundTrips.removeExpiredEntries();
    streamFollowers().forEach(follower -> follower.getRepairer().forgetUnknownPeers());
  }

  /** Appends the deferred batches that a cut has proved, or that a proposal imports. */
  private void resolveDeferredBatches() {
    if (proofsChanged) {
      proofsChanged = false;
      for (Chain chain : chains.getChains()) {
        getFollower(chain.getClusterId()).resolveDeferred();
      }
    }
  }

  private void onTick() {
    timing.onTick();
    if (++tickCount % Math.min(MAX_TICKS_PER_UPDATE, directory.scaleInterval(1)) == 0) {
      updateFollowers();
    }
    publisher.onTick();
  }

  private void scheduleRouteUpdate() {
    routesChanged = true;
    scheduleRepair(Long.MIN_VALUE);
  }

  /** Updates the followers that lack a batch, at {@code earliestNanos} or after a short delay. */
  private void scheduleRepair(long earliestNanos) {
    long nowNanos = environment.scheduler().getMonotonicNanos();
    long dueNanos =
        Math.max(earliestNanos, nowNanos + timing.scalePeriod(TimingPolicy.DEFAULT.jitterNanos()));
    if (dueNanos < repairDueNanos) {
      if (repairTimer != null) {
        repairTimer.cancel();
      }
      repairDueNanos = dueNanos;
      repairTimer = environment.scheduler().schedule(dueNanos - nowNanos, this::repairChains);
    }
  }

  private void repairChains() {
    repairDueNanos = Long.MAX_VALUE;
    repairTimer = null;
    for (Chain chain : chains.getChains()) {
      ChainFollower follower = getFollower(chain.getClusterId());
      if (routesChanged || follower.getRepairer().isRepairing()) {
        follower.updateRoutes();
      }
    }
    routesChanged = false;
  }

  private void updateFollowers() {
    followers.keySet().removeIf(clusterId -> chains.findChain(clusterId) == null);
    Set<PublicKey> relays = new LinkedHashSet<>();
    for (Chain chain : chains.getChains()) {
      ChainFollower follower = getFollower(chain.getClusterId());
      follower.updateRoutes();
      PublicKey relay = follower.findQueueingRelay();
      if (relay != null && !relay.equals(directory.getIdentityKey())) {
        relays.add(relay);
      }
    }
    spreader.setRelays(relays);
  }

  /** Omits the follower of a removed chain, which stays in the map until the next update. */
  private Stream<ChainFollower> streamFollowers() {
    return chains.getChains().stream().map(chain -> getFollower(chain.getClusterId()));
  }

  private ChainFollower getFollower(int clusterId) {
    return followers.computeIfAbsent(clusterId, id -> new ChainFollower(id, context));
  }

  private boolean hasFetchBudget() {
    return (!lag.isLagging() && directory.getEventLoopLagNanos() == 0)
        || streamFollowers().filter(follower -> follower.getRepairer().isFetching()).count()
            < MAX_SLOW_FETCH_COUNT;
  }

  private int countOpenFetches(PublicKey peer) {
    return (int)
        streamFollowers().filter(follower -> follower.getRepairer().isFetchingFrom(peer)).count();
  }

  private boolean isLinkLimited(int clusterId) {
    ChainFollower follower = followers.get(clusterId);
    return follower != null && follower.isLinkLimited();
  }
}
