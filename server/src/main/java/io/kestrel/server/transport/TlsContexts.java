package io.kestrel.server.transport;

import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.tls.IdentityTrustManager;
import io.kestrel.protocol.tls.TlsIdentity;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.Protocol;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;

/** A replica's TLS 1.3 settings on BoringSSL, with one certificate for peers and clients. */
public final class TlsContexts {
  private final SigningContext signingContext;
  private final PublicKey identityKey;
  private final TlsIdentity identity;
  private final SslContext acceptorContext;
  private final Map<TrafficClass, SslContext> dialerContexts = new EnumMap<>(TrafficClass.class);

  public TlsContexts(SigningContext signingContext, PrivateKey identityKey) throws SSLException {
    this.signingContext = signingContext;
    this.identityKey = signingContext.scheme().derivePublicKey(identityKey);
    identity = TlsIdentity.generate(signingContext, identityKey);
    acceptorContext =
        buildContext(
            createServerBuilder().clientAuth(ClientAuth.REQUIRE),
            TrafficClass.ORDERING.getProtocolName(),
            TrafficClass.BULK.getProtocolName(),
            TrafficClass.TUNNEL.getProtocolName(),
            TlsAddressProber.PEER_PROTOCOL_NAME);
    for (TrafficClass trafficClass : TrafficClass.values()) {
      dialerContexts.put(trafficClass, createDialerContext(trafficClass.getProtocolName()));
    }
  }

  /** Returns the context of the gRPC endpoint. Clients authenticate inside their stream. */
  public SslContext createApiContext() throws SSLException {
    return buildContext(createServerBuilder(), ApplicationProtocolNames.HTTP_2);
  }

  PublicKey getIdentityKey() {
    return identityKey;
  }

  PublicKey verifyPeer(SSLSession session) throws SSLException {
    return TlsIdentity.verifyPeer(signingContext, session);
  }

  SslHandler createAcceptorHandler(ByteBufAllocator allocator) {
    return acceptorContext.newHandler(allocator);
  }

  SslHandler createDialerHandler(TrafficClass trafficClass, ByteBufAllocator allocator) {
    return Objects.requireNonNull(dialerContexts.get(trafficClass)).newHandler(allocator);
  }

  /** Returns a DTLS engine that accepts only {@code peer}. Its own context resumes no session. */
  SSLEngine createDatagramEngine(PublicKey peer, boolean isClient)
      throws GeneralSecurityException, IOException {
    char[] password = new char[0];
    KeyStore keyStore = KeyStore.getInstance("JKS");
    keyStore.load(null, password);
    keyStore.setKeyEntry(
        "replica", identity.privateKey(), password, new X509Certificate[] {identity.certificate()});
    KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
    keyManagers.init(keyStore, password);
    SSLContext context = SSLContext.getInstance("DTLSv1.2");
    context.init(
        keyManagers.getKeyManagers(),
        new TrustManager[] {new IdentityTrustManager(signingContext, peer)},
        null);
    SSLParameters parameters =
        new SSLParameters(
            new String[] {"TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256"}, new String[] {"DTLSv1.2"});
    parameters.setNeedClientAuth(true);
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(isClient);
    engine.setSSLParameters(parameters);
    return engine;
  }

  SslContext createDialerContext(String... protocolNames) throws SSLException {
    return buildContext(
        SslContextBuilder.forClient()
            .keyManager(identity.privateKey(), identity.certificate())
            .endpointIdentificationAlgorithm(null),
        protocolNames);
  }

  private SslContextBuilder createServerBuilder() {
    return SslContextBuilder.forServer(identity.privateKey(), identity.certificate());
  }

  private SslContext buildContext(SslContextBuilder builder, String... protocolNames)
      throws SSLException {
    return builder
        .sslProvider(SslProvider.OPENSSL)
        // The default type, PKCS12, would spend 10,000 hash iterations on a key that stays in
        // memory.
        .keyStoreType("JKS")
        .protocols(SslProtocols.TLS_v1_3)
        .trustManager(new IdentityTrustManager(signingContext, null))
        .applicationProtocolConfig(
            new ApplicationProtocolConfig(
                Protocol.ALPN,
                SelectorFailureBehavior.NO_ADVERTISE,
                SelectedListenerFailureBehavior.ACCEPT,
                protocolNames))
        .build();
  }
}
