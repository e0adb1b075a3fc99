package io.kestrel.core.store;

import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import org.jspecify.annotations.Nullable;

/** This replica's private keys for the epochs in which it votes. */
public final class EpochKeys {
  private final PublicKey identityKey;
  private final EpochKeyStore store;

  public EpochKeys(PublicKey identityKey, EpochKeyStore store) {
    this.identityKey = identityKey;
    this.store = store;
  }

  /** Returns the key that {@code configuration} lists for this replica, or null if it lacks it. */
  public @Nullable PrivateKey findSigningKey(Configuration configuration) {
    PublicKey key = configuration.findSigningKey(identityKey);
    return key == null ? null : store.findPrivateKey(key);
  }
}
