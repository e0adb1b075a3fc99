package io.kestrel.protocol.genesis;

import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * The clusters of one network epoch and their roles. It has the only definition of a majority of
 * the regions: more than half of the acceptors.
 *
 * @param clusterIds all clusters, in coordinator preference order
 * @param acceptorIds those that coordinate, accept cuts and count in a majority, in the same order
 */
public record Topology(int networkEpoch, List<Integer> clusterIds, List<Integer> acceptorIds)
    implements Encodable {
  public Topology {
    clusterIds = List.copyOf(clusterIds);
    acceptorIds = List.copyOf(acceptorIds);
    if (!acceptorIds.equals(clusterIds.stream().filter(acceptorIds::contains).toList())) {
      throw new IllegalArgumentException(
          "acceptorIds=%s, expected a subsequence of clusterIds=%s"
              .formatted(acceptorIds, clusterIds));
    }
  }

  /** Creates a topology in which every cluster is an acceptor. */
  public Topology(int networkEpoch, List<Integer> clusterIds) {
    this(networkEpoch, clusterIds, clusterIds);
  }

  public static Topology decode(ByteReader reader) {
    return reader.readValidated(
        () ->
            new Topology(
                reader.readNonNegativeInt("networkEpoch"),
                readClusterIds(reader),
                readClusterIds(reader)));
  }

  public static List<Integer> readClusterIds(ByteReader reader) {
    return reader.readList(ChainHeights.MAX_CLUSTER_COUNT, ByteReader::readShort);
  }

  public static void writeClusterIds(ByteWriter writer, List<Integer> clusterIds) {
    writer.writeInt(clusterIds.size());
    clusterIds.forEach(writer::writeShort);
  }

  /** Returns a copy whose acceptors are those of its clusters that are among {@code ids}. */
  public Topology withAcceptors(Collection<Integer> ids) {
    return new Topology(
        networkEpoch, clusterIds, clusterIds.stream().filter(ids::contains).toList());
  }

  public boolean isAcceptor(int clusterId) {
    return acceptorIds.contains(clusterId);
  }

  public boolean hasNonAcceptors() {
    return acceptorIds.size() < clusterIds.size();
  }

  public int getCoordinatorId(long term) {
    return acceptorIds.get((int) (term % acceptorIds.size()));
  }

  public int getMajoritySize() {
    return acceptorIds.size() / 2 + 1;
  }

  /** Returns how many acceptors the network may lose, in addition to all other clusters. */
  public int getToleratedLossCount() {
    return acceptorIds.size() - getMajoritySize();
  }

  /** Tests every acceptor, and returns how many meet {@code condition}. */
  public int countAcceptors(IntPredicate condition) {
    int acceptorCount = 0;
    for (int clusterId : acceptorIds) {
      acceptorCount += condition.test(clusterId) ? 1 : 0;
    }
    return acceptorCount;
  }

  public boolean hasMajority(IntPredicate condition) {
    return countAcceptors(condition) >= getMajoritySize();
  }

  /** Returns the highest value that a majority of the acceptors reach. */
  public long findMajorityValue(IntToLongFunction valueByClusterId) {
    long[] values = new long[acceptorIds.size()];
    Arrays.setAll(values, index -> valueByClusterId.applyAsLong(acceptorIds.get(index)));
    Arrays.sort(values);
    return values[values.length - getMajoritySize()];
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(networkEpoch);
    writeClusterIds(writer, clusterIds);
    writeClusterIds(writer, acceptorIds);
  }
}
