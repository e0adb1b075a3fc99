package io.kestrel.ledger;

import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.genesis.ClusterSet;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies requests to change the clusters or their roles, and changes the topology at the end of a
 * cut.
 */
final class RegionRules {
  private RegionRules() {}

  static void applyOperation(
      SignatureScheme scheme, Governance draft, RegionOperation operation, long position) {
    switch (operation) {
      case RegionOperation.AddRegion add -> addRegion(scheme, draft, add, position);
      case RegionOperation.CancelRegion(int clusterId) -> {
        ClusterState cluster = draft.editCluster(clusterId);
        cluster.requireStatus(ClusterStatus.PENDING);
        cluster.removeFromNetwork(ClusterStatus.CANCELLED);
      }
      case RegionOperation.RetireRegion(int clusterId, int successorId) ->
          retireRegion(draft, clusterId, successorId);
      case RegionOperation.SetAcceptors selection -> setAcceptors(draft, selection);
    }
  }

  /**
   * Checks the result of all of a command's operations, since one may replace the last acceptor.
   */
  static void requireAcceptor(Governance draft) {
    if (listNextAcceptorIds(draft).isEmpty()) {
      throw new CommandRejection(
          ResultCode.NO_ACCEPTOR_LEFT,
          "none of acceptorIds=%s would remain; name new acceptors in the same command",
          draft.getTopology().acceptorIds());
    }
  }

  static boolean isTopologyChangeDue(Governance governance) {
    return governance.getClusters().stream()
        .anyMatch(
            cluster ->
                cluster.status == ClusterStatus.RETIRING
                    || canActivate(cluster)
                    || changesRole(governance, cluster));
  }

  /** Applies every due change in one new network epoch, and returns its entry. */
  static TopologyEntry changeTopology(
      Governance draft, BankTable banks, EntryOrigin origin, long position) {
    Topology previous = draft.getTopology();
    List<Integer> clusterIds = new ArrayList<>(previous.clusterIds());
    List<TopologyEntry.Addition> additions = new ArrayList<>();
    List<TopologyEntry.Retirement> retirements = new ArrayList<>();
    for (ClusterState cluster : List.copyOf(draft.getClusters())) {
      int clusterId = cluster.getClusterId();
      if (canActivate(cluster)) {
        additions.add(activateCluster(draft.editCluster(clusterId), position));
        clusterIds.add(clusterId);
      } else if (cluster.status == ClusterStatus.RETIRING) {
        retirements.add(finishRetirement(draft.editCluster(clusterId), banks, position));
        clusterIds.remove(Integer.valueOf(clusterId));
      }
    }
    Topology topology =
        new Topology(previous.networkEpoch() + 1, clusterIds)
            .withAcceptors(listNextAcceptorIds(draft));
    draft.addNetworkEpoch(new NetworkEpoch(topology, position));
    return new TopologyEntry(origin, ClusterSet.fromTopology(topology), additions, retirements);
  }

  private static void addRegion(
      SignatureScheme scheme, Governance draft, RegionOperation.AddRegion add, long position) {
    for (ClusterState cluster : draft.getClusters()) {
      if (cluster.status != ClusterStatus.CANCELLED && cluster.getName().equals(add.name())) {
        throw new CommandRejection(
            ResultCode.NAME_IN_USE,
            "name=%s belongs to clusterId=%d, also after its retirement; choose another name",
            add.name(),
            cluster.getClusterId());
      }
    }
    if (add.clusterId() != null && add.clusterId() != draft.getClusters().size()) {
      throw new CommandRejection(
          ResultCode.UNKNOWN_REGION,
          "the region's replicas have cluster_id=%d, expected the next ID, %d; add the regions with"
              + " lower IDs first, or create its replicas again",
          add.clusterId(),
          draft.getClusters().size());
    }
    CommandRejection.requireCapacity(
        "regionCount",
        draft.getClusters().stream().filter(ClusterState::isListed).count() + 1,
        ChainHeights.MAX_CLUSTER_COUNT);
    add.operators().keys().forEach(key -> CommandRejection.requireValidKey(scheme, key));
    ClusterState cluster = draft.addCluster(add.name(), add.engineName(), add.operators());
    cluster.isAcceptor = add.isAcceptor();
    add.members().forEach(member -> draft.admitLearner(scheme, cluster, member, position));
  }

