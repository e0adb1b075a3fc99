package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.runtime.Cancellable;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  void hungLeaderIsReplacedBeforeTheCommitTimeoutWhileThreadsWaitUpTo600MillisForACore() {
    // One seed's time has a standard deviation of 270 ms.
    int seedCount = 30;
    Duration total = Duration.ZERO;
    for (long seed = 1; seed <= seedCount; seed++) {
      hangStarvedLeader(seed, Duration.ofMillis(600));
      long viewChangeCount = simulation.getLog().getCount("view_changed");

      total =
          total.plus(
              simulation.runUntil(
                  "the view changes",
                  () -> simulation.getLog().getCount("view_changed") > viewChangeCount,
                  MINUTE));
    }

    assertThat(total.dividedBy(seedCount)).isLessThan(Duration.ofMillis(2_700));
  }

  @Test
  @ExpectedToFail(
      value = "A receipt takes most of the 10 s without a fault, and a change of leader adds 3 s.",
      withExceptions = AssertionError.class)
  void regionWithAHungLeaderHasReceiptsWithinTenSecondsWhileThreadsWaitUpTo700MillisForACore() {
    for (long seed = 1; seed <= 40; seed++) {
      hangStarvedLeader(seed, Duration.ofMillis(700));

      assertThat(simulation.getBanks().awaitReceipts(List.of(1), MINUTE))
          .isLessThan(Duration.ofSeconds(10));
    }
  }

  /** Starves every machine for 20 s, and then pauses the leader of cluster 1. */
  private void hangStarvedLeader(long seed, Duration maxPause) {
    Map<SimulatedReplica, Cancellable> starvations = new HashMap<>();
    startNetwork(seed, replica -> starvations.put(replica, replica.starveCpu(maxPause)));
    simulation.runFor(Duration.ofSeconds(20));
    simulation.runUntil("clusterId=1 has a leader", () -> simulation.findLeader(1) != null, MINUTE);
    SimulatedReplica leader = simulation.findLeader(1);
    starvations.get(leader).cancel();
    // The end of the last wait would also end the pause.
    simulation.runFor(maxPause);
    leader.setPaused(true);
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
