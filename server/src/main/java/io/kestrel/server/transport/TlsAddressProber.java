package io.kestrel.server.transport;

import io.kestrel.core.runtime.AddressProber;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.tls.IdentityTrustManager;
import io.kestrel.server.runtime.EventLoops;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Promise;
import java.security.cert.CertificateException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;

/**
 * Probes an address with one TLS handshake on the background loop. The certificate shows which
 * replica listens there, and the negotiated protocol (ALPN) whether it serves replicas or clients.
 */
public final class TlsAddressProber implements AddressProber {
  /** The acceptor closes such a connection, so a probe replaces none that is in use. */
  static final String PEER_PROTOCOL_NAME = "kestrel-probe/1";

  private final EventLoop loop;
  private final Executor replicaThread;
  private final TlsContexts tls;
  private final Connector connector;
  private final SslContext dialerContext;

  public TlsAddressProber(
      EventLoops loops, Executor replicaThread, TlsContexts tls, Diagnostics diagnostics)
      throws SSLException {
    this.loop = loops.getBackgroundLoop();
    this.replicaThread = replicaThread;
    this.tls = tls;
    this.connector = new Connector(loop, tls, diagnostics);
    this.dialerContext =
        tls.createDialerContext(PEER_PROTOCOL_NAME, ApplicationProtocolNames.HTTP_2);
  }

  @Override
  public void probeAddresses(Member member, Runnable onReached, Consumer<String> onFailed) {
    PublicKey identityKey = member.identityKey();
    probeAddress(
        member.peerAddress(),
        PEER_PROTOCOL_NAME,
        identityKey,
        () ->
            probeAddress(
                member.apiAddress(),
                ApplicationProtocolNames.HTTP_2,
                identityKey,
                onReached,
                onFailed),
        onFailed);
  }

  private void probeAddress(
      String address,
      String protocolName,
      PublicKey identityKey,
      Runnable onReached,
      Consumer<String> onFailed) {
    Promise<Channel> result = loop.newPromise();
    result.addListener(
        _ ->
            replicaThread.execute(
                result.isSuccess()
                    ? onReached
                    : () ->
                        onFailed.accept(
                            "address=%s: %s"
                                .formatted(address, Connector.describeError(result.cause())))));
    connector.openChannel(
        address,
        result,
        channel ->
            channel
                .pipeline()
                .addLast(
                    dialerContext.newHandler(channel.alloc()),
                    new ProbeHandler(protocolName, identityKey, result)));
  }

  private final class ProbeHandler extends ChannelInboundHandlerAdapter {
    private final String protocolName;
    private final PublicKey identityKey;
    private final Promise<Channel> result;

    ProbeHandler(String protocolName, PublicKey identityKey, Promise<Channel> result) {
      this.protocolName = protocolName;
      this.identityKey = identityKey;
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
      try {
        verifyListener(context.pipeline().get(SslHandler.class));
        result.trySuccess(context.channel());
        var _ = context.close();
      } catch (SSLException | CertificateException exception) {
        exceptionCaught(context, exception);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      result.tryFailure(cause);
      var _ = context.close();
    }

    private void verifyListener(SslHandler handler) throws SSLException, CertificateException {
      IdentityTrustManager.checkIdentity(
          tls.verifyPeer(handler.engine().getSession()), identityKey);
      if (!protocolName.equals(handler.applicationProtocol())) {
        throw new SSLException(
            "protocol=%s, expected %s; check that the peer and API addresses are not swapped"
                .formatted(handler.applicationProtocol(), protocolName));
      }
    }
  }
}
