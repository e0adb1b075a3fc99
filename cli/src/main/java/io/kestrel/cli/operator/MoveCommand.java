package io.kestrel.cli.operator;

import io.kestrel.command.CommandFailure;
import io.kestrel.command.DurationConverter;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.protocol.api.ClusterMembership;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel move}. */
@Command(
    name = "move",
    description = "Move a region's leader or the coordinator, for example before maintenance.",
    subcommands = {MoveCommand.Leader.class, MoveCommand.Coordinator.class})
public final class MoveCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Command(
      name = "leader",
      description = "Make the leader of the region hand over to the next voter.",
      footer = "%nExample:%n  kestrel move leader --region lagos --profile operator.toml")
  static final class Leader implements Callable<Integer> {
    @Mixin private OperatorOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (OperatorSession session = options.openSession()) {
        String oldLeader = awaitStatus(session, options, RegionStatus::findLeader, "has no leader");
        options.timeout.await(session.getOperator().moveLeader(oldLeader));
        String newLeader =
            awaitStatus(
                session,
                options,
                status -> status.findLeader().filter(leader -> !leader.equals(oldLeader)),
                "still has leader=" + oldLeader + ", which hands over at most once in 30 s");
        options.output.print(
            Map.of("leader", newLeader),
            "%s leads %s instead of %s.".formatted(newLeader, session.getRegion(), oldLeader));
      }
      return ExitCode.OK;
    }
  }

  @Command(
      name = "coordinator",
      description = {
        "Make a region the preferred coordinator of the global order, and wait until it"
            + " coordinates.",
        "It loses the role while it is unhealthy. A replica that restarts forgets the preference."
      },
      footer = "%nExample:%n  kestrel move coordinator sydney --for 4h --profile operator.toml")
  static final class Coordinator implements Callable<Integer> {
    @Mixin private OperatorOptions options;

    @Parameters(paramLabel = "REGION", description = "The region that is to coordinate.")
    private String region;

    @Option(
        names = "--for",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "When the first region is preferred again; at most 720h. Default: 24h.")
    private Duration duration = Duration.ofDays(1);

    @Override
    public Integer call() throws InterruptedException {
      ClientProfile profile = options.readProfile();
      try (RegionSessions sessions = new RegionSessions(profile, options.timeout)) {
        OperatorSession home = sessions.getSession(profile.region());
        int clusterId = home.getClusterId(region);
        // A refusal, or a target that is down, fails the command before any other region is asked.
        options.timeout.await(sessions.getOperator(region).moveCoordinator(clusterId, duration));
        Map<String, CompletableFuture<Integer>> calls = new LinkedHashMap<>();
        for (ClusterMembership cluster :
            home.getAdministrator().getMembership().getClustersList()) {
          if (cluster.getState() == ClusterMembership.State.STATE_ACTIVE
              && cluster.getClusterId() != clusterId) {
            calls.put(
                cluster.getName(),
                sessions
                    .getOperator(cluster.getName())
                    .moveCoordinator(clusterId, duration)
                    .exceptionally(_ -> 0));
          }
        }
        calls.forEach(
            (name, call) ->
                options.output.printProgress(
                    "%d voters of %s have the preference."
                        .formatted(options.timeout.await(call), name)));
        awaitStatus(
            sessions.getSession(region),
            options,
            status -> Optional.of(region).filter(_ -> status.coordinates()),
            "does not coordinate yet, and will once it has been healthy for long enough");
        options.output.print(
            Map.of("coordinator", region), region + " coordinates the global order.");
      }
      return ExitCode.OK;
    }
  }

  private static String awaitStatus(
      OperatorSession session,
      OperatorOptions options,
      Function<RegionStatus, Optional<String>> findResult,
      String failure)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + options.timeout.getTimeout().toNanos();
    while (true) {
      Optional<String> result =
          findResult.apply(
              RegionStatus.summarize(
                  session.getRegion(), options.timeout.await(session.getOperator().getStatus())));
      if (result.isPresent()) {
        return result.get();
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new CommandFailure(
            "region %s %s; see 'kestrel status'".formatted(session.getRegion(), failure));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
