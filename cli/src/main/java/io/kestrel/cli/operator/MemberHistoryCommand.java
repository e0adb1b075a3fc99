package io.kestrel.cli.operator;

import io.kestrel.client.EntryReceipt;
import io.kestrel.command.Staleness;
import io.kestrel.command.Table;
import io.kestrel.core.runtime.PinnedConfiguration;
import io.kestrel.protocol.entry.MembershipEntry;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel member history}. */
@Command(
    name = "history",
    description = "List a region's latest epochs from verified ledger entries, newest first.",
    footer = "%nExample:%n  kestrel member history --region lagos --profile operator.toml")
final class MemberHistoryCommand implements Callable<Integer> {
  private record EpochRow(
      long epoch, long position, String time, List<String> voters, String pin) {}

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      defaultValue = "20",
      description = "The most epochs to list. Default: ${DEFAULT-VALUE}.")
  private int maxCount;

  @Mixin private OperatorOptions options;

  @Override
  public Integer call() throws IOException {
    if (maxCount < 1) {
      throw new InputException("--limit=" + maxCount + ", expected at least 1");
    }
    List<EpochRow> rows = new ArrayList<>();
    try (OperatorSession session = options.openSession()) {
      var history = session.getOperator().getMembershipHistory(session.getClusterId(), maxCount);
      for (EntryReceipt receipt : Staleness.requireCurrent(options.timeout.await(history))) {
        if (receipt.getEntry() instanceof MembershipEntry entry) {
          rows.add(createRow(receipt.getPosition(), entry));
        }
      }
    }
    Table table = new Table("EPOCH", "POSITION", "TIME", "VOTERS");
    rows.forEach(
        row ->
            table.addRow(row.epoch(), row.position(), row.time(), String.join(" ", row.voters())));
    options.output.print(
        rows,
        rows.isEmpty()
            ? "The region has its first voters."
            : "%s%nFor a new replica: kestrel init --pin %s"
                .formatted(table.toString().stripTrailing(), rows.getFirst().pin()));
    return ExitCode.OK;
  }

  private static EpochRow createRow(long position, MembershipEntry entry) {
    Configuration configuration = entry.nextConfiguration();
    return new EpochRow(
        configuration.epoch(),
        position,
        Instant.ofEpochMilli(entry.origin().timestampMillis()).toString(),
        configuration.voters().stream().map(voter -> voter.member().name()).toList(),
        PinnedConfiguration.create(configuration).toString());
  }
}
