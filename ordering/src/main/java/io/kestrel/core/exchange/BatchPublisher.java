package io.kestrel.core.exchange;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainListener;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.LoggedBatch;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.ReplicaLog;
import io.kestrel.core.exchange.ExchangeMessage.Content;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.Peer;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The sending side of the exchange: status, subscriptions and fetches, for any chain it holds. */
final class BatchPublisher implements ChainListener {

  static final int MAX_FETCH_BATCH_COUNT = 256;

  private static final int MAX_FETCH_BYTES = 4 << 20;
  private static final int MAX_BACKLOG_BYTES = 8 << 20;
  private static final int MAX_BYTES_BEFORE_SNAPSHOT = 256 << 10;

  static final int MAX_FETCHES_PER_PEER = 8;
  private static final long LOCAL_STATUS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long STANDBY_STATUS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
  private static final long IDLE_STATUS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ChainStore chains;
  private final ReplicaLog log;
  private final PeerDirectory directory;
  private final WarmUpTracker warmUp;
  private final ExchangeTiming timing;
  private final Network network;
  private final Scheduler scheduler;
  private final Workers workers;

  private final Map<Integer, Map<PublicKey, Lease>> leasesByClusterId = new TreeMap<>();
  private final Map<PublicKey, Integer> fetchCountByPeer = new HashMap<>();

  private long tickCount;
  private @Nullable PublicKey ownLeader;

  BatchPublisher(
      ChainStore chains,
      ReplicaLog log,
      PeerDirectory directory,
      WarmUpTracker warmUp,
      ExchangeTiming timing,
      Environment environment) {
    this.chains = chains;
    this.log = log;
    this.directory = directory;
    this.warmUp = warmUp;
    this.timing = timing;
    this.network = environment.network();
    this.scheduler = environment.scheduler();
    this.workers = environment.workers();
  }

  void start() {
    chains.addListener(this);
    sendStatus(directory.getLocalPeers());
  }

  void sendStatus(Collection<PublicKey> peers) {
    byte[] message = encodeStatus(ExchangeMessage.Status.NO_ECHO);
    peers.forEach(peer -> network.send(peer, Topic.EXCHANGE, message));
  }

  private void sendStatus(PublicKey subscriber, Lease lease) {
    network.send(
        subscriber,
        Topic.EXCHANGE,
        encodeStatus(lease.takeEchoNanos(scheduler.getMonotonicNanos())));
  }

  private byte[] encodeStatus(long echoNanos) {
    return new ExchangeMessage.Status(
            chains.getServedHeights(),
            scheduler.getWallClockMillis(),
            warmUp.getUptimeMillis(),
            warmUp.isDeprioritized(directory.getIdentityKey()),
            echoNanos)
        .toBytes();
  }

