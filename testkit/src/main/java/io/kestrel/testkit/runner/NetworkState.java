package io.kestrel.testkit.runner;

import static java.util.Objects.requireNonNull;

import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.network.ReplicaPlan;
import io.kestrel.testkit.workload.Action;
import io.kestrel.testkit.workload.Action.Effect;
import io.kestrel.testkit.workload.Action.Partition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The membership and the faults that the events have brought about. Guarded by its owner. */
final class NetworkState {
  private record Fault(ReplicaPlan replica, Effect effect) {}

  private final Map<String, List<ReplicaPlan>> votersByRegion = new LinkedHashMap<>();
  private final Map<String, String> successorByRegion = new LinkedHashMap<>();
  private final List<Fault> faults = new ArrayList<>();
  private final List<Partition> partitions = new ArrayList<>();

  /** One element for each change in progress, whose position in the ledger is not known yet. */
  private final List<String> changingRegions = new ArrayList<>();

  private final Set<String> nonAcceptors = new HashSet<>();

  private int topologyChangeCount;

  NetworkState(List<ReplicaPlan> genesisVoters) {
    genesisVoters.forEach(this::addVoter);
  }

  NetworkState(NetworkPlan plan) {
    this(plan.getGenesisVoters());
    nonAcceptors.addAll(getRegions());
    plan.getGenesis().listAcceptorNames().forEach(nonAcceptors::remove);
  }

  /**
   * Returns whether a majority of the acceptors meets {@code condition}. An added region is one.
   */
  boolean hasMajority(Predicate<String> condition) {
    List<String> acceptors =
        getRegions().stream().filter(region -> !nonAcceptors.contains(region)).toList();
    // A check through Topology.hasMajority would share its faults.
    return 2 * acceptors.stream().filter(condition).count() > acceptors.size();
  }

  /** Returns the regions that belong to the network. */
  List<String> getRegions() {
    return List.copyOf(votersByRegion.keySet());
  }

  List<ReplicaPlan> getVoters(String region) {
    return List.copyOf(votersByRegion.getOrDefault(region, List.of()));
  }

  Set<ReplicaPlan> getAllVoters() {
    return votersByRegion.values().stream().flatMap(List::stream).collect(Collectors.toSet());
  }

  void addVoter(ReplicaPlan replica) {
    votersByRegion.computeIfAbsent(replica.region(), _ -> new ArrayList<>()).add(replica);
  }

  void removeVoter(ReplicaPlan replica) {
    requireNonNull(votersByRegion.get(replica.region())).remove(replica);
  }

  void removeRegion(String region, String successor) {
    votersByRegion.remove(region);
    successorByRegion.replaceAll((_, previous) -> previous.equals(region) ? successor : previous);
    successorByRegion.put(region, successor);
  }

  /** Returns, for each retired region, the region that serves its banks. */
  Map<String, String> getSuccessors() {
    return Map.copyOf(successorByRegion);
  }

  void setEffect(ReplicaPlan replica, Effect effect, boolean active) {
    setElement(faults, new Fault(replica, effect), active);
  }

  void setPartition(Partition partition, boolean active) {
    setElement(partitions, partition, active);
  }

  void setMembershipChanging(String region, boolean active) {
    setElement(changingRegions, region, active);
  }

  void setTopologyChanging(boolean active) {
    topologyChangeCount += active ? 1 : -1;
  }

  boolean isMembershipChanging(String region) {
    return changingRegions.contains(region);
  }

  boolean isTopologyChanging() {
    return topologyChangeCount > 0;
  }

  List<Effect> getEffects(ReplicaPlan replica) {
    return faults.stream()
        .filter(fault -> fault.replica.index() == replica.index())
        .map(Fault::effect)
        .toList();
  }

  boolean hasEffectIn(String region, Effect effect) {
    return faults.stream()
        .anyMatch(fault -> fault.replica.region().equals(region) && fault.effect.equals(effect));
  }

  /** Returns whether the replica certainly takes no part in the protocol. */
  boolean isSilent(ReplicaPlan replica) {
    return getEffects(replica).stream()
        .anyMatch(
            effect ->
                effect instanceof Action.Kill
                    || effect instanceof Action.Pause
                    || effect instanceof Action.Isolate);
  }

  /** Returns whether the replica has a fault that counts toward f. */
  boolean isImpaired(ReplicaPlan replica) {
    return !getEffects(replica).stream()
        .allMatch(
            effect ->
                effect instanceof Action.Clock
                    || effect instanceof Action.Corrupt
                    || effect instanceof Action.Leave
                    || effect instanceof Action.Replace);
  }

  /** Returns whether a partition loses what region {@code from} sends to region {@code to}. */
  boolean isCut(String from, String to) {
    for (Partition partition : partitions) {
      int fromSide = findSide(partition, from);
      int toSide = findSide(partition, to);
      if (fromSide >= 0
          && toSide >= 0
          && (partition.oneWay() ? fromSide < toSide : fromSide != toSide)) {
        return true;
      }
    }
    return false;
  }

  private static int findSide(Partition partition, String region) {
    for (int side = 0; side < partition.sides().size(); side++) {
      if (partition.sides().get(side).contains(region)) {
        return side;
      }
    }
    return -1;
  }

  private static <T> void setElement(List<T> multiset, T element, boolean present) {
    if (present) {
      multiset.add(element);
    } else {
      multiset.remove(element);
    }
  }
}
