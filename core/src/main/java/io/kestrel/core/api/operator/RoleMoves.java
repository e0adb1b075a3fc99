package io.kestrel.core.api.operator;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.session.Credential;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.api.session.Principal;
import io.kestrel.core.failover.CoordinatorMonitor;
import io.kestrel.core.proposal.LocalAgreement;
import io.kestrel.core.proposal.OrderingStatus;
import io.kestrel.core.runtime.Environment;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.MoveCoordinator;
import io.kestrel.protocol.command.Scope;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Lets one operator move a leader or the coordinator. That changes no ledger state, and its rate is
 * limited, so it needs no approval.
 */
public final class RoleMoves {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long MAX_PREFERENCE_SECONDS = TimeUnit.DAYS.toSeconds(30);

  private final int clusterId;
  private final Ledger ledger;
  private final LocalAgreement agreement;
  private final CoordinatorMonitor coordinatorMonitor;
  private final Environment environment;
  private long nextHandoverNanos = Long.MIN_VALUE;

  public RoleMoves(
      int clusterId,
      Ledger ledger,
      LocalAgreement agreement,
      CoordinatorMonitor coordinatorMonitor,
      Environment environment) {
    this.clusterId = clusterId;
    this.ledger = ledger;
    this.agreement = agreement;
    this.coordinatorMonitor = coordinatorMonitor;
    this.environment = environment;
  }

  public void moveLeader(Call call, Permissions permissions) {
    Principal operator =
        requireOperatorOf(
            permissions,
            List.of(Scope.NETWORK, new Scope.RegionScope(clusterId)),
            "this region or the network");
    OrderingStatus status = agreement.findStatus();
    if (status != null
        && status.leading()
        && status.leader().equals(call.getFrame().getMoveLeader().getLeader())) {
      long nowNanos = environment.scheduler().getMonotonicNanos();
      if (nowNanos < nextHandoverNanos) {
        throw new CallException(
            ErrorCode.QUOTA_EXCEEDED, "this replica handed over less than 30 s ago; retry later");
      }
      nextHandoverNanos = nowNanos + MIN_INTERVAL_NANOS;
      environment.diagnostics().recordEvent("leader_move_requested", "%s", operator.getName());
      Call.changeReplicaState(agreement::handOverLeadership);
    }
    call.acknowledge();
  }

  public void moveCoordinator(Call call, Permissions permissions) {
    Principal operator = requireOperatorOf(permissions, List.of(Scope.NETWORK), "the network");
    MoveCoordinator move = call.getFrame().getMoveCoordinator();
    List<Integer> clusterIds = ledger.getTopology().clusterIds();
    if (!clusterIds.contains(move.getClusterId())) {
      throw new CallException(
          ErrorCode.NOT_FOUND,
          "cluster_id=%d, expected one of %s".formatted(move.getClusterId(), clusterIds));
    }
    long seconds = Integer.toUnsignedLong(move.getDurationSeconds());
    if (seconds > MAX_PREFERENCE_SECONDS) {
      throw new CallException(
          ErrorCode.MALFORMED,
          "duration_seconds=%d, expected at most %d".formatted(seconds, MAX_PREFERENCE_SECONDS));
    }
    environment
        .diagnostics()
        .recordEvent(
            "coordinator_move_requested",
            "clusterId=%d durationSeconds=%d %s",
            move.getClusterId(),
            seconds,
            operator.getName());
    Call.changeReplicaState(
        () ->
            coordinatorMonitor.preferCluster(
                move.getClusterId(), TimeUnit.SECONDS.toNanos(seconds)));
    call.acknowledge();
  }

  private Principal requireOperatorOf(
      Permissions permissions, List<Scope> scopes, String description) {
    Principal operator = permissions.requireOperator();
    boolean isListed =
        scopes.stream()
            .flatMap(scope -> Stream.ofNullable(ledger.findOperatorState(scope)))
            .flatMap(state -> state.operators().keys().stream())
            .anyMatch(
                key ->
                    new Credential.OperatorCredential(key)
                        .getPrincipalName()
                        .equals(operator.getName()));
    if (!isListed) {
      throw new CallException(
          ErrorCode.PERMISSION_DENIED,
          operator.getName() + ", expected an operator of " + description);
    }
    return operator;
  }
}
