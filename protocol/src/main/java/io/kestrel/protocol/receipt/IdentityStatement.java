package io.kestrel.protocol.receipt;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.transfer.KeyPolicy;
import org.jspecify.annotations.Nullable;

/**
 * States a bank's migration and key policy in a ledger of at least {@code minSize} entries.
 *
 * @param migrationPosition 0 for a bank that started migrated, and -1 for one that has not migrated
 */
public record IdentityStatement(
    int clusterId,
    long epoch,
    int bankId,
    long minSize,
    long migrationPosition,
    @Nullable KeyPolicy keyPolicy,
    int rulesVersion)
    implements Statement {
  public static final int VERSION = 1;

  public static IdentityStatement decode(ByteReader reader) {
    reader.expectVersion("identity statement", VERSION);
    return new IdentityStatement(
        reader.readShort(),
        reader.readNonNegativeLong("epoch"),
        reader.readNonNegativeInt("bankId"),
        reader.readNonNegativeLong("minSize"),
        reader.readLong(),
        reader.readBoolean() ? reader.readEnum(KeyPolicy.values()) : null,
        reader.readShort());
  }

  @Override
  public Domain getDomain() {
    return Domain.IDENTITY_STATEMENT;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeShort(clusterId).writeLong(epoch).writeInt(bankId);
    writer.writeLong(minSize).writeLong(migrationPosition).writeBoolean(keyPolicy != null);
    if (keyPolicy != null) {
      writer.writeEnum(keyPolicy);
    }
    writer.writeShort(rulesVersion);
  }
}
