package io.kestrel.server.transport;

import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.tls.IdentityTrustManager;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Promise;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Waits for TLS to complete, checks the peer, and replaces itself with a {@link Connection}. */
final class Handshake extends ChannelInboundHandlerAdapter {
  private final TlsContexts tls;
  private final @Nullable PublicKey expectedPeer;
  private final Promise<Connection> result;

  Handshake(TlsContexts tls, @Nullable PublicKey expectedPeer, Promise<Connection> result) {
    this.tls = tls;
    this.expectedPeer = expectedPeer;
    this.result = result;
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
      Connection connection = authenticatePeer(channel);
      channel.config().setAutoRead(false);
      context.pipeline().replace(this, null, connection);
      channel.deregister().addListener(_ -> result.trySuccess(connection));
    } catch (SSLException | CertificateException exception) {
      exceptionCaught(context, exception);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    result.tryFailure(cause);
    var _ = context.close();
  }

  private Connection authenticatePeer(Channel channel) throws SSLException, CertificateException {
    SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
    PublicKey peer = tls.verifyPeer(tlsHandler.engine().getSession());
    if (peer.equals(tls.getIdentityKey())) {
      throw new SSLException("the peer has this replica's own identityKey=" + peer);
    }
    IdentityTrustManager.checkIdentity(peer, expectedPeer);
    TrafficClass trafficClass = getTrafficClass(tlsHandler.applicationProtocol());
    return new Connection(channel, peer, trafficClass, tlsHandler.engine().getUseClientMode());
  }

  private static TrafficClass getTrafficClass(@Nullable String protocolName) throws SSLException {
    for (TrafficClass trafficClass : TrafficClass.values()) {
      if (trafficClass.getProtocolName().equals(protocolName)) {
        return trafficClass;
      }
    }
    throw new ProtocolMismatchException();
  }
}
