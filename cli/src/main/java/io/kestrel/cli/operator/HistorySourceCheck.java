package io.kestrel.cli.operator;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.client.Verified;
import io.kestrel.client.admin.MembershipViews;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.MemberStatus;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.server.local.Polling;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Refuses a command that could take the last source of some entries from the backfills. Replicas
 * fetch neither from a retired region nor from a member that their region has stopped listing.
 */
final class HistorySourceCheck {
  /** A voter's first answer after a change only starts its flush. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);

  private HistorySourceCheck() {}

  static void checkCommand(OperatorSession session, Command command, OperatorOptions options)
      throws InterruptedException {
    for (Operation operation : command.operations()) {
      if (operation instanceof MemberOperation.RemoveMember removal
          && command.scope() instanceof Scope.RegionScope(int clusterId)) {
        checkRemoval(session, clusterId, removal.name(), options);
      } else if (operation instanceof RegionOperation.RetireRegion retirement) {
        checkRetirement(session, retirement.clusterId(), options);
      }
    }
  }

  private static void checkRemoval(
      OperatorSession session, int clusterId, String name, OperatorOptions options)
      throws InterruptedException {
    Membership membership = session.getAdministrator().getMembership();
    ClusterMembership cluster =
        MembershipViews.findCluster(membership, clusterId)
            .orElse(ClusterMembership.getDefaultInstance());
    if (MembershipViews.findMember(cluster, name)
            .filter(member -> member.getRole() == MemberStatus.MemberRole.MEMBER_ROLE_RETIRING)
            .isPresent()
        && !isHistoryStored(List.of(cluster), membership.getLedgerSize(), options)) {
      throw new CommandFailure(
          "%s no longer votes, but may hold the last copies of some entries: fewer than f + 1 voters of %s confirm that they store the whole history. Keep its disk, and repeat the command after their backfill."
              .formatted(name, cluster.getName()));
    }
  }

  /** A region that is lost is no source anyway, so its retirement is never refused here. */
  private static void checkRetirement(
      OperatorSession session, int clusterId, OperatorOptions options) throws InterruptedException {
    Membership membership = session.getAdministrator().getMembership();
    List<ClusterMembership> active =
        membership.getClustersList().stream()
            .filter(cluster -> cluster.getState() == ClusterMembership.State.STATE_ACTIVE)
            .toList();
    List<ClusterMembership> retired =
        active.stream().filter(cluster -> cluster.getClusterId() == clusterId).toList();
    List<ClusterMembership> remaining =
        active.stream().filter(cluster -> cluster.getClusterId() != clusterId).toList();
    if (!retired.isEmpty()
        && !isHistoryStored(remaining, membership.getLedgerSize(), options)
        && isHistoryStored(retired, 0, options)) {
      throw new CommandFailure(
          "only region %s confirms that it stores the whole history; retire it once 'kestrel status --wait' succeeds"
              .formatted(retired.getFirst().getName()));
    }
  }

  /**
   * Returns whether f + 1 voters of one of {@code clusters} confirm a whole history of {@code
   * minLedgerSize} entries.
   */
  private static boolean isHistoryStored(
      List<ClusterMembership> clusters, long minLedgerSize, OperatorOptions options)
      throws InterruptedException {
    try (RegionSessions sessions = new RegionSessions(options.readProfile(), options.timeout)) {
      Function<ClusterMembership, CompletableFuture<Boolean>> askVoters =
          cluster ->
              sessions
                  .getOperator(cluster.getName())
                  .readMembership()
                  .thenApply(Verified::value)
                  .thenApply(
                      answer ->
                          answer.source().clusterId() == cluster.getClusterId()
                              && answer.view().getStoresHistory()
                              && answer.view().getLedgerSize() >= minLedgerSize)
                  .exceptionally(_ -> false);
      Map<ClusterMembership, CompletableFuture<Boolean>> answers = new HashMap<>();
      clusters.forEach(cluster -> answers.put(cluster, askVoters.apply(cluster)));
      return Polling.waitUntil(
          () -> {
            answers.replaceAll(
                (cluster, answer) -> answer.getNow(true) ? answer : askVoters.apply(cluster));
            return answers.values().stream().anyMatch(answer -> answer.getNow(false));
          },
          CONFIRMATION_TIMEOUT);
    }
  }
}
