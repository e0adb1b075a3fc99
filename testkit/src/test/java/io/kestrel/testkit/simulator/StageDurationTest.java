package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.TimedStep;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StageDurationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void batchesReplayedFromTheLogAreNotTimed() {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4)).start();
    simulation.getBanks().startTraffic(100);

    for (int regionIndex = 0; regionIndex < 3; regionIndex++) {
      simulation.runFor(Duration.ofSeconds(1));
      simulation.getReplicas(regionIndex).forEach(SimulatedReplica::kill);
      simulation.getReplicas(regionIndex).forEach(SimulatedReplica::start);
      simulation.getBanks().awaitReceipts(List.of(regionIndex), TIMEOUT);
    }
    simulation.finish(TIMEOUT);

    for (TimedStep stage : List.of(TimedStep.GLOBAL_ORDER, TimedStep.IMPORT_WAIT)) {
      assertThat(simulation.getLog().getMaxDuration(stage.getLabel()))
          .as("maximum duration of stage=%s", stage)
          .isPositive()
          .isLessThan(TIMEOUT);
    }
  }
}
