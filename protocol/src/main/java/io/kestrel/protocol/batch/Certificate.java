package io.kestrel.protocol.batch;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;

/** The commit votes of a quorum on one header in one view. */
public record Certificate(long view, SignatureSet signatures) implements Encodable {
  public static Certificate decode(ByteReader reader) {
    return new Certificate(reader.readNonNegativeLong("view"), SignatureSet.decode(reader));
  }

  /**
   * Checks that a quorum of exactly {@code configuration} committed {@code header}. The caller
   * takes {@code configuration} from the chain itself, for the header's height.
   *
   * @throws VerificationException if not
   */
  public void verify(SigningContext signing, Configuration configuration, BatchHeader header) {
    if (header.clusterId() != configuration.clusterId()
        || header.epoch() != configuration.epoch()) {
      throw new VerificationException(
          "header at height=%d has clusterId=%d epoch=%d, expected clusterId=%d epoch=%d"
              .formatted(
                  header.height(),
                  header.clusterId(),
                  header.epoch(),
                  configuration.clusterId(),
                  configuration.epoch()));
    }
    Vote vote =
        new Vote(header.clusterId(), header.epoch(), header.height(), view, header.computeHash());
    signatures.verify(
        signing, configuration, configuration.getQuorumSize(), Domain.COMMIT_VOTE, vote);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeLong(view).write(signatures);
  }
}
