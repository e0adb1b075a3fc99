package io.kestrel.server.transport;

import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.server.datagram.PacketSink;
import io.kestrel.server.datagram.PathType;
import io.kestrel.server.datagram.RoundRobinSink;
import io.kestrel.server.runtime.ReplicaThread;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a {@link PathType#TUNNEL}. Each frame is one packet. The tunnel closes when any of its
 * connections does. Used on the datagram loop.
 */
final class Tunnel implements Connection.Owner {
  private final ReplicaThread thread;
  private final Diagnostics diagnostics;
  private final List<Connection> connections = new ArrayList<>();
  private final RoundRobinSink packetSink = new RoundRobinSink();

  private Consumer<byte[]> packetHandler = _ -> {};
  private Runnable closeHandler = () -> {};

  private boolean closed;

  Tunnel(ReplicaThread thread, Diagnostics diagnostics) {
    this.thread = thread;
    this.diagnostics = diagnostics;
  }

  /** Sets the callbacks. {@code newPacketHandler} may throw {@link DecodeException}. */
  void setHandlers(Consumer<byte[]> newPacketHandler, Runnable newCloseHandler) {
    packetHandler = newPacketHandler;
    closeHandler = newCloseHandler;
  }

  PacketSink getPacketSink() {
    return packetSink;
  }

  /** Adopts {@code connection}, or closes it if the tunnel is closed or complete. */
  void addConnection(Connection connection) {
    if (closed || connections.size() == PathType.TUNNEL_CONNECTION_COUNT) {
      connection.close();
    } else {
      connections.add(connection);
      packetSink.addConnection(new ConnectionSink(connection, diagnostics));
      connection.start(this);
    }
  }

  /** Sends the due keepalives, and closes the tunnel if a connection's read timeout has expired. */
  void onTick(TransportLimits limits) {
    for (Connection connection : List.copyOf(connections)) {
      if (connection.countReadTick() > limits.readTimeoutTicks()) {
        close();
        return;
      }
      connection.countWriteTick(limits.keepaliveTicks());
    }
  }

  void close() {
    if (!closed) {
      closed = true;
      connections.forEach(Connection::close);
      connections.clear();
      // A failed write can close the tunnel while its sender is in a call.
      thread.execute(closeHandler);
    }
  }

  @Override
  public int getMaxMessageBytes() {
    return DtlsSession.MAX_DATAGRAM_BYTES;
  }

  @Override
  public void onMessage(Connection connection, Topic topic, byte[] packet) {
    thread.dispatch(
        () -> {
          try {
            packetHandler.accept(packet);
          } catch (DecodeException exception) {
            diagnostics.recordRejection(
                "datagram_invalid", "peer=%s: %s", connection.getPeer(), exception);
          }
        });
  }

  @Override
  public void onClosed(Connection connection, @Nullable Throwable cause) {
    close();
  }
}
