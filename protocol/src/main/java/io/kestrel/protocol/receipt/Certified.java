package io.kestrel.protocol.receipt;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import java.util.function.Function;

/** A statement with the signatures of enough voters of one configuration to make it true. */
public record Certified<T extends Statement>(T statement, SignatureSet signatures)
    implements Encodable {
  public static <T extends Statement> Certified<T> decode(
      ByteReader reader, Function<ByteReader, T> statementDecoder) {
    return new Certified<>(statementDecoder.apply(reader), SignatureSet.decode(reader));
  }

  /**
   * Checks the signatures against {@code configuration}, which the caller has verified.
   *
   * @throws VerificationException if they do not certify the statement
   */
  public void verify(SigningContext signing, Configuration configuration) {
    verifySignatures(signing, configuration, statement.getThreshold(configuration));
  }

  void verifySignatures(SigningContext signing, Configuration configuration, int threshold) {
    Domain domain = statement.getDomain();
    if (statement.clusterId() != configuration.clusterId()
        || statement.epoch() != configuration.epoch()) {
      throw new VerificationException(
          "%s has clusterId=%d epoch=%d, expected clusterId=%d epoch=%d"
              .formatted(
                  domain,
                  statement.clusterId(),
                  statement.epoch(),
                  configuration.clusterId(),
                  configuration.epoch()));
    }
    signatures.verify(signing, configuration, threshold, domain, statement);
    for (VoterSignature signature : signatures.signatures()) {
      if (!statement.acceptsSigner(configuration.voters().get(signature.voterIndex()))) {
        throw new VerificationException(
            "%s is signed by voterIndex=%d, which epoch=%d does not allow to sign it"
                .formatted(domain, signature.voterIndex(), configuration.epoch()));
      }
    }
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(statement).write(signatures);
  }
}
