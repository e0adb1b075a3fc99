package io.kestrel.server.transport;

import io.kestrel.core.health.HostProbe;
import io.kestrel.core.runtime.DeliveryMode;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.server.runtime.EventLoops;
import io.kestrel.server.runtime.ReplicaThread;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The links to other replicas. Ordering links run on the ordering thread itself, so a message costs
 * no thread hand-off. Bulk links run on the background loop, which pays for their encryption. Live
 * messages between regions take the {@link DatagramTransport}.
 */
public final class NettyNetwork implements Network {
  /** What a message that waits for the ordering thread occupies besides its content. */
  private static final int MESSAGE_OVERHEAD_BYTES = 1_024;

  private final ReplicaThread replicaThread;
  private final EventLoop backgroundLoop;
  private final Connector connector;
  private final LinkTable orderingLinks;
  private final LinkTable bulkLinks;
  private final DatagramTransport datagrams;
  private final TransportLimits limits;
  private final Diagnostics diagnostics;

  /** The size of each peer's datagram messages that wait for the ordering thread. */
  private final Map<PublicKey, Integer> undeliveredBytesByPeer = new ConcurrentHashMap<>();

  private final AtomicLongArray sentBytes = new AtomicLongArray(Topic.values().length);
  private final AtomicLongArray receivedBytes = new AtomicLongArray(Topic.values().length);

  private @Nullable Channel serverChannel;
  private @Nullable NetworkListener listener;

  public NettyNetwork(
      EventLoops loops, ReplicaThread replicaThread, TlsContexts tls, Diagnostics diagnostics) {
    this(loops, replicaThread, tls, diagnostics, TransportLimits.DEFAULT);
  }

  NettyNetwork(
      EventLoops loops,
      ReplicaThread replicaThread,
      TlsContexts tls,
      Diagnostics diagnostics,
      TransportLimits limits) {
    this.replicaThread = replicaThread;
    backgroundLoop = loops.getBackgroundLoop();
    connector = new Connector(backgroundLoop, tls, diagnostics);
    orderingLinks =
        new LinkTable(
            TrafficClass.ORDERING,
            loops.getReplicaLoop(),
            replicaThread,
            connector,
            limits,
            diagnostics,
            new OrderingListener());
    bulkLinks =
        new LinkTable(
            TrafficClass.BULK,
            backgroundLoop,
            new ReplicaThread(backgroundLoop),
            connector,
            limits,
            diagnostics,
            this::onBulkMessage);
    this.limits = limits;
    this.diagnostics = diagnostics;
    datagrams =
        new DatagramTransport(
            loops.getDatagramLoop(),
            tls,
            connector,
            limits,
            diagnostics,
            this::sendOnConnection,
            this::onDatagramMessage,
            replicaThread::fail);
  }

  /**
   * Binds {@code address} for TCP and UDP, and returns its port. Connections wait in the backlog
   * until the start.
   */
  public int bind(InetSocketAddress address) throws IOException {
    serverChannel =
        connector.bind(address, connection -> replicaThread.execute(() -> accept(connection)));
    int port = ((InetSocketAddress) serverChannel.localAddress()).getPort();
    datagrams.bind(new InetSocketAddress(address.getAddress(), port));
    return port;
  }

  @Override
  public void start(NetworkListener newListener) {
    listener = newListener;
    orderingLinks.startTicks();
    bulkLinks.startTicks();
    Objects.requireNonNull(serverChannel, "bind must precede start").config().setAutoRead(true);
  }

