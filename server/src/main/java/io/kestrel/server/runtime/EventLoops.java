package io.kestrel.server.runtime;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * A replica's event loops. They use epoll where it is available, whose timers are precise to
 * microseconds, and otherwise NIO, whose timers are precise to a millisecond.
 */
public final class EventLoops implements AutoCloseable {
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

  private final EventLoopGroup replicaGroup = createGroup("ordering");
  private final EventLoopGroup executionGroup = createGroup("execution");
  private final EventLoopGroup apiGroup = createGroup("api");
  private final EventLoopGroup backgroundGroup = createGroup("background");
  private final EventLoopGroup datagramGroup = createGroup("datagram");

  public static SocketChannel createSocketChannel() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  public static ServerSocketChannel createServerSocketChannel() {
    return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  public static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  private static EventLoopGroup createGroup(String name) {
    return new MultiThreadIoEventLoopGroup(
        1, new DefaultThreadFactory(name, true), createIoHandlerFactory());
  }

  /** Returns the loop that runs the ordering stage and the connections of that stage. */
  public EventLoop getReplicaLoop() {
    return replicaGroup.next();
  }

  /** Like each loop, this one starts its thread with its first task. */
  EventLoop getExecutionLoop() {
    return executionGroup.next();
  }

  EventLoop getApiLoop() {
    return apiGroup.next();
  }

  /** Returns the loop that accepts connections, and runs peer handshakes and bulk connections. */
  public EventLoop getBackgroundLoop() {
    return backgroundGroup.next();
  }

  /** Returns the loop that runs the UDP socket, its encryption and its parity. */
  public EventLoop getDatagramLoop() {
    return datagramGroup.next();
  }

  /** Closes every channel, and waits for the threads to end. */
  @Override
  public void close() {
    for (EventLoopGroup group :
        new EventLoopGroup[] {
          datagramGroup, backgroundGroup, apiGroup, executionGroup, replicaGroup
        }) {
      group
          .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }
}
