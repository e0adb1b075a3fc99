package io.kestrel.cli.dashboard;

import io.kestrel.cli.operator.RegionStatus;
import io.kestrel.core.health.FailureMargin;
import io.kestrel.core.membership.RotationStatus;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.MemberStatus;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One card of the page.
 *
 * @param state {@code available}, {@code unavailable}, {@code connecting}, {@code unknown}, {@code
 *     rejected}, {@code pending} or {@code retired}
 * @param epoch the epoch that f + 1 voters have reached; null if fewer answer
 * @param quorumMargin how many more voters may fail; null, like the next two, if nobody was polled
 * @param ledgerSize the size that f + 1 voters have reached, which includes a correct one
 * @param lagMillis how long the region's oldest unordered batch has waited, by the same rule
 * @param notes a risk to the history and the requested changes, or the reason for the state
 * @param warnings its problems other than those of a replica, in a few words each
 */
record RegionView(
    String name,
    String state,
    @Nullable Long epoch,
    boolean coordinates,
    @Nullable Integer quorumMargin,
    @Nullable Long ledgerSize,
    @Nullable Long lagMillis,
    List<ReplicaView> replicas,
    List<String> notes,
    List<String> warnings) {

  /**
   * Describes an active region.
   *
   * @param cluster as its own voters see it, since only they know who responds
   * @param diskAdvice what to do with the disk of each retiring member, by name, as far as known
   */
  static RegionView createActive(
      ClusterMembership cluster, @Nullable RegionStatus status, Map<String, String> diskAdvice) {
    if (status == null || status.voters().isEmpty()) {
      return status == null
          ? createUnpolled(cluster, "connecting", List.of(), List.of())
          : createUnpolled(cluster, "unknown", List.of(), List.of(status.summary()));
    }
    List<RegionStatus.VoterRow> voters = status.voters();
    int faultTolerance = Configuration.computeFaultTolerance(voters.size());
    List<ReplicaView> replicas =
        new ArrayList<>(
            voters.stream()
                .map(voter -> ReplicaView.fromVoter(voter, status.acceptsWrites()))
                .toList());
    RotationStatus rotation = Objects.requireNonNullElse(status.rotation(), RotationStatus.NONE);
    List<String> spareNames =
        rotation.nextSpares().stream().map(RotationStatus.SpareRow::name).toList();
    for (MemberStatus member : cluster.getMembersList()) {
      ReplicaView view = ReplicaView.fromActiveMember(member, spareNames, diskAdvice);
      if (replicas.stream().noneMatch(replica -> replica.name().equals(view.name()))) {
        replicas.add(view);
      }
    }
    boolean isAnswering = status.hasAnswers();
    FailureMargin margin = status.computeFailureMargin();
    return new RegionView(
        cluster.getName(),
        !isAnswering ? "unknown" : status.acceptsWrites() ? "available" : "unavailable",
        findLowerBound(voters, "/ordering/epoch", faultTolerance),
        status.coordinates(),
        isAnswering ? Integer.valueOf(margin.value()) : null,
        findLowerBound(voters, "/ledger_size", faultTolerance),
        findLowerBound(voters, "/unordered_millis", faultTolerance),
        replicas,
        Stream.concat(
                Stream.ofNullable(margin.findHistoryRisk()), RotationNotes.streamNotes(rotation))
            .toList(),
        RotationNotes.listWarnings(rotation));
  }

  /** Describes a region that does not accept the dashboard's key, and may well be healthy. */
  static RegionView createRejected(ClusterMembership cluster, String reason) {
    return createUnpolled(cluster, "rejected", List.of(), List.of(reason));
  }

  static RegionView createPending(ClusterMembership cluster) {
    return createUnpolled(
        cluster,
        "pending",
        cluster.getMembersList().stream().map(ReplicaView::fromMember).toList(),
        List.of("Becomes active once all its replicas hold the whole ledger."));
  }

  static RegionView createRetired(ClusterMembership cluster, String successorName) {
    return createUnpolled(
        cluster, "retired", List.of(), List.of("Its banks moved to " + successorName + "."));
  }

  private static RegionView createUnpolled(
      ClusterMembership cluster, String state, List<ReplicaView> replicas, List<String> notes) {
    return new RegionView(
        cluster.getName(), state, null, false, null, null, null, replicas, notes, List.of());
  }

  /** Returns the value at {@code pointer} that more than {@code faultTolerance} voters reach. */
  private static @Nullable Long findLowerBound(
      List<RegionStatus.VoterRow> voters, String pointer, int faultTolerance) {
    return voters.stream()
        .flatMap(voter -> Stream.ofNullable(voter.details()))
        .map(details -> details.at(pointer).asLong(0))
        .sorted(Comparator.reverseOrder())
        .skip(faultTolerance)
        .findFirst()
        .orElse(null);
  }
}
