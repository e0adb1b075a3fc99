package io.kestrel.consensus;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import org.jspecify.annotations.Nullable;

/**
 * The newest certified batch of a chain.
 *
 * @param certificate absent at the origin, and when the header came from a snapshot
 * @param nextConfiguration the configuration that certifies the next height
 */
public record ChainTip(
    BatchHeader header,
    Hash headerHash,
    @Nullable Certificate certificate,
    Configuration nextConfiguration) {

  /** Returns the leader of the next height, unless the view changes first. */
  public PublicKey getExpectedLeader() {
    long view =
        certificate == null || header.nextConfigurationHash() != null ? 0 : certificate.view();
    return nextConfiguration.voters().get(nextConfiguration.getLeaderIndex(view)).getIdentityKey();
  }
}
