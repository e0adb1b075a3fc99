package io.kestrel.testkit.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.check.SampleRun;
import io.kestrel.testkit.history.ReplicaRecord;
import io.kestrel.testkit.history.RunRecord;
import io.kestrel.testkit.history.SubmissionTable.Status;
import io.kestrel.testkit.workload.Workload;
import io.kestrel.testkit.workload.WorkloadParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ReportFilesTest {
  private static final Workload WORKLOAD =
      WorkloadParser.parseText("name = '<script>'\nduration_s = 30");

  private final SampleRun run = new SampleRun();
  private final List<String> harnessLimits = new ArrayList<>();
  @TempDir private Path directory;

  @Test
  void writesTheDocumentedKeysAndColumns() throws IOException {
    run.replicas.add(SampleRun.createReplica(32, "root32", Map.of(), null));
    JsonNode report = writeFiles();

    assertThat(report.propertyNames())
        .contains("violations", "saved_per_s", "transfers_per_signature", "worst_region_p99_ms");
    assertThat(report.at("/regions/frankfurt").toString())
        .isEqualTo(
            """
            {"submitted":30,"saved":30,"conflict":0,"refused":0,"unknown":0,"p50_ms":300.0,\
            "p99_ms":300.0,"p999_ms":300.0,"longest_stall_ms":300.0}\
            """);
    assertThat(report.at("/reads").propertyNames()).containsExactly("issued", "answered", "p99_ms");
    assertThat(report.at("/events/0").propertyNames())
        .containsExactly("action", "region", "replicas", "started_s", "completed_s");
    assertThat(report.at("/replicas/0").propertyNames())
        .startsWith(
            "id",
            "region",
            "member",
            "byzantine",
            "ledger_size",
            "ledger_root",
            "cpu_s",
            "max_rss_bytes",
            "wan_bytes_sent");
    assertThat(Files.readAllLines(directory.resolve("history.csv")))
        .startsWith(
            "region,bank,transfer_id,amount,kind,scheduled_us,completed_us,status,position,result",
            "frankfurt,1,00000000-0000-0007-0000-000000000000,100,new,0,300000,saved,2,ok");
  }

  @Test
  void reportsAMissingReceiptAsInfiniteLatency() throws IOException {
    run.submissions.recordStatus(29, Status.UNKNOWN, 90_000_000);
    JsonNode report = writeFiles();

    assertThat(report.at("/regions/frankfurt/p50_ms").asDouble()).isEqualTo(300);
    assertThat(report.at("/regions/frankfurt/longest_stall_ms").isNull()).isTrue();
    assertThat(report.at("/worst_region_p99_ms").isNull()).isTrue();
    assertThat(report.at("/seconds").toString())
        .isEqualTo(
            """
            {"half_p99_ms":300.0,"ninety_p99_ms":300.0,"last_p99_ms":null,"last_start_s":29.0}\
            """);
  }

  @Test
  void saysWhenTheLoadGeneratorWasALimit() throws IOException {
    harnessLimits.add("a bank process reached its limit of open files");

    assertThat(writeFiles().at("/harness/limits")).hasSize(1);
    assertThat(Files.readString(directory.resolve("report.html")))
        .contains("The load generator was a limit", harnessLimits.getFirst());
  }

  @Test
  void writesTheLatencyOfEachIntervalToTheTimeline() throws IOException {
    writeFiles();

    assertThat(Files.readAllLines(directory.resolve("timeline.csv")))
        .hasSize(1 + new TimeAxis(WORKLOAD).getBucketCount())
        .anyMatch(line -> line.startsWith("frankfurt,") && line.endsWith(",300.0,300.0"));
  }

  @Test
  void failsARunWhoseLiarMadeNoAttempt() throws IOException {
    run.replicas.add(SampleRun.createReplica(32, "root32", Map.of("censor", 0L), null));

    assertThat(writeFiles().at("/errors/0").asString()).contains("no attempt at behavior=censor");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void namesTheVotersOfARegionWithMoreThanFUnrecoveredDisks(int diskCount) throws IOException {
    var usage = SampleRun.createReplica(32, "root32", Map.of(), null).usage();
    for (int index = 1; index <= 4; index++) {
      run.replicas.add(
          new ReplicaRecord(
              "lagos-" + index,
              "lagos",
              true,
              32,
              "root32",
              Map.of(),
              null,
              index <= diskCount,
              usage));
    }

    assertThat(writeFiles().at("/errors"))
        .hasSize(diskCount - 1)
        .allMatch(error -> error.asString().startsWith("voters=[lagos-1, lagos-2] have not voted"));
  }

  @Test
  void escapesTheWorkloadNameInThePage() throws IOException {
    writeFiles();

    assertThat(Files.readString(directory.resolve("report.html")))
        .contains("&lt;script&gt;", "<svg")
        .doesNotContain("<script", "NaN", "http");
  }

  private JsonNode writeFiles() throws IOException {
    RunRecord record = run.toRecord();
    Report.Lateness lateness = new Report.Lateness(0, 0, 0, 0);
    Report.Harness harness = new Report.Harness(lateness, lateness, lateness, 0, 0, harnessLimits);
    Report report =
        ReportBuilder.buildReport(WORKLOAD, record, 0, 1, List.of(), List.of(), harness);
    ReportFiles.writeReport(directory, WORKLOAD, record, report);
    ReportFiles.writeRecord(directory, record);
    return new JsonMapper().readTree(directory.resolve("report.json"));
  }
}
