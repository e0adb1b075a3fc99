package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The repair of many chains leaves a slow voter the time to vote. */
class RepairBudgetTest {
  private static final int REGION_COUNT = 12;
  private static final int SINGAPORE = 1;

  @Test
  void regionCommitsOnceItsQuorumNeedsASlowVoterThatCatchesUp() {
    int[] voterCounts = new int[REGION_COUNT];
    Arrays.fill(voterCounts, 4);
    voterCounts[SINGAPORE] = 10;
    Simulation simulation = new Simulation(SimulationSettings.create(1, voterCounts)).start();
    List<SimulatedReplica> voters = simulation.getReplicas(SINGAPORE);
    voters.forEach(voter -> voter.setTaskDuration(Duration.ofNanos(300_000)));
    // It has the time for one copy of each batch, but not for two.
    SimulatedReplica slowVoter = voters.get(5);
    slowVoter.setTaskDuration(Duration.ofNanos(1_400_000));
    simulation.getBanks().startTraffic(40);
    simulation.runFor(Duration.ofSeconds(2));
    slowVoter.kill();
    simulation.runFor(Duration.ofSeconds(4));
    slowVoter.start();
    simulation.runFor(Duration.ofSeconds(2));

    List.of(0, 8, 9).forEach(index -> voters.get(index).losePower());

    simulation.getBanks().awaitReceipts(List.of(SINGAPORE), Duration.ofSeconds(10));
    assertThat(slowVoter.getReplica().getStatus().health().diagnosis().eventLoopLagMicros())
        .as("the slow voter's longest queue")
        .isLessThan(600_000);
  }
}
