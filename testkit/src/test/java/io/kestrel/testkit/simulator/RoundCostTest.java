package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a round costs the replicas of a healthy network, as exact counts. */
class RoundCostTest {
  @Test
  void replicaGetsFewWritesAndVerifiesAboutHalfOfTheCertificates() {
    int[] voterCounts = new int[12];
    Arrays.fill(voterCounts, 4);
    Simulation simulation = new Simulation(SimulationSettings.create(1, voterCounts));
    WorkCounters counters = new WorkCounters(simulation);
    simulation.start().getBanks().startTraffic(200);
    simulation.runFor(Duration.ofSeconds(2));

    counters.measureWork(Duration.ofSeconds(1));

    // Without queues and proofs by hash, these are 13.7 and 38.
    Map<String, Double> means = counters.computeMeans(replica -> replica.getClusterId() > 0);

    assertThat(means.get("localWrites")).isLessThan(9);
    assertThat(means.get("verifications")).isLessThan(30);
  }

  @Test
  void votersShareTheCopiesOfAHeavyChain() {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 7, 13, 4, 4));
    // A request then counts like those of a whole batch at a high rate.
    simulation.setCheckCostFactor(5_000);
    WorkCounters counters = new WorkCounters(simulation);
    simulation.start().getBanks().startTraffic(400);
    simulation.runFor(Duration.ofSeconds(5));

    counters.measureWork(Duration.ofSeconds(1));

    // One relay would send 12 local copies, and a leader 3 more to the other regions.

    for (SimulatedReplica voter : simulation.getReplicas(1)) {
      assertThat(counters.computeMeans(voter::equals).get("BatchDelivery")).isLessThan(9);
    }
    assertThat(simulation.getLog().getCount("batch_fetch_started")).isZero();
    simulation.finish(Duration.ofSeconds(20));
  }
}
