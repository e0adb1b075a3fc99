package io.kestrel.tools.local;

import static io.kestrel.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.cli.Main;
import io.kestrel.testkit.network.JavaLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs workloads on real replica processes. Exit code 0 means that the checker found nothing. */
@Isolated("It inspects the child processes of this JVM")
class BenchCommandTest {
  @TempDir private Path directory;

  @Test
  void smokeWorkloadKeepsEveryPromiseAndLeavesNothingBehind() throws IOException {
    List<ProcessHandle> earlierChildren = ProcessHandle.current().children().toList();

    JsonNode report = runWorkload(Path.of("../workloads/smoke.toml"));

    assertThat(report.get("regions").propertyNames())
        .containsExactly("frankfurt", "singapore", "lagos");
    for (JsonNode region : report.get("regions")) {
      assertThat(region.get("saved").asLong()).isPositive();
      assertThat(region.get("unknown").asLong()).isZero();
    }
    assertThat(report.at("/events/0/completed_s").isNumber()).isTrue();
    long ledgerSize = Files.readAllLines(directory.resolve("output/ledger.csv")).size() - 1L;
    assertThat(report.get("replicas"))
        .hasSize(12)
        .allMatch(replica -> replica.get("ledger_size").asLong() == ledgerSize);
    assertThat(directory.resolve("data")).isEmptyDirectory();
    assertThat(ProcessHandle.current().children()).isSubsetOf(earlierChildren);
  }

  @Test
  void everyReceiptHoldsAfterSigkillOfEveryReplicaUnderLoad() throws IOException {
    JsonNode report =
        runWorkload(
            writeWorkload(
                """
                warmup_s = 10
                duration_s = 3
                topology.replicas = { frankfurt = 4, lagos = 4 }
                population.banks = 6
                traffic = { rate = [[0, 100]], retry_share = 0.1, reads_per_s = 10, feed_share = 0.5 }
                events = [
                  { at_s = 1, action = "kill", region = "frankfurt", count = 4, duration_s = 1 },
                  { at_s = 1, action = "kill", region = "lagos", count = 4, duration_s = 1 },
                ]
                """));

    assertThat(report.get("events")).allMatch(event -> event.get("replicas").size() == 4);
    assertThat(report.get("feeds"))
        .isNotEmpty()
        .allMatch(feed -> feed.get("delivered").equals(feed.get("expected")));
    long killMicros = (long) (report.at("/events/0/started_s").asDouble() * 1e6);
    List<String[]> history =
        Files.readAllLines(directory.resolve("output/history.csv")).stream()
            .skip(1)
            .map(line -> line.split(",", -1))
            .toList();
    assertThat(history)
        .anyMatch(row -> row[7].equals("saved") && Long.parseLong(row[6]) < killMicros)
        .noneMatch(row -> row[7].equals("unknown"));
  }

  @Test
  void hungDisksCauseRefusalsAndGrayFailuresBreakNoPromise() throws IOException {
    JsonNode report =
        runWorkload(
            writeWorkload(
                """
                warmup_s = 5
                duration_s = 10
                topology.replicas = { lagos = 4 }
                population.banks = 4
                traffic.rate = [[0, 100]]
                events = [
                  { at_s = 0, action = "hung_disk", region = "lagos", count = 4, duration_s = 5 },
                  { at_s = 6, action = "slow_disk", region = "lagos", sync_ms = 100 },
                  { at_s = 6, action = "periodic_pause", region = "lagos", pause_s = 0.3, period_s = 1 },
                  { at_s = 8, action = "restart", region = "lagos", duration_s = 1 },
                ]
                """));

    assertThat(report.get("events"))
        .hasSize(4)
        .allMatch(event -> event.get("completed_s").isNumber());
    assertThat(report.at("/regions/lagos/refused").asLong()).isPositive();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void banksBeyondTheOpenFileLimitRunInFurtherProcessesAndPayEachOther()
      throws IOException, InterruptedException {
    Path file =
        writeWorkload(
            """
            warmup_s = 5
            duration_s = 3
            topology.replicas = { lagos = 4 }
            population = { banks = 160, payer_zipf = 0, payee_zipf = 0 }
            [traffic]
            rate = [[0, 50]]
            reservation_share = 0.5
            return_share = 0.2
            reads_per_s = 10
            connection_per_bank = true
            """);
    Path output = directory.resolve("output");
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "ulimit -n 1100 && exec \"$@\"", "sh"));
    command.addAll(
        JavaLauncher.createOwnCommand(
            List.of(
                Main.class.getName(),
                "bench",
                file.toString(),
                "--output-directory=" + output,
                "--data-directory=" + directory.resolve("data"))));

    Process runner = new ProcessBuilder(command).redirectErrorStream(true).start();
    String text = new String(runner.getInputStream().readAllBytes(), UTF_8);

    assertThat(runner.waitFor()).as(text).isZero();
    assertThat(text).contains("bank processes: 2, machines: 1", "machine busy", "whole payments");
    JsonNode report = new JsonMapper().readTree(output.resolve("report.json"));
    assertThat(report.at("/reads/answered")).isEqualTo(report.at("/reads/issued"));
    for (JsonNode deliveries : List.of(report.at("/payments/lagos"), report.at("/feeds/lagos"))) {
      assertThat(deliveries.get("delivered").asLong())
          .isPositive()
          .isEqualTo(deliveries.get("expected").asLong());
    }
    assertThat(report.at("/payments/lagos/p50_ms").asDouble())
        .isGreaterThan(report.at("/regions/lagos/p50_ms").asDouble());
    assertThat(Files.readString(output.resolve("ledger.csv"))).contains("return");
    assertThat(directory.resolve("data")).isEmptyDirectory();
  }

  @Test
  void rejectsAnInvalidWorkloadWithExitCode2() throws IOException {
    Path file = writeWorkload("traffic.rates = 5");
    CommandResult result = runCommand("bench", file, "--output-directory", directory);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("unknown key traffic.rates");
  }

  @Test
  void refusesARunWhoseRecordCannotFitInMemory() throws IOException {
    Path file = writeWorkload("duration_s = 86400");
    CommandResult result = runCommand("bench", file, "--output-directory", directory);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("lower traffic.rate or duration_s");
  }

  private Path writeWorkload(String text) throws IOException {
    return Files.writeString(directory.resolve("workload.toml"), text);
  }

  private JsonNode runWorkload(Path file) {
    Path output = directory.resolve("output");
    CommandResult result =
        runCommand(
            "bench",
            file,
            "--output-directory",
            output,
            "--data-directory",
            directory.resolve("data"));
    assertThat(result.exitCode()).as("%s%s", result.output(), result.errorOutput()).isZero();
    return new JsonMapper().readTree(output.resolve("report.json"));
  }
}
