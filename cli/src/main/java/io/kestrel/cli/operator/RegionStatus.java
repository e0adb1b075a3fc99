package io.kestrel.cli.operator;

import io.kestrel.client.ReplicaReport;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.command.Table;
import io.kestrel.core.health.FailureMargin;
import io.kestrel.core.membership.RotationStatus;
import io.kestrel.protocol.api.OperatorStatus;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.support.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;

/**
 * The reports of one region's voters.
 *
 * @param acceptsWrites whether f + 1 voters say so, which includes a correct one
 * @param coordinates whether it accepts writes, and f + 1 voters say that it makes the cuts
 * @param rotation the changes of members, unless no f + 1 voters report the same
 */
public record RegionStatus(
    String region,
    boolean acceptsWrites,
    boolean coordinates,
    String summary,
    List<VoterRow> voters,
    @Nullable RotationStatus rotation) {
  private static final int MAX_DETAILS_LENGTH = 1 << 20;
  private static final double MIN_REPORTED_LOSS_RATIO = 0.1;

  /**
   * One voter's report. The nullable fields are absent if it did not answer.
   *
   * @param problem why it did not answer, or refuses writes; empty if neither
   * @param equivocators the members against which it claims to hold evidence
   */
  public record VoterRow(
      String name,
      String role,
      @Nullable Long epoch,
      @Nullable Long ledgerSize,
      @Nullable String ledgerRoot,
      String problem,
      VoterDiagnosis diagnosis,
      List<String> equivocators,
      @Nullable JsonNode details) {
    static VoterRow create(ReplicaReport report, List<JsonNode> allDetails, int faultTolerance) {
      OperatorStatus status = report.status();
      String name = report.member().name();
      if (status == null) {
        return new VoterRow(
            name,
            "unreachable",
            null,
            null,
            null,
            report.problem(),
            VoterDiagnosis.create(name, null, allDetails, faultTolerance),
            List.of(),
            null);
      }
      ReplicaState state = status.getState();
      JsonNode details = parseDetails(status);
      return new VoterRow(
          name,
          describeRole(details),
          state.getEpoch(),
          state.getLedgerSize(),
          status.getLedgerRoot().size() == Hash.SIZE
              ? HexFormat.of().formatHex(status.getLedgerRoot().toByteArray())
              : "",
          state.hasWriteRefusal()
              ? state.getWriteRefusal().getCode()
                  + ": "
                  + Failures.sanitizeText(state.getWriteRefusal().getMessage())
              : "",
          VoterDiagnosis.create(name, details, allDetails, faultTolerance),
          report.listAccusations().stream().map(accusation -> accusation.member().name()).toList(),
          details);
    }

    boolean isHealthy() {
      return isOperational() && describeArchiveProblem().isEmpty() && describeReadBack().isEmpty();
    }

    /**
     * Returns whether it votes, holds the whole history and accepts writes. It may still be reading
     * its disk or its archive back.
     */
    boolean isOperational() {
      return problem.isEmpty()
          && details != null
          && diagnosis.voting()
          && holdsHistory()
          && !isBuildingBalanceIndex(details)
          && describeDispute().isEmpty()
          && (details.at("/sync/archive").isMissingNode()
              || ArchiveStatusCommand.describeFault(ArchiveStatusCommand.parseStatus(details))
                  .isEmpty());
    }

    /**
     * Returns a few words for each problem that {@code kestrel status} shows or waits for, apart
     * from the voter's diagnosis and its write refusal.
     */
    public List<String> listWarnings() {
      List<String> warnings = new ArrayList<>();
      if (!describeMismatchedPeers().isEmpty()) {
        warnings.add("protocol mismatch");
      }
      if (!describeArchiveProblem().isEmpty()) {
        warnings.add("archive problem");
      }
      if (!describeReadBack().isEmpty()) {
        warnings.add("reading its disk back");
      }
      if (!describeDatagramLoss().isEmpty()) {
        warnings.add("packet loss to another region");
      }
      if (!describeDispute().isEmpty()) {
        warnings.add("disputed state");
      }
      if (!equivocators.isEmpty()) {
        warnings.add("evidence of equivocation");
      }
      // A large file delays the balance index for a while, which the role shows.
      if (warnings.isEmpty() && problem.isEmpty() && diagnosis.voting() && !holdsHistory()) {
        warnings.add("incomplete history or index");
      }
      return warnings;
    }

    private String describeArchiveProblem() {
      String text =
          details == null || details.at("/sync/archive").isMissingNode()
              ? ""
              : ArchiveStatusCommand.describeProblem(ArchiveStatusCommand.parseStatus(details));
      return text.isEmpty() ? "" : "archive: " + text;
    }

    private String describeReadBack() {
      long count = details == null ? 0 : details.at("/sync/unverified_entry_count").asLong(0);
      return count > 0
          ? count + " entries of its disk are left to read back; keep the disks of retired regions"
          : "";
    }

    private boolean holdsHistory() {
      return details != null
          && !diagnosis.lacksHistory()
          && details.at("/sync/history_complete").asBoolean(false);
    }

    /** The limit is several seconds of peak load, so that a busy worker is no rebuild. */
    private static boolean isBuildingBalanceIndex(JsonNode details) {
      long maxUnindexedEntryCount = 1 << 18;
      return details.at("/queue_depths/balance_index").asLong(0) > maxUnindexedEntryCount;
    }

    private VoterRow requireLedgerSize(long minLedgerSize) {
      if (ledgerSize == null || ledgerSize >= minLedgerSize || !problem.isEmpty()) {
        return this;
      }
      return new VoterRow(
          name,
          role,
          epoch,
          ledgerSize,
          ledgerRoot,
          "behind: expected ledger_size=" + minLedgerSize,
          diagnosis,
          equivocators,
          details);
    }

    private VoterRow requireNetworkEpoch(int networkEpoch) {
      return details == null || details.path("network_epoch").asInt(0) >= networkEpoch
          ? this
          : new VoterRow(
              name,
              "backfilling",
              epoch,
              ledgerSize,
              ledgerRoot,
              problem,
              diagnosis,
              equivocators,
              details);
    }

    /** Returns its mismatched peers, its diagnosis and its problem; empty if it has none. */
    public String describeProblems() {
      return Stream.of(
              describeMismatchedPeers(),
              describeDispute(),
              diagnosis.description(),
              problem,
              describeDatagramLoss(),
              describeArchiveProblem(),
              describeReadBack())
          .filter(text -> !text.isEmpty())
          .collect(Collectors.joining("; "));
    }

    /** Names the worst path. Parity and TCP hide the loss, at a cost in bandwidth and latency. */
    private String describeDatagramLoss() {
      if (details == null) {
        return "";
      }
      return details
          .path("datagram_loss_ratios")
          .propertyStream()
          .map(path -> Map.entry(path.getKey(), path.getValue().asDouble(0)))
          .filter(path -> path.getValue() >= MIN_REPORTED_LOSS_RATIO)
          .max(Map.Entry.comparingByValue())
          .map(
              path ->
                  "packet loss: %d%% of UDP packets to %s in another region"
                      .formatted(
                          Math.round(100 * path.getValue()), Failures.sanitizeText(path.getKey())))
          .orElse("");
    }

    private String describeDispute() {
      return details != null && details.path("divergence").asString("").equals("DISPUTED")
          ? "disputed state: f + 1 voters have signed another one"
          : "";
    }

    private String describeMismatchedPeers() {
      if (details == null) {
        return "";
      }
      JsonNode names = details.at("/health/mismatched_peers");
      return names.isEmpty()
          ? ""
          : "protocol mismatch with %s%s: run the same release on every replica"
              .formatted(
                  Failures.sanitizeText(names.path(0).asString("")),
                  names.size() > 1 ? " and " + (names.size() - 1) + " more" : "");
    }

    private String describeRules() {
      if (details == null) {
        return "-";
      }
      int activeVersion = details.path("rules_version").asInt(Rules.V1);
      int supportedVersion = details.path("supported_rules_version").asInt(Rules.V1);
      return activeVersion
          + (supportedVersion > activeVersion ? " (" + supportedVersion + " available)" : "");
    }

    private static String describeRole(JsonNode details) {
      if (!details.at("/ordering/voting").asBoolean(false)) {
        return "recovering";
      }
      boolean isComplete = details.at("/sync/history_complete").asBoolean(true);
      boolean isLeader = details.at("/ordering/leading").asBoolean(false);
      if (isComplete && isBuildingBalanceIndex(details)) {
        return isLeader ? "leader, indexing" : "indexing";
      }
      if (isLeader) {
        return isComplete ? "leader" : "leader, backfilling";
      }
      return isComplete ? "follower" : "backfilling";
    }
  }

  public static RegionStatus summarize(String region, List<ReplicaReport> reports) {
    int faultTolerance = Configuration.computeFaultTolerance(reports.size());
    List<JsonNode> allDetails =
        reports.stream()
            .flatMap(report -> Stream.ofNullable(report.status()))
            .map(RegionStatus::parseDetails)
            .toList();
    List<VoterRow> voters =
        reports.stream()
            .map(report -> VoterRow.create(report, allDetails, faultTolerance))
            .toList();
    long votingCount = countVotingVoters(voters);
    long answerCount = reports.stream().filter(report -> report.status() != null).count();
    boolean acceptsWrites =
        voters.stream()
                .filter(voter -> voter.ledgerSize() != null && voter.problem().isEmpty())
                .count()
            > faultTolerance;
    boolean coordinates =
        acceptsWrites
            && voters.stream().filter(voter -> isCoordinating(voter.details())).count()
                > faultTolerance;
    String summary =
        "%d of %d voters answer, and a quorum is %d%s%s"
            .formatted(
                answerCount,
                voters.size(),
                voters.size() - faultTolerance,
                votingCount < answerCount ? "; only " + votingCount + " vote" : "",
                coordinates ? "; it coordinates the global order" : "");
    return new RegionStatus(
        region,
        acceptsWrites,
        coordinates,
        summary,
        voters,
        findRotation(allDetails, faultTolerance));
  }

  private static @Nullable RotationStatus findRotation(
      List<JsonNode> allDetails, int faultTolerance) {
    List<JsonNode> reports =
        allDetails.stream().map(details -> details.at("/membership/rotation")).toList();
    return reports.stream()
        .filter(
            report -> report.isObject() && Collections.frequency(reports, report) > faultTolerance)
        .max(Comparator.comparingInt(report -> Collections.frequency(reports, report)))
        .map(report -> Json.parse(report.toString(), RotationStatus.class))
        .orElse(null);
  }

  private static JsonNode parseDetails(OperatorStatus status) {
    String text = status.getDetailsJson();
    return text.length() <= MAX_DETAILS_LENGTH ? Json.parseLeniently(text) : NullNode.getInstance();
  }

  /** Returns the status of a region that could not be polled. */
  public static RegionStatus createUnknown(String region, String reason) {
    return new RegionStatus(region, false, false, reason, List.of(), null);
  }

  public FailureMargin computeFailureMargin() {
    return FailureMargin.compute(
        voters.stream()
            .map(
                voter ->
                    new FailureMargin.Voter(
                        voter.name, voter.diagnosis.voting(), voter.diagnosis.lacksHistory()))
            .toList());
  }

  /** Returns whether it accepts writes, and its history would survive the loss of another voter. */
  boolean isReady() {
    return acceptsWrites && computeFailureMargin().findHistoryRisk() == null;
  }

  private String describeMargin() {
    FailureMargin margin = computeFailureMargin();
    String risk = margin.findHistoryRisk();
    if (risk != null) {
      return "; " + risk;
    }
    return acceptsWrites && margin.value() <= 0 ? "; no further voter may fail" : "";
  }

  /** Returns the voter that f + 1 voters name as their leader. */
  Optional<String> findLeader() {
    List<String> claims =
        voters.stream()
            .flatMap(voter -> Stream.ofNullable(voter.details()))
            .map(details -> details.at("/ordering/leader").asString(""))
            .toList();
    return voters.stream()
        .map(VoterRow::name)
        .filter(
            name ->
                Collections.frequency(claims, name)
                    > Configuration.computeFaultTolerance(voters.size()))
        .findFirst();
  }

  private static long countVotingVoters(List<VoterRow> voters) {
    return voters.stream().filter(voter -> voter.diagnosis().voting()).count();
  }

  /** Returns whether any voter answered. Otherwise the fault may be in the caller's own link. */
  public boolean hasAnswers() {
    return voters.stream().anyMatch(voter -> voter.details() != null);
  }

  private String describeWrites() {
    if (voters.isEmpty()) {
      return "unknown";
    }
    return acceptsWrites ? "accepted" : "refused";
  }

  /**
   * Returns whether f + 1 voters report a whole history of at least {@code minLedgerSize} entries.
   */
  boolean holdsHistory(long minLedgerSize) {
    Set<String> backfillingNames = listBackfillingNames();
    return voters.stream()
            .filter(
                voter ->
                    voter.ledgerSize != null
                        && voter.ledgerSize >= minLedgerSize
                        && !backfillingNames.contains(voter.name))
            .count()
        > Configuration.computeFaultTolerance(voters.size());
  }

  /** Returns whether f + 1 voters have executed a later change of the set of regions. */
  boolean confirmsNetworkEpochAfter(int networkEpoch) {
    return countNetworkEpochsAfter(networkEpoch)
        > Configuration.computeFaultTolerance(voters.size());
  }

  long countNetworkEpochsAfter(int networkEpoch) {
    return voters.stream()
        .flatMap(voter -> Stream.ofNullable(voter.details))
        .filter(details -> details.path("network_epoch").asInt(0) > networkEpoch)
        .count();
  }

  /** Returns whether f + 1 voters, and so a correct one, lack the IDs of some entries. */
  boolean isIndexingHistory() {
    return voters.stream()
            .flatMap(voter -> Stream.ofNullable(voter.details))
            .filter(details -> details.at("/sync/unindexed_entry_count").asLong(0) > 0)
            .count()
        > Configuration.computeFaultTolerance(voters.size());
  }

  /** Returns the voters that report a gap in their history. */
  Set<String> listBackfillingNames() {
    return voters.stream()
        .filter(
            voter ->
                voter.details != null
                    && !voter.details.at("/sync/history_complete").asBoolean(false))
        .map(VoterRow::name)
        .collect(Collectors.toSet());
  }

  /**
   * Returns the largest ledger size that f + 1 voters report, so that a correct one has reached it.
   */
  long computeConfirmedSize() {
    return voters.stream()
        .flatMap(voter -> Stream.ofNullable(voter.ledgerSize))
        .sorted(Comparator.reverseOrder())
        .skip(Configuration.computeFaultTolerance(voters.size()))
        .findFirst()
        .orElse(0L);
  }

  /**
   * Returns this status with a problem for each voter that has fewer than {@code minLedgerSize}
   * entries.
   */
  RegionStatus requireLedgerSize(long minLedgerSize) {
    return mapVoters(voter -> voter.requireLedgerSize(minLedgerSize));
  }

  /**
   * Shows a voter as backfilling until it has executed the latest retirement, and so all of that
   * region's entries.
   */
  RegionStatus requireNetworkEpoch(int networkEpoch) {
    return mapVoters(voter -> voter.requireNetworkEpoch(networkEpoch));
  }

  private RegionStatus mapVoters(UnaryOperator<VoterRow> mapping) {
    return new RegionStatus(
        region,
        acceptsWrites,
        coordinates,
        summary,
        voters.stream().map(mapping).toList(),
        rotation);
  }

  boolean isHealthy() {
    return acceptsWrites && voters.stream().allMatch(VoterRow::isHealthy);
  }

  boolean isOperational() {
    return acceptsWrites && voters.stream().allMatch(VoterRow::isOperational);
  }

  private static boolean isCoordinating(@Nullable JsonNode details) {
    return details != null
        && details.has("cluster_id")
        && details.path("cluster_id").equals(details.path("coordinator_cluster_id"));
  }

  /**
   * Returns the progress lines of {@code kestrel status --wait}. A read-back can last an hour, so
   * it is shown only once it hides no other problem.
   *
   * @param isComplete false if regions may be missing from {@code statuses}
   */
  static List<String> describeWait(List<RegionStatus> statuses, boolean isComplete) {
    boolean awaitsOnlyReadBacks =
        isComplete && statuses.stream().allMatch(RegionStatus::isOperational);
    Predicate<VoterRow> isReady =
        awaitsOnlyReadBacks ? VoterRow::isHealthy : VoterRow::isOperational;
    Stream<String> voterLines =
        statuses.stream()
            .flatMap(status -> status.voters.stream().filter(isReady.negate()).limit(1))
            .map(
                voter ->
                    "Waiting for %s (%s) %s"
                        .formatted(voter.name, voter.role, voter.describeProblems())
                        .strip());
    return Stream.concat(
            voterLines,
            awaitsOnlyReadBacks
                ? Stream.of("Only read-backs remain: every voter votes and holds the whole ledger.")
                : Stream.empty())
        .toList();
  }

  public static String formatAll(List<RegionStatus> statuses) {
    Table regions = new Table("REGION", "WRITES", "SUMMARY");
    Table voters =
        new Table(
            "REGION",
            "REPLICA",
            "ROLE",
            "EPOCH",
            "LEDGER SIZE",
            "VERSION",
            "RULES",
            "EVIDENCE AGAINST",
            "PROBLEM");
    for (RegionStatus status : statuses) {
      regions.addRow(
          status.region, status.describeWrites(), status.summary + status.describeMargin());
      for (VoterRow voter : status.voters) {
        voters.addRow(
            status.region,
            voter.name,
            voter.role,
            Objects.toString(voter.epoch, "-"),
            Objects.toString(voter.ledgerSize, "-"),
            voter.details == null
                ? "-"
                : Failures.sanitizeText(voter.details.path("software_version").asString("-")),
            voter.describeRules(),
            String.join(",", voter.equivocators),
            voter.describeProblems());
      }
    }
    return voters
        + "\n"
        + regions
        + LoadText.formatTable(statuses)
        + RotationText.formatTables(statuses);
  }
}
