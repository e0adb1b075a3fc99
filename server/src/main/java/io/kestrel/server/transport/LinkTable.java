package io.kestrel.server.transport;

import io.kestrel.core.health.HostProbe;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The links of one traffic class. Used on that class's event loop. */
final class LinkTable {
  /** Receives the events of all links, on their event loop. */
  interface Listener {
    void onMessage(Connection connection, Topic topic, byte[] message);

    default void onConnected(PublicKey peer) {}

    default void onDisconnected(PublicKey peer) {}
  }

  private final TrafficClass trafficClass;
  private final EventLoop loop;
  private final Connector connector;
  private final TransportLimits limits;
  private final Diagnostics diagnostics;
  private final Listener listener;
  private final UnknownPeerThrottle unknownPeerThrottle;
  private final KnownPeerThrottle knownPeerThrottle;

  /** Oldest first, which is the order in which unknown peers are evicted. */
  private final Map<PublicKey, Link> links = new LinkedHashMap<>();

  /** The identity that each seed address had, or null while it is being dialed. */
  private final Map<String, @Nullable PublicKey> seedIdentities = new HashMap<>();

  private volatile int connectedPeerCount;
  private volatile long queuedBytes;

  LinkTable(
      TrafficClass trafficClass,
      EventLoop loop,
      Scheduler scheduler,
      Connector connector,
      TransportLimits limits,
      Diagnostics diagnostics,
      Listener listener) {
    this.trafficClass = trafficClass;
    this.loop = loop;
    this.connector = connector;
    this.limits = limits;
    this.diagnostics = diagnostics;
    this.listener = listener;
    this.unknownPeerThrottle = new UnknownPeerThrottle(diagnostics);
    this.knownPeerThrottle = new KnownPeerThrottle(scheduler, diagnostics);
  }

  void startTicks() {
    long tickMillis = limits.tickMillis();
    var _ =
        loop.scheduleWithFixedDelay(this::onTick, tickMillis, tickMillis, TimeUnit.MILLISECONDS);
  }

  /** Runs {@code tickCount} ticks at once, so that a test need not wait for them. */
  Future<?> runTicks(int tickCount) {
    return loop.submit(
        () -> {
          for (int tick = 0; tick < tickCount; tick++) {
            onTick();
          }
        });
  }

  Listener getListener() {
    return listener;
  }

  KnownPeerThrottle getKnownPeerThrottle() {
    return knownPeerThrottle;
  }

  UnknownPeerThrottle getUnknownPeerThrottle() {
    return unknownPeerThrottle;
  }

  /** Returns the count at the last tick. Thread-safe. */
  int getConnectedPeerCount() {
    return connectedPeerCount;
  }

  /** Returns the size of all send queues at the last tick. Thread-safe. */
  long getQueuedBytes() {
    return queuedBytes;
  }

  HostProbe.PacketCounts takePacketCounts(PublicKey peer) {
    Link link = links.get(peer);
    return link == null ? HostProbe.PacketCounts.ZERO : link.takePacketCounts();
  }

  @Nullable String findAddress(PublicKey peer) {
    Link link = links.get(peer);
    return link == null ? null : link.getAddress();
  }

  void send(PublicKey peer, @Nullable String address, Topic topic, byte[] message) {
    Link link = links.get(peer);
    if (address == null && (link == null || !(link.isKnownPeer() || link.isConnected()))) {
      diagnostics.countEvent("peer_address_unknown");
      return;
    }
    int maxQueuedBytes =
        address == null ? TransportLimits.MAX_UNKNOWN_PEER_QUEUED_BYTES : limits.maxQueuedBytes();
    getOrCreateLink(peer, address).send(topic, message, maxQueuedBytes);
  }

  void recordDatagramTraffic(PublicKey peer) {
    Link link = links.get(peer);
    if (link != null) {
      link.recordDatagramTraffic();
    }
  }

  /** Adopts an accepted connection, whose peer has {@code address} if it is a known replica. */
  void accept(Connection connection, @Nullable String address) {
    connection.moveToLoop(
        loop,
        _ -> {
          getOrCreateLink(connection.getPeer(), address).attach(connection);
          if (address == null) {
            evictUnknownPeers();
          }
        },
        _ -> diagnostics.countEvent("peer_disconnected"));
  }

