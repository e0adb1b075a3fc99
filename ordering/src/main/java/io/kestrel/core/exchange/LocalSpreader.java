package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Passes the batches of other clusters on to the local peers. Each message wakes its receiver,
 * which costs more than a small batch does. So outside the coordinator a relay queues a batch until
 * the peers need it: when a cut commits, or when a cut covers it. All queued batches leave in one
 * write.
 */
final class LocalSpreader {
  /** A write of this size costs more than its wake-up. */
  private static final int MAX_QUEUED_BYTES = 64 << 10;

  private final ChainStore chains;
  private final PeerDirectory directory;
  private final LagTracker lag;
  private final ExchangeTiming timing;
  private final BatchUrgency urgency;
  private final Network network;
  private final Scheduler scheduler;
  private final List<QueuedBatch> queue = new ArrayList<>();

  /** The other relays, which get each acceptance at once so that they see the commit too. */
  private Set<PublicKey> relays = Set.of();

  /** How many of the first batches in the queue the {@link #relays} have been sent. */
  private int relayedCount;

  private int queuedBytes;
  private @Nullable Cancellable timer;

  private record QueuedBatch(BatchHeader header, byte[] message) {}

  LocalSpreader(
      ChainStore chains,
      PeerDirectory directory,
      LagTracker lag,
      ExchangeTiming timing,
      BatchUrgency urgency,
      Environment environment) {
    this.chains = chains;
    this.directory = directory;
    this.lag = lag;
    this.timing = timing;
    this.urgency = urgency;
    this.network = environment.network();
    this.scheduler = environment.scheduler();
  }

  void setRelays(Set<PublicKey> newRelays) {
    if (!newRelays.equals(relays)) {
      flushQueue();
      relays = newRelays;
    }
  }

  /** Sends or queues {@code message}, which delivers the appended batch with {@code header}. */
  void spreadBatch(BatchHeader header, byte[] message, boolean mayQueue) {
    queue.add(new QueuedBatch(header, message));
    queuedBytes += message.length;
    long delayNanos = mayQueue ? timing.getSpreadDelayNanos(header) : 0;
    if (delayNanos == 0
        || queuedBytes > MAX_QUEUED_BYTES
        || !urgency.isInSteadyTerm(header, chains.getChain(header.clusterId()))) {
      flushQueue();
      return;
    }
    int missingCount = urgency.countMissingAcceptances(header);
    if (missingCount == 0) {
      flushQueue();
      return;
    }
    if (missingCount > 0) {
      relays.forEach(relay -> sendQueue(relay, relayedCount));
      relayedCount = queue.size();
    }
    if (timer == null) {
      timer = scheduler.schedule(delayNanos, this::flushQueue);
    }
  }

  /** Flushes the queue if {@code header} covers a queued batch, or commits a cut. */
  void onBatchAppended(BatchHeader header) {
    if (!queue.isEmpty()
        && (header.isCut()
            ? coversQueuedBatch(header)
            : urgency.countMissingAcceptances(header) == 0)) {
      flushQueue();
    }
  }

  /**
   * Spreads a batch of a heavy chain in two steps. The peers form groups, and one of each group
   * passes the batch on to the others. Those forwarders rotate with the height.
   */
  void spreadThroughPeers(int clusterId, long height, byte[] message) {
    flushQueue();
    List<PublicKey> peers = new ArrayList<>();
    List<PublicKey> voters = directory.getRelays(chains.getOwnClusterId());
    for (PublicKey peer : directory.getLocalPeers()) {
      if (voters.contains(peer)
          && directory.isResponsive(peer)
          && !directory.isDeprioritized(peer)
          && !isLeader(peer)) {
        peers.add(peer);
      } else if (!lag.isPeerLagging(peer)) {
        network.send(peer, Topic.EXCHANGE, message);
      }
    }
    Collections.rotate(peers, (int) height);
    int groupSize = getMaxGroupSize();
    for (int index = 0; index < peers.size(); index += groupSize) {
      List<PublicKey> receivers =
          peers.subList(index + 1, Math.min(index + groupSize, peers.size()));
      network.send(
          peers.get(index),
          Topic.EXCHANGE,
          new ExchangeMessage.Forward(clusterId, height, receivers).toBytes());
      network.send(peers.get(index), Topic.EXCHANGE, message);
    }
  }

  /** Passes on a verified batch, at its relay's request. */
  void forwardBatch(List<PublicKey> receivers, byte[] message) {
    receivers.stream()
        .limit(getMaxGroupSize())
        .distinct()
        .filter(directory.getLocalPeers()::contains)
        .forEach(peer -> network.send(peer, Topic.EXCHANGE, message));
  }

  private int getMaxGroupSize() {
    return Math.min(
        1 + (int) Math.sqrt(directory.getLocalPeers().size()),
        ExchangeMessage.Forward.MAX_RECEIVER_COUNT);
  }

  private boolean isLeader(PublicKey peer) {
    Chain own = chains.findOwnChain();
    return own != null && own.getExpectedLeader().equals(peer);
  }

  void flushQueue() {
    if (queue.isEmpty()) {
      return;
    }
    for (PublicKey peer : directory.getLocalPeers()) {
      sendQueue(peer, relays.contains(peer) ? relayedCount : 0);
    }
    queue.clear();
    queuedBytes = 0;
    relayedCount = 0;
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private boolean coversQueuedBatch(BatchHeader cut) {
    for (QueuedBatch queued : queue) {
      if (queued.header().height() <= cut.imports().getHeight(queued.header().clusterId())) {
        return true;
      }
    }
    return false;
  }

  private void sendQueue(PublicKey peer, int firstIndex) {
    if (!lag.isPeerLagging(peer)) {
      for (int index = firstIndex; index < queue.size(); index++) {
        network.send(peer, Topic.EXCHANGE, queue.get(index).message());
      }
    }
  }
}
