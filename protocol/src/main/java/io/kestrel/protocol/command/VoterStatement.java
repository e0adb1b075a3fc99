package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.membership.Configuration;

/** A statement that the ledger records once f + 1 voters of a cluster's current epoch sign it. */
public interface VoterStatement extends Encodable {
  int clusterId();

  long epoch();

  Domain getDomain();

  default boolean matchesConfiguration(Configuration configuration) {
    return clusterId() == configuration.clusterId() && epoch() == configuration.epoch();
  }
}
