package io.kestrel.testkit.simulator;

import io.kestrel.client.Signer;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;

/** A key in a token that a test can make unavailable. */
final class FailingSigner implements Signer {
  private final Signer key;
  boolean isFailing;

  FailingSigner(Simulation simulation, int bankId) {
    this(simulation.getKeys().getBankKey(bankId));
  }

  FailingSigner(PrivateKey privateKey) {
    key = Signer.create(FastSignatureScheme.INSTANCE, privateKey);
  }

  @Override
  public PublicKey getPublicKey() {
    return key.getPublicKey();
  }

  @Override
  public Signature sign(byte[] message) {
    if (isFailing) {
      throw new IllegalStateException("injected by the test");
    }
    return key.sign(message);
  }
}
