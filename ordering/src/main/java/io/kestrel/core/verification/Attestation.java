package io.kestrel.core.verification;

import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;

/**
 * The message of {@link Topic#ATTESTATIONS}: its sender has verified the bank signatures and the
 * duplicate marks of a proposal. The link authenticates it, and nobody passes it on.
 */
public record Attestation(Hash headerHash) implements Encodable {
  public static final int VERSION = 1;

  /** Attests to no proposal, and asks for the receiver's attestations. */
  static final Attestation QUERY = new Attestation(Hash.ZERO);

  /**
   * Returns the message that reports {@code IndexCoverage.getFirstSkippedPosition}. Releases up to
   * 0.4.0 take it for the attestation of an unknown proposal.
   */
  static Attestation createCoverageReport(long firstSkippedPosition) {
    return new Attestation(
        ByteReader.decode(
            new ByteWriter()
                .writeRaw(new byte[Hash.SIZE - Long.BYTES])
                .writeLong(firstSkippedPosition)
                .toByteArray(),
            Hash::decode));
  }

  /** Returns the position of a {@link #createCoverageReport}, or 0 for any other message. */
  long getFirstSkippedPosition() {
    long position = BigEndian.getLong(headerHash.toBytes(), Hash.SIZE - Long.BYTES);
    return equals(createCoverageReport(position)) ? position : 0;
  }

  public static Attestation decode(ByteReader reader) {
    reader.expectVersion("attestation", VERSION);
    return new Attestation(Hash.decode(reader));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).write(headerHash);
  }
}
