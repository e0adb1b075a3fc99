package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.runtime.Cancellable;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Outages long enough for {@code BatchBuilder.isIsolated}, or for a rotation of all voters. */
@Execution(ExecutionMode.CONCURRENT)
class LongStallTest extends ReviewScenario {
  private static final Duration ISOLATION_DURATION = Duration.ofMinutes(25);

  @ParameterizedTest
  @ValueSource(strings = {"none", "pauseLeaders", "restartAll", "restartLeaders"})
  void networkResumesAfterALongLossOfTheMajority(String fault) {
    createNetwork(4, 4, 4, 4, 4);
    simulation.start();
    for (int clusterId : List.of(FRANKFURT, SINGAPORE, SAO_PAULO)) {
      simulation.getReplicas(clusterId).forEach(SimulatedReplica::losePower);
    }
    simulation.runFor(ISOLATION_DURATION);
    for (int clusterId : List.of(LAGOS, SYDNEY)) {
      switch (fault) {
        case "pauseLeaders" -> getLeader(clusterId).setPaused(true);
        case "restartAll" -> simulation.getReplicas(clusterId).forEach(this::restartReplica);
        case "restartLeaders" -> restartReplica(getLeader(clusterId));
        default -> {}
      }
    }
    simulation.runFor(Duration.ofMinutes(1));
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::start);

    Duration elapsed = simulation.getBanks().awaitReceipts(List.of(LAGOS), Duration.ofMinutes(5));
    assertThat(elapsed).isLessThan(Duration.ofSeconds(10));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void networkResumesAfterALongWideAreaOutage(boolean pausesLeaders) {
    createNetwork(4, 4, 4, 4, 4);
    simulation.start();
    Cancellable partition =
        simulation.getLinks().cutLinks((from, to) -> !from.region().equals(to.region()));
    simulation.runFor(ISOLATION_DURATION);
    for (int clusterId = 0; pausesLeaders && clusterId < 5; clusterId++) {
      getLeader(clusterId).setPaused(true);
    }
    partition.cancel();

    Duration elapsed = simulation.getBanks().awaitReceipts(List.of(LAGOS), Duration.ofMinutes(5));
    assertThat(elapsed).isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void regionReturnsAfterAllOtherVotersWereReplaced() {
    createNetwork(4, 4, 4);
    simulation.start().getBanks().startTraffic(2);
    simulation.runFor(Duration.ofSeconds(3));
    Cancellable partition = partitionRegion(SAO_PAULO);
    for (int clusterId : List.of(FRANKFURT, SINGAPORE)) {
      for (SimulatedReplica voter : simulation.getVoters(clusterId)) {
        waitUntilVoting(replaceMember(voter));
        switchOff(voter);
      }
    }
    simulation.runFor(PRUNING_DURATION);
    partition.cancel();
    assertThat(measureTimeToReceipt(SAO_PAULO)).isLessThan(Duration.ofSeconds(20));
  }
}
