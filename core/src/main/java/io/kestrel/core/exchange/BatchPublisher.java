package io.kestrel.core.exchange;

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
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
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
  static final long LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);
  static final int MAX_FETCH_BATCH_COUNT = 256;

  private static final int MAX_FETCH_BYTES = 4 << 20;
  static final int MAX_FETCHES_PER_PEER = 8;
  private static final long LOCAL_STATUS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long REMOTE_STATUS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long IDLE_STATUS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ChainStore chains;
  private final ReplicaLog log;
  private final PeerDirectory directory;
  private final WarmUpTracker warmUp;
  private final ExchangeTiming timing;
  private final Network network;
  private final Scheduler scheduler;
  private final Workers workers;

  /** Null unless this replica uses chunks itself, so no peer can make it pay for the encoding. */
  private final @Nullable ChunkPublisher chunks;

  /** The end of each peer's lease. */
  private final Map<PublicKey, Long> statusLeases = new LinkedHashMap<>();

  private final Map<Integer, Map<PublicKey, Lease>> batchLeasesByClusterId = new TreeMap<>();
  private final Map<PublicKey, Integer> fetchCountByPeer = new HashMap<>();

  private long tickCount;

  private record Lease(Content content, long endNanos) {}

  BatchPublisher(
      ChainStore chains,
      ReplicaLog log,
      PeerDirectory directory,
      WarmUpTracker warmUp,
      ExchangeTiming timing,
      PayloadRouting routing,
      Environment environment) {
    this.chains = chains;
    this.log = log;
    this.directory = directory;
    this.warmUp = warmUp;
    this.timing = timing;
    this.network = environment.network();
    this.scheduler = environment.scheduler();
    this.workers = environment.workers();
    this.chunks =
        routing.getContent() == Content.CHUNKS ? new ChunkPublisher(directory, network) : null;
  }

  void start() {
    chains.addListener(this);
    sendStatus(directory.getLocalPeers());
  }

  void sendStatus(Collection<PublicKey> peers) {
    if (peers.isEmpty()) {
      return;
    }

    byte[] message =
        new ExchangeMessage.Status(
                chains.getServedHeights(),
                scheduler.getWallClockMillis(),
                warmUp.getUptimeMillis(),
                warmUp.isCold(directory.getIdentityKey()))
            .toBytes();
    for (PublicKey peer : peers) {
      network.send(peer, Topic.EXCHANGE, message);
    }
  }

  void onSubscribe(PublicKey peer, ExchangeMessage.Subscribe subscribe) {
    long leaseEndNanos = scheduler.getMonotonicNanos() + LEASE_NANOS;
    if (!directory.isLocalPeer(peer)) {
      statusLeases.put(peer, leaseEndNanos);
      network.send(peer, Topic.EXCHANGE, new ExchangeMessage.Echo(subscribe.timestamp()).toBytes());
    }
    if (subscribe.content() != Content.NOTHING && chains.findChain(subscribe.clusterId()) != null) {
      batchLeasesByClusterId
          .computeIfAbsent(subscribe.clusterId(), _ -> new LinkedHashMap<>())
          .put(peer, new Lease(subscribe.content(), leaseEndNanos));
    }
  }

  boolean hasSubscribers(int clusterId) {
    return !batchLeasesByClusterId.getOrDefault(clusterId, Map.of()).isEmpty();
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
        () -> readMessages(batches),
        messages -> {
          fetchCountByPeer.computeIfPresent(peer, (_, count) -> count == 1 ? null : count - 1);
          messages.forEach(message -> network.send(peer, Topic.EXCHANGE, message));
          network.send(peer, Topic.EXCHANGE, end);
        });
  }

  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    if (payload.hasLedgerRecords()) {
      timing.recordActivity();
    }
    if (chain.getTip().certificate() == null) {
      return;
    }
    Map<PublicKey, Lease> leases =
        batchLeasesByClusterId.getOrDefault(chain.getClusterId(), Map.of());
    List<PublicKey> chunkSubscribers = new ArrayList<>();
    byte[] message = null;
    for (Map.Entry<PublicKey, Lease> lease : leases.entrySet()) {
      PublicKey peer = lease.getKey();
      if (lease.getValue().content() == Content.CHUNKS && chunks != null && chunks.canServe(peer)) {
        chunkSubscribers.add(peer);
        continue;
      }
      if (message == null) {
        message =
            ExchangeMessage.BatchDelivery.encodeMessage(
                ExchangeMessage.Delivery.SUBSCRIPTION, batch);
      }
      network.send(peer, Topic.EXCHANGE, message);
    }
    if (chunks != null) {
      chunks.sendChunks(batch, chunkSubscribers);
    }
  }

  /** Ends the expired leases, and sends the statuses that are due. */
  void onTick() {
    long nowNanos = scheduler.getMonotonicNanos();
    statusLeases.values().removeIf(endNanos -> endNanos < nowNanos);
    for (Map<PublicKey, Lease> leases : batchLeasesByClusterId.values()) {
      leases.values().removeIf(lease -> lease.endNanos() < nowNanos);
    }
    tickCount++;
    if (isStatusDue(LOCAL_STATUS_INTERVAL_NANOS)) {
      sendStatus(directory.getLocalPeers());
    }
    if (isStatusDue(timing.scalePeriod(REMOTE_STATUS_INTERVAL_NANOS))) {
      sendStatus(statusLeases.keySet());
    }
  }

  private boolean isStatusDue(long activeIntervalNanos) {
    long intervalNanos = timing.isIdle() ? IDLE_STATUS_INTERVAL_NANOS : activeIntervalNanos;
    return tickCount % (intervalNanos / Scheduler.TICK_NANOS) == 0;
  }

  /** Returns whether an answer to a fetch has reached one of its limits. */
  static boolean isFullAnswer(long batchCount, long payloadBytes) {
    return batchCount >= MAX_FETCH_BATCH_COUNT || payloadBytes >= MAX_FETCH_BYTES;
  }

  private List<LoggedBatch> selectBatches(ExchangeMessage.Fetch fetch) {
    List<LoggedBatch> batches = new ArrayList<>();
    int sizeBytes = 0;
    for (long height = fetch.firstHeight();
        height <= fetch.lastHeight() && !isFullAnswer(batches.size(), sizeBytes);
        height++) {
      LoggedBatch batch = chains.findLoggedBatch(fetch.clusterId(), height);
      if (batch == null) {
        break;
      }
      batches.add(batch);
      sizeBytes += batch.location().payloadSizeBytes();
    }
    return batches;
  }

  /** Runs on a worker. */
  private List<byte[]> readMessages(List<LoggedBatch> batches) {
    List<byte[]> messages = new ArrayList<>();
    for (LoggedBatch logged : batches) {
      Batch batch = log.readBatch(logged.location());
      if (batch == null) {
        break;
      }
      messages.add(
          ExchangeMessage.BatchDelivery.encodeMessage(
              ExchangeMessage.Delivery.FETCH, new CertifiedBatch(logged.certificate(), batch)));
    }
    return messages;
  }
}
