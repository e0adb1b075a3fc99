package io.kestrel.server.transport;

import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.server.datagram.PacketSink;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/** Writes packets to one connection of a {@link Tunnel}. Only Linux reports its TCP state. */
final class ConnectionSink implements PacketSink {
  private final Connection connection;
  private final Diagnostics diagnostics;
  private final EpollTcpInfo tcpInfo = new EpollTcpInfo();

  ConnectionSink(Connection connection, Diagnostics diagnostics) {
    this.connection = connection;
    this.diagnostics = diagnostics;
  }

  @Override
  public void sendPacket(byte[] packet) {
    if (!connection.tryWriteFrame(Topic.TRANSPORT, packet)) {
      diagnostics.countEvent("peer_send_queue_full");
    }
  }

  @Override
  public boolean isFull() {
    return !connection.getChannel().isWritable()
        || (tryReadTcpInfo() && tcpInfo.unacked() >= tcpInfo.sndCwnd());
  }

  @Override
  public long countRetransmissions() {
    tryReadTcpInfo();
    return tcpInfo.totalRetrans();
  }

  private boolean tryReadTcpInfo() {
    if (!(connection.getChannel() instanceof EpollSocketChannel socket) || !socket.isOpen()) {
      return false;
    }
    try {
      socket.tcpInfo(tcpInfo);
      return true;
    } catch (ChannelException _) {
      return false;
    }
  }
}
