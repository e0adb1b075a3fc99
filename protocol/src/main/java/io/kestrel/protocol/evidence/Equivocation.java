package io.kestrel.protocol.evidence;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;

/**
 * Two votes of one voter for different batches in the same phase, epoch, height and view. A correct
 * voter never signs both, whatever crashes and restarts it goes through.
 */
public record Equivocation(SignedVote first, SignedVote second) implements Encodable {
  public static Equivocation decode(ByteReader reader) {
    return new Equivocation(SignedVote.decode(reader), SignedVote.decode(reader));
  }

  public int getVoterIndex() {
    return first.getVoterIndex();
  }

  public int getClusterId() {
    return first.vote().clusterId();
  }

  public long getEpoch() {
    return first.vote().epoch();
  }

  /**
   * Returns the voter of {@code configuration} that signed both votes.
   *
   * @throws VerificationException if the votes do not conflict, or a signature is invalid
   */
  public Voter verify(SigningContext signing, Configuration configuration) {
    if (!isConflict()) {
      throw new VerificationException(
          "first=%s and second=%s do not conflict, expected one voterIndex, phase, height and view with two header hashes"
              .formatted(first, second));
    }
    if (!first.isValid(signing, configuration) || !second.isValid(signing, configuration)) {
      throw new VerificationException(
          "a vote of voterIndex=%d is invalid for clusterId=%d epoch=%d"
              .formatted(getVoterIndex(), configuration.clusterId(), configuration.epoch()));
    }
    return configuration.voters().get(getVoterIndex());
  }

  private boolean isConflict() {
    return first.getVoterIndex() == second.getVoterIndex()
        && first.phase() == second.phase()
        && first.vote().height() == second.vote().height()
        && first.vote().view() == second.vote().view()
        && !first.vote().headerHash().equals(second.vote().headerHash());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(first).write(second);
  }
}
