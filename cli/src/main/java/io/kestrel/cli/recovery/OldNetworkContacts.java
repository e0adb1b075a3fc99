package io.kestrel.cli.recovery;

import io.kestrel.client.state.ClientState;
import io.kestrel.client.state.StateFile;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.genesis.BootstrapList;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.PinList;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import io.kestrel.support.TomlValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Every known way to reach the old network. A proposal passes them on to its signers. They need no
 * trust, since they can only lead to an objection.
 */
final class OldNetworkContacts {
  private static final int MAX_ELEMENT_COUNT = 1 << 16;

  record Region(String name, Configuration configuration) {}

  private final Genesis genesis;
  private final Set<Region> regions = new LinkedHashSet<>();
  private final Set<String> addresses = new LinkedHashSet<>();

  /** Starts with the first voters of {@code genesis}, which is that of the old network. */
  OldNetworkContacts(Genesis genesis) {
    this.genesis = genesis;
    for (Configuration first : genesis.getConfigurations()) {
      addRegion(genesis.getClusters().get(first.clusterId()).name(), first);
    }
  }

  Genesis getGenesis() {
    return genesis;
  }

  /** Returns each known configuration, so a region can appear more than once. */
  List<Region> listRegions() {
    return List.copyOf(regions);
  }

  List<String> listAddresses() {
    return List.copyOf(addresses);
  }

  void addState(LedgerSnapshot state) {
    state.getClusters().stream()
        .filter(cluster -> cluster.getStatus() == ClusterStatus.ACTIVE)
        .forEach(cluster -> addRegion(cluster.getName(), cluster.getConfiguration()));
  }

  /** Adds what a client with {@code profile} would use. It writes no file. */
  void addProfile(ClientProfile profile) throws IOException {
    addresses.addAll(profile.seedAddresses());
    addBootstrapList(profile.genesisFile());
    if (GenesisFile.read(profile.genesisFile()).getNetworkId().equals(genesis.getNetworkId())) {
      for (Configuration pin :
          PinList.readBeside(profile.genesisFile(), genesis).configurations()) {
        boolean isAdded = pin.clusterId() >= genesis.getClusters().size();
        addRegion(
            isAdded ? profile.region() : genesis.getClusters().get(pin.clusterId()).name(), pin);
      }
    }
    ClientState state = new StateFile(profile.stateFile()).load();
    if (state != null && state.networkId().equals(genesis.getNetworkId())) {
      state.clusters().stream()
          .filter(cluster -> !cluster.isRetired())
          .forEach(cluster -> addRegion(cluster.name(), cluster.configuration()));
    }
  }

  /** Adds what {@link #formatTable} wrote to {@code file}, and the bootstrap list beside it. */
  void addProposal(Path file) throws IOException {
    addBootstrapList(file);
    var _ =
        TomlValue.readFile(
            file,
            root -> root.getChild(GenesisFile.OLD_NETWORK_KEY).readOrDefault(this, this::addTable));
  }

  /** Returns the table that follows the genesis in a proposal. */
  String formatTable() {
    StringBuilder text = new StringBuilder();
    text.append("\n# Where 'kestrel recover sign' looks for the old network.\n")
        .append("[%s]\n".formatted(GenesisFile.OLD_NETWORK_KEY))
        .append(
            addresses.stream()
                .map(address -> "  " + TomlValue.quote(address) + ",\n")
                .collect(Collectors.joining("", "addresses = [\n", "]\n")));
    for (Region region : regions) {
      text.append(
          "\n[[%s.regions]]\nname = %s\nconfiguration = \"%s\"\n"
              .formatted(
                  GenesisFile.OLD_NETWORK_KEY,
                  TomlValue.quote(region.name()),
                  Base64.getEncoder().encodeToString(region.configuration().toBytes())));
    }
    return text.toString();
  }

  private OldNetworkContacts addTable(TomlValue table) {
    table.requireKeysAmong(List.of("addresses", "regions"));
    table
        .getChild("addresses")
        .getElements(0, MAX_ELEMENT_COUNT)
        .forEach(address -> addresses.add(address.getAddress()));
    for (TomlValue region : table.getChild("regions").getElements(0, MAX_ELEMENT_COUNT)) {
      addRegion(
          region.getChild("name").getString(),
          parseConfiguration(region.getChild("configuration").getString()));
    }
    return this;
  }

  private static Configuration parseConfiguration(String text) {
    try {
      return ByteReader.decode(Base64.getDecoder().decode(text), Configuration::decode);
    } catch (DecodeException | IllegalArgumentException exception) {
      throw new InputException(
          "configuration: %s; use an unedited copy of the file".formatted(exception.getMessage()),
          exception);
    }
  }

  private void addBootstrapList(Path siblingFile) throws IOException {
    addresses.addAll(BootstrapList.readBeside(siblingFile).listApiAddresses());
  }

  private void addRegion(String name, Configuration configuration) {
    regions.add(new Region(name, configuration));
    configuration.voters().forEach(voter -> addresses.add(voter.member().apiAddress()));
  }
}
