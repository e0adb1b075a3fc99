package io.kestrel.client.state;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.MerkleHashes;
import io.kestrel.protocol.merkle.TreeHead;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a client has verified and must not forget. Each field only advances.
 *
 * @param networkEpoch the number of verified changes to the set of clusters
 * @param clusters in ascending order of cluster ID
 * @param readHead the largest ledger of any read, receipt or feed entry; later reads must extend it
 * @param sentIdFilter empty if the store keeps its {@link SentIds} itself
 * @param adoption null unless the state continues that of a network before a recovery
 */
public record ClientState(
    Hash networkId,
    int networkEpoch,
    List<ClusterRecord> clusters,
    TreeHead readHead,
    SentIdFilter sentIdFilter,
    @Nullable Adoption adoption)
    implements Encodable {
  public static final int VERSION = 4;

  /** The version of a state with a {@link SentIdFilter} and no {@link Adoption}. */
  private static final int FILTER_VERSION = 3;

  /** The version of a state without a {@link SentIdFilter}, which every release reads. */
  private static final int BASE_VERSION = 2;

  public ClientState {
    clusters = List.copyOf(clusters);
  }

  public ClientState(
      Hash networkId, int networkEpoch, List<ClusterRecord> clusters, TreeHead readHead) {
    this(networkId, networkEpoch, clusters, readHead, SentIdFilter.EMPTY, null);
  }

  /** Returns the state of a client that knows only the genesis. */
  public static ClientState createInitial(Genesis genesis) {
    List<ClusterRecord> clusters = new ArrayList<>();
    for (Configuration configuration : genesis.getConfigurations()) {
      String name = genesis.getClusters().get(configuration.clusterId()).name();
      clusters.add(ClusterRecord.createActive(name, configuration));
    }
    return new ClientState(
        genesis.getNetworkId(), 0, clusters, new TreeHead(0, MerkleHashes.EMPTY_ROOT));
  }

  public static ClientState decode(ByteReader reader) {
    int version = reader.readVersion("client state", VERSION);
    if (version < BASE_VERSION) {
      throw new DecodeException(
          "client state version=%d, expected %d to %d".formatted(version, BASE_VERSION, VERSION));
    }
    return new ClientState(
        Hash.decode(reader),
        reader.readNonNegativeInt("networkEpoch"),
        reader.readList(0xffff, ClusterRecord::decode),
        new TreeHead(reader.readNonNegativeLong("ledgerSize"), Hash.decode(reader)),
        version == BASE_VERSION ? SentIdFilter.EMPTY : SentIdFilter.decode(reader),
        version == VERSION ? Adoption.decode(reader) : null);
  }

  public @Nullable ClusterRecord findCluster(int clusterId) {
    for (ClusterRecord cluster : clusters) {
      if (cluster.getClusterId() == clusterId) {
        return cluster;
      }
    }
    return null;
  }

  /** Returns this state with {@code records} merged into those of their clusters. */
  public ClientState withClusters(List<ClusterRecord> records) {
    TreeMap<Integer, ClusterRecord> merged = new TreeMap<>();
    clusters.forEach(cluster -> merged.put(cluster.getClusterId(), cluster));
    records.forEach(record -> merged.merge(record.getClusterId(), record, ClusterRecord::merge));
    return new ClientState(
        networkId, networkEpoch, List.copyOf(merged.values()), readHead, sentIdFilter, adoption);
  }

  public ClientState withNetworkEpoch(int epoch) {
    return epoch > networkEpoch
        ? new ClientState(networkId, epoch, clusters, readHead, sentIdFilter, adoption)
        : this;
  }

  public ClientState withReadHead(TreeHead head) {
    return head.size() > readHead.size()
        ? new ClientState(networkId, networkEpoch, clusters, head, sentIdFilter, adoption)
        : this;
  }

  ClientState withSentIds(SentIdFilter filter) {
    return new ClientState(
        networkId, networkEpoch, clusters, readHead, sentIdFilter.merge(filter), adoption);
  }

  public ClientState withAdoption(@Nullable Adoption other) {
    return other == null
        ? this
        : new ClientState(networkId, networkEpoch, clusters, readHead, sentIdFilter, other);
  }

  /**
   * Returns all that the two states know.
   *
   * @throws IllegalArgumentException if {@code stored} is of another network
   */
  public ClientState merge(ClientState stored) {
    if (adoption != null && stored.networkId.equals(adoption.earlierNetworkId())) {
      return withSentIds(stored.sentIdFilter);
    }
    if (!stored.networkId.equals(networkId)) {
      throw new IllegalArgumentException(
          "client state has networkId=%s, expected %s: use one state file per network"
              .formatted(stored.networkId, networkId));
    }
    return withClusters(stored.clusters)
        .withNetworkEpoch(stored.networkEpoch)
        .withReadHead(stored.readHead)
        .withAdoption(stored.adoption)
        .withSentIds(stored.sentIdFilter);
  }

  @Override
  public void encode(ByteWriter writer) {
    boolean hasFilter = adoption != null || !sentIdFilter.equals(SentIdFilter.EMPTY);
    int filterVersion = adoption == null ? FILTER_VERSION : VERSION;
    writer.writeByte(hasFilter ? filterVersion : BASE_VERSION);
    writer.write(networkId).writeInt(networkEpoch).writeList(clusters);
    writer.writeLong(readHead.size()).write(readHead.root());
    if (hasFilter) {
      writer.write(sentIdFilter);
    }
    if (adoption != null) {
      writer.write(adoption);
    }
  }
}
