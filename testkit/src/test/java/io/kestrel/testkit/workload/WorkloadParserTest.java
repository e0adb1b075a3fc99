package io.kestrel.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class WorkloadParserTest {
  static List<Path> listExampleFiles() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("../workloads"))) {
      return files.filter(file -> file.toString().endsWith(".toml")).toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listExampleFiles")
  void parsesExampleFile(Path file) {
    assertThat(WorkloadParser.parseFile(file).name() + ".toml")
        .isEqualTo(file.getFileName().toString());
  }

  @Test
  void takesAcceptorsAmongTheRegions() {
    assertThat(WorkloadParser.parseText("").topology().acceptors()).hasSize(5);
    assertThat(WorkloadParser.parseText("topology.acceptors = ['lagos']").topology().acceptors())
        .containsExactly("lagos");
    assertThatThrownBy(() -> WorkloadParser.parseText("topology.acceptors = ['tokyo']"))
        .hasMessageContaining("topology.acceptors");
  }

  @Test
  void appliesDefaultsToAnEmptyFile() {
    Workload workload = WorkloadParser.parseText("");

    assertThat(workload.topology().getRegions())
        .containsExactly("frankfurt", "singapore", "sao-paulo", "lagos", "sydney");
    assertThat(workload.topology().replicaCounts().values()).containsExactly(13, 10, 7, 4, 4);
    assertThat(workload.traffic().regionShares()).containsExactly(0.375, 0.3, 0.225, 0.05, 0.05);
    assertThat(workload.population())
        .isEqualTo(new Population(500, 4, List.of("EUR", "USD"), 1, 1));
  }

  @Test
  void parsesPacketConditionsUnlessMessagesAreDelayedInstead() {
    String packets =
        "topology.packets = { loss_percent = 1, burst_length = 4, mbit_s = 20, block_udp = true"
            + " }\n";

    assertThat(WorkloadParser.parseText(packets).topology().packets())
        .isEqualTo(new PacketConditions(0.01, 4, 20, true));
    assertThatThrownBy(() -> WorkloadParser.parseText(packets + "topology.jitter_ms = 2"))
        .hasMessageContaining("topology.jitter_ms");
  }

  @Test
  void passesOnOnlyAValidTuningTable() {
    Workload workload = WorkloadParser.parseText("tuning = { verification_threads = 2 }");

    assertThat(workload.tuningTable()).isEqualTo("verification_threads = 2\n");
    assertThatThrownBy(() -> WorkloadParser.parseText("tuning = { batch_interval_ms = 0 }"))
        .hasMessageContaining("tuning.batch_interval_ms");
  }

  @Test
  void expandsRepetitionsInTimeOrderAndEndsFaultsWithTheTraffic() {
    Workload workload =
        WorkloadParser.parseText(
            """
            duration_s = 50
            events = [
              { at_s = 10, action = "kill", region = "lagos", duration_s = 25, every_s = 20 },
              { at_s = 15, action = "throttle", region = "sydney", mbit_s = 2 },
            ]
            """);

    assertThat(workload.events())
        .extracting(Event::actionName, Event::startSeconds, Event::endSeconds)
        .containsExactly(
            tuple("kill", 10.0, 35.0), tuple("throttle", 15.0, 50.0), tuple("kill", 30.0, 50.0));
    assertThat(workload.events().get(1).action())
        .isEqualTo(
            new Action.OnReplicas(
                "sydney", Action.Target.ANY, Action.OnReplicas.ALL, new Action.Throttle(2)));
  }

  @Test
  void pointsAtNegativeTimesShapeTheWarmUp() {
    RateCurve rate =
        WorkloadParser.parseText("traffic.rate = [[-10, 0], [0, 100]]").traffic().rate();

    assertThat(rate.getRateAt(-5)).isEqualTo(50);
    assertThat(rate.integrateBetween(-20, 1)).isEqualTo(500 + 100);
  }

  @Test
  void scalesTheWholeCurveToThePeakRate() {
    RateCurve rate =
        WorkloadParser.parseText("traffic.rate = [[0, 100], [10, 400]]")
            .scaleToPeakRate(40)
            .traffic()
            .rate();

    assertThat(List.of(rate.getRateAt(-5), rate.getRateAt(5), rate.getRateAt(99)))
        .containsExactly(10.0, 25.0, 40.0);
    assertThat(rate.integrateBetween(-2, 12)).isEqualTo(20 + 250 + 80);
  }

  @Test
  void assignsRowsInRotationToOtherRegions() {
    double[][] matrix = RoundTrips.computeMatrixMillis(List.of("frankfurt", "a", "b"), 2);

    assertThat(matrix[0]).containsExactly(0, 160, 320);
    assertThat(matrix[1]).containsExactly(160, 0, 320);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          warmup = 1 | unknown key warmup
          duration_s = "1" | duration_s="1", expected a number
          duration_s = nan | duration_s=
          name = [ | invalid TOML
          topology = 3 | topology=3, expected a table
          topology.replicas = { lagos = 3 } | topology.replicas.lagos=3, expected an integer from 4
          topology.replicas = { "a,b" = 4 } | topology.replicas.a,b=4, expected a key that is
          topology.sites = { lagos = 38 } | the only cluster in topology.replicas
          population.banks = 2 | population.banks=2, expected an integer from 5
          population.currencies = ["EUR", "EUR"] | population.currencies[1]
          traffic.rate = [[5, 1], [4, 1]] | traffic.rate[1][0]=4
          traffic.rate = [[0, -1]] | traffic.rate[0][1]=-1
          traffic.region_share = { oslo = 1 } | unknown key traffic.region_share.oslo
          traffic.region_share = { lagos = 0.5 } | shares that sum to 1
          traffic.reference_bytes = [0, 141] | traffic.reference_bytes[1]=141
          traffic.retry_age_s = [5, 1] | traffic.retry_age_s=[5,1]
          events = [{ action = "kill", region = "lagos" }] | events[0].at_s is missing
          events = [{ at_s = 1, action = "burn" }] | events[0].action="burn"
          events = [{ at_s = 1, action = "kill", region = "oslo" }] | events[0].region="oslo"
          events = [{ at_s = 1, action = "kill", region = "lagos", count = 5 }] | events[0].count=5
          events = [{ at_s = 1, action = "pause", region = "lagos", disk = "old" }] | unknown key events[0].disk
          events = [{ at_s = 1, action = "slow", region = "lagos" }] | events[0].cpu_share is missing
          events = [{ at_s = 1, action = "leave", region = "lagos" }] | this change leaves 3
          events = [{ at_s = 1, action = "retire", region = "lagos" }] | an unused spare for each replacement
          events = [{ at_s = 1, action = "approve_spares", region = "lagos", count = 1, unreachable_after_s = 1 }] | events[0].unreachable_after_s=1
          events = [{ at_s = 1, action = "partition", sides = [["lagos"], ["lagos"]] }] | events[0].sides[1][0]
          events = [{ at_s = 1, action = "add_region", region = "lagos", replicas = 4 }] | a name that no region has had
          events = [{ at_s = 1, action = "retire_region", region = "lagos", successor = "lagos" }] | events[0].successor
          """)
  void rejectsInvalidInputAndNamesTheKey(String text, String expectedMessage) {
    assertThatThrownBy(() -> WorkloadParser.parseText(text))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(expectedMessage);
  }
}
