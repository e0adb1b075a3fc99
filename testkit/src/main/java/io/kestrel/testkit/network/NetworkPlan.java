package io.kestrel.testkit.network;

import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.membership.Member;
import io.kestrel.testkit.baseline.MergeProtocols;
import io.kestrel.testkit.fixture.SeededNetwork;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/**
 * The names, keys and addresses of a network's replicas. Those that join later are planned before
 * the start too, so every process knows every peer's region. Not changed once a replica runs.
 */
public final class NetworkPlan {
  /** Chooses where replicas listen. */
  public interface AddressAllocator {
    /** Returns a new {@code host:port} for a region's replica; {@code ordinal} counts from 0. */
    String allocateAddress(String region, int ordinal);
  }

  private final SeededNetwork keys;
  private final AddressAllocator addressAllocator;
  private final List<String> regions = new ArrayList<>();
  private final List<ReplicaPlan> replicas = new ArrayList<>();
  private Genesis genesis;
  private String tuningTable = "";
  private String mergeName = MergeProtocols.DEFAULT_NAME;

  /** Plans the clusters of the genesis. */
  public NetworkPlan(
      SequencedMap<String, Integer> replicaCounts,
      long seed,
      String engineName,
      AddressAllocator addressAllocator) {
    this.keys = new SeededNetwork(Ed25519.INSTANCE, seed);
    this.addressAllocator = addressAllocator;
    SequencedMap<String, List<GenesisVoter>> voters = new LinkedHashMap<>();
    replicaCounts.forEach(
        (region, count) ->
            voters.put(
                region,
                planRegion(region, count).stream()
                    .map(replica -> keys.createVoter(replica.member()))
                    .toList()));
    genesis = keys.createGenesis(voters, engineName, SnapshotInterval.DEFAULT);
  }

  /** Plans the first voters of the cluster with the next ID. */
  public List<ReplicaPlan> planRegion(String region, int replicaCount) {
    regions.add(region);
    return IntStream.range(0, replicaCount).mapToObj(_ -> planReplica(region, true)).toList();
  }

  public ReplicaPlan planLearner(String region) {
    return planReplica(region, false);
  }

  /** Makes only {@code acceptors} the acceptors of the genesis. */
  public void selectAcceptors(List<String> acceptors) {
    genesis = genesis.withAcceptors(acceptors);
  }

  /** Sets the lines of every replica's {@code [tuning]} table. */
  public void setTuningTable(String tuningTable) {
    this.tuningTable = tuningTable;
  }

  String getTuningTable() {
    return tuningTable;
  }

  public void setMergeName(String mergeName) {
    this.mergeName = mergeName;
  }

  String getMergeName() {
    return mergeName;
  }

  public SeededNetwork getKeys() {
    return keys;
  }

  public Genesis getGenesis() {
    return genesis;
  }

  /** Returns the regions' names by cluster ID. */
  public List<String> getRegions() {
    return List.copyOf(regions);
  }

  public List<ReplicaPlan> getReplicas() {
    return List.copyOf(replicas);
  }

  public List<ReplicaPlan> getReplicas(String region) {
    return replicas.stream().filter(replica -> replica.region().equals(region)).toList();
  }

  public List<ReplicaPlan> getGenesisVoters() {
    int clusterCount = genesis.getClusters().size();
    return replicas.stream()
        .filter(replica -> replica.firstVoter() && replica.clusterId() < clusterCount)
        .toList();
  }

  private ReplicaPlan planReplica(String region, boolean firstVoter) {
    int ordinal = getReplicas(region).size();
    Member member =
        keys.createMember(
            region + "-" + (ordinal + 1),
            addressAllocator.allocateAddress(region, ordinal),
            addressAllocator.allocateAddress(region, ordinal));
    replicas.add(
        new ReplicaPlan(replicas.size(), member, region, regions.indexOf(region), firstVoter));
    return replicas.getLast();
  }
}
