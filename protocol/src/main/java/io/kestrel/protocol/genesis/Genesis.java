package io.kestrel.protocol.genesis;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The trust anchor of a network. Its hash is the network ID, which every signature covers. The ID
 * of a first cluster is its index in the coordinator preference order. Immutable.
 *
 * <p>Format version 1 has no field for the rules version. There, a name that ends in {@code
 * .rules-N} starts the ledger under version N, and any other under version 1. Format version 3 adds
 * a {@link Recovery}. Format version 4 lists the acceptors, and is used only if some region is
 * none.
 */
public final class Genesis implements Encodable {
  public static final int VERSION = 4;

  /** Bounds the recursion of the decoder. */
  private static final int MAX_RECOVERY_COUNT = 64;

  private static final String RULES_SEPARATOR = ".rules-";
  private static final Pattern RULES_SUFFIX =
      Pattern.compile(Pattern.quote(RULES_SEPARATOR) + "([1-9][0-9]{0,3})$");

  private final String name;
  private final @Nullable Integer rulesVersion;
  private final SnapshotInterval snapshotInterval;
  private final OperatorSet operators;
  private final List<GenesisCluster> clusters;
  private final List<Configuration> configurations;
  private final Topology topology;
  private final @Nullable Recovery recovery;
  private final Hash networkId;

  /**
   * Creates a genesis of format version 1.
   *
   * @param operators who may change banks, accounts, auditors and the set of clusters
   * @throws IllegalArgumentException if a value is out of range, or a name or key is repeated
   */
  public Genesis(
      String name,
      SnapshotInterval snapshotInterval,
      OperatorSet operators,
      List<GenesisCluster> clusters) {
    this(null, name, snapshotInterval, operators, clusters, null, null);
  }

  private Genesis(
      @Nullable Integer rulesVersion,
      String name,
      SnapshotInterval snapshotInterval,
      OperatorSet operators,
      List<GenesisCluster> clusters,
      @Nullable List<Integer> acceptorIds,
      @Nullable Recovery recovery) {
    if (rulesVersion != null && (rulesVersion < Rules.V4 || rulesVersion > Rules.MAX_VERSION)) {
      throw new IllegalArgumentException(
          "rulesVersion=%d, expected %d to %d"
              .formatted(rulesVersion, Rules.V4, Rules.MAX_VERSION));
    }
    Names.validateName("network name", name);
    validateClusters(clusters);
    if (recovery != null
        && (rulesVersion == null
            || recovery.successors().stream()
                .anyMatch(successor -> successor.clusterId() >= clusters.size()))) {
      throw new IllegalArgumentException(
          "a recovery needs rules version 4 or later, and successors among the regions of its"
              + " genesis");
    }
    List<Integer> clusterIds = IntStream.range(0, clusters.size()).boxed().toList();
    this.topology = new Topology(0, clusterIds, acceptorIds == null ? clusterIds : acceptorIds);
    if (topology.acceptorIds().isEmpty()
        || (topology.hasNonAcceptors()
            && (rulesVersion == null || !new Rules(rulesVersion).hasAcceptors()))) {
      throw new IllegalArgumentException(
          "acceptorIds=%s, expected at least one, and all regions before rules version %d"
              .formatted(acceptorIds, Rules.V6));
    }
    this.recovery = recovery;
    this.name = name;
    this.rulesVersion = rulesVersion;
    this.snapshotInterval = snapshotInterval;
    this.operators = operators;
    this.clusters = List.copyOf(clusters);
    this.configurations =
        IntStream.range(0, clusters.size())
            .mapToObj(clusterId -> clusters.get(clusterId).createConfiguration(clusterId))
            .toList();
    this.networkId = Hash.compute(Domain.GENESIS, toBytes());
  }

