package io.kestrel.cli.operator;

import io.kestrel.cli.client.ClientProfile;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.DurationConverter;
import io.kestrel.client.KestrelException;
import io.kestrel.client.ReplicaReport;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.genesis.GenesisCluster;
import io.kestrel.server.config.GenesisFile;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel status}. */
@Command(
    name = "status",
    description = {
      "Show what each voter reports about itself, in every region or in --region.",
      "It works without a quorum. The exit code is 1 if a region does not accept writes."
    },
    footer = "%nExample:%n  kestrel status --profile operator.toml")
public final class StatusCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Mixin private OperatorOptions options;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "Wait this long for every voter to vote and hold the whole ledger, or exit with 1.")
  private @Nullable Duration waitTimeout;

  @Override
  public Integer call() throws InterruptedException {
    ClientProfile profile = options.readProfile();
    Predicate<RegionStatus> isExpected =
        waitTimeout == null ? RegionStatus::acceptsWrites : RegionStatus::isHealthy;
    long deadlineNanos = System.nanoTime() + (waitTimeout == null ? 0 : waitTimeout.toNanos());
    List<String> genesisRegions =
        GenesisFile.read(profile.genesisFile()).getClusters().stream()
            .map(GenesisCluster::name)
            .toList();
    try (RegionSessions sessions = new RegionSessions(profile, options.timeout)) {
      if (!genesisRegions.contains(profile.region())) {
        // Rejects a misspelled name, whose poll would wait for the whole timeout.
        var _ = sessions.getSession(profile.region()).getClusterId();
      }
      while (true) {
        List<String> regions =
            options.hasRegion()
                ? List.of(profile.region())
                : listRegions(profile.region(), genesisRegions, sessions);
        List<RegionStatus> statuses = pollRegions(sessions, regions);
        boolean succeeded = statuses.stream().allMatch(isExpected);
        if (succeeded || System.nanoTime() - deadlineNanos >= 0) {
          options.output.print(statuses, RegionStatus.formatAll(statuses));
          return succeeded ? ExitCode.OK : ExitCode.SOFTWARE;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private List<String> listRegions(
      String homeRegion, List<String> genesisRegions, RegionSessions sessions) {
    CompletableFuture<Membership> membership = sessions.getOperator(homeRegion).getMembership();
    // Most of these are still active, and their handshakes can overlap the call.
    genesisRegions.forEach(sessions::getOperator);
    try {
      return options.timeout.await(membership).getClustersList().stream()
          .filter(cluster -> cluster.getState() == ClusterMembership.State.STATE_ACTIVE)
          .map(ClusterMembership::getName)
          .toList();
    } catch (CommandFailure exception) {
      if (exception.getCause() instanceof KestrelException cause
          && cause.getCode() == ErrorCode.UNKNOWN_KEY) {
        throw exception;
      }
      options.output.printProgress(
          "Polling the regions of the genesis, since %s did not list the current ones: %s"
              .formatted(homeRegion, exception.getMessage()));
      return genesisRegions;
    }
  }

  /** Polls all regions at once, so that their timeouts do not add up. */
  private List<RegionStatus> pollRegions(RegionSessions sessions, List<String> regions) {
    List<CompletableFuture<List<ReplicaReport>>> polls =
        regions.stream().map(region -> sessions.getOperator(region).getStatus()).toList();
    return IntStream.range(0, regions.size())
        .mapToObj(index -> awaitStatus(regions.get(index), polls.get(index)))
        .toList();
  }

  private RegionStatus awaitStatus(String region, CompletableFuture<List<ReplicaReport>> poll) {
    try {
      return RegionStatus.summarize(region, options.timeout.await(poll));
    } catch (CommandFailure exception) {
      return RegionStatus.createUnknown(region, String.valueOf(exception.getMessage()));
    }
  }
}
