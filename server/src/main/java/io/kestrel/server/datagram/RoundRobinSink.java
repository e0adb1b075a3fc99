package io.kestrel.server.datagram;

import java.util.ArrayList;
import java.util.List;

/** Distributes packets over the connections of a {@link PathType#TUNNEL}, and skips full ones. */
public final class RoundRobinSink implements PacketSink {
  private final List<PacketSink> connections = new ArrayList<>();
  private int nextIndex;

  public void addConnection(PacketSink connection) {
    connections.add(connection);
  }

  /** Drops {@code packet} if there is no connection yet. */
  @Override
  public void sendPacket(byte[] packet) {
    if (!connections.isEmpty()) {
      skipFullConnections();
      connections.get(nextIndex).sendPacket(packet);
      nextIndex = (nextIndex + 1) % connections.size();
    }
  }

  @Override
  public boolean isFull() {
    return skipFullConnections() == connections.size();
  }

  @Override
  public long countRetransmissions() {
    return connections.stream().mapToLong(PacketSink::countRetransmissions).sum();
  }

  /** Returns how many connections it skipped. */
  private int skipFullConnections() {
    int skippedCount = 0;
    while (skippedCount < connections.size() && connections.get(nextIndex).isFull()) {
      nextIndex = (nextIndex + 1) % connections.size();
      skippedCount++;
    }
    return skippedCount;
  }
}
