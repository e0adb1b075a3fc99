package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.failover.CoordinatorMonitor;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a cluster requests a new term, and whose. */
class ComplaintTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int SINGAPORE = 1;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void regionsThatAreCutOffInTurnDoNotReplaceTheCoordinator(boolean isOneWay) {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4)).start();
    simulation.getBanks().startTraffic(100);

    for (String region : simulation.getRegions().subList(1, 3)) {
      simulation.runFor(Duration.ofSeconds(3));
      var outage =
          simulation
              .getLinks()
              .cutLinks(
                  (from, to) ->
                      !from.region().equals(to.region())
                          && (from.region().equals(region)
                              || (!isOneWay && to.region().equals(region))));
      simulation.runFor(Duration.ofSeconds(4));
      outage.cancel();
      simulation.runFor(Duration.ofSeconds(6));
    }

    assertThat(simulation.getLog().getCount("term_changed")).isZero();
    simulation.finish(TIMEOUT);
  }

  /** Two of three regions each prefer Singapore for a second. */
  @ParameterizedTest
  @CsvSource({"5, true", "15, false"})
  void onlyConcurrentRequestsReplaceTheCoordinator(int gapSeconds, boolean isReplaced)
      throws ReflectiveOperationException {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4)).start();
    simulation.runFor(Duration.ofSeconds(10));

    for (int clusterId = 1; clusterId <= 2; clusterId++) {
      for (SimulatedReplica voter : simulation.getReplicas(clusterId)) {
        ((CoordinatorMonitor)
                ReviewScenario.readField(
                    voter.getReplica(), "ordering", "ownChain", "coordinatorMonitor"))
            .preferCluster(SINGAPORE, Duration.ofSeconds(1).toNanos());
      }
      simulation.runFor(Duration.ofSeconds(gapSeconds));
    }

    assertThat(simulation.getLog().getCount("term_changed") > 0).isEqualTo(isReplaced);
    assertThat(simulation.getLog().getCount("view_changed")).isZero();
  }

  /** Singapore's batches reach the coordinator, and other regions lack them for seconds. */
  @Test
  void throttledRegionDelaysTheOthersByLessThanASecond() {
    ExchangeScenario scenario = new ExchangeScenario(SimulationSettings.create(1, 4, 4, 4, 4, 4));
    scenario.throttleCluster(SINGAPORE, 0.3);

    long[] maxMillis = scenario.submitTransfers(Duration.ofSeconds(6));
    scenario.submitTransfers(Duration.ofSeconds(2));

    assertThat(List.of(maxMillis[0], maxMillis[2], maxMillis[3], maxMillis[4]))
        .allMatch(millis -> millis < 1_000);
  }

  @Test
  void regionThatIsSecondsBehindDoesNotSucceedALostCoordinator() {
    ExchangeScenario scenario = new ExchangeScenario(SimulationSettings.create(1, 4, 4, 4, 4, 4));
    Simulation simulation = scenario.simulation;
    for (int clusterId : List.of(0, 2, 3, 4)) {
      scenario.delayLink(clusterId, SINGAPORE, Duration.ofMillis(2_500));
    }
    scenario.submitTransfers(Duration.ofSeconds(4));

    simulation.getReplicas(0).forEach(SimulatedReplica::losePower);
    scenario.submitTransfers(Duration.ofSeconds(3));

    assertThat(simulation.getLog().formatRecentLines())
        .contains("networkEpoch=0 term=2")
        .doesNotContain("networkEpoch=0 term=1");
  }
}
