package io.kestrel.protocol.crypto;

import io.kestrel.protocol.codec.Encodable;

/** Binds each signature to a domain and a network, so that it cannot be replayed in another. */
public record SigningContext(SignatureScheme scheme, Hash networkId) {
  public Signature sign(PrivateKey privateKey, Domain domain, Encodable message) {
    return scheme.sign(privateKey, getSignedBytes(domain, message));
  }

  public boolean verify(
      PublicKey publicKey, Domain domain, Encodable message, Signature signature) {
    return scheme.verify(publicKey, getSignedBytes(domain, message), signature);
  }

  /** Returns the input of the signature: the domain tag, the network ID and the message. */
  public byte[] getSignedBytes(Domain domain, Encodable message) {
    Encodable input = writer -> writer.writeByte(domain.getTag()).write(networkId).write(message);
    return input.toBytes();
  }
}
