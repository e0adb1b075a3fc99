package io.kestrel.core.verification;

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

  public static Attestation decode(ByteReader reader) {
    reader.expectVersion("attestation", VERSION);
    return new Attestation(Hash.decode(reader));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).write(headerHash);
  }
}
