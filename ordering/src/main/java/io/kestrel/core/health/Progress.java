package io.kestrel.core.health;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;

/** How far a replica holds its own cluster's chain, and has executed the ledger. */
record Progress(long height, long ledgerSize) implements Encodable {
  static Progress decode(ByteReader reader) {
    return new Progress(reader.readLong(), reader.readLong());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeLong(height).writeLong(ledgerSize);
  }

  boolean isBehind(Progress other) {
    return height < other.height || ledgerSize < other.ledgerSize;
  }
}
