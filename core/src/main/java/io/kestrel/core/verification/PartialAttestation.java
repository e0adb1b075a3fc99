package io.kestrel.core.verification;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;

/**
 * A message of {@link Topic#ATTESTATIONS}: its sender has verified a proposal's bank signatures,
 * and that every ID which is recorded outside {@code gap} is marked as a duplicate.
 *
 * @param confirmsAllMarks whether the sender also knows each marked ID to be a duplicate
 */
record PartialAttestation(Hash headerHash, PositionRange gap, boolean confirmsAllMarks)
    implements Encodable {
  static final int VERSION = 2;

  static boolean hasVersion(byte[] message) {
    return message.length > 0 && message[0] == VERSION;
  }

  static PartialAttestation decode(ByteReader reader) {
    reader.expectVersion("partial attestation", VERSION);
    return new PartialAttestation(
        Hash.decode(reader),
        new PositionRange(
            reader.readNonNegativeLong("gapStart"), reader.readNonNegativeLong("gapEnd")),
        reader.readBoolean());
  }

  /** Returns whether the sender knows all the IDs in {@code range}. */
  boolean coversRange(PositionRange range) {
    return gap.end() <= range.start() || range.end() <= gap.start();
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).write(headerHash);
    writer.writeLong(gap.start()).writeLong(gap.end()).writeBoolean(confirmsAllMarks);
  }
}
