package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;

/** A key of a bank. A revoked key stays listed, so that old signatures remain verifiable. */
public record BankKey(PublicKey publicKey, boolean revoked) implements Encodable {
  static BankKey decode(ByteReader reader) {
    return new BankKey(PublicKey.decode(reader), reader.readBoolean());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(publicKey).writeBoolean(revoked);
  }
}
