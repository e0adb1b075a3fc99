package io.kestrel.protocol.receipt;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Domain;

/**
 * Answers {@code query} for the first {@code ledgerSize} entries.
 *
 * @param position of the entry that was asked for, {@link Entry#NO_POSITION} or {@link #EXPIRED}
 */
public record SettlementStatement(
    int clusterId, long epoch, long ledgerSize, SettlementQuery query, long position)
    implements Statement {
  public static final int VERSION = 1;

  /** The network time has passed the group's expiry, and the group had no entry by then. */
  public static final long EXPIRED = -2;

  public static SettlementStatement decode(ByteReader reader) {
    reader.expectVersion("settlement statement", VERSION);
    return new SettlementStatement(
        reader.readShort(),
        reader.readNonNegativeLong("epoch"),
        reader.readNonNegativeLong("ledgerSize"),
        SettlementQuery.decode(reader),
        reader.readLong());
  }

  @Override
  public Domain getDomain() {
    return Domain.SETTLEMENT_STATEMENT;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeShort(clusterId).writeLong(epoch).writeLong(ledgerSize);
    writer.write(query).writeLong(position);
  }
}
