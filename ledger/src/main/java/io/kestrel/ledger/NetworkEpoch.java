package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.genesis.ClusterSet;
import io.kestrel.protocol.genesis.Topology;
import java.util.List;

/**
 * A topology and where it began. {@link Governance} encodes the roles, since only some rules have
 * them.
 *
 * @param startPosition its topology entry; {@link Entry#NO_POSITION} for the genesis
 */
public record NetworkEpoch(Topology topology, long startPosition) implements Encodable {
  static NetworkEpoch decode(ByteReader reader) {
    ClusterSet clusters = ClusterSet.decode(reader);
    return new NetworkEpoch(
        new Topology(clusters.networkEpoch(), clusters.clusterIds()), reader.readLong());
  }

  NetworkEpoch withAcceptors(List<Integer> acceptorIds) {
    return new NetworkEpoch(topology.withAcceptors(acceptorIds), startPosition);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(ClusterSet.fromTopology(topology)).writeLong(startPosition);
  }
}
