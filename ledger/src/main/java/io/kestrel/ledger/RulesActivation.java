package io.kestrel.ledger;

import io.kestrel.protocol.command.ActivateRules;
import io.kestrel.protocol.command.RulesReport;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import java.util.List;

/**
 * Changes the rules version. A majority of the acceptors must have reports, each from a quorum of
 * its voters, so ordering continues without the replicas that stop. Whether the other clusters are
 * down is not ledger state; the voters check that before they order the command.
 */
final class RulesActivation {
  private RulesActivation() {}

  static void applyOperation(SigningContext signing, Governance draft, ActivateRules activation) {
    if (activation.rulesVersion() <= draft.getRulesVersion()) {
      throw new CommandRejection(
          ResultCode.RULES_ALREADY_ACTIVE,
          "rulesVersion=%d, expected more than the active %d",
          activation.rulesVersion(),
          draft.getRulesVersion());
    }
    List<Integer> clusterIds = activation.listClusterIds();
    for (int clusterId : clusterIds) {
      requireQuorum(signing, draft.requireCluster(clusterId), activation);
    }
    Topology topology = draft.getTopology();
    if (!topology.hasMajority(clusterIds::contains)) {
      throw new CommandRejection(
          ResultCode.TOO_FEW_REPORTS,
          "reports are from clusterIds=%s, expected a majority of acceptorIds=%s",
          clusterIds,
          topology.acceptorIds());
    }
    draft.setRulesVersion(activation.rulesVersion());
  }

  /** A report of a replica that has ceased to be a voter is ignored. */
  private static void requireQuorum(
      SigningContext signing, ClusterState cluster, ActivateRules activation) {
    cluster.requireStatus(ClusterStatus.ACTIVE);
    Configuration configuration = cluster.getConfiguration();
    long voterCount =
        activation.reports().stream()
            .filter(
                report ->
                    report.clusterId() == cluster.getClusterId()
                        && report.rulesVersion() >= activation.rulesVersion()
                        && configuration.findVoter(report.identityKey()) != null
                        && report.isValid(signing))
            .map(RulesReport::identityKey)
            .distinct()
            .count();
    if (voterCount < configuration.getQuorumSize()) {
      throw new CommandRejection(
          ResultCode.TOO_FEW_REPORTS,
          "region %s has voterCount=%d with rulesVersion=%d, expected at least quorumSize=%d;"
              + " upgrade its other voters first",
          cluster.getName(),
          voterCount,
          activation.rulesVersion(),
          configuration.getQuorumSize());
    }
  }
}
