package io.kestrel.cli.operator;

import io.kestrel.client.AgreedMembership;
import io.kestrel.client.OperatorClient;
import io.kestrel.client.Verified;
import io.kestrel.client.admin.MembershipViews;
import io.kestrel.command.CommandFailure;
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
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Refuses a command that could take the last source of some entries from the network. Replicas do
 * that too, but they check a removal only if it is submitted through the member's own region.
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
        && !awaitConfirmation(
            List.of(cluster.getName()),
            options,
            (_, operator) ->
                operator
                    .readMembership()
                    .thenApply(Verified::value)
                    .thenApply(
                        answer ->
                            answer.source().clusterId() == clusterId
                                && AgreedMembership.confirmsHistory(answer.view(), name)
                                && answer.view().getLedgerSize() >= membership.getLedgerSize()))) {
      throw new CommandFailure(
          "%s no longer votes, but may hold the last copies of some entries: fewer than f + 1 voters of %s confirm that they store the whole history. Keep its disk, and repeat the command after their backfill."
              .formatted(name, cluster.getName()));
    }
  }

  /** Reads the voters' status. A retirement erases no disk, so they need not flush. */
  private static void checkRetirement(
      OperatorSession session, int clusterId, OperatorOptions options) throws InterruptedException {
    Membership membership = session.getAdministrator().getMembership();
    List<String> remaining =
        membership.getClustersList().stream()
            .filter(
                cluster ->
                    cluster.getState() == ClusterMembership.State.STATE_ACTIVE
                        && cluster.getClusterId() != clusterId)
            .map(ClusterMembership::getName)
            .toList();
    if (!awaitConfirmation(
        remaining,
        options,
        (region, operator) ->
            operator
                .getStatus()
                .thenApply(
                    reports ->
                        RegionStatus.summarize(region, reports)
                            .holdsHistory(membership.getLedgerSize())))) {
      throw new CommandFailure(
          "none of the remaining regions=%s confirms that it holds the whole history. Wait for their backfill; or add --allow-incomplete-history if the region is lost for good."
              .formatted(remaining));
    }
  }

  /** Repeats {@code question} until one of {@code regions} affirms it, or the timeout passes. */
  private static boolean awaitConfirmation(
      List<String> regions,
      OperatorOptions options,
      BiFunction<String, OperatorClient, CompletableFuture<Boolean>> question)
      throws InterruptedException {
    try (RegionSessions sessions = new RegionSessions(options.readProfile(), options.timeout)) {
      Function<String, CompletableFuture<Boolean>> askVoters =
          region -> question.apply(region, sessions.getOperator(region)).exceptionally(_ -> false);
      Map<String, CompletableFuture<Boolean>> answers = new HashMap<>();
      regions.forEach(region -> answers.put(region, askVoters.apply(region)));
      return Polling.waitUntil(
          () -> {
            answers.replaceAll(
                (region, answer) -> answer.getNow(true) ? answer : askVoters.apply(region));
            return answers.values().stream().anyMatch(answer -> answer.getNow(false));
          },
          CONFIRMATION_TIMEOUT);
    }
  }
}
