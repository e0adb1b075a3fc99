package io.kestrel.testkit.simulator;

import io.kestrel.server.datagram.PacketSink;
import io.kestrel.server.datagram.PathType;
import io.kestrel.server.datagram.RoundRobinSink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The TCP connections of a {@link PathType#TUNNEL}. They retransmit what a cut link has lost. */
final class SimulatedTunnel {
  /** The frame header and the TLS record. */
  private static final int OVERHEAD_BYTES = 26;

  private record StreamSink(SimulatedStream stream, Consumer<byte[]> handler)
      implements PacketSink {
    @Override
    public void sendPacket(byte[] packet) {
      stream.send(OVERHEAD_BYTES + packet.length, () -> handler.accept(packet));
    }

    @Override
    public boolean isFull() {
      return stream.isWindowFull();
    }

    @Override
    public long countRetransmissions() {
      return stream.getRetransmissionCount();
    }
  }

  private final EventQueue events;
  private final LinkModel links;
  private final List<SimulatedStream> streams = new ArrayList<>();

  SimulatedTunnel(EventQueue events, LinkModel links) {
    this.events = events;
    this.links = links;
  }

  /** Opens one direction, whose packets arrive at {@code handler}. */
  PacketSink openDirection(Host sender, Host receiver, Consumer<byte[]> handler) {
    RoundRobinSink sink = new RoundRobinSink();
    for (int index = 0; index < PathType.TUNNEL_CONNECTION_COUNT; index++) {
      SimulatedStream stream = new SimulatedStream(events, links, sender, receiver, 0);
      stream.setCutCondition(() -> links.isCut(sender, receiver));
      streams.add(stream);
      sink.addConnection(new StreamSink(stream, handler));
    }
    return sink;
  }

  void closeConnections() {
    streams.forEach(SimulatedStream::close);
    streams.clear();
  }
}
