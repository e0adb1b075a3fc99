package io.kestrel.core.acceptance;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.membership.VoterSignature;

/** An {@link Acceptance} with the signature of one voter of its epoch. */
public record AcceptanceVote(Acceptance acceptance, VoterSignature signature) implements Encodable {
  static AcceptanceVote decode(ByteReader reader) {
    return new AcceptanceVote(Acceptance.decode(reader), VoterSignature.decode(reader));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(acceptance).write(signature);
  }
}
