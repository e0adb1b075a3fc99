package io.kestrel.server.transport;

import io.kestrel.core.runtime.Backoff;
import io.kestrel.core.runtime.DeliveryMode;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.server.datagram.DatagramReceiver;
import io.kestrel.server.datagram.DatagramSender;
import io.kestrel.server.datagram.PathType;
import io.kestrel.server.runtime.ReplicaThread;
import io.kestrel.server.transport.DatagramTransport.MessageSink;
import io.kestrel.support.OpenFileLimit;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The {@link Tunnel}s to and from the peers that UDP does not reach: at most one for each peer and
 * direction, which its sender dials. Used on the datagram loop.
 */
final class TunnelTable {
  private static final long MIN_DIAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_DIAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(8);

  private record OutboundTunnel(Tunnel tunnel, DatagramSender sender) {}

  private final EventLoop loop;
  private final ReplicaThread thread;
  private final Connector connector;
  private final Diagnostics diagnostics;
  private final MessageSink connectionSink;
  private final MessageSink receivedSink;
  private final int maxTunnelCount =
      OpenFileLimit.computeTunnelConnectionLimit() / (2 * PathType.TUNNEL_CONNECTION_COUNT);

  private final Map<PublicKey, OutboundTunnel> outboundByPeer = new HashMap<>();
  private final Map<PublicKey, Tunnel> inboundByPeer = new HashMap<>();
  private final Map<PublicKey, DatagramReceiver> receiverByPeer = new HashMap<>();
  private final Map<PublicKey, Backoff> dialBackoffByPeer = new HashMap<>();

  /** Messages without a working tunnel go to {@code connectionSink}. */
  TunnelTable(
      EventLoop loop,
      ReplicaThread thread,
      Connector connector,
      Diagnostics diagnostics,
      MessageSink connectionSink,
      MessageSink receivedSink) {
    this.loop = loop;
    this.thread = thread;
    this.connector = connector;
    this.diagnostics = diagnostics;
    this.connectionSink = connectionSink;
    this.receivedSink = receivedSink;
  }

  /** Returns the round trip of the tunnel to {@code peer}, if one carries messages. */
  OptionalLong findRoundTripNanos(PublicKey peer) {
    OutboundTunnel outbound = outboundByPeer.get(peer);
    return outbound != null && outbound.sender().isPathConfirmed()
        ? OptionalLong.of(outbound.sender().getRoundTripNanos())
        : OptionalLong.empty();
  }

  void sendMessage(PublicKey peer, Topic topic, byte[] message, DeliveryMode mode) {
    OutboundTunnel outbound = outboundByPeer.get(peer);
    if (outbound == null) {
      connectionSink.accept(peer, topic, message);
    } else {
      outbound.sender().send(topic, message, mode);
    }
  }

  /** Dials a tunnel to {@code peer}, unless it has one, or the backoff or the limit forbids it. */
  void openTunnel(PublicKey peer, String address) {
    if (outboundByPeer.containsKey(peer)) {
      return;
    }
    Backoff backoff =
        dialBackoffByPeer.computeIfAbsent(
            peer, _ -> new Backoff(MIN_DIAL_INTERVAL_NANOS, MAX_DIAL_INTERVAL_NANOS));
    if (!backoff.isRetryDue(thread.getMonotonicNanos())) {
      return;
    }
    backoff.recordFailure(thread.getMonotonicNanos());
    if (!admitTunnel(outboundByPeer.size() + 1)) {
      return;
    }
    diagnostics.countEvent("tunnel_dialed");
    Tunnel tunnel = new Tunnel(thread, diagnostics);
    DatagramSender sender =
        new DatagramSender(
            PathType.TUNNEL,
            thread,
            diagnostics,
            tunnel.getPacketSink(),
            (topic, message, _) -> connectionSink.accept(peer, topic, message));
    tunnel.setHandlers(
        packet -> {
          backoff.reset();
          sender.onPacket(packet);
        },
        () -> {
          outboundByPeer.remove(peer);
          sender.abandonPath();
        });
    outboundByPeer.put(peer, new OutboundTunnel(tunnel, sender));
    for (int index = 0; index < PathType.TUNNEL_CONNECTION_COUNT; index++) {
      connector.dial(
          address,
          TrafficClass.TUNNEL,
          peer,
          connection -> connection.moveToLoop(loop, tunnel::addConnection, _ -> tunnel.close()),
          _ -> thread.execute(tunnel::close));
    }
  }

  /** Closes the tunnel to {@code peer}, if any. Its unacknowledged messages take the connection. */
  void closeTunnel(PublicKey peer) {
    dialBackoffByPeer.remove(peer);
    OutboundTunnel outbound = outboundByPeer.get(peer);
    if (outbound != null) {
      outbound.tunnel().close();
    }
  }

  /** Adopts an accepted connection if {@code knownPeer}, and else closes it. Thread-safe. */
  void acceptConnection(Connection connection, boolean knownPeer) {
    connection.moveToLoop(
        loop, knownPeer ? this::addInboundConnection : Connection::close, _ -> {});
  }

  Stream<DatagramReceiver> streamReceivers() {
    return receiverByPeer.values().stream();
  }

  void onTick(TransportLimits limits) {
    inboundByPeer.values().forEach(tunnel -> tunnel.onTick(limits));
    outboundByPeer.values().forEach(outbound -> outbound.tunnel().onTick(limits));
  }

  /**
   * If the peer has lost an earlier tunnel, {@code connection} is refused or joins that one. It
   * then closes at that tunnel's read timeout at the latest, and the peer dials again.
   */
  private void addInboundConnection(Connection connection) {
    PublicKey peer = connection.getPeer();
    if (inboundByPeer.containsKey(peer) || admitTunnel(inboundByPeer.size() + 1)) {
      inboundByPeer.computeIfAbsent(peer, this::createInboundTunnel).addConnection(connection);
    } else {
      connection.close();
    }
  }

  private Tunnel createInboundTunnel(PublicKey peer) {
    Tunnel tunnel = new Tunnel(thread, diagnostics);
    DatagramReceiver receiver =
        new DatagramReceiver(
            PathType.TUNNEL,
            thread,
            diagnostics,
            tunnel.getPacketSink()::sendPacket,
            (topic, message) -> receivedSink.accept(peer, topic, message));
    receiverByPeer.put(peer, receiver);
    tunnel.setHandlers(
        receiver::onPacket,
        () -> {
          inboundByPeer.remove(peer);
          receiverByPeer.remove(peer);
        });
    return tunnel;
  }

  private boolean admitTunnel(int tunnelCount) {
    if (tunnelCount > maxTunnelCount) {
      diagnostics.recordRejection(
          "tunnel_limit_reached",
          "tunnelCount=%d, expected at most %d; allow UDP between regions, or raise the limit of"
              + " open files to 65536",
          tunnelCount,
          maxTunnelCount);
    }
    return tunnelCount <= maxTunnelCount;
  }
}
