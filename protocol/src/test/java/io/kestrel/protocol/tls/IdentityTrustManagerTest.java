package io.kestrel.protocol.tls;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IdentityTrustManagerTest {
  private static final SigningContext SIGNING = new SigningContext(Ed25519.INSTANCE, Hash.ZERO);
  private static final SigningContext OTHER_NETWORK =
      new SigningContext(Ed25519.INSTANCE, Hash.compute(Domain.GENESIS, new byte[1]));

  private final PrivateKey identityKey = PrivateKey.generate(new Random(1));
  private final PublicKey publicKey = Ed25519.INSTANCE.derivePublicKey(identityKey);
  private final X509Certificate certificate =
      TlsIdentity.generate(SIGNING, identityKey).certificate();

  @Test
  void acceptsPinnedIdentityKey() {
    assertThatCode(() -> checkCertificate(certificate, publicKey)).doesNotThrowAnyException();
  }

  @Test
  void rejectsAnotherIdentityKey() {
    PublicKey otherKey = Ed25519.INSTANCE.derivePublicKey(PrivateKey.generate(new Random(2)));

    assertThatThrownBy(() -> checkCertificate(certificate, otherKey))
        .hasMessageContaining("expected identityKey=" + otherKey);
  }

  @Test
  void rejectsBindingCopiedToAnotherTlsKey() throws Exception {
    var binding = IdentityBinding.create(SIGNING, identityKey, certificate.getPublicKey());
    X509Certificate forged = TlsIdentity.createCertificate(generateTlsKey(), binding);

    assertThatThrownBy(() -> checkCertificate(forged, publicKey))
        .hasMessageContaining("not signed by its identityKey");
  }

  @Test
  void rejectsBindingSignedForAnotherNetwork() throws Exception {
    KeyPair tlsKey = generateTlsKey();
    var original = IdentityBinding.create(OTHER_NETWORK, identityKey, tlsKey.getPublic());
    var relabeled = new IdentityBinding(Hash.ZERO, publicKey, original.signature());
    X509Certificate forged = TlsIdentity.createCertificate(tlsKey, relabeled);

    assertThatThrownBy(() -> checkCertificate(forged, publicKey))
        .hasMessageContaining("not signed by its identityKey");
  }

  private static KeyPair generateTlsKey() throws Exception {
    return KeyPairGenerator.getInstance("EC").generateKeyPair();
  }

  private static void checkCertificate(X509Certificate certificate, PublicKey expectedKey)
      throws CertificateException {
    new IdentityTrustManager(SIGNING, expectedKey)
        .checkServerTrusted(new X509Certificate[] {certificate}, "EC");
  }
}
