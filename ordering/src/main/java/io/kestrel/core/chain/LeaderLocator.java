package io.kestrel.core.chain;

import io.kestrel.protocol.crypto.PublicKey;
import org.jspecify.annotations.Nullable;

/** Names the replica that currently leads this replica's cluster. */
public interface LeaderLocator {
  /** Returns the leader's identity key, or null while the cluster has no chain. */
  @Nullable PublicKey findLeader();
}