  /**
   * The answer leaves with the next batch if that follows soon, which saves both ends a wake-up.
   */
  void onSubscribe(PublicKey peer, ExchangeMessage.Subscribe subscribe) {
    Chain chain = chains.findChain(subscribe.clusterId());
    if (chain == null) {
      // The subscriber of a retired chain learns the other heights from it.
      network.send(peer, Topic.EXCHANGE, encodeStatus(subscribe.timestamp()));
      return;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    Lease lease =
        getLeases(subscribe.clusterId())
            .computeIfAbsent(peer, _ -> new Lease(directory.isLocalPeer(peer)));
    lease.renewSubscription(subscribe, chain, nowNanos);
    if (lease.isUnansweredSince(nowNanos) && (timing.isIdle() || !lease.hasSpareCapacity())) {
      sendStatus(peer, lease);
    }
    sendBacklog(peer, subscribe.clusterId(), lease);
  }

  boolean hasSubscribers(int clusterId) {
    for (Lease lease : getLeases(clusterId).values()) {
      if (lease.getContent() == Content.BATCHES) {
        return true;
      }
    }
    return false;
  }

  /** Returns the peers that receive a chain from this replica on a link with spare capacity. */
  List<PublicKey> listUncongestedSubscribers(int clusterId) {
    return getLeases(clusterId).entrySet().stream()
        .filter(lease -> lease.getValue().hasSpareCapacity())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Sends the status to the local peers and to the subscribers. */
  void broadcastStatus() {
    sendStatus(directory.getLocalPeers());
    leasesByClusterId.values().forEach(leases -> leases.forEach(this::sendStatus));
  }

  void onFetch(PublicKey peer, ExchangeMessage.Fetch fetch) {
    if (fetchCountByPeer.getOrDefault(peer, 0) >= MAX_FETCHES_PER_PEER) {
      return;
    }
    Chain chain = chains.findChain(fetch.clusterId());
    List<LoggedBatch> batches = selectBatches(fetch);
    byte[] end =
        new ExchangeMessage.FetchEnd(fetch.clusterId(), chain == null ? 0 : chain.getBaseHeight())
            .toBytes();
    fetchCountByPeer.merge(peer, 1, Integer::sum);
    workers.submit(
        Workers.Pool.READS,
        () -> readMessages(batches, ExchangeMessage.Delivery.FETCH),
        messages -> {
          fetchCountByPeer.computeIfPresent(peer, (_, count) -> count == 1 ? null : count - 1);
          sendMessages(peer, messages);
          network.send(peer, Topic.EXCHANGE, end);
        });
  }

  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    if (payload.hasLedgerRecords()) {
      timing.recordActivity();
    }
    if (chains.findLoggedBatch(chain.getClusterId(), chain.getHeight()) == null) {
      return;
    }
    Map<PublicKey, Lease> leases = getLeases(chain.getClusterId());
    long nowNanos = scheduler.getMonotonicNanos();
    if (chain.getClusterId() == chains.getOwnClusterId()) {
      notifyStandbys(chain, nowNanos);
    }
    byte[] message = null;
    for (Map.Entry<PublicKey, Lease> lease : leases.entrySet()) {
      PublicKey peer = lease.getKey();
      if (!lease.getValue().includesNewBatch(chain.getHeight(), nowNanos)) {
        continue;
      }
      lease.getValue().recordSent(chain.getHeight());

      if (message == null) {
        message =
            ExchangeMessage.BatchDelivery.encodeMessage(
                ExchangeMessage.Delivery.SUBSCRIPTION, batch);
      }
      network.send(peer, Topic.EXCHANGE, message);
      if (lease.getValue().isUnansweredSince(nowNanos)) {
        sendStatus(peer, lease.getValue());
      }
    }
  }

  /** Sends the batches that a stream has yet to include, as far as its window allows. */
  private void sendBacklog(PublicKey peer, int clusterId, Lease lease) {
    long lastHeight = Math.min(chains.getHeight(clusterId), lease.getWindowEndHeight());
    if (lease.reading || lease.getSentHeight() >= lastHeight) {
      return;
    }
    List<LoggedBatch> batches = new ArrayList<>();
    long outstandingBytes = 0;
    int maxBytes =
        isSnapshotInstallLikely(clusterId, lease) ? MAX_BYTES_BEFORE_SNAPSHOT : MAX_BACKLOG_BYTES;
    for (long height = lease.getHeldHeight() + 1;
        height <= lastHeight && outstandingBytes < maxBytes;
        height++) {
      LoggedBatch batch = chains.findLoggedBatch(clusterId, height);
      if (batch == null) {
        break;
      }
      outstandingBytes += batch.location().payloadSizeBytes();
      if (height > lease.getSentHeight()) {
        batches.add(batch);
      }
    }
    if (batches.isEmpty()) {
      return;
    }
    lease.reading = true;
    lease.recordSent(lease.getSentHeight() + batches.size());
    workers.submit(
        Workers.Pool.READS,
        () -> readMessages(batches, ExchangeMessage.Delivery.SUBSCRIPTION),
        messages -> {
          lease.reading = false;
          sendMessages(peer, messages);
        });
  }

  /** A subscriber that is far behind will skip the backlog, which would only delay its snapshot. */
  private boolean isSnapshotInstallLikely(int clusterId, Lease lease) {
    return chains.getHeight(clusterId) - lease.getHeldHeight()
            > 5 * timing.getMaxLagBatchCount() / 2
        && scheduler.getMonotonicNanos() - lease.getStreamStartNanos()
            < timing.getPolicy().getShortPenaltyNanos() / 2;
  }

  /** The previous leader may have stopped, and the other regions need time to reach the next. */
  private void notifyStandbys(Chain ownChain, long nowNanos) {
    PublicKey leader = ownChain.getTip().getExpectedLeader();

    getLeases(ownChain.getClusterId())
        .forEach(
            (peer, lease) -> {
              if (lease.getContent() == Content.STANDBY) {
                if (!timing.isIdle()
                    && nowNanos
                        >= lease.getLastStatusNanos() + getStandbyIntervalNanos(peer, ownChain)) {
                  sendStatus(peer, lease);
                }
                if (ownLeader != null && !leader.equals(ownLeader)) {
                  lease.pushUntil(nowNanos + timing.getPolicy().getRouteSetupNanos());
                  // Followers that exchange votes can certify a batch that their leader never
                  // sends.
                  long parentHeight = ownChain.getHeight() - 1;
                  pushBatches(List.of(peer), ownChain.getClusterId(), parentHeight, parentHeight);
                }
              }
            });
    ownLeader = leader;
  }

  /**
   * A silent route to or from the coordinator delays every region, and no cut reveals it. The
   * number of other routes grows quadratically, and so does their interval.
   */
  private long getStandbyIntervalNanos(PublicKey subscriber, Chain ownChain) {
    int coordinatorId =
        requireNonNull(directory.getAcceptors().findCurrentFields()).acceptedCut().clusterId();
    Peer peer = directory.findPeer(subscriber);
    return coordinatorId == ownChain.getClusterId()
            || (peer != null && peer.clusterId() == coordinatorId)
        ? directory.scaleInterval(STANDBY_STATUS_INTERVAL_NANOS)
        : directory.scaleInterval(directory.scaleInterval(2 * STANDBY_STATUS_INTERVAL_NANOS));
  }

  /** Sends the batches from {@code firstHeight} to {@code lastHeight} without a request. */
  void pushBatches(List<PublicKey> peers, int clusterId, long firstHeight, long lastHeight) {
    List<LoggedBatch> batches =
        selectBatches(new ExchangeMessage.Fetch(clusterId, firstHeight, lastHeight, new BitSet()));
    if (!batches.isEmpty() && !peers.isEmpty()) {
      workers.submit(
          Workers.Pool.READS,
          () -> readMessages(batches, ExchangeMessage.Delivery.SUBSCRIPTION),
          messages -> peers.forEach(peer -> sendMessages(peer, messages)));
    }
  }

  private void sendMessages(PublicKey peer, List<byte[]> messages) {
    for (byte[] message : messages) {
      network.send(peer, Topic.EXCHANGE, message);
    }
  }

  private Map<PublicKey, Lease> getLeases(int clusterId) {
    return leasesByClusterId.computeIfAbsent(clusterId, _ -> new LinkedHashMap<>());
  }

  /** Ends the expired leases, and sends the statuses that are due. */
  void onTick() {
    long nowNanos = scheduler.getMonotonicNanos();

    tickCount++;
    // A large network renews less often, and its leases survive a lost renewal too.
    long extensionNanos =
        2
            * (directory.getEventLoopLagNanos()
                + timing.scalePeriod(Scheduler.TICK_NANOS)
                - Scheduler.TICK_NANOS);
    for (Map<PublicKey, Lease> leases : leasesByClusterId.values()) {
      leases.values().removeIf(lease -> lease.hasEnded(nowNanos - extensionNanos));
      leases.forEach(
          (peer, lease) -> {
            if (lease.isUnansweredSince(nowNanos - timing.scalePeriod(Scheduler.TICK_NANOS))) {
              sendStatus(peer, lease);
            }
          });
    }
    long intervalNanos = timing.isIdle() ? IDLE_STATUS_INTERVAL_NANOS : LOCAL_STATUS_INTERVAL_NANOS;
    if (tickCount % (intervalNanos / Scheduler.TICK_NANOS) == 0) {
      sendStatus(directory.getLocalPeers());
    }
  }

  /** Returns whether an answer to a fetch has reached one of its limits. */
  static boolean isFullAnswer(long batchCount, long payloadBytes) {
    return batchCount >= MAX_FETCH_BATCH_COUNT || payloadBytes >= MAX_FETCH_BYTES;
  }

  /** Continues beyond the limits up to a certificate, which proves the batches before it. */
  private List<LoggedBatch> selectBatches(ExchangeMessage.Fetch fetch) {
    List<LoggedBatch> batches = new ArrayList<>();
    int sizeBytes = 0;
    boolean proved = true;
    for (long height = fetch.firstHeight();
        (height <= fetch.lastHeight() && !isFullAnswer(batches.size(), sizeBytes)) || !proved;
        height++) {
      if (fetch.heldOffsets().get((int) (height - fetch.firstHeight()))) {
        proved = true;
        continue;
      }
      LoggedBatch batch = chains.findLoggedBatch(fetch.clusterId(), height);
      if (batch == null) {
        break;
      }
      batches.add(batch);
      proved = batch.certificate() != null;
      sizeBytes += batch.location().payloadSizeBytes();
    }
    return batches;
  }

  /** Runs on a worker. */
  private List<byte[]> readMessages(List<LoggedBatch> batches, ExchangeMessage.Delivery delivery) {
    List<byte[]> messages = new ArrayList<>();
    for (LoggedBatch logged : batches) {
      Batch batch = log.readBatch(logged.location());
      if (batch == null) {
        break;
      }
      messages.add(
          ExchangeMessage.BatchDelivery.encodeMessage(
              delivery, CertifiedBatch.create(logged.certificate(), batch)));
    }
    return messages;
  }
}
