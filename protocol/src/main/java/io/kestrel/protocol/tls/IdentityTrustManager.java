package io.kestrel.protocol.tls;

import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Trusts a certificate that is bound to an identity key in one network. It is an extended trust
 * manager so that the TLS library adds no check of the host name.
 */
public final class IdentityTrustManager extends X509ExtendedTrustManager {
  private final SigningContext signing;
  private final @Nullable PublicKey expectedIdentityKey;

  /**
   * Creates a trust manager for one replica, or for any if {@code expectedIdentityKey} is null;
   * {@link TlsIdentity#verifyPeer} then names the peer.
   */
  public IdentityTrustManager(SigningContext signing, @Nullable PublicKey expectedIdentityKey) {
    this.signing = signing;
    this.expectedIdentityKey = expectedIdentityKey;
  }

  /** Rejects a peer that has {@code identityKey}, unless that is the expected key or none is. */
  public static void checkIdentity(PublicKey identityKey, @Nullable PublicKey expectedIdentityKey)
      throws CertificateException {
    if (expectedIdentityKey != null && !identityKey.equals(expectedIdentityKey)) {
      throw new CertificateException(
          "the peer has identityKey=%s, expected identityKey=%s; another replica has that address"
              .formatted(identityKey, expectedIdentityKey));
    }
  }

  private void checkChain(X509Certificate[] chain) throws CertificateException {
    if (chain.length != 1) {
      throw new CertificateException("certificateCount=" + chain.length + ", expected 1");
    }
    checkIdentity(IdentityBinding.verify(signing, chain[0]), expectedIdentityKey);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