  /** Creates a genesis in the format of the release that introduced {@code rulesVersion}. */
  public static Genesis create(
      String name,
      int rulesVersion,
      SnapshotInterval snapshotInterval,
      OperatorSet operators,
      List<GenesisCluster> clusters) {
    return rulesVersion >= Rules.V4
        ? new Genesis(rulesVersion, name, snapshotInterval, operators, clusters, null, null)
        : new Genesis(name + RULES_SEPARATOR + rulesVersion, snapshotInterval, operators, clusters);
  }

  public static Genesis decode(ByteReader reader) {
    return decodeNested(reader, 0);
  }

  private static Genesis decodeNested(ByteReader reader, int depth) {
    if (depth > MAX_RECOVERY_COUNT) {
      throw new DecodeException("genesis has more than " + MAX_RECOVERY_COUNT + " recoveries");
    }
    int formatVersion = reader.readVersion("genesis", VERSION);
    Genesis genesis =
        reader.readValidated(
            () ->
                new Genesis(
                    formatVersion == 1 ? null : reader.readShort(),
                    reader.readString(Names.MAX_NAME_BYTES),
                    SnapshotInterval.decode(reader),
                    OperatorSet.decode(reader),
                    reader.readList(ChainHeights.MAX_CLUSTER_COUNT, GenesisCluster::decode),
                    formatVersion < 4 ? null : Topology.readClusterIds(reader),
                    (formatVersion < 4 ? formatVersion == 3 : reader.readBoolean())
                        ? Recovery.decode(reader, source -> decodeNested(source, depth + 1))
                        : null));
    if (genesis.getFormatVersion() != formatVersion) {
      throw new DecodeException(
          "genesis version=%d lists every region as an acceptor, expected version=%d"
              .formatted(formatVersion, genesis.getFormatVersion()));
    }
    return genesis;
  }

  private static void validateClusters(List<GenesisCluster> clusters) {
    if (clusters.isEmpty() || clusters.size() > ChainHeights.MAX_CLUSTER_COUNT) {
      throw new IllegalArgumentException(
          "regionCount=%d, expected 1 to %d"
              .formatted(clusters.size(), ChainHeights.MAX_CLUSTER_COUNT));
    }
    Set<String> names = new HashSet<>();
    Set<PublicKey> keys = new HashSet<>();
    for (GenesisCluster cluster : clusters) {
      if (!names.add(cluster.name())) {
        throw new IllegalArgumentException(
            "region name=" + cluster.name() + " is repeated, expected unique names");
      }
      for (GenesisVoter voter : cluster.voters()) {
        addUniqueKey(keys, voter.member().identityKey(), voter);
        voter.epochKeys().forEach(key -> addUniqueKey(keys, key, voter));
      }
    }
  }

  private static void addUniqueKey(Set<PublicKey> keys, PublicKey key, GenesisVoter voter) {
    if (!keys.add(key)) {
      throw new IllegalArgumentException(
          "voter %s repeats key=%s, expected each identity key and epoch key once"
              .formatted(voter.member().name(), key));
    }
  }

  public Hash getNetworkId() {
    return networkId;
  }

  public @Nullable Recovery findRecovery() {
    return recovery;
  }

  /**
   * Returns whether this network starts with every bank suspended, and gives none a key policy by
   * default. Void entries may have revoked a key, or chosen another policy.
   */
  public boolean suspendsRecoveredBanks() {
    return recovery != null && getRulesVersion() >= Rules.V5;
  }

  public int getRecoveryCount() {
    return listLineage().size() - 1;
  }

  public Genesis withRecovery(Recovery newRecovery) {
    return new Genesis(
        rulesVersion,
        name,
        snapshotInterval,
        operators,
        clusters,
        topology.acceptorIds(),
        newRecovery);
  }