  @Override
  public void send(PublicKey peer, Topic topic, byte[] message) {
    if (message.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "topic=%s messageBytes=%d, expected at most %d"
              .formatted(topic, message.length, MAX_MESSAGE_BYTES));
    }
    sentBytes.addAndGet(topic.ordinal(), message.length);
    String address = getListener().findAddress(peer);
    DeliveryMode mode = getListener().selectDeliveryMode(peer, topic, message);
    if (mode != DeliveryMode.ORDERED && address != null) {
      orderingLinks.recordDatagramTraffic(peer);
      datagrams.send(peer, address, topic, message, mode);
    } else if (topic.isBulk()) {
      // Only its ordering link knows the address of a seed.
      String bulkAddress = address != null ? address : orderingLinks.findAddress(peer);
      backgroundLoop.execute(() -> bulkLinks.send(peer, bulkAddress, topic, message));
    } else {
      orderingLinks.send(peer, address, topic, message);
    }
  }

  @Override
  public void connectToSeed(String address) {
    replicaThread.execute(() -> orderingLinks.connectToSeed(address));
  }

  /** Returns the size of the messages that were passed to {@link #send}. Thread-safe. */
  public long getSentBytes(Topic topic) {
    return sentBytes.get(topic.ordinal());
  }

  /** Returns the size of the delivered messages. Thread-safe. */
  public long getReceivedBytes(Topic topic) {
    return receivedBytes.get(topic.ordinal());
  }

  /** Returns the number of peers with an ordering connection. Thread-safe. */
  public int getConnectedPeerCount() {
    return orderingLinks.getConnectedPeerCount();
  }

  /** Returns the peers that have another version of the peer protocol. Thread-safe. */
  public Set<PublicKey> getMismatchedPeers() {
    return connector.getMismatchedPeers();
  }

  /** Returns the size of all send queues. Thread-safe. */
  public long getQueuedBytes() {
    return orderingLinks.getQueuedBytes() + bulkLinks.getQueuedBytes();
  }

  /** Returns the state of the paths to other regions. Thread-safe. */
  public DatagramStatistics getDatagramStatistics() {
    return datagrams.getStatistics();
  }

  /** Returns the size of the sent datagrams, with parity and IP headers. Thread-safe. */
  public long getSentDatagramBytes() {
    return datagrams.getSentBytes();
  }

  /** Returns the packets of the ordering connection to {@code peer} since the previous call. */
  public HostProbe.PacketCounts takePacketCounts(PublicKey peer) {
    return orderingLinks.takePacketCounts(peer);
  }

  LinkTable getOrderingLinks() {
    return orderingLinks;
  }

  private NetworkListener getListener() {
    return Objects.requireNonNull(listener, "start must precede every other call");
  }

  private void accept(Connection connection) {
    String address = getListener().findAddress(connection.getPeer());
    switch (connection.getTrafficClass()) {
      case ORDERING -> orderingLinks.accept(connection, address);
      case BULK -> bulkLinks.accept(connection, address);
      case TUNNEL -> datagrams.acceptConnection(connection, address != null);
    }
  }

  private void deliverMessage(PublicKey peer, Topic topic, byte[] message) {
    receivedBytes.addAndGet(topic.ordinal(), message.length);
    getListener().onMessage(peer, topic, message);
  }

  private void sendOnConnection(PublicKey peer, Topic topic, byte[] message) {
    replicaThread.execute(
        () -> orderingLinks.send(peer, getListener().findAddress(peer), topic, message));
  }

  private void onDatagramMessage(PublicKey peer, Topic topic, byte[] message) {
    int sizeBytes = MESSAGE_OVERHEAD_BYTES + message.length;
    if (undeliveredBytesByPeer.getOrDefault(peer, 0) + sizeBytes > limits.maxQueuedBytes()) {
      diagnostics.countEvent("datagram_receive_queue_full");
      return;
    }
    undeliveredBytesByPeer.merge(peer, sizeBytes, Integer::sum);
    replicaThread.execute(
        () -> {
          undeliveredBytesByPeer.computeIfPresent(
              peer, (_, total) -> total == sizeBytes ? null : total - sizeBytes);
          orderingLinks.recordDatagramTraffic(peer);
          deliverMessage(peer, topic, message);
        });
  }

  private void onOrderingMessage(PublicKey peer, Topic topic, byte[] message) {
    if (topic != Topic.TRANSPORT) {
      deliverMessage(peer, topic, message);
      return;
    }
    String address = getListener().findAddress(peer);
    if (address == null) {
      diagnostics.countEvent("unknown_peer_message");
      return;
    }
    try {
      datagrams.onFlight(peer, address, ByteReader.decode(message, HandshakeFlight::decode));
    } catch (DecodeException exception) {
      diagnostics.recordRejection("datagram_handshake_failed", "peer=%s: %s", peer, exception);
    }
  }

  /** Pauses the connection until the ordering thread has the message, which bounds its queue. */
  private void onBulkMessage(Connection connection, Topic topic, byte[] message) {
    connection.pauseReading();
    replicaThread.execute(
        () -> {
          backgroundLoop.execute(connection::resumeReading);
          deliverMessage(connection.getPeer(), topic, message);
        });
  }

  private final class OrderingListener implements LinkTable.Listener {
    @Override
    public void onMessage(Connection connection, Topic topic, byte[] message) {
      replicaThread.dispatch(() -> onOrderingMessage(connection.getPeer(), topic, message));
    }

    @Override
    public void onConnected(PublicKey peer) {
      replicaThread.dispatch(() -> getListener().onConnected(peer));
    }

    @Override
    public void onDisconnected(PublicKey peer) {
      replicaThread.dispatch(() -> getListener().onDisconnected(peer));
    }
  }
}
