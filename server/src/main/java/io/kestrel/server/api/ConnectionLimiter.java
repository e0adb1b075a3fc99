package io.kestrel.server.api;

import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.server.runtime.OpenFileLimit;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.util.ReferenceCountUtil;
import java.net.SocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what clients take from ordering, which shares a thread with some of them and the process's
 * direct memory: the rate of handshakes, the number of connections, and the size of all their
 * buffers. It is a handler of the listening channel.
 */
final class ConnectionLimiter extends ChannelInboundHandlerAdapter {

  private static final int MAX_BUFFER_BYTES = 96 << 20;

  /** Above this, connections without a principal are closed, so they never fill the rest. */
  private static final int EVICTION_BUFFER_BYTES = 64 << 20;

  // The delay after each accepted connection, by its thread. Further ones wait in the kernel's
  // backlog.
  private static final long REPLICA_LOOP_ACCEPT_INTERVAL_MICROS = 2_000;
  private static final long API_LOOP_ACCEPT_INTERVAL_MICROS = 500;

  private final EventLoop replicaLoop;
  private final Diagnostics diagnostics;
  private final long maxConnectionCount = OpenFileLimit.computeClientConnectionLimit();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final PooledByteBufAllocator allocator = new PooledByteBufAllocator(true);

  /** By remote address. */
  private final Map<SocketAddress, Channel> unauthenticatedChannels = new ConcurrentHashMap<>();

  ConnectionLimiter(EventLoop replicaLoop, Diagnostics diagnostics) {
    this.replicaLoop = replicaLoop;
    this.diagnostics = diagnostics;
  }

  /** Returns the allocator that every client connection must use. */
  ByteBufAllocator getAllocator() {
    return allocator;
  }

  /** Notes that a session of the connection from {@code remoteAddress} has a principal. */
  void markAuthenticated(@Nullable SocketAddress remoteAddress) {
    if (remoteAddress != null) {
      unauthenticatedChannels.remove(remoteAddress);
    }
  }

  int getConnectionCount() {
    return connectionCount.get();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    ChannelConfig listenerConfig = context.channel().config().setAutoRead(false);
    Channel channel = (Channel) accepted;
    if (connectionCount.get() >= maxConnectionCount) {
      diagnostics.recordRejection(
          "api_connection_refused", "connectionCount=%d is at its limit", maxConnectionCount);
      channel.unsafe().closeForcibly();
      resumeAccepting(listenerConfig, context.channel().eventLoop());
      return;
    }
    connectionCount.incrementAndGet();
    channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
    channel.pipeline().addFirst(new BufferLimiter());
    context.fireChannelRead(channel);
    resumeAccepting(listenerConfig, channel.eventLoop());
  }

  /** Uses the timer of the loop that runs the handshake, so a busy loop gets fewer of them. */
  private void resumeAccepting(ChannelConfig listenerConfig, EventLoop loop) {
    long delayMicros =
        loop.equals(replicaLoop)
            ? REPLICA_LOOP_ACCEPT_INTERVAL_MICROS
            : API_LOOP_ACCEPT_INTERVAL_MICROS;
    var _ =
        loop.schedule(() -> listenerConfig.setAutoRead(true), delayMicros, TimeUnit.MICROSECONDS);
  }

  /** Returns whether the clients' buffers exceed {@code limitBytes}. */
  private boolean exceedsBuffers(int limitBytes) {
    // The first figure is cheap, but includes the free part of each chunk of the pool.
    return allocator.metric().usedDirectMemory() > limitBytes
        && allocator.pinnedDirectMemory() > limitBytes;
  }

  private void closeForBuffers(Channel channel, int limitBytes) {
    diagnostics.recordRejection(
        "api_buffers_full",
        "source=%s: bufferBytes=%d, expected at most %d",
        channel.remoteAddress(),
        allocator.pinnedDirectMemory(),
        limitBytes);
    // From the head of the pipeline: gRPC would wait for the open streams to end.
    ChannelHandlerContext head = channel.pipeline().firstContext();
    if (head != null) {
      var _ = head.close();
    }
  }

  /**
   * Checks the bounds on buffers whenever a connection receives data. The one that receives need
   * not be the one that holds them, so all connections without a principal are closed first.
   */
  private final class BufferLimiter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      Channel channel = context.channel();
      SocketAddress address = channel.remoteAddress();
      unauthenticatedChannels.put(address, channel);
      channel.closeFuture().addListener(_ -> unauthenticatedChannels.remove(address, channel));
      context.fireChannelActive();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object buffer) {
      if (!unauthenticatedChannels.isEmpty() && exceedsBuffers(EVICTION_BUFFER_BYTES)) {
        List.copyOf(unauthenticatedChannels.values())
            .forEach(channel -> closeForBuffers(channel, EVICTION_BUFFER_BYTES));
      } else if (exceedsBuffers(MAX_BUFFER_BYTES)) {
        closeForBuffers(context.channel(), MAX_BUFFER_BYTES);
      }
      if (context.channel().isOpen()) {
        context.fireChannelRead(buffer);
      } else {
        ReferenceCountUtil.release(buffer);
      }
    }
  }
}
