package io.kestrel.testkit.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.testkit.workload.Workload;
import io.kestrel.testkit.workload.WorkloadParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SplitRunTest {
  private static final Workload WORKLOAD =
      WorkloadParser.parseText(
          """
          topology.replicas = { frankfurt = 4, lagos = 4 }
          traffic.rate = [[0, 10]]
          events = [{ at_s = 1, action = "replace", region = "lagos" }]
          """);

  @TempDir private Path directory;
  private HostLayout layout;

  @BeforeEach
  void readLayout() throws IOException {
    String text =
        """
        regions.frankfurt = { replicas = ["127.0.0.1"], clients = "127.0.0.9" }
        regions.lagos = { replicas = ["127.0.0.2", "127.0.0.3", "127.0.0.4"] }
        """;
    layout = HostLayout.read(Files.writeString(directory.resolve("hosts.toml"), text), WORKLOAD);
  }

  @Test
  void spreadsVotersAndLearnersOverARegionsHosts() {
    RunPlan plan = RunPlan.create(WORKLOAD, "linear", layout.createAllocator());

    assertThat(plan.network().getReplicas("lagos"))
        .extracting(replica -> replica.member().peerAddress())
        .containsExactly(
            "127.0.0.2:20000",
            "127.0.0.3:20000",
            "127.0.0.4:20000",
            "127.0.0.2:20002",
            "127.0.0.3:20002");
    assertThat(plan.listEvents(layout.createRole("127.0.0.9", Instant.EPOCH))).hasSize(1);
    assertThat(plan.listEvents(layout.createRole("127.0.0.4", Instant.EPOCH))).hasSize(1);
    assertThat(plan.listEvents(layout.createRole("127.0.0.1", Instant.EPOCH))).isEmpty();
  }

  @Test
  void spreadsARegionsBanksOverItsClientHosts() throws IOException {
    Workload workload =
        WorkloadParser.parseText(
            """
            topology.replicas = { frankfurt = 7, lagos = 4 }
            population.banks = 8
            traffic = { region_share = { frankfurt = 0.625, lagos = 0.375 }, connection_per_bank = true }
            """);
    String text =
        """
        regions.frankfurt = { replicas = ["node0"], clients = ["node1", "node2"] }
        regions.lagos = { replicas = ["node3"], clients = "node2" }
        """;
    HostLayout hosts =
        HostLayout.read(Files.writeString(directory.resolve("hosts.toml"), text), workload);
    RunPlan plan = RunPlan.create(workload, "linear", hosts.createAllocator());

    assertThat(hosts.getHosts()).containsExactly("node1", "node2", "node0", "node3");
    assertThat(hosts.getBankIds("node0").stream()).isEmpty();
    assertThat(hosts.getBankIds("node1").stream()).containsExactly(1, 3, 5);
    assertThat(hosts.getBankIds("node2").stream()).containsExactly(2, 4, 6, 7, 8);
    assertThat(plan.countBankSockets(hosts.getBankIds("node2"))).isEqualTo(2 * 7 + 3 * 4);
  }

  @Test
  void refusesToFormatDisksAfterTheStartAndToMergeWithoutEveryHost() {
    SplitRun run = createRun();

    assertThatThrownBy(() -> run.runHost("127.0.0.1", Instant.EPOCH))
        .hasMessageContaining("--start-at");
    assertThatThrownBy(() -> run.mergeRecords(List.of()))
        .hasMessageContaining("no record of hosts");
  }

  @Test
  void onlyHostsWithTheSameStartShareANetworkId() {
    assertThat(createRun().createPlan(1_000).network().getGenesis().getNetworkId())
        .isEqualTo(createRun().createPlan(1_000).network().getGenesis().getNetworkId())
        .isNotEqualTo(createRun().createPlan(1_210).network().getGenesis().getNetworkId());
  }

  @Test
  void refusesToMergeRecordsOfDifferentStarts() throws IOException {
    SplitRun run = createRun();
    List<Path> directories = new ArrayList<>();
    for (String host : layout.getHosts()) {
      long startEpochSecond = host.equals("127.0.0.4") ? 1_210 : 1_000;
      String runId = SplitRun.computeRunId(run.createPlan(startEpochSecond));
      directories.add(Files.createDirectory(directory.resolve(host)));
      new HostFiles(directories.getLast())
          .writeManifest(
              new HostFiles.Manifest(HostFiles.VERSION, host, runId, startEpochSecond, 0, null));
    }

    assertThatThrownBy(() -> run.mergeRecords(directories))
        .hasMessageContaining("127.0.0.4 is of another run");
  }

  @Test
  void refusesAManifestOfAnotherRelease() throws IOException {
    Files.writeString(
        directory.resolve("host.json"), "{\"version\": 2, \"record\": {\"reads\": []}}");

    assertThatThrownBy(new HostFiles(directory)::readManifest)
        .hasMessageContaining("has version=2, expected 3");
  }

  private SplitRun createRun() {
    return new SplitRun(
        WORKLOAD, layout, new RunOptions(directory, directory, "linear", "cuts", false, _ -> {}));
  }
}
