package io.kestrel.testkit.simulator;

import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SignatureScheme;

/** Counts the signatures that another scheme verifies. */
public final class CountingScheme implements SignatureScheme {
  private final SignatureScheme delegate;
  private long verificationCount;
  private long requestVerificationCount;

  public CountingScheme(SignatureScheme delegate) {
    this.delegate = delegate;
  }

  public long getVerificationCount() {
    return verificationCount;
  }

  public long getRequestVerificationCount() {
    return requestVerificationCount;
  }

  @Override
  public PublicKey derivePublicKey(PrivateKey privateKey) {
    return delegate.derivePublicKey(privateKey);
  }

  @Override
  public Signature sign(PrivateKey privateKey, byte[] message) {
    return delegate.sign(privateKey, message);
  }

  @Override
  public boolean verify(PublicKey publicKey, byte[] message, Signature signature) {
    verificationCount++;
    if (message[0] == Domain.REQUEST.getTag()) {
      requestVerificationCount++;
    }
    return delegate.verify(publicKey, message, signature);
  }

  @Override
  public boolean isValidPublicKey(PublicKey publicKey) {
    return delegate.isValidPublicKey(publicKey);
  }
}
