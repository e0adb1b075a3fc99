package io.kestrel.cli.operator;

import io.kestrel.client.Verified;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.Table;
import io.kestrel.core.archive.ArchiveStatus;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.server.local.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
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
      "The exit code is 1 if one reports a problem, damage, a refill or a read-back, or may have"
          + " missed a change."
    },
    footer = "%nExample:%n  kestrel archive status --region lagos --profile operator.toml")
final class ArchiveStatusCommand implements Callable<Integer> {
  /** How long a voter may take to execute the cut of a current read. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(3);

  private record VoterRow(String name, ArchiveStatus archive) {}

  @Mixin private OperatorOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<VoterRow> rows;
    try (OperatorSession session = options.openSession()) {
      OptionalLong currentSize = findCurrentSize(session);
      var _ =
          Polling.waitUntil(
              () ->
                  readVoters(session).stream()
                      .noneMatch(voter -> isBehind(voter, currentSize.orElse(0))),
              CATCH_UP_TIMEOUT);
      rows = readVoters(session).stream().map(voter -> createRow(voter, currentSize)).toList();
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

  /** Returns the size of a current ledger, unless no quorum of the region confirms one. */
  private OptionalLong findCurrentSize(OperatorSession session) {
    try {
      Verified<Checkpoint> head = options.timeout.await(session.getOperator().getLedgerHead());
      return head.freshness().isStale()
          ? OptionalLong.empty()
          : OptionalLong.of(head.value().size());
    } catch (CommandFailure _) {
      return OptionalLong.empty();
    }
  }

  private List<RegionStatus.VoterRow> readVoters(OperatorSession session) {
    return RegionStatus.summarize(
            session.getRegion(), options.timeout.await(session.getOperator().getStatus()))
        .voters();
  }

  private static boolean isBehind(RegionStatus.VoterRow voter, long minLedgerSize) {
    return voter.ledgerSize() != null && voter.ledgerSize() < minLedgerSize;
  }

  /**
   * A voter that lacks entries may have missed a change of the archive, and still use the former
   * one.
   */
  private static VoterRow createRow(RegionStatus.VoterRow voter, OptionalLong currentSize) {
    boolean isCurrent = currentSize.isPresent() && !isBehind(voter, currentSize.getAsLong());
    return new VoterRow(
        voter.name(),
        parseStatus(
            voter.details(), isCurrent ? "" : "its ledger may be stale; keep any former archive"));
  }

  static ArchiveStatus parseStatus(@Nullable JsonNode details) {
    return parseStatus(details, "");
  }

  /** {@code defaultProblem} applies if the voter reports none. */
  private static ArchiveStatus parseStatus(@Nullable JsonNode details, String defaultProblem) {
    JsonNode node = details == null ? MissingNode.getInstance() : details.at("/sync/archive");
    String problem = Failures.sanitizeText(node.path("problem").asString("it did not answer"));
    return new ArchiveStatus(
        Failures.sanitizeText(node.path("location").asString("")),
        problem.isEmpty() ? defaultProblem : problem,
        node.path("retained_entry_count").asLong(0),
        node.path("held_size").asLong(0),
        node.path("retention_floor").asLong(0),
        node.path("overdue_entry_count").asLong(0),
        node.path("refill_entry_count").asLong(0),
        node.path("damaged_range_count").asInt(0),
        node.path("unverified_entry_count").asLong(0));
  }

  static String describeProblem(ArchiveStatus status) {
    String fault = describeFault(status);
    return fault.isEmpty() && status.unverifiedEntryCount() > 0
        ? status.unverifiedEntryCount()
            + " entries are left to read back; keep the disks of retired regions and removed voters"
        : fault;
  }

  /** Returns the problem other than a read-back; empty if there is none. */
  static String describeFault(ArchiveStatus status) {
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
