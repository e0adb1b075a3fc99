package io.kestrel.protocol.evidence;

import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.VoterSignature;

/** A vote with one voter's signature, which may be unverified. */
public record SignedVote(Phase phase, Vote vote, VoterSignature signature) implements Encodable {
  public static SignedVote decode(ByteReader reader) {
    return new SignedVote(Phase.decode(reader), Vote.decode(reader), VoterSignature.decode(reader));
  }

  public int getVoterIndex() {
    return signature.voterIndex();
  }

  /**
   * Returns whether a voter of {@code configuration} signed this vote for that cluster and epoch.
   */
  public boolean isValid(SigningContext signing, Configuration configuration) {
    return vote.clusterId() == configuration.clusterId()
        && vote.epoch() == configuration.epoch()
        && configuration.isValidSignature(signing, phase.getDomain(), vote, signature);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeEnum(phase).write(vote).write(signature);
  }
}
