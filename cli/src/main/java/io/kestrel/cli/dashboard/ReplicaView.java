package io.kestrel.cli.dashboard;

import io.kestrel.cli.operator.RegionStatus;
import io.kestrel.client.admin.MembershipViews;
import io.kestrel.core.health.Cause;
import io.kestrel.protocol.api.MemberStatus;
import io.kestrel.protocol.runtime.LatencyHistogram;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One row of the page. A replica may report anything, so only typed values reach the browser.
 *
 * @param cause the label of its {@link Cause}
 * @param warnings its other problems, in a few words each
 * @param detail its problem or its stage of joining; empty if neither
 * @param syncFraction the part of the history that it holds and has indexed; null if all or unknown
 * @param latencyBuckets its commit latencies since its start
 * @param requestCount the number of those latencies, including any above the last bucket
 */
record ReplicaView(
    String name,
    String role,
    String cause,
    List<String> warnings,
    String detail,
    @Nullable Long ledgerSize,
    @Nullable Double syncFraction,
    List<LatencyHistogram.Bucket> latencyBuckets,
    long requestCount) {
  private static final int MAX_BUCKET_COUNT = 64;
  private static final int MAX_EQUIVOCATOR_COUNT = 8;

  /** {@code acceptsWrites} is true of the region; otherwise a voter's refusal is no news. */
  static ReplicaView fromVoter(RegionStatus.VoterRow voter, boolean acceptsWrites) {
    JsonNode details = voter.details();
    Long ledgerSize = voter.ledgerSize();
    if (details == null || ledgerSize == null) {
      return new ReplicaView(
          voter.name(),
          voter.role(),
          voter.diagnosis().cause(),
          List.of(),
          voter.describeProblems(),
          null,
          null,
          List.of(),
          0);
    }
    List<String> warnings = new ArrayList<>(voter.listWarnings());
    if (acceptsWrites && !voter.problem().isEmpty()) {
      warnings.add("refuses writes");
    }
    long remainingCount =
        Math.max(
            details.at("/sync/missing_entry_count").asLong(0),
            details.at("/sync/unindexed_entry_count").asLong(0));
    return new ReplicaView(
        voter.name(),
        voter.role(),
        voter.diagnosis().cause(),
        warnings,
        describeVoter(voter),
        ledgerSize,
        remainingCount > 0
            ? Double.valueOf(1 - (double) remainingCount / Math.max(remainingCount, ledgerSize))
            : null,
        details
            .at("/commit_latency/buckets")
            .valueStream()
            .limit(MAX_BUCKET_COUNT)
            .map(
                bucket ->
                    new LatencyHistogram.Bucket(
                        bucket.path("upper_bound_millis").asInt(0),
                        bucket.path("cumulative_count").asLong(0)))
            .toList(),
        details.at("/commit_latency/count").asLong(0));
  }

  private static String describeVoter(RegionStatus.VoterRow voter) {
    String evidence =
        voter.equivocators().isEmpty()
            ? ""
            : "holds evidence against "
                + voter.equivocators().stream()
                    .limit(MAX_EQUIVOCATOR_COUNT)
                    .collect(Collectors.joining(", "));
    return Stream.of(voter.describeProblems(), evidence)
        .filter(text -> !text.isEmpty())
        .collect(Collectors.joining("; "));
  }

  /** Describes a learner or a retiring member of an active region, as that region sees it. */
  static ReplicaView fromActiveMember(
      MemberStatus member, List<String> spareNames, Map<String, String> diskAdvice) {
    ReplicaView view = fromMember(member);
    boolean isRetiring = member.getRole() == MemberStatus.MemberRole.MEMBER_ROLE_RETIRING;
    boolean isSilentLearner = !isRetiring && !member.getResponsive();
    String learnerDetail =
        isSilentLearner ? "its region's voters receive nothing from it" : view.detail;
    return new ReplicaView(
        view.name,
        !isRetiring && spareNames.contains(view.name) ? "spare" : view.role,
        (isSilentLearner ? Cause.SILENT : Cause.NONE).getLabel(),
        List.of(),
        isRetiring ? diskAdvice.getOrDefault(view.name, view.detail) : learnerDetail,
        null,
        null,
        List.of(),
        0);
  }

  /** Describes a member that was not polled, from what the ledger records about it. */
  static ReplicaView fromMember(MemberStatus member) {
    boolean isRetiring = member.getRole() == MemberStatus.MemberRole.MEMBER_ROLE_RETIRING;
    String detail;
    if (isRetiring) {
      detail = "no longer votes; keep its disk";
    } else if (!member.getReady()) {
      detail = "waiting for it to install a snapshot";
    } else {
      detail = member.getComplete() ? "holds the whole ledger" : "fetching the history";
    }
    return new ReplicaView(
        MembershipViews.decodeMember(member).name(),
        isRetiring ? "retiring" : "learner",
        Cause.NONE.getLabel(),
        List.of(),
        detail,
        null,
        null,
        List.of(),
        0);
  }
}
