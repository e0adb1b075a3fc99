package io.kestrel.server.api;

import io.kestrel.server.runtime.EventLoops;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Assigns client connections to threads. The first few run on the replica thread, where a frame
 * costs no hand-off. All others run on this group's own thread, which starts with the first of
 * them, so that their handshakes, encryption and system calls do not delay ordering.
 */
final class ApiLoopGroup extends MultiThreadIoEventLoopGroup {
  static final int MAX_REPLICA_LOOP_CONNECTION_COUNT = 16;

  private final EventLoop replicaLoop;
  private final AtomicInteger replicaLoopConnectionCount = new AtomicInteger();

  ApiLoopGroup(EventLoop replicaLoop) {
    super(1, new DefaultThreadFactory("api-sockets", true), EventLoops.createIoHandlerFactory());
    this.replicaLoop = replicaLoop;
  }

  /** Runs on the accepting thread. */
  @Override
  public ChannelFuture register(Channel channel) {
    if (replicaLoopConnectionCount.get() >= MAX_REPLICA_LOOP_CONNECTION_COUNT) {
      return super.register(channel);
    }
    replicaLoopConnectionCount.incrementAndGet();
    channel.closeFuture().addListener(_ -> replicaLoopConnectionCount.decrementAndGet());
    return replicaLoop.register(channel);
  }
}
