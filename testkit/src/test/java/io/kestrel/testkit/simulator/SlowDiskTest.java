package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.replica.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every quorum needs a disk whose syncs take about as long as the timeouts, or far longer. */
class SlowDiskTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private Simulation simulation;

  @ParameterizedTest
  @CsvSource({
    "4, 500, true",
    "4, 1000, false",
    "4, 2000, true",
    "4, 2000, false",
    "4, 3000, true",
    "4, 10000, true",
    "4, 10000, false",
    "7, 3000, true",
    "13, 3000, true"
  })
  void quorumWithASlowDiskCommitsAtItsRateAndKeepsItsLeader(
      int voterCount, int syncMillis, boolean leaderCrashes) {
    Duration sync = Duration.ofMillis(syncMillis);
    simulation = new Simulation(SimulationSettings.create(1, voterCount)).start();
    List<SimulatedReplica> voters = simulation.getReplicas();
    assertThat(simulation.findLeader(0)).isSameAs(voters.getFirst());
    simulation.getBanks().startTraffic(5);
    voters.getLast().setSyncDuration(sync);
    simulation.runFor(Duration.ofSeconds(1));

    voters.stream()
        .skip(leaderCrashes ? 0 : 1)
        .limit((voterCount - 1) / 3)
        .forEach(SimulatedReplica::kill);

    long crashHeight = getStatus().ordering().height();
    simulation.runUntil(
        "two batches commit",
        () -> getStatus().ordering().height() >= crashHeight + 2,
        sync.multipliedBy(6));
    simulation.runFor(sync.multipliedBy(2));
    ReplicaStatus before = getStatus();
    simulation.runFor(sync.multipliedBy(12));
    assertThat(getStatus().ordering().view()).as("view").isEqualTo(before.ordering().view());
    assertThat(getStatus().ordering().height() - before.ordering().height())
        .isGreaterThanOrEqualTo(6);

    voters.getLast().setSyncDuration(Duration.ZERO);
    simulation.runFor(sync);
    assertThat(simulation.getBanks().awaitReceipts(List.of(0), TIMEOUT))
        .isLessThan(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 2_000})
  void quorumWithASlowDiskRefusesNoWriteInANetworkOfThreeRegions(int syncMillis) {
    simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4)).start();
    simulation.getBanks().startTraffic(5);
    simulation.getReplicas(0).getLast().setSyncDuration(Duration.ofMillis(syncMillis));
    simulation.runFor(Duration.ofSeconds(8));

    simulation.findLeader(0).kill();
    simulation.runFor(TIMEOUT);
    simulation.getBanks().stopTraffic();
    simulation.runUntil(
        "every submission has an outcome",
        () -> simulation.getBanks().getOpenSubmissionCount() == 0,
        Duration.ofSeconds(30));

    assertThat(simulation.getLog().getCounts())
        .doesNotContainKeys("outcome_refused", "outcome_unknown");
    assertThat(simulation.getLog().getCount("outcome_saved")).isGreaterThan(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 2_000})
  void quorumWithASlowDiskRefusesNoWrite(int syncMillis) {
    simulation = new Simulation(SimulationSettings.create(1, 4)).start();
    simulation.getBanks().startTraffic(5);
    simulation.getReplicas().getLast().setSyncDuration(Duration.ofMillis(syncMillis));
    simulation.runFor(Duration.ofSeconds(8));

    simulation.findLeader(0).kill();
    simulation.runFor(TIMEOUT);

    assertThat(simulation.getLog().getCounts()).doesNotContainKey("outcome_refused");
    assertThat(simulation.getLog().getCount("outcome_saved")).isGreaterThan(250);
  }

  @Test
  @ExpectedToFail(
      value = "Each batch waits for a sync, which is longer than a client waits for a batch.",
      withExceptions = AssertionError.class)
  void quorumWithSyncsOfTenSecondsRefusesNoWrite() {
    quorumWithASlowDiskRefusesNoWrite(10_000);
  }

  @Test
  void hungLeaderIsReplacedInTheUsualTimeOnceTheDisksAreFastAgain() {
    simulation = new Simulation(SimulationSettings.create(1, 4)).start();
    setEverySyncDuration(Duration.ofSeconds(10));
    simulation.runFor(Duration.ofMinutes(2));
    setEverySyncDuration(Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(15));

    simulation.findLeader(0).setPaused(true);

    assertThat(simulation.getBanks().awaitReceipts(List.of(0), TIMEOUT))
        .isLessThan(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 3_000, 10_000})
  void slowRegionsReplaceALostCoordinatorAndKeepItsSuccessor(int syncMillis) {
    Duration sync = Duration.ofMillis(syncMillis);
    simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4)).start();
    setEverySyncDuration(sync);

    simulation.getReplicas(0).forEach(SimulatedReplica::losePower);

    simulation.runFor(sync.multipliedBy(40));
    ReplicaStatus before = getStatus();
    simulation.runFor(sync.multipliedBy(20));
    assertThat(getStatus().chains().getLast().executedHeight())
        .as("executed height")
        .isGreaterThan(before.ordering().height());
    assertThat(getStatus().ordering().term())
        .as("term")
        .isLessThanOrEqualTo(before.ordering().term() + 2);
  }

  @Test
  void longOutageOfAMajorityDoesNotDelayTheReplacementOfTheCoordinator() {
    simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4)).start();
    simulation.getReplicas(0).forEach(SimulatedReplica::losePower);
    List<SimulatedReplica> hungVoters = simulation.getReplicas(1).subList(0, 2);
    hungVoters.forEach(voter -> voter.setDiskHung(true));
    simulation.runFor(Duration.ofMinutes(3));

    hungVoters.forEach(voter -> voter.setDiskHung(false));

    assertThat(simulation.getBanks().awaitReceipts(List.of(1, 2), TIMEOUT))
        .isLessThan(Duration.ofSeconds(5));
  }

  private void setEverySyncDuration(Duration duration) {
    simulation.getReplicas().forEach(replica -> replica.setSyncDuration(duration));
  }

  private ReplicaStatus getStatus() {
    return simulation.getReplicas().getLast().getReplica().getStatus();
  }
}
