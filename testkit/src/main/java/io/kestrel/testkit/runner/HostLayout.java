package io.kestrel.testkit.runner;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.membership.HostPort;
import io.kestrel.support.InputException;
import io.kestrel.support.TomlValue;
import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.traffic.BankDirectory;
import io.kestrel.testkit.workload.Workload;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Which machine runs which replicas and which banks: the hosts file of a split run. */
public final class HostLayout {
  private static final int MAX_HOSTS_PER_REGION = 1000;
  private static final int MAX_BASE_PORT = 60_000;

  /** So many machines keep their ledger, in case some have no correct member at the end. */
  private static final int LEDGER_HOST_COUNT = 3;

  /** A region's replicas, those that join later too, and its banks take their hosts in rotation. */
  private record RegionHosts(List<String> replicaHosts, List<String> clientHosts) {}

  private final int basePort;
  private final boolean emulatesDelay;
  private final Map<String, RegionHosts> hostsByRegion = new LinkedHashMap<>();
  private final Map<String, BitSet> bankIdsByHost = new HashMap<>();

  private HostLayout(TomlValue root, Workload workload) {
    root.requireKeysAmong(List.of("base_port", "emulate_delay", "regions"));
    basePort = root.getChild("base_port").getInt(1024, MAX_BASE_PORT, 20_000);
    emulatesDelay = root.getChild("emulate_delay").readOrDefault(true, TomlValue::getBoolean);
    root.getChild("emulate_delay")
        .require(
            !emulatesDelay || workload.topology().packets() == null,
            "false: only the links between the machines can apply topology.packets");
    TomlValue regions = root.getChild("regions");
    regions.requireKeysAmong(workload.getAllRegions());
    for (String region : workload.getAllRegions()) {
      TomlValue table = regions.getChild(region);
      table.requireKeysAmong(List.of("replicas", "clients"));
      List<String> replicaHosts = parseHosts(table.getChild("replicas"));
      List<String> clientHosts =
          table
              .getChild("clients")
              .readOrDefault(
                  List.of(replicaHosts.getFirst()),
                  value -> value.isArray() ? parseHosts(value) : List.of(parseHost(value)));
      hostsByRegion.put(region, new RegionHosts(replicaHosts, clientHosts));
    }
    assignBanks(workload);
  }

  private void assignBanks(Workload workload) {
    BankDirectory banks =
        new BankDirectory(workload.population(), workload.traffic().regionShares());
    List<RegionHosts> regions = List.copyOf(hostsByRegion.values());
    for (int region = 0; region < banks.getRegionCount(); region++) {
      List<String> hosts = regions.get(region).clientHosts;
      for (int rank = 0; rank < banks.getBankCount(region); rank++) {
        bankIdsByHost
            .computeIfAbsent(hosts.get(rank % hosts.size()), _ -> new BitSet())
            .set(banks.getFirstBankId(region) + rank);
      }
    }
  }

  public static HostLayout read(Path file, Workload workload) {
    return TomlValue.readFile(file, root -> new HostLayout(root, workload));
  }

  /**
   * Returns every host. The first, which has the first region's first bank, acts as the operator.
   */
  List<String> getHosts() {
    return hostsByRegion.values().stream()
        .flatMap(hosts -> Stream.concat(hosts.clientHosts.stream(), hosts.replicaHosts.stream()))
        .distinct()
        .toList();
  }

  BitSet getBankIds(String host) {
    return bankIdsByHost.getOrDefault(host, new BitSet());
  }

  boolean keepsLedger(String host) {
    return hostsByRegion.values().stream()
        .limit(LEDGER_HOST_COUNT)
        .anyMatch(hosts -> hosts.replicaHosts.getFirst().equals(host));
  }

  /** Returns an allocator that gives every machine the same addresses. */
  NetworkPlan.AddressAllocator createAllocator() {
    Map<String, Integer> portCounts = new HashMap<>();
    return (region, ordinal) -> {
      List<String> hosts = requireNonNull(hostsByRegion.get(region)).replicaHosts;
      String host = hosts.get(ordinal % hosts.size());
      return host + ":" + (basePort + portCounts.merge(host, 1, Integer::sum) - 1);
    };
  }

  HostRole createRole(String host, Instant warmupStart) {
    if (!getHosts().contains(host)) {
      throw new InputException("--host=%s, expected a host of the hosts file".formatted(host));
    }
    return new HostRole(
        host,
        replica -> replica.member().peerAddress().startsWith(host + ":"),
        getBankIds(host),
        getHosts().getFirst().equals(host),
        emulatesDelay,
        warmupStart);
  }

  private static List<String> parseHosts(TomlValue array) {
    return array.getElements(1, MAX_HOSTS_PER_REGION).stream().map(HostLayout::parseHost).toList();
  }

  private static String parseHost(TomlValue value) {
    var _ = value.parseString(host -> HostPort.parse(host + ":1"), "a host name or an IP address");
    return value.getString();
  }
}
