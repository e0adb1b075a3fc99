package io.kestrel.server.transport;

import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.server.runtime.EventLoops;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The UDP socket. It reads and writes many datagrams per system call. Used on its event loop. */
final class DatagramPort extends SimpleChannelInboundHandler<DatagramPacket> {
  /** The kernel lowers this to {@code net.core.rmem_max} and {@code wmem_max}. */
  private static final int SOCKET_BUFFER_BYTES = 4 << 20;

  private static final int READ_SLOT_BYTES = 2_048;
  private static final int DATAGRAMS_PER_READ = 16;
  private static final int IP_AND_UDP_HEADER_BYTES = 28;

  private final EventLoop loop;
  private final Diagnostics diagnostics;
  private final Consumer<byte[]> datagramSink;
  private final Channel channel = EventLoops.createDatagramChannel();
  private final AtomicLong sentBytes = new AtomicLong();
  private boolean flushScheduled;

  DatagramPort(EventLoop loop, Diagnostics diagnostics, Consumer<byte[]> datagramSink) {
    this.loop = loop;
    this.diagnostics = diagnostics;
    this.datagramSink = datagramSink;
  }

  /** Called once, on another thread. If it fails, the port drops every datagram. */
  void bind(InetSocketAddress address) {
    ChannelFactory<Channel> channelFactory = () -> channel;
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channelFactory(channelFactory)
            .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
            .option(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(SOCKET_BUFFER_BYTES / 2, SOCKET_BUFFER_BYTES))
            .handler(this);
    channel
        .config()
        .setRecvByteBufAllocator(
            new FixedRecvByteBufAllocator(DATAGRAMS_PER_READ * READ_SLOT_BYTES));
    if (Epoll.isAvailable()) {
      bootstrap.option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, READ_SLOT_BYTES);
    }
    ChannelFuture binding = bootstrap.bind(address).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      diagnostics.recordEvent(
          "datagram_bind_failed",
          "address=%s: %s; other regions are reached over TCP until a restart",
          address,
          binding.cause());
    }
  }

  /** Returns the size of all sent IP packets. Thread-safe. */
  long getSentBytes() {
    return sentBytes.get();
  }

  void sendDatagram(byte[] datagram, InetSocketAddress destination) {
    if (!channel.isActive()) {
      return;
    }
    if (!channel.isWritable()) {
      diagnostics.countEvent("peer_send_queue_full");
      return;
    }
    sentBytes.addAndGet(IP_AND_UDP_HEADER_BYTES + datagram.length);
    ByteBuf content = channel.alloc().directBuffer(datagram.length).writeBytes(datagram);
    var _ = channel.write(new DatagramPacket(content, destination), channel.voidPromise());
    if (!flushScheduled) {
      flushScheduled = true;
      loop.execute(this::flushDatagrams);
    }
  }

  void flushDatagrams() {
    flushScheduled = false;
    channel.flush();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket datagram) {
    datagramSink.accept(ByteBufUtil.getBytes(datagram.content()));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    diagnostics.recordRejection("datagram_socket_error", "%s", cause);
  }
}
