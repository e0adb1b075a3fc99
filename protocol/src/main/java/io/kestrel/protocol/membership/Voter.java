package io.kestrel.protocol.membership;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * A member as one configuration lists it.
 *
 * @param signingKey its key for this epoch; without one the voter counts in n but cannot sign
 * @param complete whether it knew every transfer ID when the configuration was decided. Only such a
 *     voter leads or signs an absence. The ledger tracks separately which entries it stores.
 */
public record Voter(Member member, @Nullable PublicKey signingKey, boolean complete)
    implements Encodable {
  public static Voter decode(ByteReader reader) {
    return new Voter(
        Member.decode(reader), reader.readOptional(PublicKey::decode), reader.readBoolean());
  }

  public PublicKey getIdentityKey() {
    return member.identityKey();
  }

  public boolean canLead() {
    return complete && signingKey != null;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(member).writeOptional(signingKey).writeBoolean(complete);
  }
}
