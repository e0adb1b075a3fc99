package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;

/**
 * A replica's signed statement that it can execute every rules version up to {@code rulesVersion}.
 */
public record RulesReport(
    int clusterId, PublicKey identityKey, int rulesVersion, Signature signature)
    implements Encodable {
  public static RulesReport create(
      SigningContext signing, int clusterId, PrivateKey identityKey, int rulesVersion) {
    return new RulesReport(
        clusterId,
        signing.scheme().derivePublicKey(identityKey),
        rulesVersion,
        signing.sign(identityKey, Domain.RULES_REPORT, createMessage(clusterId, rulesVersion)));
  }

  public static RulesReport decode(ByteReader reader) {
    return new RulesReport(
        reader.readShort(), PublicKey.decode(reader), reader.readShort(), Signature.decode(reader));
  }

  public boolean isValid(SigningContext signing) {
    return signing.verify(
        identityKey, Domain.RULES_REPORT, createMessage(clusterId, rulesVersion), signature);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeShort(clusterId).write(identityKey).writeShort(rulesVersion).write(signature);
  }

  private static Encodable createMessage(int clusterId, int rulesVersion) {
    return writer -> writer.writeShort(clusterId).writeShort(rulesVersion);
  }
}
