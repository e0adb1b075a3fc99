package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas get SIGTERM at the same time. */
class ShutdownTest {
  @ParameterizedTest
  @ValueSource(ints = {4, 7})
  void noReplicaWaitsForASuccessorIfItsWholeRegionStops(int voterCount) {
    Simulation simulation = new Simulation(SimulationSettings.create(1, voterCount, 4, 4)).start();
    simulation.getBanks().startTraffic(100);
    simulation.runFor(Duration.ofSeconds(1));
    List<SimulatedReplica> stopping = simulation.getReplicas(0);

    stopping.forEach(replica -> replica.getReplica().handOverRoles());
    simulation.runFor(Duration.ofMillis(20));

    assertThat(stopping).noneMatch(replica -> replica.getReplica().holdsRoles());
  }
}