  /**
   * Returns a genesis in which only {@code regionNames} are acceptors.
   *
   * @throws IllegalArgumentException if there is none, or one is unknown or repeated
   */
  public Genesis withAcceptors(List<String> regionNames) {
    List<Integer> acceptorIds =
        regionNames.stream().map(this::findClusterId).distinct().sorted().toList();
    if (acceptorIds.contains(-1) || acceptorIds.size() < regionNames.size()) {
      throw new IllegalArgumentException(
          "acceptors=%s, expected distinct names among %s"
              .formatted(regionNames, clusters.stream().map(GenesisCluster::name).toList()));
    }
    return new Genesis(
        rulesVersion, name, snapshotInterval, operators, clusters, acceptorIds, recovery);
  }

  public List<String> listAcceptorNames() {
    return topology.acceptorIds().stream()
        .map(clusterId -> clusters.get(clusterId).name())
        .toList();
  }

  /** Returns the genesis of the network that ordered the entry at {@code position}. */
  public Genesis getGenesisAt(long position) {
    return recovery != null && position < recovery.prefix().size()
        ? recovery.previous().getGenesisAt(position)
        : this;
  }

  /** Returns whether this network, and none that it continues, orders {@code position}. */
  public boolean isOwnPosition(long position) {
    return recovery == null || position >= recovery.prefix().size();
  }

  /** Returns the geneses from the first one to this one. Each but the first has a recovery. */
  public List<Genesis> listLineage() {
    List<Genesis> lineage =
        new ArrayList<>(recovery == null ? List.of() : recovery.previous().listLineage());
    lineage.add(this);
    return lineage;
  }

  /**
   * Returns the first position whose entry has changed since the network had {@code recoveryCount}
   * recoveries, or {@link Long#MAX_VALUE}.
   */
  public long getFirstVoidPosition(int recoveryCount) {
    return listLineage().stream()
        .skip(recoveryCount + 1L)
        .mapToLong(later -> requireNonNull(later.recovery).prefix().size())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the recovery that ended the earlier network {@code earlierNetworkId}, or null. */
  public @Nullable Recovery findRecoveryOf(Hash earlierNetworkId) {
    return recovery == null || recovery.previous().getNetworkId().equals(earlierNetworkId)
        ? recovery
        : recovery.previous().findRecoveryOf(earlierNetworkId);
  }

  public String getName() {
    return name;
  }

  /** Returns the name without its rules version. */
  public String getBaseName() {
    return rulesVersion == null ? RULES_SUFFIX.matcher(name).replaceFirst("") : name;
  }

  public int getFormatVersion() {
    if (topology.hasNonAcceptors()) {
      return 4;
    }
    if (recovery != null) {
      return 3;
    }
    return rulesVersion == null ? 1 : 2;
  }

  /** Returns the rules version of this network's first entry. */
  public int getRulesVersion() {
    if (rulesVersion != null) {
      return rulesVersion;
    }
    Matcher suffix = RULES_SUFFIX.matcher(name);
    return suffix.find() ? Integer.parseInt(suffix.group(1)) : Rules.V1;
  }

  public SnapshotInterval getSnapshotInterval() {
    return snapshotInterval;
  }

  public OperatorSet getOperators() {
    return operators;
  }

  /** Returns the first clusters, indexed by cluster ID. */
  public List<GenesisCluster> getClusters() {
    return clusters;
  }

  /** Returns the configurations of epoch 0, indexed by cluster ID. */
  public List<Configuration> getConfigurations() {
    return configurations;
  }

  /** Returns the ID of the first cluster named {@code regionName}, or -1. */
  public int findClusterId(String regionName) {
    return clusters.stream().map(GenesisCluster::name).toList().indexOf(regionName);
  }

  /** Returns the topology of network epoch 0. */
  public Topology getTopology() {
    return topology;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(getFormatVersion());
    if (rulesVersion != null) {
      writer.writeShort(rulesVersion);
    }
    writer.writeString(name).write(snapshotInterval);
    writer.write(operators).writeList(clusters);
    if (topology.hasNonAcceptors()) {
      Topology.writeClusterIds(writer, topology.acceptorIds());
      writer.writeBoolean(recovery != null);
    }
    if (recovery != null) {
      writer.write(recovery);
    }
  }
}
