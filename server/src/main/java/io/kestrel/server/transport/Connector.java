package io.kestrel.server.transport;

import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.HostPort;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.server.runtime.EventLoops;
import io.kestrel.support.OpenFileLimit;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Accepts and dials connections, and runs their handshakes on the background loop, where no number
 * of them can delay ordering. A connection is handed over registered with no event loop.
 */
final class Connector {

  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
  private static final WriteBufferWaterMark WRITE_WATER_MARK =
      new WriteBufferWaterMark(64 << 10, 192 << 10);

  private final EventLoop loop;
  private final TlsContexts tls;
  private final Diagnostics diagnostics;
  private final HostResolver resolver;
  private final AddressSelector addressSelector = new AddressSelector();
  private final MismatchedPeers mismatchedPeers = new MismatchedPeers();
  private final int maxInboundHandshakeCount = OpenFileLimit.computePeerHandshakeLimit();
  private final SequencedSet<Channel> inboundHandshakes = new LinkedHashSet<>();

  Connector(EventLoop loop, TlsContexts tls, Diagnostics diagnostics) {
    this(loop, tls, diagnostics, InetAddress::getAllByName);
  }

  Connector(EventLoop loop, TlsContexts tls, Diagnostics diagnostics, HostResolver.Lookup lookup) {
    this.resolver = new HostResolver(lookup);
    this.loop = loop;
    this.tls = tls;
    this.diagnostics = diagnostics;
  }

  PublicKey getIdentityKey() {
    return tls.getIdentityKey();
  }

  Set<PublicKey> getMismatchedPeers() {
    return mismatchedPeers.getPeers();
  }

  /** Binds {@code address}. The returned channel accepts connections once it is set to read. */
  Channel bind(InetSocketAddress address, Consumer<Connection> onAccepted) throws IOException {
    ChannelFactory<ServerChannel> channelFactory = EventLoops::createServerSocketChannel;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop)
            .channelFactory(channelFactory)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(createInitializer(channel -> acceptChannel(channel, onAccepted)))
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(describeError(binding.cause()), binding.cause());
    }
    return binding.channel();
  }

  /**
   * Resolves {@code address} anew and connects to it, then calls exactly one of the callbacks on
   * the background loop. Thread-safe.
   *
   * @param expectedPeer null to accept any replica of this network
   */
  void dial(
      String address,
      TrafficClass trafficClass,
      @Nullable PublicKey expectedPeer,
      Consumer<Connection> onConnected,
      Consumer<String> onFailed) {
    Promise<Connection> result = createResult(onConnected, onFailed);
    result.addListener(
        _ -> {
          if (expectedPeer != null && result.cause() instanceof ProtocolMismatchException) {
            mismatchedPeers.addPeer(expectedPeer);
          }
        });
    openChannel(
        address,
        result,
        channel -> {
          SslHandler tlsHandler = tls.createDialerHandler(trafficClass, channel.alloc());
          Handshake.addHandlers(channel, tlsHandler, tls, expectedPeer, result);
        });
  }

  /** Resolves {@code address} and connects to it. Fails {@code result} if either step fails. */
  void openChannel(String address, Promise<?> result, Consumer<Channel> addHandlers) {
    resolveAddress(address, resolved -> connect(resolved, result, addHandlers), result::tryFailure);
  }

  /** Resolves {@code address} anew, then calls one of the callbacks on any thread. */
  void resolveAddress(
      String address, Consumer<InetSocketAddress> onResolved, Consumer<Exception> onFailed) {
    HostPort hostPort;
    try {
      hostPort = HostPort.parse(address);
    } catch (IllegalArgumentException exception) {
      onFailed.accept(exception);
      return;
    }
    var _ =
        resolver
            .resolveHost(hostPort.host())
            .whenComplete(
                (resolved, failure) -> {
                  if (failure instanceof Exception exception) {
                    onFailed.accept(exception);
                  } else {
                    onResolved.accept(addressSelector.selectAddress(resolved, hostPort.port()));
                  }
                });
  }

  private void connect(
      InetSocketAddress address, Promise<?> result, Consumer<Channel> addHandlers) {
    if (loop.isShuttingDown()) {
      return;
    }
    result.addListener(
        _ -> {
          if (!result.isSuccess() && !result.isCancelled()) {
            addressSelector.recordFailure(address);
          }
        });
    ChannelFactory<Channel> channelFactory = EventLoops::createSocketChannel;
    new Bootstrap()
        .group(loop)
        .channelFactory(channelFactory)
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(createInitializer(addHandlers))
        .connect(address)
        .addListener(
            connecting -> {
              if (!connecting.isSuccess()) {
                result.tryFailure(connecting.cause());
              }
            });
  }

  private void acceptChannel(Channel channel, Consumer<Connection> onAccepted) {
    if (inboundHandshakes.size() == maxInboundHandshakeCount) {
      diagnostics.countEvent("peer_handshake_evicted");
      var _ = inboundHandshakes.removeFirst().close();
    }
    inboundHandshakes.add(channel);
    Object source = channel.remoteAddress();
    Promise<Connection> result =
        createResult(
            onAccepted,
            error ->
                diagnostics.recordRejection(
                    "peer_handshake_failed", "source=%s: %s", source, error));
    result.addListener(_ -> inboundHandshakes.remove(channel));
    Handshake.addHandlers(channel, tls.createAcceptorHandler(channel.alloc()), tls, null, result);
  }

  private Promise<Connection> createResult(
      Consumer<Connection> onConnected, Consumer<String> onFailed) {
    Promise<Connection> result = loop.newPromise();
    return result.addListener(
        _ -> {
          if (result.isSuccess()) {
            mismatchedPeers.removePeer(result.getNow().getPeer());
            TcpCongestionControl.selectAlgorithm(result.getNow().getChannel(), diagnostics);
            onConnected.accept(result.getNow());
          } else if (!result.isCancelled()) {
            onFailed.accept(describeError(result.cause()));
          }
        });
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> addHandlers) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setWriteBufferWaterMark(WRITE_WATER_MARK);
        addHandlers.accept(channel);
      }
    };
  }

  /** Returns the message of the root cause: TLS wraps the reason for rejecting a certificate. */
  static String describeError(Throwable error) {
    Throwable rootCause = error;
    while (rootCause.getCause() != null) {
      rootCause = rootCause.getCause();
    }
    String message = rootCause.getMessage();
    return message == null ? rootCause.getClass().getSimpleName() : message;
  }
}
