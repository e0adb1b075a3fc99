package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Names;

/**
 * A voter or a spare that has left a cluster.
 *
 * @param position the entry with which it left
 * @param isDiskReleased whether it has reported the end of its handover, or a quorum has certified
 *     that for it; false for a spare
 */
public record FormerMember(
    String name,
    PublicKey identityKey,
    long position,
    DepartureReason reason,
    boolean isDiskReleased)
    implements Encodable {
  static FormerMember decode(ByteReader reader) {
    return new FormerMember(
        reader.readString(Names.MAX_NAME_BYTES),
        PublicKey.decode(reader),
        reader.readNonNegativeLong("position"),
        reader.readEnum(DepartureReason.values()),
        reader.readBoolean());
  }

  FormerMember withReleasedDisk() {
    return new FormerMember(name, identityKey, position, reason, true);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeString(name).write(identityKey).writeLong(position).writeEnum(reason);
    writer.writeBoolean(isDiskReleased);
  }
}
