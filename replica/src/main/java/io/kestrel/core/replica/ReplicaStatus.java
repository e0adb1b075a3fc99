package io.kestrel.core.replica;

import io.kestrel.core.divergence.DivergenceStatus;
import io.kestrel.core.execution.sync.SyncStatus;
import io.kestrel.core.health.HealthStatus;
import io.kestrel.core.membership.MembershipStatus;
import io.kestrel.core.proposal.OrderingStatus;
import io.kestrel.core.stage.AdmissionStatus;
import io.kestrel.core.stage.Refusal;
import io.kestrel.protocol.runtime.LatencyHistogram;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a replica reports about itself. Operators see it; no decision rests on it.
 *
 * @param ordering absent while the replica's cluster is not part of the network
 * @param supportedRulesVersion the newest version that its software can execute
 * @param writeRefusal why the replica refuses writes, or null if it accepts them
 * @param equivocators the names of the members against which it holds evidence
 */
public record ReplicaStatus(
    int clusterId,
    @Nullable OrderingStatus ordering,
    int networkEpoch,
    int coordinatorClusterId,
    List<ChainStatus> chains,
    long ledgerSize,
    int rulesVersion,
    int supportedRulesVersion,
    long unorderedMillis,
    @Nullable Refusal writeRefusal,
    LatencyHistogram.Totals commitLatency,
    AdmissionStatus admission,
    SyncStatus sync,
    MembershipStatus membership,
    DivergenceStatus divergence,
    HealthStatus health,
    Map<String, Long> queueDepths,
    List<String> equivocators) {
  /** Returns why the replica refuses writes or does not vote, or null if it serves clients. */
  public @Nullable String findServingProblem() {
    if (writeRefusal != null) {
      return writeRefusal.code() + ": " + writeRefusal.detail();
    }
    return health.diagnosis().voting()
        ? null
        : "NOT_VOTING: " + health.diagnosis().cause().getLabel();
  }

  /** Returns why a rollout must not proceed to the next voter, or null if it may. */
  public @Nullable String findReadinessProblem() {
    String servingProblem = findServingProblem();
    if (servingProblem != null) {
      return servingProblem;
    }
    if (health.diagnosis().lacksHistory()) {
      return "HISTORY_INCOMPLETE: this voter or its archive lacks history; missing_entries="
          + sync.missingEntryCount();
    }
    String risk = health.computeFailureMargin().findHistoryRisk();
    return risk == null ? null : "HISTORY_AT_RISK: " + risk;
  }

  /** How far this replica holds, and has executed, one cluster's chain. */
  public record ChainStatus(int clusterId, long epoch, long height, long executedHeight) {}
}
