package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;

/** One signature on a {@link Command}. It names its key, so a signer needs no list of operators. */
public record CommandSignature(PublicKey key, Signature signature) implements Encodable {
  public static CommandSignature decode(ByteReader reader) {
    return new CommandSignature(PublicKey.decode(reader), Signature.decode(reader));
  }

  public boolean isValid(SigningContext signing, Command command) {
    return signing.verify(key, Domain.COMMAND, command, signature);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(key).write(signature);
  }
}
