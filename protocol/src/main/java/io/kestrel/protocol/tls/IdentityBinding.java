package io.kestrel.protocol.tls;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import org.bouncycastle.asn1.ASN1OctetString;

/**
 * The certificate extension in which an identity key signs the certificate's public key. TLS proves
 * that the peer holds that key, so nothing else in the certificate matters.
 *
 * @param networkId also covered by {@code signature}; it is repeated so that an error can name it
 */
record IdentityBinding(Hash networkId, PublicKey identityKey, Signature signature)
    implements Encodable {
  /** An identifier in the arc for UUIDs, which needs no registration (ITU-T X.667). */
  static final String EXTENSION_OID = "2.25.137846023491257368140925317046218830451";

  private static final int VERSION = 1;

  static IdentityBinding create(
      SigningContext signing, PrivateKey identityKey, java.security.PublicKey tlsKey) {
    return new IdentityBinding(
        signing.networkId(),
        signing.scheme().derivePublicKey(identityKey),
        signing.sign(identityKey, Domain.TLS_BINDING, createSignedMessage(tlsKey)));
  }

  /**
   * Returns the identity key that {@code certificate} is bound to in the network of the context.
   */
  static PublicKey verify(SigningContext signing, X509Certificate certificate)
      throws CertificateException {
    IdentityBinding binding = extract(certificate);
    if (!binding.networkId.equals(signing.networkId())) {
      throw new CertificateException(
          "the peer has networkId=%s, expected networkId=%s; both sides need the same genesis file"
              .formatted(binding.networkId, signing.networkId()));
    }
    Encodable message = createSignedMessage(certificate.getPublicKey());
    if (!signing.verify(binding.identityKey, Domain.TLS_BINDING, message, binding.signature)) {
      throw new CertificateException(
          "the peer's certificate is not signed by its identityKey=" + binding.identityKey);
    }
    return binding.identityKey;
  }

  private static IdentityBinding extract(X509Certificate certificate) throws CertificateException {
    byte[] extension = certificate.getExtensionValue(EXTENSION_OID);
    if (extension == null) {
      throw new CertificateException(
          "the peer's certificate has no identity key; expected a replica");
    }
    try {
      byte[] bytes = ASN1OctetString.getInstance(extension).getOctets();
      return ByteReader.decode(bytes, IdentityBinding::decode);
    } catch (DecodeException exception) {
      throw new CertificateException("invalid identity binding: " + exception.getMessage());
    }
  }

  private static IdentityBinding decode(ByteReader reader) {
    reader.expectVersion("identity binding", VERSION);
    return new IdentityBinding(
        Hash.decode(reader), PublicKey.decode(reader), Signature.decode(reader));
  }

  private static Encodable createSignedMessage(java.security.PublicKey tlsKey) {
    return writer -> writer.writeByte(VERSION).writeRaw(tlsKey.getEncoded());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).write(networkId).write(identityKey).write(signature);
  }
}
