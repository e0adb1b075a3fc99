package io.kestrel.protocol.receipt;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import java.util.List;
import java.util.function.Function;

/** A statement with one voter's signature. It proves nothing until enough voters agree. */
public record SignedStatement<T extends Statement>(T statement, VoterSignature signature)
    implements Encodable {
  public static <T extends Statement> SignedStatement<T> decode(
      ByteReader reader, Function<ByteReader, T> statementDecoder) {
    return new SignedStatement<>(statementDecoder.apply(reader), VoterSignature.decode(reader));
  }

  /**
   * Checks that the signature counts toward the statement's threshold in {@code configuration}.
   *
   * @throws VerificationException if not
   */
  public void verify(SigningContext signing, Configuration configuration) {
    new Certified<>(statement, new SignatureSet(List.of(signature)))
        .verifySignatures(signing, configuration, 1);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(statement).write(signature);
  }
}
