package io.kestrel.server.api;

import io.kestrel.server.runtime.EventLoops;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Assigns client connections to threads. The first few run on the API stage's thread, where a frame
 * costs no hand-off. All others run on this group's own thread, which starts with the first of
 * them, so that their handshakes, encryption and system calls do not delay the sessions.
 */
final class ApiLoopGroup extends MultiThreadIoEventLoopGroup {
  static final int MAX_STAGE_LOOP_CONNECTION_COUNT = 16;

  private final EventLoop stageLoop;
  private final AtomicInteger stageLoopConnectionCount = new AtomicInteger();

  ApiLoopGroup(EventLoop stageLoop) {
    super(1, new DefaultThreadFactory("api-sockets", true), EventLoops.createIoHandlerFactory());
    this.stageLoop = stageLoop;
  }

  /** Runs on the accepting thread. */
  @Override
  public ChannelFuture register(Channel channel) {
    if (stageLoopConnectionCount.get() >= MAX_STAGE_LOOP_CONNECTION_COUNT) {
      return super.register(channel);
    }
    stageLoopConnectionCount.incrementAndGet();
    channel.closeFuture().addListener(_ -> stageLoopConnectionCount.decrementAndGet());
    return stageLoop.register(channel);
  }
}
