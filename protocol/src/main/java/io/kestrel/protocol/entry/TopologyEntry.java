package io.kestrel.protocol.entry;

import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.genesis.ClusterSet;
import io.kestrel.protocol.genesis.Names;
import io.kestrel.protocol.membership.Configuration;
import java.util.List;

/**
 * A change of the set of clusters, or of their roles. It is the last entry of the final cut of a
 * network epoch.
 *
 * @param origin that of the last command before it
 * @param topology the clusters of the network epoch that begins
 */
public record TopologyEntry(
    EntryOrigin origin, ClusterSet topology, List<Addition> additions, List<Retirement> retirements)
    implements Entry {
  /** A cluster that starts its chain with {@code configuration}. */
  public record Addition(String name, Configuration configuration) implements Encodable {
    static Addition decode(ByteReader reader) {
      return new Addition(reader.readString(Names.MAX_NAME_BYTES), Configuration.decode(reader));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeString(name).write(configuration);
    }
  }

  /** A cluster whose chain ends, and whose banks move to {@code successorId}. */
  public record Retirement(int clusterId, int successorId) implements Encodable {
    static Retirement decode(ByteReader reader) {
      return new Retirement(reader.readShort(), reader.readShort());
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeShort(clusterId).writeShort(successorId);
    }
  }

  public TopologyEntry {
    additions = List.copyOf(additions);
    retirements = List.copyOf(retirements);
  }

  static TopologyEntry decodeFields(EntryOrigin origin, ByteReader reader) {
    return new TopologyEntry(
        origin,
        ClusterSet.decode(reader),
        reader.readList(ChainHeights.MAX_CLUSTER_COUNT, Addition::decode),
        reader.readList(ChainHeights.MAX_CLUSTER_COUNT, Retirement::decode));
  }

  @Override
  public EntryKind getKind() {
    return EntryKind.TOPOLOGY;
  }

  @Override
  public void encode(ByteWriter writer) {
    EntryLayout.writePrefix(writer, getKind(), origin);
    writer.write(topology).writeList(additions).writeList(retirements);
  }
}
