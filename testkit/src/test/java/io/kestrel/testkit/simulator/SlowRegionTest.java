package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All voters of a region are so slow that one agreement can outlast the leader timeout. */
class SlowRegionTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void leaderIsNotSuspectedForRequestsThatArriveDuringASlowAgreement() {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 4)).start();
    simulation.getBanks().startTraffic(30);
    simulation.getReplicas().forEach(replica -> replica.setDiskDelayFactor(1_000));

    simulation.runFor(Duration.ofSeconds(20));

    assertThat(simulation.getLog().formatRecentLines())
        .contains("leader_suspected")
        .doesNotContain("it leaves out");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void starvedRegionHasReceiptsWithinTenSecondsOfTwoRestartsAndACrash(int firstIndex) {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4)).start();
    simulation.getBanks().startTraffic(10);
    List<SimulatedReplica> voters = new ArrayList<>(simulation.getReplicas(1));
    Collections.rotate(voters, -firstIndex);
    voters.forEach(voter -> voter.starveCpu(Duration.ofMillis(500)));
    for (SimulatedReplica restarted : voters.subList(0, 2)) {
      simulation.runFor(Duration.ofSeconds(3));
      restarted.kill();
    }
    simulation.runFor(Duration.ofSeconds(6));
    voters.forEach(SimulatedReplica::start);
    simulation.runFor(Duration.ofSeconds(7));

    voters.get(2).losePower();

    assertThat(simulation.getBanks().awaitReceipts(List.of(1), TIMEOUT))
        .isLessThan(Duration.ofSeconds(10));
  }
}
