package io.kestrel.testkit.runner;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.OperatorClient;
import io.kestrel.client.ReplicaReport;
import io.kestrel.testkit.load.RunClock;
import io.kestrel.testkit.network.ClientPool;
import io.kestrel.testkit.network.ReplicaPlan;
import io.kestrel.testkit.workload.Action;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.json.JsonMapper;

/**
 * Asks a cluster for its leader through the API, shortly before each event. If machines asked when
 * the event fires, one could kill the leader before another has asked, which would kill the next.
 */
final class RemoteLeaderLocator implements LeaderLocator {
  /** How long before an event each poll starts. A lossy link may leave a poll without answers. */
  private static final List<Integer> LEADS_SECONDS = List.of(2, 4, 8, 16);

  private static final JsonMapper MAPPER = new JsonMapper();

  private final Map<EventExecution, List<CompletableFuture<List<ReplicaReport>>>> pollsByEvent =
      new HashMap<>();

  RemoteLeaderLocator(List<EventExecution> executions, ClientPool clients, RunClock clock) {
    for (EventExecution execution : executions) {
      if (execution.getEvent().action() instanceof Action.OnReplicas action
          && action.target().dependsOnLeader()) {
        OperatorClient operator = clients.getOperator(action.region());
        pollsByEvent.put(
            execution,
            LEADS_SECONDS.stream()
                .map(lead -> clock.getTimeUntil(execution.getEvent().startSeconds() - lead))
                .map(delay -> schedulePoll(operator, delay))
                .toList());
      }
    }
  }

  @Override
  public String findLeaderName(EventExecution execution, List<ReplicaPlan> voters) {
    return selectLeaderName(requireNonNull(pollsByEvent.get(execution)));
  }

  /** Returns the leader by the latest poll in which a voter names one. */
  static String selectLeaderName(List<CompletableFuture<List<ReplicaReport>>> pollsLatestFirst) {
    return LeaderLocator.selectLeaderName(
        pollsLatestFirst.stream()
            .map(poll -> listClaims(poll.join()))
            .filter(claims -> !claims.isEmpty())
            .limit(1)
            .flatMap(List::stream));
  }

  private static CompletableFuture<List<ReplicaReport>> schedulePoll(
      OperatorClient operator, Duration delay) {
    Executor timer = CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS);
    return CompletableFuture.completedFuture(operator)
        .thenComposeAsync(OperatorClient::getStatus, timer);
  }

  private static List<Claim> listClaims(List<ReplicaReport> reports) {
    return reports.stream()
        .map(ReplicaReport::status)
        .filter(Objects::nonNull)
        .map(status -> MAPPER.readTree(status.getDetailsJson()).path("ordering"))
        .filter(ordering -> ordering.isObject())
        .map(
            ordering ->
                new Claim(
                    ordering.path("epoch").asLong(),
                    ordering.path("view").asLong(),
                    ordering.path("leader").asString()))
        .toList();
  }
}