  /** The successor stays active through the cut, so the topology is never empty. */
  private static void retireRegion(Governance draft, int clusterId, int successorId) {
    ClusterState cluster = draft.editCluster(clusterId);
    cluster.requireStatus(ClusterStatus.ACTIVE);
    cluster.status = ClusterStatus.RETIRING;
    cluster.successorId = successorId;
    draft.requireCluster(successorId).requireStatus(ClusterStatus.ACTIVE);
    for (ClusterState other : draft.getClusters()) {
      if (other.status == ClusterStatus.RETIRING && other.successorId == clusterId) {
        throw new CommandRejection(
            ResultCode.CHANGE_PENDING,
            "region %s succeeds %s in the same cut; retire it with a later command",
            cluster.getName(),
            other.getName());
      }
    }
  }

  private static void setAcceptors(Governance draft, RegionOperation.SetAcceptors selection) {
    Topology current = draft.getTopology();
    if (selection.networkEpoch() != current.networkEpoch()) {
      throw new CommandRejection(
          ResultCode.WRONG_NETWORK_EPOCH,
          "networkEpoch=%d, expected %d; the regions or their roles have changed since it was"
              + " proposed",
          selection.networkEpoch(),
          current.networkEpoch());
    }
    CommandRejection.requireCapacity(
        "networkEpoch", current.networkEpoch() + 1L, Governance.MAX_ACCEPTOR_CHANGE_EPOCH);
    selection
        .clusterIds()
        .forEach(clusterId -> draft.requireCluster(clusterId).requireStatus(ClusterStatus.ACTIVE));
    if (current.withAcceptors(selection.clusterIds()).equals(current)) {
      throw new CommandRejection(
          ResultCode.ACCEPTORS_UNCHANGED,
          "clusterIds=%s are the acceptors already",
          selection.clusterIds());
    }
    for (int clusterId : current.clusterIds()) {
      draft.editCluster(clusterId).isAcceptor = selection.clusterIds().contains(clusterId);
    }
  }

  private static List<Integer> listNextAcceptorIds(Governance draft) {
    return draft.getClusters().stream()
        .filter(cluster -> cluster.status == ClusterStatus.ACTIVE && cluster.isAcceptor)
        .map(ClusterState::getClusterId)
        .toList();
  }

  private static boolean changesRole(Governance governance, ClusterState cluster) {
    return cluster.status == ClusterStatus.ACTIVE
        && cluster.isAcceptor != governance.getTopology().isAcceptor(cluster.getClusterId());
  }

  /** All must be complete: a new cluster has no other voter to check old IDs. */
  private static boolean canActivate(ClusterState cluster) {
    return cluster.status == ClusterStatus.PENDING
        && cluster.members.stream().allMatch(member -> member.ready && member.complete);
  }

  private static TopologyEntry.Addition activateCluster(ClusterState cluster, long position) {
    Configuration configuration =
        ConfigurationRules.createConfiguration(cluster, cluster.members, null);
    cluster.status = ClusterStatus.ACTIVE;
    cluster.firstConfiguration = configuration;
    ConfigurationRules.beginEpoch(cluster, configuration, position);
    return new TopologyEntry.Addition(cluster.getName(), configuration);
  }

  private static TopologyEntry.Retirement finishRetirement(
      ClusterState cluster, BankTable banks, long position) {
    cluster.removeFromNetwork(ClusterStatus.RETIRED);
    cluster.retirementPosition = position;
    for (Bank bank : banks.listBanks()) {
      if (bank.homeClusterId() == cluster.getClusterId()) {
        banks.putBank(bank.withHome(cluster.successorId, bank.homeGeneration(), position));
      }
    }
    return new TopologyEntry.Retirement(cluster.getClusterId(), cluster.successorId);
  }
}
