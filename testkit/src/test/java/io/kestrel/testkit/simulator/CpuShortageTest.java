package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every machine of three regions is short of CPU. */
class CpuShortageTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private Simulation simulation;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void nineInTenTransfersAreSavedWhileEachTaskTakes4Millis(long seed) {
    startNetwork(seed, replica -> replica.setTaskDuration(Duration.ofMillis(4)));

    simulation.runFor(MINUTE);

    assertThat(simulation.getLog().getCount("outcome_saved"))
        .isGreaterThan(9 * simulation.getLog().getCount("outcome_refused"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void mostTransfersAreSavedWhileThreadsWaitUpTo600MillisForACore(long seed) {
    startNetwork(seed, replica -> replica.starveCpu(Duration.ofMillis(600)));

    simulation.runFor(MINUTE);

    assertThat(simulation.getLog().getCount("outcome_saved"))
        .isGreaterThan(simulation.getLog().getCount("outcome_refused"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void otherRegionsResumeWithinTenSecondsOfTheCoordinatorsLoss(long seed) {
    startNetwork(seed, replica -> replica.starveCpu(Duration.ofMillis(300)));
    simulation.runFor(Duration.ofSeconds(20));

    simulation.getReplicas(0).forEach(SimulatedReplica::losePower);

    assertThat(simulation.getBanks().awaitReceipts(List.of(1, 2), MINUTE))
        .isLessThan(Duration.ofSeconds(10));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void timeoutsGrowUntilBatchesExecute(long seed) {
    startNetwork(seed, replica -> replica.starveCpu(Duration.ofSeconds(5)));
    simulation.getBanks().stopTraffic();
    simulation.runFor(MINUTE);
    long height = getExecutedHeight();

    simulation.runUntil(
        "20 batches execute", () -> getExecutedHeight() > height + 20, MINUTE.multipliedBy(15));
  }

  @Test
  void costlyTasksMoveNoCoordinatorAndRefuseNoTransfer() {
    for (long seed = 1; seed <= 20; seed++) {
      startNetwork(seed, replica -> replica.setTaskDuration(Duration.ofMillis(4)));

      simulation.runFor(MINUTE);

      assertThat(simulation.getLog().getCount("outcome_saved")).isGreaterThan(1_300);
      assertThat(simulation.getLog().getCounts())
          .doesNotContainKeys("term_changed", "outcome_refused");
    }
  }

  @Test
  void pausesThatHaveEndedDoNotDelayTheReplacementOfAHungLeader() {
    simulation = new Simulation(SimulationSettings.create(1, 4)).start();
    for (boolean paused : List.of(true, false, true, false)) {
      simulation.getReplicas().forEach(replica -> replica.setPaused(paused));
      simulation.runFor(Duration.ofMillis(1_100));
    }

    simulation.findLeader(0).setPaused(true);

    assertThat(simulation.getBanks().awaitReceipts(List.of(0), MINUTE))
        .isLessThan(Duration.ofSeconds(2));
  }

  private long getExecutedHeight() {
    return simulation
        .getReplicas()
        .getFirst()
        .getReplica()
        .getStatus()
        .chains()
        .get(0)
        .executedHeight();
  }

  private void startNetwork(long seed, Consumer<SimulatedReplica> impairment) {
    simulation = new Simulation(SimulationSettings.create(seed, 4, 7, 4)).start();
    simulation.getReplicas().forEach(impairment);
    simulation.getBanks().startTraffic(30);
  }
}
