package io.kestrel.server.config;

import io.kestrel.core.runtime.PinnedConfiguration;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.protocol.genesis.BootstrapList;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.GenesisCluster;
import io.kestrel.protocol.genesis.PinList;
import io.kestrel.protocol.membership.HostPort;
import io.kestrel.support.InputException;
import io.kestrel.support.TomlValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of a replica's configuration file, which docs/configuration.md describes.
 *
 * @param clusterId needed only in a region that was added after the genesis
 * @param metricsListenAddress null if the replica serves no metrics and no health checks
 */
public record ReplicaConfiguration(
    String region,
    @Nullable Integer clusterId,
    Path genesisFile,
    Path identityKeyFile,
    Path dataDirectory,
    HostPort peerListenAddress,
    HostPort apiListenAddress,
    @Nullable HostPort metricsListenAddress,
    List<String> seedAddresses,
    @Nullable PinnedConfiguration pinnedConfiguration,
    Tuning tuning) {
  private static final int MAX_CLUSTER_ID = 65_535;
  private static final int MAX_SEED_COUNT = 64;
  private static final List<String> KEYS =
      List.of(
          "region",
          "cluster_id",
          "genesis_file",
          "identity_key_file",
          "data_directory",
          "peer_listen_address",
          "api_listen_address",
          "metrics_listen_address",
          "seed_addresses",
          "pinned_configuration",
          "tuning");

  /**
   * Reads {@code file}. Its paths are relative to its own directory.
   *
   * @throws InputException if a key is unknown or missing, or a value is invalid
   */
  public static ReplicaConfiguration read(Path file) {
    Path directory = Objects.requireNonNullElse(file.toAbsolutePath().getParent(), file);
    return TomlValue.readFile(file, root -> parse(root, directory));
  }

  private static ReplicaConfiguration parse(TomlValue root, Path directory) {
    root.requireKeysAmong(KEYS);
    TomlValue clusterId = root.getChild("cluster_id");
    TomlValue metricsAddress = root.getChild("metrics_listen_address");
    TomlValue pin = root.getChild("pinned_configuration");
    return new ReplicaConfiguration(
        root.getChild("region").getString(),
        clusterId.isMissing() ? null : clusterId.getInt(0, MAX_CLUSTER_ID),
        root.getChild("genesis_file").getPath(directory),
        root.getChild("identity_key_file").getPath(directory),
        root.getChild("data_directory").getPath(directory),
        HostPort.parse(root.getChild("peer_listen_address").getAddress()),
        HostPort.parse(root.getChild("api_listen_address").getAddress()),
        metricsAddress.isMissing() ? null : HostPort.parse(metricsAddress.getAddress()),
        root.getChild("seed_addresses").readOrDefault(List.of(), ReplicaConfiguration::parseSeeds),
        pin.isMissing()
            ? null
            : pin.parseString(PinnedConfiguration::parse, PinnedConfiguration.EXPECTED_FORM),
        Tuning.parse(root.getChild("tuning")));
  }

  private static List<String> parseSeeds(TomlValue seeds) {
    return seeds.getElements(0, MAX_SEED_COUNT).stream().map(TomlValue::getAddress).toList();
  }

  /** Returns the settings of the state machines in the network of {@code genesis}. */
  public ReplicaSettings createSettings(Genesis genesis) {
    try {
      List<String> bootstrapAddresses = BootstrapList.readBeside(genesisFile).listPeerAddresses();
      return tuning.createSettings(
          resolveClusterId(genesis), seedAddresses, bootstrapAddresses, selectPin(genesis));
    } catch (IOException exception) {
      throw new InputException(String.valueOf(exception.getMessage()), exception);
    }
  }

  /**
   * A replica of an added region takes its first snapshot from a genesis region, so any pin serves
   * it.
   */
  private @Nullable PinnedConfiguration selectPin(Genesis genesis) throws IOException {
    int ownClusterId = resolveClusterId(genesis);
    return pinnedConfiguration != null
        ? pinnedConfiguration
        : PinList.readBeside(genesisFile, genesis).configurations().stream()
            .filter(pinned -> pinned.epoch() > 0)
            .filter(
                pinned ->
                    pinned.clusterId() == ownClusterId
                        || ownClusterId >= genesis.getClusters().size())
            .findFirst()
            .map(PinnedConfiguration::create)
            .orElse(null);
  }

  /** Returns the ID of this replica's cluster in the network of {@code genesis}. */
  public int resolveClusterId(Genesis genesis) {
    if (clusterId != null) {
      return clusterId;
    }
    int genesisClusterId = genesis.findClusterId(region);
    if (genesisClusterId < 0) {
      throw new InputException(
          "region=%s, expected one of %s; in a region that was added later, set cluster_id to its ID in 'kestrel region list'"
              .formatted(
                  region, genesis.getClusters().stream().map(GenesisCluster::name).toList()));
    }
    return genesisClusterId;
  }
}
