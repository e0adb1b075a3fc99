package io.kestrel.protocol.tls;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERGeneralizedTime;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERUTCTime;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x509.TBSCertificate;
import org.bouncycastle.asn1.x509.Time;
import org.bouncycastle.asn1.x509.V3TBSCertificateGenerator;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;

/**
 * A replica's TLS key and self-signed certificate, which last for one process and are never stored.
 * The key is P-256 because BoringSSL, as Netty configures it, does not take Ed25519 certificates.
 */
public record TlsIdentity(java.security.PrivateKey privateKey, X509Certificate certificate) {
  /** Generates a TLS key, and binds it to {@code identityKey}. */
  public static TlsIdentity generate(SigningContext signing, PrivateKey identityKey) {
    try {
      var generator = KeyPairGenerator.getInstance("EC", AmazonCorrettoCryptoProvider.INSTANCE);
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair keyPair = generator.generateKeyPair();
      IdentityBinding binding = IdentityBinding.create(signing, identityKey, keyPair.getPublic());
      return new TlsIdentity(keyPair.getPrivate(), createCertificate(keyPair, binding));
    } catch (GeneralSecurityException | IOException exception) {
      throw new IllegalStateException(
          "cannot generate a TLS certificate; the native provider has loadingError="
              + AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError(),
          exception);
    }
  }

  /** Returns the identity key of the peer of a completed handshake. */
  public static PublicKey verifyPeer(SigningContext signing, SSLSession session)
      throws SSLPeerUnverifiedException {
    try {
      return IdentityBinding.verify(signing, (X509Certificate) session.getPeerCertificates()[0]);
    } catch (CertificateException exception) {
      throw new SSLPeerUnverifiedException(exception.getMessage());
    }
  }

  static X509Certificate createCertificate(KeyPair keyPair, IdentityBinding binding)
      throws GeneralSecurityException, IOException {
    var algorithm = new AlgorithmIdentifier(X9ObjectIdentifiers.ecdsa_with_SHA256);
    var name = new X500Name("CN=kestrel-replica");
    var extensionId = new ASN1ObjectIdentifier(IdentityBinding.EXTENSION_OID);
    var generator = new V3TBSCertificateGenerator();
    generator.setSerialNumber(new ASN1Integer(1));
    generator.setSignature(algorithm);
    generator.setIssuer(name);
    generator.setSubject(name);
    // No clock affects authentication, so the certificate never expires (RFC 5280, 4.1.2.5).
    generator.setStartDate(new Time(new DERUTCTime("700101000000Z")));
    generator.setEndDate(new Time(new DERGeneralizedTime("99991231235959Z")));
    generator.setSubjectPublicKeyInfo(
        SubjectPublicKeyInfo.getInstance(keyPair.getPublic().getEncoded()));
    generator.setExtensions(new Extensions(new Extension(extensionId, false, binding.toBytes())));
    TBSCertificate body = generator.generateTBSCertificate();

    var signer = Signature.getInstance("SHA256withECDSA", AmazonCorrettoCryptoProvider.INSTANCE);
    signer.initSign(keyPair.getPrivate());
    signer.update(body.getEncoded());
    ASN1Encodable[] fields = {body, algorithm, new DERBitString(signer.sign())};
    var input = new ByteArrayInputStream(new DERSequence(fields).getEncoded());
    return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
  }
}
