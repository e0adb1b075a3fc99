package io.kestrel.cli.operator;

import io.kestrel.client.internal.session.Failures;
import io.kestrel.command.Table;
import io.kestrel.core.sync.archive.ArchiveStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** {@code kestrel archive status}. */
@Command(
    name = "status",
    description = {
      "Show what each voter of a region reports about its archive.",
      "The exit code is 1 if one reports a problem, damage or a refill."
    },
    footer = "%nExample:%n  kestrel archive status --region lagos --profile operator.toml")
final class ArchiveStatusCommand implements Callable<Integer> {
  private record VoterRow(String name, ArchiveStatus archive) {}

  @Mixin private OperatorOptions options;

  @Override
  public Integer call() throws IOException {
    List<VoterRow> rows;
    try (OperatorSession session = options.openSession()) {
      rows =
          RegionStatus.summarize(
                  session.getRegion(), options.timeout.await(session.getOperator().getStatus()))
              .voters()
              .stream()
              .map(voter -> new VoterRow(voter.name(), parseStatus(voter.details())))
              .toList();
    }
    Table table =
        new Table(
            "REPLICA", "LOCATION", "RETAINED", "HELD SIZE", "STORES FROM", "OVERDUE", "PROBLEM");
    for (VoterRow row : rows) {
      ArchiveStatus status = row.archive();
      table.addRow(
          row.name(),
          status.location().isEmpty() ? "-" : status.location(),
          status.location().isEmpty() ? "-" : status.retainedEntryCount(),
          status.heldSize(),
          status.retentionFloor(),
          status.overdueEntryCount(),
          describeProblem(status));
    }
    options.output.print(rows, table.toString());
    return rows.stream().allMatch(row -> describeProblem(row.archive()).isEmpty())
        ? ExitCode.OK
        : ExitCode.SOFTWARE;
  }

  static ArchiveStatus parseStatus(@Nullable JsonNode details) {
    JsonNode node = details == null ? MissingNode.getInstance() : details.at("/sync/archive");
    return new ArchiveStatus(
        Failures.sanitizeText(node.path("location").asString("")),
        Failures.sanitizeText(node.path("problem").asString("it did not answer")),
        node.path("retained_entry_count").asLong(0),
        node.path("held_size").asLong(0),
        node.path("retention_floor").asLong(0),
        node.path("overdue_entry_count").asLong(0),
        node.path("refill_entry_count").asLong(0),
        node.path("damaged_range_count").asInt(0));
  }

  static String describeProblem(ArchiveStatus status) {
    if (!status.problem().isEmpty()) {
      return status.problem();
    }
    if (status.refillEntryCount() > 0) {
      return status.refillEntryCount() + " entries are left to refill; keep the former archive";
    }
    return status.damagedRangeCount() > 0
        ? status.damagedRangeCount() + " damaged ranges await repair"
        : "";
  }
}
