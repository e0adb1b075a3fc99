package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchFloodTest {
  @Test
  void votersPrepareAtMostThreeBatchesPerInterval() {
    Simulation simulation =
        new Simulation(SimulationSettings.create(1, 4).withBatchInterval(Duration.ofMillis(100)));
    SimulatedReplica leader = simulation.getReplicas().getFirst();
    leader.setBatchInterval(Duration.ofMillis(1));
    simulation.start();
    for (int count = 0; count < 8 && !simulation.findLeader(0).equals(leader); count++) {
      simulation.findLeader(0).getReplica().handOverLeadership();
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(simulation.findLeader(0)).isEqualTo(leader);
    long startHeight = getHeight(leader);

    simulation.getBanks().startTraffic(1_000);
    simulation.runFor(Duration.ofSeconds(2));
    simulation.getBanks().stopTraffic();

    // The burst is one more second of batches, and a batch needs only two of the three followers.
    assertThat(getHeight(leader) - startHeight).isBetween(40L, (3L * 30 + 1) * 3 / 2);
    simulation.getBanks().awaitReceipts(List.of(0), Duration.ofSeconds(5));
  }

  private static long getHeight(SimulatedReplica replica) {
    return replica.getReplica().getStatus().ordering().height();
  }
}
