package io.kestrel.core.store;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Member;
import org.jspecify.annotations.Nullable;

/**
 * What a replica has read back since a member of its region was removed, or a region was retired,
 * promoted or demoted.
 *
 * @param member null for a region change
 * @param sequence the member's next sequence number, or the position of the region change
 * @param isListed whether the ledger lists the member as retiring
 * @param successorKey the voter that replaced the member; null if there is none, or it is unknown
 * @param verifiedArchiveSize the verified prefix of the archive; {@link #ALL_VERIFIED} once that
 *     has reached the retention floor
 */
public record DepartureEvidence(
    @Nullable Member member,
    long sequence,
    boolean isListed,
    @Nullable PublicKey successorKey,
    boolean isDiskVerified,
    long verifiedArchiveSize)
    implements Encodable {
  public static final long ALL_VERIFIED = Long.MAX_VALUE;

  static DepartureEvidence decode(ByteReader reader) {
    return new DepartureEvidence(
        reader.readOptional(Member::decode),
        reader.readLong(),
        reader.readBoolean(),
        reader.readOptional(PublicKey::decode),
        reader.readBoolean(),
        reader.readLong());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeOptional(member).writeLong(sequence).writeBoolean(isListed);
    writer.writeOptional(successorKey).writeBoolean(isDiskVerified).writeLong(verifiedArchiveSize);
  }
}
