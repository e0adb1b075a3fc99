package io.kestrel.testkit.simulator;

import io.kestrel.core.runtime.DeliveryMode;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.server.datagram.DatagramReceiver;
import io.kestrel.server.datagram.DatagramSender;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The server's datagram sender and receiver, joined by a {@link LinkModel} instead of DTLS and UDP.
 */
final class SimulatedDatagramSession {
  /** The IP and UDP headers, the session ID and the DTLS record. */
  private static final int OVERHEAD_BYTES = 73;

  /** One end of the session. */
  record End(Host host, SimulatedProcess process, Diagnostics diagnostics) {}

  private final EventQueue events;
  private final LinkModel links;
  private final DatagramSender sender;
  private final DatagramReceiver receiver;
  private final BiConsumer<Topic, byte[]> fallback;
  private boolean established;

  SimulatedDatagramSession(
      EventQueue events,
      LinkModel links,
      End from,
      End to,
      BiConsumer<Topic, byte[]> messageSink,
      BiConsumer<Topic, byte[]> fallback) {
    this.events = events;
    this.links = links;
    this.fallback = fallback;
    sender =
        new DatagramSender(
            from.process(),
            from.diagnostics(),
            packet -> sendPacket(from, to, packet, this::onSenderPacket),
            fallback);
    receiver =
        new DatagramReceiver(
            to.process(),
            to.diagnostics(),
            packet -> sendPacket(to, from, packet, sender::onPacket),
            messageSink);
  }

  /** Ends the handshake. */
  void completeHandshake() {
    established = true;
    sender.probePath();
  }

  void send(Topic topic, byte[] message, DeliveryMode mode) {
    if (established) {
      sender.send(topic, message, mode);
    } else {
      fallback.accept(topic, message);
    }
  }

  private void onSenderPacket(byte[] packet) {
    receiver.onPacket(packet);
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
