package io.kestrel.testkit.report;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.core.runtime.TimedStep;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A report as sentences and tables, for the terminal and the page. Row 0 of a table is its header.
 */
public final class ReportTables {
  private ReportTables() {}

  /** Returns the summary that the CLI prints. */
  public static String formatSummary(Report report) {
    List<List<List<String>>> tables = new ArrayList<>(listTimeTables(report));
    tables.add(listStageRows(report));
    tables.add(listRegionRows(report));
    tables.add(listFeedRows(report));
    tables.add(listPaymentRows(report));
    tables.add(listEventRows(report));
    return Stream.concat(describeTotals(report).stream(), describeVerdict(report).stream())
        .collect(Collectors.joining("\n", formatTables(tables), "\n"));
  }

  /** Returns those of {@code tables} that have more than a header, as text. */
  static String formatTables(List<List<List<String>>> tables) {
    StringBuilder text = new StringBuilder();
    tables.stream().filter(rows -> rows.size() > 1).forEach(rows -> appendAligned(text, rows));
    return text.toString();
  }

  static List<List<List<String>>> listTimeTables(Report report) {
    return new TimeTables(report.machines(), report.replicas()).listTables();
  }

  static List<String> describeVerdict(Report report) {
    if (report.isSuccessful()) {
      return List.of("No violation of the promises P1 to P8.");
    }
    List<String> lines = new ArrayList<>();
    report
        .violations()
        .forEach(violation -> lines.add(violation.promise() + " violated: " + violation.detail()));
    report.errors().forEach(error -> lines.add("Error: " + error));
    return lines;
  }

  static List<String> describeTotals(Report report) {
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "%,.0f transfers/s saved, %.1f per signature; worst-region p99 %s ms; %,d of %,d reads"
                + " answered.",
            report.savedPerS(),
            report.transfersPerSignature(),
            formatLatency(report.worstRegionP99Ms()),
            report.reads().answered(),
            report.reads().issued()));
    if (!report.regions().isEmpty()) {
      lines.add(
          "By second, that p99 is %s ms at half, %s ms at 90%%, and %s ms in the slowest, at %s s."
              .formatted(
                  formatLatency(report.seconds().halfP99Ms()),
                  formatLatency(report.seconds().ninetyP99Ms()),
                  formatLatency(report.seconds().lastP99Ms()),
                  formatDecimal(report.seconds().lastStartS())));
    }
    if (!report.harness().limits().isEmpty()) {
      lines.add(
          "The load generator was a limit, so the latencies are too high: %s. Lower --rate, or give the run more cores or machines."
              .formatted(String.join("; ", report.harness().limits())));
    }
    return lines;
  }

  static List<List<String>> listRegionRows(Report report) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "region",
            "submitted",
            "saved",
            "conflict",
            "refused",
            "unknown",
            "p50 ms",
            "p99 ms",
            "p99.9 ms",
            "stall ms"));
    report
        .regions()
        .forEach(
            (region, statistics) ->
                rows.add(
                    List.of(
                        region,
                        formatCount(statistics.submitted()),
                        formatCount(statistics.saved()),
                        formatCount(statistics.conflict()),
                        formatCount(statistics.refused()),
                        formatCount(statistics.unknown()),
                        formatLatency(statistics.p50Ms()),
                        formatLatency(statistics.p99Ms()),
                        formatLatency(statistics.p999Ms()),
                        formatLatency(statistics.longestStallMs()))));
    return rows;
  }

  static List<List<String>> listStageRows(Report report) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        Stream.concat(Stream.of("stage, mean ms"), report.stagesMs().keySet().stream()).toList());
    for (TimedStep stage : TimedStep.values()) {
      Stream<String> cells =
          report.stagesMs().values().stream()
              .map(means -> formatDecimal(means.getOrDefault(stage.getLabel(), 0.0)));
      rows.add(Stream.concat(Stream.of(stage.getLabel()), cells).toList());
    }
    return rows;
  }

  static List<List<String>> listFeedRows(Report report) {
    return listDeliveryRows(
        List.of("payee's region", "credits", "in a feed", "p50 ms", "p99 ms"), report.feeds());
  }

  static List<List<String>> listPaymentRows(Report report) {
    return listDeliveryRows(
        List.of("payer's region", "whole payments", "committed", "p50 ms", "p99 ms"),
        report.payments());
  }

  private static List<List<String>> listDeliveryRows(
      List<String> header, Map<String, DeliveryStatistics> statisticsByRegion) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(header);
    statisticsByRegion.forEach(
        (region, statistics) ->
            rows.add(
                List.of(
                    region,
                    formatCount(statistics.expected()),
                    formatCount(statistics.delivered()),
                    formatLatency(statistics.p50Ms()),
                    formatLatency(statistics.p99Ms()))));
    return rows;
  }

  static List<List<String>> listEventRows(Report report) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("event", "region", "started s", "completed s", "replicas"));
    for (Report.Event event : report.events()) {
      rows.add(
          List.of(
              rows.size() + " " + event.action(),
              requireNonNullElse(event.region(), ""),
              formatDecimal(event.startedS()),
              event.completedS() == null ? "never" : formatDecimal(event.completedS()),
              String.join(" ", event.replicas())));
    }
    return rows;
  }

  static List<List<String>> listReplicaRows(Report report) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("replica", "role", "ledger size", "CPU s", "max RSS MiB", "WAN MiB sent"));
    for (Report.Replica replica : report.replicas()) {
      rows.add(
          List.of(
              replica.id(),
              (replica.member() ? "member" : "removed")
                  + (replica.byzantine() ? ", Byzantine" : ""),
              formatCount(replica.ledgerSize()),
              formatDecimal(replica.cpuS()),
              formatCount(replica.maxRssBytes() >> 20),
              formatDecimal(replica.wanBytesSent() / (double) (1 << 20))));
    }
    return rows;
  }

  private static void appendAligned(StringBuilder text, List<List<String>> rows) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    for (List<String> row : rows) {
      text.append(row.getFirst()).repeat(' ', widths[0] - row.getFirst().length());
      for (int column = 1; column < widths.length; column++) {
        text.repeat(' ', 2 + widths[column] - row.get(column).length()).append(row.get(column));
      }
      text.append('\n');
    }
    text.append('\n');
  }

  private static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  private static String formatDecimal(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }

  private static String formatLatency(@Nullable Double millis) {
    return millis == null ? "infinite" : formatCount(Math.round(millis));
  }
}
