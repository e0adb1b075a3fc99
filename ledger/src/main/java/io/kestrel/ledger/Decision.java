package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import org.jspecify.annotations.Nullable;

/**
 * A configuration with which a cluster may end its executed epoch.
 *
 * @param renewedVoter the identity key of the voter for whose new epoch key it was decided, if any
 */
public record Decision(Configuration configuration, @Nullable PublicKey renewedVoter)
    implements Encodable {

  static Decision decode(ByteReader reader) {
    return new Decision(Configuration.decode(reader), reader.readOptional(PublicKey::decode));
  }

  /** Returns whether {@code next} is the decided configuration, with any first leader. */
  public boolean matchesConfiguration(Configuration next) {
    return next.equals(configuration.withFirstLeaderIndex(next.firstLeaderIndex()));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(configuration).writeOptional(renewedVoter);
  }
}
