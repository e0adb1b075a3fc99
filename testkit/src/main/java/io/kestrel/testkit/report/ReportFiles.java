package io.kestrel.testkit.report;

import io.kestrel.testkit.history.RunRecord;
import io.kestrel.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Writes the report and the clients' record. */
public final class ReportFiles {
  private ReportFiles() {}

  public static void writeReport(
      Path outputDirectory, Workload workload, RunRecord run, Report report) throws IOException {
    JsonMapper mapper =
        JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
    Files.writeString(
        outputDirectory.resolve("report.json"),
        mapper.writerWithDefaultPrettyPrinter().writeValueAsString(report) + "\n");
    Files.writeString(
        outputDirectory.resolve("report.html"), new HtmlReport(workload, run, report).renderPage());
    CsvFiles.writeTimeline(
        outputDirectory.resolve("timeline.csv"), run.submissions(), new TimeAxis(workload));
  }

  public static void writeRecord(Path outputDirectory, RunRecord run) throws IOException {
    CsvFiles.writeHistory(outputDirectory.resolve("history.csv"), run.submissions());
    CsvFiles.writeReads(
        outputDirectory.resolve("reads.csv"),
        run.reads().stream().filter(read -> read.probeProcess() == 0).toList());
    CsvFiles.writeReads(
        outputDirectory.resolve("probes.csv"),
        run.reads().stream().filter(read -> read.probeProcess() > 0).toList());
  }
}
