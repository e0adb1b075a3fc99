package io.kestrel.testkit.report;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.testkit.history.RunRecord;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.report.SvgPlot.Line;
import io.kestrel.testkit.report.SvgPlot.Marker;
import io.kestrel.testkit.workload.Workload;
import java.util.ArrayList;
import java.util.List;

/** Renders {@code report.html}: one page with no script and no external resource. */
final class HtmlReport {
  private static final String STYLE =
      """
      body{font:14px/1.45 system-ui,sans-serif;color:#1f2933;max-width:1180px;margin:24px auto;padding:0 16px}
      h2{font-size:17px;margin:26px 0 6px} .passed{color:#17703a} .failed{color:#b42318}
      table{border-collapse:collapse;margin-bottom:16px;font-variant-numeric:tabular-nums}
      th,td{padding:3px 12px;text-align:right;border-bottom:1px solid #e1e5ea}
      th:first-child,td:first-child{text-align:left}
      .plots{display:grid;grid-template-columns:repeat(auto-fit,minmax(420px,1fr));gap:16px}
      svg text{font-size:11px;fill:#52606d} svg .title{font-weight:600;fill:#1f2933}
      svg .marker{font-size:10px;fill:#9a5b00;text-anchor:middle}
      .grid{stroke:#e1e5ea} .warmup{fill:#f1f3f5} .event{fill:#f0a020;opacity:.25} .remote{opacity:.08}
      .line{fill:none;stroke-width:1.6;stroke-linecap:round;stroke-linejoin:round}
      .offered{stroke:#9aa5b1} .receipts,.p50{stroke:#1565c0} .refused{stroke:#d32f2f} .p99{stroke:#7b1fa2}
      """;

  private final RunRecord run;
  private final Report report;
  private final TimeAxis axis;
  private final StringBuilder page = new StringBuilder();

  HtmlReport(Workload workload, RunRecord run, Report report) {
    this.run = run;
    this.report = report;
    axis = new TimeAxis(workload);
  }

  String renderPage() {
    page.append("<!DOCTYPE html>\n<html lang='en'><head><meta charset='utf-8'>");
    page.append("<meta name='viewport' content='width=device-width,initial-scale=1'>");
    appendElement("title", "Kestrel workload " + report.name());
    page.append("<style>").append(STYLE).append("</style></head><body>\n");
    appendElement("h1", report.name() + " (seed " + report.seed() + ")");
    page.append(report.isSuccessful() ? "<div class='passed'>" : "<div class='failed'>");
    ReportTables.describeVerdict(report).forEach(line -> appendElement("p", line));
    page.append("</div>");
    ReportTables.describeTotals(report).forEach(line -> appendElement("p", line));
    appendTable(ReportTables.listRegionRows(report));
    appendLatencyNotes();
    appendElement("h2", "Stages");
    appendTable(ReportTables.listStageRows(report));
    if (!report.feeds().isEmpty()) {
      appendElement("h2", "Feeds");
      appendTable(ReportTables.listFeedRows(report));
    }
    if (!report.payments().isEmpty()) {
      appendElement("h2", "Whole payments");
      appendTable(ReportTables.listPaymentRows(report));
    }
    if (!report.events().isEmpty()) {
      appendElement("h2", "Events");
      appendTable(ReportTables.listEventRows(report));
    }
    appendElement(
        "p",
        "The plots show seconds from the end of the warm-up (grey). Numbered bands are events,"
            + " darker in their own region. A gap in a latency line means submissions without a"
            + " receipt.");
    for (SubmissionTable table : run.submissions()) {
      if (table.getRowCount() > 0) {
        appendRegionPlots(table);
      }
    }
    appendElement("h2", "Where the time goes");
    ReportTables.listTimeTables(report).forEach(this::appendTable);
    appendElement("h2", "Replicas");
    appendTable(ReportTables.listReplicaRows(report));
    return page + "</body></html>\n";
  }

  private void appendLatencyNotes() {
    appendElement(
        "p",
        "A submission without a receipt has infinite latency. So a p99 is infinite if more than 1%"
            + " of the submissions were refused or have no known outcome.");
  }

  private void appendRegionPlots(SubmissionTable table) {
    TimeSeries series = new TimeSeries(table, axis);
    List<Marker> markers = new ArrayList<>();
    for (Report.Event event : report.events()) {
      markers.add(
          new Marker(
              markers.size() + 1,
              event.startedS(),
              requireNonNullElse(event.completedS(), axis.endSeconds()),
              event.region() == null || event.region().equals(table.getRegion())));
    }
    List<Line> rates =
        List.of(
            new Line("offered", series.offeredPerSecond),
            new Line("refused", series.refusedPerSecond),
            new Line("receipts", series.receiptsPerSecond));
    List<Line> latencies =
        List.of(new Line("p50", series.p50Millis), new Line("p99", series.p99Millis));
    appendElement("h2", table.getRegion());
    page.append("<div class='plots'>");
    page.append(SvgPlot.renderPlot("Throughput (transfers/s)", axis, rates, markers));
    page.append(SvgPlot.renderPlot("Latency (ms)", axis, latencies, markers));
    page.append("</div>\n");
  }

  private void appendTable(List<List<String>> rows) {
    page.append("<table>");
    for (int i = 0; i < rows.size(); i++) {
      page.append("<tr>");
      for (String cell : rows.get(i)) {
        appendElement(i == 0 ? "th" : "td", cell);
      }
      page.append("</tr>\n");
    }
    page.append("</table>\n");
  }

  private void appendElement(String tag, String text) {
    String escaped = text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    page.append('<').append(tag).append('>').append(escaped).append("</").append(tag).append('>');
  }
}
