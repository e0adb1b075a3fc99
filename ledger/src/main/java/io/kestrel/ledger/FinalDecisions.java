package io.kestrel.ledger;

import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The decisions that stood when rules version 1 ended. Kestrel 0.1.0 ends an epoch without waiting
 * for an earlier replacement of keys to execute. If both batches execute after the activation, the
 * replacement withdraws a decision that the chain has already certified, so that one stays valid.
 *
 * <p>This is not ledger state. It only selects between executing a certified batch and stopping.
 */
final class FinalDecisions {
  private final int genesisRulesVersion;
  private final List<Decision> decisions = new ArrayList<>();
  private boolean hasSkippedActivation;

  FinalDecisions(int genesisRulesVersion) {
    this.genesisRulesVersion = genesisRulesVersion;
  }

  /** Takes the last state before an activation of rules. */
  void recordDecisions(Governance governance) {
    if (governance.getRulesVersion() == Rules.V1) {
      governance.getClusters().forEach(cluster -> decisions.addAll(cluster.getDecisions()));
    }
  }

  List<Decision> listDecisions() {
    return List.copyOf(decisions);
  }

  /** Takes the decisions of a ledger that executed every entry. */
  void restoreDecisions(List<Decision> recorded) {
    decisions.addAll(recorded);
    hasSkippedActivation = false;
  }

  void onRestored(Governance governance) {
    hasSkippedActivation =
        genesisRulesVersion == Rules.V1 && governance.getRulesVersion() > Rules.V1;
  }

  /**
   * Returns whether {@code next} is one of the decisions, and the operators still ask for its
   * voters. A ledger that was restored after the activation can check only the voters.
   */
  boolean mayContain(ClusterState cluster, Configuration next) {
    if (next.clusterId() != cluster.getClusterId()
        || next.epoch() != cluster.getConfiguration().epoch() + 1) {
      return false;
    }
    if (!hasSkippedActivation
        && decisions.stream().noneMatch(decision -> decision.matchesConfiguration(next))) {
      return false;
    }
    List<Member> members = next.voters().stream().map(Voter::member).toList();
    return Stream.concat(
            Stream.of(cluster.listLatestVoters()),
            cluster.pendingChanges.stream()
                .map(change -> ConfigurationRules.listVoters(cluster, change)))
        .anyMatch(voters -> voters.stream().map(MemberState::getMember).toList().equals(members));
  }
}
