package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A region returns with a backlog, and reaches the coordinator only through a third region. */
class PartialPartitionTest {
  private static final Duration ABSENCE = Duration.ofSeconds(10);
  private static final Duration RECOVERY_DEADLINE = Duration.ofSeconds(8);
  private static final Duration MAX_LATENCY = Duration.ofSeconds(2);

  /** Links that work for a moment leave claims of peers that then answer no fetch. */
  @ParameterizedTest
  @CsvSource({
    "1, 0, 0, 0",
    "2, 500, 0, 0",
    "1, 0, 2, 60",
    "1, 0, 2, -60",
    "1, 0, 1, -60",
    "4, 0, 1, -60",
    "6, 0, 1, -60"
  })
  void regionCatchesUpThroughAThirdRegion(
      long seed, long fullyConnectedMillis, int skewedClusterId, long skewSeconds) {
    ExchangeScenario scenario = new ExchangeScenario(SimulationSettings.create(seed, 4, 4, 4));
    scenario
        .simulation
        .getReplicas(skewedClusterId)
        .forEach(voter -> voter.setClockOffsetMillis(skewSeconds * 1_000));
    LinkModel links = scenario.simulation.getLinks();
    String region = scenario.simulation.getRegions().getLast();
    List<String> pair = List.of(scenario.simulation.getRegions().getFirst(), region);
    var outage =
        links.cutLinks((from, to) -> from.region().equals(region) != to.region().equals(region));
    scenario.submitTransfers(ABSENCE);
    outage.cancel();
    scenario.submitTransfers(Duration.ofMillis(fullyConnectedMillis));

    links.cutLinks((from, to) -> List.of(from.region(), to.region()).containsAll(pair));
    scenario.submitTransfers(RECOVERY_DEADLINE);

    long[] maxMillis = scenario.submitTransfers(Duration.ofSeconds(1));
    scenario.submitTransfers(MAX_LATENCY);
    assertThat(Arrays.stream(maxMillis)).allMatch(millis -> millis < MAX_LATENCY.toMillis());
  }
}
