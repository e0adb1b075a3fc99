package io.kestrel.cli.dashboard;

import io.kestrel.cli.operator.RegionStatus;
import io.kestrel.client.KestrelException;
import io.kestrel.client.OperatorClient;
import io.kestrel.client.admin.ChangeAssessor;
import io.kestrel.client.admin.MembershipViews;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.MemberStatus;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.GenesisCluster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Polls the regions when a page asks, so an unwatched network pays nothing. Each region is polled
 * on its own, and a slow one delays no other. Thread-safe.
 */
final class NetworkMonitor {
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A later answer is shown by the next view. */
  private static final long MAX_WAIT_MILLIS = 700;

  /** Covers the page's interval, and a poll that waits for one voter's timeout. */
  private static final long MAX_STATUS_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  private static final int HISTORY_ROW_COUNT = 12;

  /**
   * What the page shows. {@code regionsWithoutHistory} are missing from {@code history}, or
   * outdated in it.
   */
  record NetworkView(
      String name,
      Hash networkId,
      List<RegionView> regions,
      List<EpochView> history,
      List<String> regionsWithoutHistory) {}

  private record History(long epoch, List<EpochView> rows) {}

  private record Polls(
      LatestValue<RegionStatus> status,
      LatestValue<Membership> membership,
      LatestValue<History> history,
      LatestValue<Map<String, String>> diskAdvice) {}

  private final Genesis genesis;
  private final Function<String, OperatorClient> operators;
  private final Map<String, Polls> pollsByRegion = new HashMap<>();

  /** The region whose view of the membership is the newest. */
  private String sourceRegion;

  private Membership membership;
  private long nextPollNanos = System.nanoTime();

  NetworkMonitor(Genesis genesis, String firstRegion, Function<String, OperatorClient> operators) {
    this.genesis = genesis;
    this.operators = operators;
    sourceRegion = firstRegion;
    Membership.Builder initial = Membership.newBuilder();
    for (GenesisCluster cluster : genesis.getClusters()) {
      initial
          .addClustersBuilder()
          .setClusterId(genesis.findClusterId(cluster.name()))
          .setName(cluster.name())
          .setState(ClusterMembership.State.STATE_ACTIVE);
    }
    membership = initial.build();
  }

  synchronized NetworkView getView() {
    if (System.nanoTime() - nextPollNanos >= 0) {
      nextPollNanos = System.nanoTime() + MIN_POLL_INTERVAL_NANOS;
      pollRegions();
      selectNewestMembership();
    }
    List<RegionView> regions = new ArrayList<>();
    List<EpochView> history = new ArrayList<>();
    for (ClusterMembership cluster : listClusters()) {
      regions.add(describeRegion(cluster));
      History rows = getPolls(cluster).history().findValue();
      history.addAll(rows == null ? List.of() : rows.rows());
    }
    history.sort(Comparator.comparingLong(EpochView::position).reversed());
    return new NetworkView(
        genesis.getBaseName(),
        genesis.getNetworkId(),
        regions,
        history.stream().limit(HISTORY_ROW_COUNT).toList(),
        listClusters().stream()
            .filter(this::lacksHistory)
            .map(ClusterMembership::getName)
            .toList());
  }

