package io.kestrel.protocol.genesis;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.List;

/**
 * The clusters of one network epoch, in coordinator preference order. It is a {@link Topology}
 * without the roles, which only the genesis and the commands state.
 */
public record ClusterSet(int networkEpoch, List<Integer> clusterIds) implements Encodable {
  public ClusterSet {
    clusterIds = List.copyOf(clusterIds);
  }

  public static ClusterSet fromTopology(Topology topology) {
    return new ClusterSet(topology.networkEpoch(), topology.clusterIds());
  }

  public static ClusterSet decode(ByteReader reader) {
    return new ClusterSet(
        reader.readNonNegativeInt("networkEpoch"), Topology.readClusterIds(reader));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(networkEpoch);
    Topology.writeClusterIds(writer, clusterIds);
  }
}
