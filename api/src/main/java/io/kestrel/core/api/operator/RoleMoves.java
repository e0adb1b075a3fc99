package io.kestrel.core.api.operator;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.StageQueries;
import io.kestrel.core.api.session.Credential;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.api.session.Principal;
import io.kestrel.core.stage.ApiToOrdering;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.MoveCoordinator;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Lets one operator move a leader or the coordinator. That changes no ledger state, and its rate is
 * limited, so it needs no approval.
 */
public final class RoleMoves {

  private static final long MAX_PREFERENCE_SECONDS = TimeUnit.DAYS.toSeconds(30);

  private final ExecutedState state;
  private final StageQueries<ApiToOrdering> ordering;
  private final Diagnostics diagnostics;

  public RoleMoves(
      ExecutedState state, StageQueries<ApiToOrdering> ordering, Diagnostics diagnostics) {
    this.state = state;
    this.ordering = ordering;
    this.diagnostics = diagnostics;
  }

  public void moveLeader(Call call, Permissions permissions) {
    Principal operator =
        requireOperatorOf(
            permissions,
            List.of(Scope.NETWORK, new Scope.RegionScope(state.getClusterId())),
            "this region or the network");
    String leaderName = call.getFrame().getMoveLeader().getLeader();
    String operatorName = operator.getName();
    ordering.ask(
        call,
        0,
        target -> Call.changeReplicaState(() -> target.tryMoveLeader(leaderName, operatorName)),
        isAllowed -> {
          if (!isAllowed) {
            throw new CallException(
                ErrorCode.QUOTA_EXCEEDED,
                "this replica handed over less than 30 s ago; retry later");
          }
          call.acknowledge();
        });
  }

  public void moveCoordinator(Call call, Permissions permissions) {
    Principal operator = requireOperatorOf(permissions, List.of(Scope.NETWORK), "the network");
    MoveCoordinator move = call.getFrame().getMoveCoordinator();
    List<Integer> clusterIds = state.getLedger().getTopology().acceptorIds();
    if (!clusterIds.contains(move.getClusterId())) {
      throw new CallException(
          ErrorCode.NOT_FOUND,
          "cluster_id=%d, expected one of the acceptors %s"
              .formatted(move.getClusterId(), clusterIds));
    }
    long seconds = Integer.toUnsignedLong(move.getDurationSeconds());
    if (seconds > MAX_PREFERENCE_SECONDS) {
      throw new CallException(
          ErrorCode.MALFORMED,
          "duration_seconds=%d, expected at most %d".formatted(seconds, MAX_PREFERENCE_SECONDS));
    }
    diagnostics.recordEvent(
        "coordinator_move_requested",
        "clusterId=%d durationSeconds=%d %s",
        move.getClusterId(),
        seconds,
        operator.getName());
    ordering.ask(
        call,
        0,
        target ->
            Call.changeReplicaState(
                () -> {
                  target.preferCoordinator(move.getClusterId(), TimeUnit.SECONDS.toNanos(seconds));
                  return true;
                }),
        _ -> call.acknowledge());
  }

  private Principal requireOperatorOf(
      Permissions permissions, List<Scope> scopes, String description) {
    Principal operator = permissions.requireOperator();
    boolean isListed =
        scopes.stream()
            .flatMap(scope -> Stream.ofNullable(state.getLedger().findOperatorState(scope)))
            .flatMap(operators -> operators.operators().keys().stream())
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
