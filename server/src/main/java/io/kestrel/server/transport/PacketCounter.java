package io.kestrel.server.transport;

import io.kestrel.core.health.HostProbe.PacketCounts;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/**
 * Counts a TCP connection's packets. Netty exposes the kernel's count of retransmissions only, so
 * the sent ones are estimated from the writes.
 */
final class PacketCounter {
  private long writeCount;
  private long writtenBytes;
  private long totalRetransmittedCount;

  void countWrite(int sizeBytes) {
    writeCount++;
    writtenBytes += sizeBytes;
  }

  /** Returns the counts since the previous call; zero except on Linux. */
  PacketCounts takeCounts(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket)) {
      return PacketCounts.ZERO;
    }
    try {
      EpollTcpInfo info = socket.tcpInfo();
      PacketCounts counts =
          new PacketCounts(
              writeCount + writtenBytes / Math.max(info.sndMss(), 1),
              Math.max(0, info.totalRetrans() - totalRetransmittedCount));
      writeCount = 0;
      writtenBytes = 0;
      totalRetransmittedCount = info.totalRetrans();
      return counts;
    } catch (ChannelException _) {
      // The socket has closed, and its connection has yet to be told.
      return PacketCounts.ZERO;
    }
  }
}
