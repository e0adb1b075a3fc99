package io.kestrel.testkit.simulator;

import io.kestrel.core.runtime.DeliveryMode;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.server.datagram.DatagramReceiver;
import io.kestrel.server.datagram.DatagramSender;
import io.kestrel.server.datagram.PacketSink;
import io.kestrel.server.datagram.PathType;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The server's datagram sender and receiver, joined by a {@link LinkModel} instead of sockets. */
final class SimulatedDatagramSession {
  /** The IP and UDP headers, the session ID and the DTLS record. */
  private static final int OVERHEAD_BYTES = 73;

  private static final int READ_TIMEOUT_SECONDS = 6;

  /** One end of the session. */
  record End(Host host, SimulatedProcess process, Diagnostics diagnostics) {}

  /** A sender and its receiver. */
  private final class Path {
    final DatagramSender sender;
    final DatagramReceiver receiver;

    Path(PathType type, DatagramSender.Fallback pathFallback) {

      sender =
          new DatagramSender(
              type,
              senderEnd.process(),
              senderEnd.diagnostics(),
              createSink(type, senderEnd, receiverEnd, this::onSenderPacket),
              pathFallback);
      receiver =
          new DatagramReceiver(
              type,
              receiverEnd.process(),
              receiverEnd.diagnostics(),
              createSink(type, receiverEnd, senderEnd, sender::onPacket)::sendPacket,
              messageSink);
    }

    private void onSenderPacket(byte[] packet) {
      receiver.onPacket(packet);
    }
  }

  private final EventQueue events;
  private final LinkModel links;
  private final End senderEnd;
  private final End receiverEnd;
  private final BiConsumer<Topic, byte[]> messageSink;
  private final BiConsumer<Topic, byte[]> fallback;

  private final SimulatedTunnel connections;

  private @Nullable Path udp;
  private @Nullable Path tunnel;
  private boolean tunnelDialed;

  SimulatedDatagramSession(
      EventQueue events,
      LinkModel links,
      End senderEnd,
      End receiverEnd,
      BiConsumer<Topic, byte[]> messageSink,
      BiConsumer<Topic, byte[]> fallback) {
    this.events = events;
    this.links = links;
    this.senderEnd = senderEnd;
    this.receiverEnd = receiverEnd;
    this.messageSink = messageSink;
    this.fallback = fallback;
    this.connections = new SimulatedTunnel(events, links);
  }

  /** Ends the handshake. */
  void completeHandshake() {
    udp = new Path(PathType.UDP, this::sendFallback);
    udp.sender.probePath();
  }

  void send(Topic topic, byte[] message, DeliveryMode mode) {
    if (udp == null) {
      sendFallback(topic, message, mode);
      return;
    }
    udp.sender.send(topic, message, mode);
    if (udp.sender.isPathBlocked() && !tunnelDialed && isReachable()) {
      tunnelDialed = true;
      senderEnd.diagnostics().countEvent("tunnel_dialed");
      long roundTripNanos = 2 * links.drawDelayNanos(senderEnd.host(), receiverEnd.host());
      senderEnd
          .process()
          .schedule(
              SimulatedNetwork.CONNECTION_ROUND_TRIP_COUNT * roundTripNanos, this::openTunnel);
    }
  }

  private void openTunnel() {
    tunnel = new Path(PathType.TUNNEL, (topic, message, _) -> fallback.accept(topic, message));
    checkReadTimeout(tunnel, 0);
  }

  private boolean isReachable() {
    return receiverEnd.process().isAlive()
        && !links.isCut(senderEnd.host(), receiverEnd.host())
        && !links.isCut(receiverEnd.host(), senderEnd.host());
  }

  private void checkReadTimeout(Path openTunnel, int unreachableSeconds) {
    if (unreachableSeconds > READ_TIMEOUT_SECONDS) {
      openTunnel.sender.abandonPath();
      connections.closeConnections();
      tunnel = null;
      tunnelDialed = false;
    } else {
      senderEnd
          .process()
          .schedule(
              TimeUnit.SECONDS.toNanos(1),
              () -> checkReadTimeout(openTunnel, isReachable() ? 0 : unreachableSeconds + 1));
    }
  }

  private void sendFallback(Topic topic, byte[] message, DeliveryMode mode) {
    if (tunnel == null) {
      fallback.accept(topic, message);
    } else {
      tunnel.sender.send(topic, message, mode);
    }
  }

  private PacketSink createSink(PathType type, End from, End to, Consumer<byte[]> handler) {
    return type == PathType.UDP
        ? packet -> sendPacket(from, to, packet, handler)
        : connections.openDirection(
            from.host(), to.host(), packet -> to.process().runTask(() -> handler.accept(packet)));
  }

  private void sendPacket(End from, End to, byte[] packet, Consumer<byte[]> handler) {
    if (links.isCut(from.host(), to.host())) {
      return;
    }
    long nowNanos = events.getNowNanos();
    long queueNanos =
        links.admitPacket(from.host(), to.host(), nowNanos, OVERHEAD_BYTES + packet.length, true);
    for (int copy = queueNanos < 0 ? 0 : links.drawCopyCount(); copy > 0; copy--) {
      to.process()
          .schedule(
              queueNanos + links.drawDelayNanos(from.host(), to.host()),
              () -> handler.accept(packet));
    }
  }
}
