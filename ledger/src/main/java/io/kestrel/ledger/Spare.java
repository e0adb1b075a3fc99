package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Member;

/**
 * A replica that the operators have approved as a future voter. It is warm while its cluster lists
 * it as a learner.
 *
 * @param expiryMillis the last chain time at which it may be used
 * @param isRevoked whether the operators changed during its replacement, which the cluster's own
 *     chain has yet to withdraw
 */
public record Spare(Member member, long expiryMillis, boolean isRevoked) implements Encodable {
  static Spare decode(ByteReader reader) {
    return new Spare(Member.decode(reader), reader.readLong(), reader.readBoolean());
  }

  public String getName() {
    return member.name();
  }

  public PublicKey getIdentityKey() {
    return member.identityKey();
  }

  boolean isUsableAt(long timeMillis) {
    return !isRevoked && timeMillis <= expiryMillis;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(member).writeLong(expiryMillis).writeBoolean(isRevoked);
  }
}
