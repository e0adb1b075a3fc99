package io.kestrel.testkit.simulator;

import io.kestrel.protocol.api.Authenticate;
import io.kestrel.protocol.api.Hello;
import io.kestrel.protocol.api.Role;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.SessionChallenge;

/** Answers a replica's challenge for a client that does not use the SDK. */
final class Authentications {
  private Authentications() {}

  static Authenticate.Builder create(
      SigningContext signing, Hello hello, Role role, int bankId, PrivateKey key) {
    SessionChallenge challenge =
        new SessionChallenge(
            FrameBytes.decode(hello.getIdentityKey(), PublicKey::decode),
            FrameBytes.decode(hello.getChallenge(), Hash::decode));
    return Authenticate.newBuilder()
        .setNetworkId(hello.getNetworkId())
        .setRole(role)
        .setBankId(bankId)
        .setPublicKey(FrameBytes.encode(signing.scheme().derivePublicKey(key)))
        .setSignature(FrameBytes.encode(signing.sign(key, Domain.SESSION, challenge)));
  }
}
