package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.genesis.Topology;

/**
 * A topology and where it began.
 *
 * @param startPosition its topology entry; {@link Entry#NO_POSITION} for the genesis
 */
public record NetworkEpoch(Topology topology, long startPosition) implements Encodable {
  static NetworkEpoch decode(ByteReader reader) {
    return new NetworkEpoch(Topology.decode(reader), reader.readLong());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(topology).writeLong(startPosition);
  }
}
