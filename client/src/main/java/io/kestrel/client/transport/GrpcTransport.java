package io.kestrel.client.transport;

import io.grpc.ManagedChannel;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.grpc.EmptyFlushFilter;
import io.kestrel.protocol.grpc.SessionMethod;
import io.kestrel.protocol.membership.HostPort;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.tls.IdentityTrustManager;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * gRPC over TLS 1.3 on one event loop. That loop is also the connection's thread, so no frame
 * crosses threads. Each stream has its own channel, so a reconnect resolves the host name again.
 */
public final class GrpcTransport implements FrameTransport, AutoCloseable {
  private static final int MAX_FRAME_BYTES = 16 << 20;
  private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;
  private static final int MAX_SSL_CONTEXT_COUNT = 256;

  /** gRPC then dials the next address of a host name. It allows for one lost SYN packet. */
  private static final int HEDGE_CONNECT_TIMEOUT_MILLIS = 1_500;

  /** Netty's default. A session gives up earlier. */
  private static final int CONNECT_TIMEOUT_MILLIS = 30_000;

  /** Lets the channels finish closing; the loop exits once it has been idle for this long. */
  private static final long SHUTDOWN_QUIET_PERIOD_MILLIS = 100;

  private static final long SHUTDOWN_TIMEOUT_MILLIS = 2_000;

  private final SigningContext signing;
  private final EventLoopGroup eventLoopGroup;
  private final EventLoop eventLoop;

  /** By the expected identity key. Creating a context costs more than a handshake. */
  private final Map<@Nullable PublicKey, SslContext> sslContexts = new HashMap<>();

  public GrpcTransport(SigningContext signing) {
    this.signing = signing;
    this.eventLoopGroup =
        new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory("kestrel-client", /* daemon= */ true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    this.eventLoop = eventLoopGroup.next();
  }

  /** Loads the native transport and TLS. A short-lived process can call it early, on any thread. */
  public static void initializeLibraries() {
    Epoll.isAvailable();
    OpenSsl.isAvailable();
  }

  public Scheduler createScheduler() {
    return new EventLoopScheduler(eventLoop);
  }

  /** Returns the executor of the thread on which the transport and its scheduler run. */
  public Executor getExecutor() {
    return eventLoop;
  }

  @Override
  public FrameStream connect(
      String address, @Nullable PublicKey identityKey, FrameListener listener) {
    if (NetUtil.createByteArrayFromIpAddressString(HostPort.parse(address).host()) != null) {
      return openStream(address, identityKey, listener, CONNECT_TIMEOUT_MILLIS);
    }
    return new HedgedStream(
        createScheduler(),
        listener,
        primary -> openStream(address, identityKey, primary, CONNECT_TIMEOUT_MILLIS),
        hedge -> openStream(address, identityKey, hedge, HEDGE_CONNECT_TIMEOUT_MILLIS));
  }

  /** {@code connectTimeoutMillis} applies to each address of a host name. */
  private FrameStream openStream(
      String address,
      @Nullable PublicKey identityKey,
      FrameListener listener,
      int connectTimeoutMillis) {
    HostPort hostPort = HostPort.parse(address);
    NettyChannelBuilder builder;
    try {
      builder = NettyChannelBuilder.forAddress(hostPort.host(), hostPort.port());
    } catch (IllegalArgumentException exception) {
      // A certified configuration may list such a voter, which then counts as one that is down.
      return FailedStream.open(eventLoop, listener, "address=" + address + " has an invalid host");
    }
    ManagedChannel channel =
        builder
            .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, connectTimeoutMillis)
            .eventLoopGroup(eventLoopGroup)
            .channelFactory(GrpcTransport::createChannel)
            .sslContext(getSslContext(identityKey))
            // The identity key authenticates the replica, and gRPC rejects some valid host names.
            .overrideAuthority("kestrel")
            .directExecutor()
            .disableRetry()
            .disableServiceConfigLookUp()
            .maxInboundMessageSize(MAX_FRAME_BYTES)
            .decompressorRegistry(SessionMethod.DECOMPRESSORS)
            .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
            .build();
    return GrpcStream.open(channel, eventLoop, signing, listener);
  }

  private static Channel createChannel() {
    Channel channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    EmptyFlushFilter.installAboveTls(channel.pipeline());
    return channel;
  }

  private SslContext getSslContext(@Nullable PublicKey identityKey) {
    if (sslContexts.size() == MAX_SSL_CONTEXT_COUNT) {
      sslContexts.clear();
    }
    return sslContexts.computeIfAbsent(identityKey, key -> createSslContext(signing, key));
  }

  /** Trusts only {@code identityKey}, or any identity key if that is null. */
  public static SslContext createSslContext(
      SigningContext signing, @Nullable PublicKey identityKey) {
    try {
      SslContext sslContext =
          GrpcSslContexts.forClient()
              .trustManager(new IdentityTrustManager(signing, identityKey))
              .endpointIdentificationAlgorithm(null)
              .protocols("TLSv1.3")
              .build();
      // A resumed TLS session would bypass the trust manager.
      if (sslContext.sessionContext() instanceof OpenSslSessionContext sessions) {
        sessions.setSessionCacheEnabled(false);
      }
      return sslContext;
    } catch (SSLException exception) {
      throw new IllegalStateException("TLS 1.3 is not available on this platform", exception);
    }
  }

  /** Stops the thread after the tasks that are already queued. Does not wait for it. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void close() {
    eventLoopGroup.shutdownGracefully(
        SHUTDOWN_QUIET_PERIOD_MILLIS, SHUTDOWN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }
}