  private void pollRegions() {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (ClusterMembership cluster : listClusters()) {
      Polls polls = getPolls(cluster);
      if (cluster.getState() == ClusterMembership.State.STATE_ACTIVE) {
        OperatorClient operator = operators.apply(cluster.getName());
        calls.add(polls.status().refreshValue(() -> fetchStatus(cluster.getName(), operator)));
        calls.add(polls.membership().refreshValue(operator::getMembership));
        if (!listRetiringNames(cluster).isEmpty()) {
          calls.add(polls.diskAdvice().refreshValue(() -> fetchDiskAdvice(cluster, operator)));
        }
      }
      if (lacksHistory(cluster)) {
        calls.add(polls.history().refreshValue(() -> fetchHistory(cluster)));
      }
    }
    CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .completeOnTimeout(null, MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  private boolean lacksHistory(ClusterMembership cluster) {
    History history = getPolls(cluster).history().findValue();
    return cluster.getState() != ClusterMembership.State.STATE_PENDING
        && (history == null || history.epoch() < cluster.getEpoch());
  }

  private static CompletableFuture<RegionStatus> fetchStatus(
      String region, OperatorClient operator) {
    return operator
        .getStatus()
        .handle(
            (reports, failure) ->
                failure == null
                    ? RegionStatus.summarize(region, reports)
                    : RegionStatus.createUnknown(region, String.valueOf(failure.getMessage())));
  }

  private static List<String> listRetiringNames(ClusterMembership cluster) {
    return cluster.getMembersList().stream()
        .filter(member -> member.getRole() == MemberStatus.MemberRole.MEMBER_ROLE_RETIRING)
        .map(member -> MembershipViews.decodeMember(member).name())
        .toList();
  }

  /** Gives the advice of {@code kestrel member remove}, which needs a current read. */
  private static CompletableFuture<Map<String, String>> fetchDiskAdvice(
      ClusterMembership cluster, OperatorClient operator) {
    return operator
        .readMembership()
        .thenApply(
            answer ->
                listRetiringNames(cluster).stream()
                    .collect(
                        Collectors.toMap(
                            name -> name,
                            name ->
                                ChangeAssessor.assessRemoval(cluster.getClusterId(), name, answer)
                                    .description())));
  }

  private CompletableFuture<History> fetchHistory(ClusterMembership cluster) {
    return operators
        .apply(sourceRegion)
        .getMembershipHistory(cluster.getClusterId(), HISTORY_ROW_COUNT + 1)
        .thenApply(page -> EpochView.listEpochs(genesis, cluster, page.value()))
        .thenApply(rows -> new History(rows.isEmpty() ? 0 : rows.getLast().epoch(), rows));
  }

  /** Each region's view, and its ledger size, are those of f + 1 voters. */
  private void selectNewestMembership() {
    long newestSize = -1;
    for (ClusterMembership cluster : listClusters()) {
      Membership candidate = getPolls(cluster).membership().findValue();
      if (cluster.getState() == ClusterMembership.State.STATE_ACTIVE
          && candidate != null
          && candidate.getLedgerSize() > newestSize) {
        newestSize = candidate.getLedgerSize();
        membership = candidate;
        sourceRegion = cluster.getName();
      }
    }
    pollsByRegion
        .keySet()
        .retainAll(listClusters().stream().map(ClusterMembership::getName).toList());
  }

  private RegionView describeRegion(ClusterMembership cluster) {
    return switch (cluster.getState()) {
      case STATE_PENDING -> RegionView.createPending(cluster);
      case STATE_RETIRED ->
          RegionView.createRetired(
              cluster,
              MembershipViews.findCluster(membership, cluster.getSuccessorClusterId())
                  .map(ClusterMembership::getName)
                  .orElse("another region"));
      default -> describeActiveRegion(cluster);
    };
  }

  private RegionView describeActiveRegion(ClusterMembership cluster) {
    RegionStatus status = findCurrentStatus(cluster);
    if ((status == null || !status.hasAnswers())
        && getPolls(cluster).membership().findFailure() instanceof KestrelException failure
        && failure.getCode() == ErrorCode.UNKNOWN_KEY) {
      return RegionView.createRejected(cluster, String.valueOf(failure.getMessage()));
    }
    Polls polls = getPolls(cluster);
    ClusterMembership ownView =
        Optional.ofNullable(polls.membership().findValue())
            .flatMap(view -> MembershipViews.findCluster(view, cluster.getClusterId()))
            .orElse(cluster);
    Map<String, String> diskAdvice = polls.diskAdvice().findRecentValue(MAX_STATUS_AGE_NANOS);
    return RegionView.createActive(
        ownView, status, Objects.requireNonNullElse(diskAdvice, Map.of()));
  }

  /** A failed poll claims nothing, so its reason stays visible until the next one ends. */
  private @Nullable RegionStatus findCurrentStatus(ClusterMembership cluster) {
    LatestValue<RegionStatus> latest = getPolls(cluster).status();
    RegionStatus status = latest.findValue();
    return status != null && !status.hasAnswers()
        ? status
        : latest.findRecentValue(MAX_STATUS_AGE_NANOS);
  }

  private List<ClusterMembership> listClusters() {
    return membership.getClustersList().stream()
        .filter(cluster -> cluster.getState() != ClusterMembership.State.STATE_CANCELLED)
        .toList();
  }

  private Polls getPolls(ClusterMembership cluster) {
    return pollsByRegion.computeIfAbsent(
        cluster.getName(),
        _ ->
            new Polls(
                new LatestValue<>(),
                new LatestValue<>(),
                new LatestValue<>(),
                new LatestValue<>()));
  }
}