  void connectToSeed(String address) {
    PublicKey peer = seedIdentities.get(address);
    Link link = peer == null ? null : links.get(peer);
    if (peer != null && link != null && link.isConnected()) {
      listener.onConnected(peer);
    } else if (peer != null || !seedIdentities.containsKey(address)) {
      seedIdentities.put(address, null);
      dial(
          address,
          null,
          connection -> attachSeed(address, connection),
          error -> {
            seedIdentities.remove(address);
            diagnostics.recordRejection("seed_dial_failed", "address=%s: %s", address, error);
          });
    }
  }

  /** Connects to {@code address}, then calls exactly one of the callbacks on this event loop. */
  void dial(
      String address,
      @Nullable PublicKey expectedPeer,
      Consumer<Connection> onConnected,
      Consumer<String> onFailed) {
    connector.dial(
        address,
        trafficClass,
        expectedPeer,
        connection -> connection.moveToLoop(loop, onConnected, onFailed),
        error -> loop.execute(() -> onFailed.accept(error)));
  }

  private void attachSeed(String address, Connection connection) {
    seedIdentities.put(address, connection.getPeer());
    Link link = getOrCreateLink(connection.getPeer(), address);
    boolean wasConnected = link.isConnected();
    link.attach(connection);
    if (wasConnected) {
      listener.onConnected(connection.getPeer());
    }
  }

  private Link getOrCreateLink(PublicKey peer, @Nullable String address) {
    Link link = links.get(peer);
    if (link == null) {
      boolean prefersOutbound = connector.getIdentityKey().compareTo(peer) < 0;
      link = new Link(peer, prefersOutbound, this, loop, limits, diagnostics);
      links.put(peer, link);
    }
    link.updateAddress(address);
    return link;
  }

  /** Evicts the oldest, so that connections that are held open cannot lock a joiner out. */
  private void evictUnknownPeers() {
    List<Link> unknownLinks =
        links.values().stream().filter(link -> !link.isKnownPeer() && link.isConnected()).toList();
    if (unknownLinks.size() > limits.maxUnknownPeerCount()) {
      diagnostics.recordRejection(
          "unknown_peer_evicted",
          "unknownPeerCount=%d, expected at most %d",
          unknownLinks.size(),
          limits.maxUnknownPeerCount());
      unknownLinks.getFirst().disconnect();
    }
  }

  /**
   * Disconnects the peers with the largest and oldest backlogs until all queues together are within
   * their limit. By size alone, the receivers of a new broadcast would go before stalled peers.
   */
  private void enforceTotalQueueLimit() {
    while (isOverTotalQueueLimit()) {
      diagnostics.countEvent("peer_send_queue_full");
      Collections.max(links.values(), Comparator.comparingLong(Link::computeBacklogWeight))
          .dropQueue();
    }
  }

  private boolean isOverTotalQueueLimit() {
    long limit = limits.getMaxTotalQueuedBytes();
    if (links.values().stream().mapToLong(Link::getQueuedBytes).sum() <= limit) {
      return false;
    }
    // The receivers of a broadcast share one array.
    Set<byte[]> countedMessages = Collections.newSetFromMap(new IdentityHashMap<>());
    return links.values().stream()
            .mapToLong(link -> link.measureUnsharedBytes(countedMessages))
            .sum()
        > limit;
  }

  private void onTick() {
    enforceTotalQueueLimit();
    unknownPeerThrottle.onTick();
    int connectedCount = 0;
    long totalQueuedBytes = 0;
    // The listener may send from a callback, which can add a link.
    for (Link link : List.copyOf(links.values())) {
      link.onTick();
      connectedCount += link.isConnected() ? 1 : 0;
      totalQueuedBytes += link.getQueuedBytes();
    }
    links.values().removeIf(Link::isDisposable);
    connectedPeerCount = connectedCount;
    queuedBytes = totalQueuedBytes;
  }
}
