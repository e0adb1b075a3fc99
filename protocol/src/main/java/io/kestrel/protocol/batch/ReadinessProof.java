package io.kestrel.protocol.batch;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import java.util.List;

/**
 * A signed statement that {@code member} could serve as a voter at a chain time. Under a key of the
 * member itself, it says that the member holds that key and may vote. Under the key of another
 * voter, it says that this voter has reached the member at both its addresses.
 *
 * @param timestampMillis the time of the signer's tip of the cluster's chain
 */
public record ReadinessProof(
    PublicKey signingKey, Member member, long timestampMillis, Signature signature)
    implements Encodable {
  public static final int VERSION = 1;

  /** One for each next voter's key, and one by each current voter for the added one. */
  public static final int MAX_COUNT = 2 * Configuration.MAX_VOTER_COUNT;

  /** Returns the message that is signed under {@link Domain#READINESS}. */
  public static Encodable createSignedMessage(Member member, long timestampMillis) {
    return writer -> writer.writeByte(VERSION).write(member).writeLong(timestampMillis);
  }

  public static List<ReadinessProof> decodeList(ByteReader reader) {
    return reader.readList(MAX_COUNT, ReadinessProof::decode);
  }

  private static ReadinessProof decode(ByteReader reader) {
    return new ReadinessProof(
        PublicKey.decode(reader),
        Member.decode(reader),
        reader.readNonNegativeLong("timestampMillis"),
        Signature.decode(reader));
  }

  public boolean isValid(SigningContext signing) {
    return signing.verify(
        signingKey, Domain.READINESS, createSignedMessage(member, timestampMillis), signature);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(signingKey).write(member).writeLong(timestampMillis).write(signature);
  }
}
