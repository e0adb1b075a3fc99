package io.kestrel.server.transport;

import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.tls.IdentityTrustManager;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Promise;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Waits for TLS to complete, checks the peer, and replaces all handlers with a {@link Connection}.
 */
final class Handshake extends ChannelInboundHandlerAdapter {
  private final TlsContexts tls;
  private final @Nullable PublicKey expectedPeer;
  private final Promise<Connection> result;
  private @Nullable Connection connection;

  private Handshake(TlsContexts tls, @Nullable PublicKey expectedPeer, Promise<Connection> result) {
    this.tls = tls;
    this.expectedPeer = expectedPeer;
    this.result = result;
  }

  static void addHandlers(
      Channel channel,
      SslHandler tlsHandler,
      TlsContexts tls,
      @Nullable PublicKey expectedPeer,
      Promise<Connection> result) {
    // A channel keeps the allocator of its first read.
    channel.config().setRecvByteBufAllocator(LoopBuffers.createReceiveAllocator());
    channel
        .pipeline()
        .addLast(new InputCopier(), tlsHandler, new Handshake(tls, expectedPeer, result));
  }

  /** Receives what arrived together with the end of the handshake. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object plaintext) {
    if (connection != null) {
      connection.onPlaintext((ByteBuf) plaintext);
    }
    ReferenceCountUtil.release(plaintext);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof SslHandshakeCompletionEvent completion)) {
      return;
    }
    if (!completion.isSuccess()) {
      exceptionCaught(context, completion.cause());
      return;
    }
    Channel channel = context.channel();
    if (TlsAddressProber.PEER_PROTOCOL_NAME.equals(
        channel.pipeline().get(SslHandler.class).applicationProtocol())) {
      result.cancel(false);
      var _ = context.close();
      return;
    }
    try {
      Connection authenticated = authenticatePeer(channel);
      connection = authenticated;
      channel.config().setAutoRead(false);
      // The TLS handler is still in its call, and may have the last flight to write.
      channel.eventLoop().execute(() -> replaceHandlers(channel, authenticated));
    } catch (SSLException | CertificateException exception) {
      exceptionCaught(context, exception);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    result.tryFailure(cause);
    var _ = context.close();
  }

  private void replaceHandlers(Channel channel, Connection authenticated) {
    if (!channel.isActive()) {
      result.tryFailure(new SSLException("the peer closed the connection after the handshake"));
      return;
    }
    channel.pipeline().replace(this, null, authenticated);
    channel.pipeline().remove(SslHandler.class);
    channel.pipeline().remove(InputCopier.class);
    channel.deregister().addListener(_ -> result.trySuccess(authenticated));
  }

  private Connection authenticatePeer(Channel channel) throws SSLException, CertificateException {
    SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
    PublicKey peer = tls.verifyPeer(tlsHandler.engine().getSession());
    if (peer.equals(tls.getIdentityKey())) {
      throw new SSLException("the peer has this replica's own identityKey=" + peer);
    }
    IdentityTrustManager.checkIdentity(peer, expectedPeer);
    TrafficClass trafficClass = getTrafficClass(tlsHandler.applicationProtocol());
    return new Connection(
        channel, tlsHandler.engine(), peer, trafficClass, tlsHandler.engine().getUseClientMode());
  }

  private static TrafficClass getTrafficClass(@Nullable String protocolName) throws SSLException {
    for (TrafficClass trafficClass : TrafficClass.values()) {
      if (trafficClass.getProtocolName().equals(protocolName)) {
        return trafficClass;
      }
    }
    throw new ProtocolMismatchException();
  }

  /** The TLS handler may keep its input, which the next read of the loop would overwrite. */
  private static final class InputCopier extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
      context.fireChannelRead(context.alloc().buffer(input.readableBytes()).writeBytes(input));
    }
  }
}
