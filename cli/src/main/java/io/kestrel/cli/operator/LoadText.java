package io.kestrel.cli.operator;

import io.kestrel.cli.operator.RegionStatus.VoterRow;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.command.Table;
import io.kestrel.core.stage.AdmissionStatus;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The regions' load, as their voters report it. */
final class LoadText {
  private LoadText() {}

  /** Returns a table of the regions that have traffic, or nothing. */
  static String formatTable(List<RegionStatus> statuses) {
    List<RegionStatus> busy =
        statuses.stream()
            .filter(status -> countSettled(status) > 0 || !describeThrottled(status).isEmpty())
            .toList();
    Table table = new Table("REGION", "SETTLED/S", "HEADROOM", "LIMITED BY", "THROTTLED BANKS");
    for (RegionStatus status : busy) {
      VoterRow fullest =
          status.voters().stream()
              .max(Comparator.comparingDouble(LoadText::getUtilization))
              .orElseThrow();
      table.addRow(
          status.region(),
          Long.toString(countSettled(status)),
          Math.round(100 * (1 - getUtilization(fullest))) + "%",
          Failures.sanitizeText(getAdmission(fullest).path("limited_by").asString("-"))
              + " at "
              + fullest.name(),
          describeThrottled(status));
    }
    return busy.isEmpty() ? "" : "\n" + table;
  }

  private static JsonNode getAdmission(VoterRow voter) {
    JsonNode details = voter.details();
    return details == null ? MissingNode.getInstance() : details.path("admission");
  }

  private static double getUtilization(VoterRow voter) {
    return Math.clamp(getAdmission(voter).path("utilization").asDouble(0), 0, 1);
  }

  private static long countSettled(RegionStatus status) {
    return status.voters().stream()
        .mapToLong(voter -> Math.max(0, getAdmission(voter).path("settled_per_second").asInt(0)))
        .sum();
  }

  /** A bank uses several voters, so the highest count is a lower bound of the region's. */
  private static String describeThrottled(RegionStatus status) {
    return status.voters().stream()
        .map(LoadText::getAdmission)
        .filter(admission -> countThrottled(admission) > 0)
        .max(Comparator.comparingInt(LoadText::countThrottled))
        .map(
            admission ->
                "at least %d: %s"
                    .formatted(
                        countThrottled(admission),
                        admission
                            .path("throttled_bank_ids")
                            .valueStream()
                            .limit(AdmissionStatus.MAX_BANK_ID_COUNT)
                            .map(bankId -> Integer.toString(bankId.asInt(0)))
                            .collect(Collectors.joining(", "))))
        .orElse("");
  }

  private static int countThrottled(JsonNode admission) {
    return admission.path("throttled_bank_count").asInt(0);
  }
}
