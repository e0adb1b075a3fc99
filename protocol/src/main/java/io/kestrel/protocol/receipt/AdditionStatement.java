package io.kestrel.protocol.receipt;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.membership.Configuration;

/**
 * States that the signer has executed the addition of a cluster with {@code firstConfiguration}.
 * With f + 1 signatures it stays true after the epoch ends, since at most f of those keys remain.
 */
public record AdditionStatement(int clusterId, long epoch, Configuration firstConfiguration)
    implements Statement {
  public static final int VERSION = 1;

  public static AdditionStatement decode(ByteReader reader) {
    reader.expectVersion("addition statement", VERSION);
    return new AdditionStatement(
        reader.readShort(), reader.readNonNegativeLong("epoch"), Configuration.decode(reader));
  }

  public int getAddedClusterId() {
    return firstConfiguration.clusterId();
  }

  @Override
  public Domain getDomain() {
    return Domain.ADDITION_STATEMENT;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeShort(clusterId).writeLong(epoch).write(firstConfiguration);
  }
}
