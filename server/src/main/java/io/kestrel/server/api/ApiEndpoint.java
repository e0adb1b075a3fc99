package io.kestrel.server.api;

import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyServerBuilder;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.protocol.api.KestrelGrpc;
import io.kestrel.protocol.grpc.SessionMethod;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.server.runtime.EventLoops;
import io.kestrel.server.runtime.ReplicaThread;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** The gRPC server. It accepts on the background loop, and {@link ApiLoopGroup} does the rest. */
public final class ApiEndpoint implements AutoCloseable {
  private static final int MAX_STREAMS_PER_CONNECTION = 16;
  private static final int FLOW_CONTROL_WINDOW_BYTES = 1 << 20;
  private static final int MAX_RESET_COUNT = 100;
  private static final int RESET_WINDOW_SECONDS = 30;
  private static final int HANDSHAKE_TIMEOUT_SECONDS = 20;
  private static final int KEEPALIVE_SECONDS = 20;
  private static final int STREAMLESS_TIMEOUT_SECONDS = 30;
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

  /** In a longer backlog, a connection would be accepted only after its client has timed out. */
  private static final int ACCEPT_BACKLOG_COUNT = 512;

  private final ConnectionLimiter limiter;
  private final ApiLoopGroup connectionLoops;
  private final Server server;

  /** Starts listening on {@code address}. */
  public ApiEndpoint(
      InetSocketAddress address,
      SslContext tls,
      EventLoops loops,
      ReplicaThread stageThread,
      SessionAcceptor acceptor,
      Diagnostics diagnostics)
      throws IOException {
    limiter = new ConnectionLimiter(stageThread.getLoop(), diagnostics);
    connectionLoops = new ApiLoopGroup(stageThread.getLoop());
    SessionEventQueue events = new SessionEventQueue(stageThread.getLoop(), stageThread);
    ServerServiceDefinition service =
        ServerServiceDefinition.builder(KestrelGrpc.SERVICE_NAME)
            .addMethod(
                SessionMethod.DESCRIPTOR,
                (call, _) -> SessionStream.open(call, acceptor, events, limiter))
            .build();
    server =
        NettyServerBuilder.forAddress(address)
            .bossEventLoopGroup(loops.getBackgroundLoop())
            .workerEventLoopGroup(connectionLoops)
            .channelFactory(this::createServerChannel)
            .withOption(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG_COUNT)
            // Removes gRPC's default, which would replace the allocator that the limiter sets.
            .withChildOption(ChannelOption.ALLOCATOR, null)
            .directExecutor()
            .sslContext(tls)
            .maxInboundMessageSize(SessionAcceptor.MAX_FRAME_BYTES)
            .decompressorRegistry(SessionMethod.DECOMPRESSORS)
            .maxConcurrentCallsPerConnection(MAX_STREAMS_PER_CONNECTION)
            // A reset stream does not count as concurrent, but has cost a session.
            .maxRstFramesPerWindow(MAX_RESET_COUNT, RESET_WINDOW_SECONDS)
            .handshakeTimeout(HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            // A fixed window also turns off the pings that estimate one.
            .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
            .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .maxConnectionIdle(STREAMLESS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .addService(service)
            .build()
            .start();
  }

  private ServerChannel createServerChannel() {
    ServerChannel channel = EventLoops.createServerSocketChannel();
    channel.pipeline().addLast(limiter);
    return channel;
  }

  public int getPort() {
    return server.getPort();
  }

  public int getConnectionCount() {
    return limiter.getConnectionCount();
  }

  /** Returns the size of the network buffers of all clients. */
  public long getBufferBytes() {
    return limiter.getBufferBytes();
  }

  /** Cancels every stream, so that clients turn to another replica at once. */
  @Override
  public void close() {
    server.shutdownNow();
    connectionLoops
        .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
