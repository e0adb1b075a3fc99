package io.kestrel.cli.operator;

import io.kestrel.client.KestrelException;
import io.kestrel.client.ReplicaReport;
import io.kestrel.client.admin.MembershipViews;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.DurationConverter;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.genesis.GenesisCluster;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.support.GenesisFile;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
      "It works without a quorum. The exit code is 1 if a region does not accept writes, or"
          + " has no quorum margin while a voter lacks history."
    },
    footer = "%nExample:%n  kestrel status --profile operator.toml")
public final class StatusCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  /** A voter that has just started or been promoted needs this long to confirm its history. */
  private static final Duration HISTORY_CHECK_TIMEOUT = Duration.ofSeconds(3);

  /**
   * How long another region has to list the regions, once the profile's own has too few voters for
   * that.
   */
  private static final long FALLBACK_TIMEOUT_SECONDS = 8;

  /**
   * The regions' reports at one time.
   *
   * @param isComplete false if regions may be missing from {@code statuses}
   * @param newerRegion a region that has executed a later set of regions, if any
   * @param isDisputed whether any voter reports a later set of regions
   * @param view the membership that lists the regions, if they were taken from one
   */
  private record Poll(
      List<RegionStatus> statuses,
      boolean isComplete,
      @Nullable String newerRegion,
      boolean isDisputed,
      @Nullable Membership view) {
    Poll(List<RegionStatus> statuses, boolean isComplete) {
      this(statuses, isComplete, null, false, null);
    }

    boolean satisfies(Predicate<RegionStatus> condition) {
      return isComplete && statuses.stream().allMatch(condition);
    }

    Poll(List<RegionStatus> statuses, boolean isComplete, @Nullable Membership view) {
      this(statuses, isComplete, null, false, view);
    }

    /** Earlier rules have no roles, and so no bound that a change renews. */
    boolean awaitsLossBound() {
      return view != null
          && new Rules(view.getRulesVersion()).hasAcceptors()
          && !view.getLossBoundRenewed();
    }

    /** Is empty while every region is an acceptor, and no change is under way. */
    String describeLossBound() {
      return view != null
              && (awaitsLossBound() || MembershipViews.getTopology(view).hasNonAcceptors())
          ? "\n\n" + MembershipViews.describeLossBound(view)
          : "";
    }

    long computeConfirmedSize() {
      return statuses.stream().mapToLong(RegionStatus::computeConfirmedSize).max().orElse(0);
    }

    Poll requireLedgerSize(long minLedgerSize) {
      return new Poll(
          statuses.stream().map(status -> status.requireLedgerSize(minLedgerSize)).toList(),
          isComplete,
          view);
    }
  }

  @Mixin private OperatorOptions options;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "Wait this long for every voter to vote and hold the whole ledger, and for the bound on"
              + " losses to renew, or exit with 1.")
  private @Nullable Duration waitTimeout;

  @Override
  public Integer call() throws InterruptedException {
    ClientProfile profile = options.readProfile();

    long deadlineNanos = System.nanoTime() + (waitTimeout == null ? 0 : waitTimeout.toNanos());
    List<String> genesisRegions =
        GenesisFile.read(profile.genesisFile()).getClusters().stream()
            .map(GenesisCluster::name)
            .toList();
    try (RegionSessions sessions = new RegionSessions(profile, options.timeout)) {
      if (!genesisRegions.contains(profile.region())) {
        OperatorSession session = sessions.getSession(profile.region());
        while (System.nanoTime() - deadlineNanos < 0
            && session.getCluster(profile.region()).getState()
                == ClusterMembership.State.STATE_PENDING) {
          Thread.sleep(POLL_INTERVAL);
        }
        // Rejects a region without voters, whose poll would wait for the whole timeout.
        var _ = session.getClusterId();
      }
      long minLedgerSize = -1;
      long historyDeadlineNanos = System.nanoTime() + HISTORY_CHECK_TIMEOUT.toNanos();
      long nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
      while (true) {
        Poll poll =
            options.hasRegion()
                ? new Poll(pollRegions(sessions, List.of(profile.region())), true)
                : pollNetwork(profile.region(), genesisRegions, sessions);
        if (waitTimeout != null
            && minLedgerSize < 0
            && poll.satisfies(RegionStatus::isOperational)) {
          // A region that is behind as a whole looks healthy to its own voters.
          minLedgerSize =
              (options.hasRegion() ? pollNetwork(profile.region(), genesisRegions, sessions) : poll)
                  .computeConfirmedSize();
        }
        poll = poll.requireLedgerSize(minLedgerSize);
        List<RegionStatus> statuses = poll.statuses();
        boolean succeeded =
            poll.satisfies(waitTimeout == null ? RegionStatus::isReady : RegionStatus::isHealthy)
                && !(waitTimeout != null && poll.awaitsLossBound());
        boolean awaitsHistoryCheck =
            waitTimeout == null && poll.satisfies(RegionStatus::acceptsWrites);
        if (succeeded
            || System.nanoTime() - (awaitsHistoryCheck ? historyDeadlineNanos : deadlineNanos)
                >= 0) {
          options.output.print(
              statuses, RegionStatus.formatAll(statuses) + poll.describeLossBound());
          return succeeded ? ExitCode.OK : ExitCode.SOFTWARE;
        }
        if (System.nanoTime() - nextProgressNanos >= 0) {
          nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
          RegionStatus.describeWait(statuses, poll.isComplete())
              .forEach(options.output::printProgress);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** A liar and a lagging voter can agree on an old list of regions, so a newer one replaces it. */
  private Poll pollNetwork(
      String homeRegion, List<String> genesisRegions, RegionSessions sessions) {
    Poll poll = pollListedRegions(homeRegion, genesisRegions, sessions);
    if (poll.newerRegion() != null) {
      return pollListedRegions(poll.newerRegion(), genesisRegions, sessions);
    }
    if (!poll.isDisputed()) {
      return poll;
    }
    // Only a current read tells a correct voter's report from a lie.
    OperatorSession.Listing current =
        sessions.getSession(homeRegion).readMembership(options.output);
    Poll confirmed = pollView(current.value(), homeRegion, sessions);
    return new Poll(
        confirmed.statuses(), confirmed.isComplete() && !current.isStale(), confirmed.view());
  }

  private Poll pollView(Membership view, String homeRegion, RegionSessions sessions) {
    List<String> regions =
        view.getClustersList().stream()
            .filter(cluster -> cluster.getState() == ClusterMembership.State.STATE_ACTIVE)
            .map(ClusterMembership::getName)
            .toList();
    List<RegionStatus> statuses =
        pollRegions(sessions, regions).stream()
            .map(status -> status.requireNetworkEpoch(view.getNetworkEpoch()))
            .toList();
    String newerRegion =
        statuses.stream()
            .filter(status -> status.confirmsNetworkEpochAfter(view.getNetworkEpoch()))
            .map(RegionStatus::region)
            .min(Comparator.comparing(homeRegion::equals))
            .orElse(null);
    return new Poll(
        statuses,
        newerRegion == null,
        newerRegion,
        statuses.stream()
            .anyMatch(status -> status.countNetworkEpochsAfter(view.getNetworkEpoch()) > 0),
        view);
  }

  private Poll pollListedRegions(
      String homeRegion, List<String> genesisRegions, RegionSessions sessions) {
    CompletableFuture<Membership> membership = sessions.getOperator(homeRegion).getMembership();
    // Most of these are still active, and their handshakes can overlap the call.
    genesisRegions.forEach(sessions::getOperator);
    var _ =
        sessions
            .getOperator(homeRegion)
            .getStatus()
            .thenAccept(
                reports -> {
                  if (reports.stream().filter(report -> report.status() != null).count()
                      <= Configuration.computeFaultTolerance(reports.size())) {
                    CompletableFuture.delayedExecutor(FALLBACK_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .execute(
                            () ->
                                membership.completeExceptionally(
                                    new CommandFailure("at most f of its voters answer")));
                  }
                });
    try {
      return pollView(options.timeout.await(membership), homeRegion, sessions);
    } catch (CommandFailure exception) {
      if (exception.getCause() instanceof KestrelException cause
          && cause.getCode() == ErrorCode.UNKNOWN_KEY) {
        throw exception;
      }
      options.output.printProgress(
          "Polling the regions of the genesis, since %s did not list the current ones: %s"
              .formatted(homeRegion, exception.getMessage()));
      return new Poll(pollRegions(sessions, genesisRegions), false);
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
