package io.kestrel.server.transport;

import io.kestrel.protocol.runtime.Diagnostics;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Chooses a connection's congestion control from the round trip that the kernel measured during the
 * handshake. On a long path CUBIC cannot carry a chain at 0.1% loss. On a short one BBR's pacing
 * only delays votes.
 */
final class TcpCongestionControl {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final int NAME_BYTES = 16;
  private static final long MIN_WIDE_AREA_ROUND_TRIP_MICROS = 20_000;
  private static final RawUnixChannelOption OPTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, NAME_BYTES);

  private TcpCongestionControl() {}

  /** Keeps the system's default if the kernel lacks the algorithm, or does not permit it. */
  static void selectAlgorithm(Channel channel, Diagnostics diagnostics) {
    if (!(channel instanceof EpollSocketChannel socket)) {
      return;
    }
    boolean wideArea = false;
    try {
      wideArea = socket.tcpInfo().rtt() >= MIN_WIDE_AREA_ROUND_TRIP_MICROS;
      byte[] name = (wideArea ? "bbr" : "cubic").getBytes(StandardCharsets.US_ASCII);
      socket.config().setOption(OPTION, ByteBuffer.wrap(Arrays.copyOf(name, NAME_BYTES)));
    } catch (ChannelException exception) {
      if (wideArea) {
        diagnostics.recordRejection(
            "tcp_bbr_unavailable",
            "peerAddress=%s: %s; add bbr to net.ipv4.tcp_allowed_congestion_control",
            String.valueOf(socket.remoteAddress()),
            exception);
      }
    }
  }
}
