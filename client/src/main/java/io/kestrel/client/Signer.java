package io.kestrel.client;

import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SignatureScheme;

/**
 * An Ed25519 key, which may live in a hardware module. The connection's thread calls it once per
 * request and once per replica session, so the time that it takes delays the whole connection. A
 * {@code Messenger} also calls it, on several threads.
 */
public interface Signer {
  /** Returns a signer for a key in memory. */
  static Signer create(PrivateKey privateKey) {
    return create(Ed25519.INSTANCE, privateKey);
  }

  /** Returns a signer for a key in memory, under the scheme of a {@link ClientRuntime}. */
  static Signer create(SignatureScheme scheme, PrivateKey privateKey) {
    PublicKey publicKey = scheme.derivePublicKey(privateKey);
    return new Signer() {
      @Override
      public PublicKey getPublicKey() {
        return publicKey;
      }

      @Override
      public Signature sign(byte[] message) {
        return scheme.sign(privateKey, message);
      }
    };
  }

  PublicKey getPublicKey();

  /** Signs exactly {@code message}. An exception fails the affected calls with SIGNER_FAILED. */
  Signature sign(byte[] message);

  /** Returns whether the key is reachable, for a readiness check. It may block. */
  default boolean isAvailable() {
    return true;
  }
}
