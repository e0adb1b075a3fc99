package io.kestrel.testkit.simulator;

import static io.kestrel.testkit.simulator.DeadlineScenario.FRANKFURT;
import static io.kestrel.testkit.simulator.DeadlineScenario.REGION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.health.Cause;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Latency, roles and diagnosis while voters are impaired but keep running. */
@Execution(ExecutionMode.CONCURRENT)
class GrayFailureDeadlineTest {
  private static final Duration PAUSE = Duration.ofMillis(600);

  private DeadlineScenario scenario;
  private Simulation simulation;

  static LongStream listSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void votersWithSlowDisksDrain(long seed) {
    checkImpairedVoters(
        seed, Cause.SLOW_DISK, replica -> replica.setSyncDuration(Duration.ofMillis(200)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void votersWithHungDisksDrain(long seed) {
    checkImpairedVoters(seed, Cause.HUNG_DISK, replica -> replica.setDiskHung(true));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void votersWithPausesDrain(long seed) {
    checkImpairedVoters(
        seed, Cause.PAUSES, replica -> replica.pausePeriodically(PAUSE, Duration.ofMillis(2_600)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void votersWithPacketLossDrain(long seed) {
    checkImpairedVoters(seed, Cause.PACKET_LOSS, replica -> replica.setPacketLossRate(0.05));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everySyncTakes100Millis(long seed) {
    startNetwork(seed, Duration.ZERO);
    simulation.getReplicas().forEach(replica -> replica.setSyncDuration(Duration.ofMillis(100)));

    assertThat(scenario.measureMaxLatencyMillis(FRANKFURT, Duration.ofSeconds(5)))
        .isLessThan(1_100);
    assertNoRoleMoved();
  }

  @Test
  void syncLongerThanASlowRoundIsNotBlamedOnTheLeader() {
    startNetwork(1, Duration.ZERO);
    simulation.getReplicas().forEach(replica -> replica.setSyncDuration(Duration.ofMillis(180)));

    scenario.submitTransfers(FRANKFURT, Duration.ofSeconds(8));

    assertNoRoleMoved();
  }

  @Test
  void leaderThatSyncsSlowerThanItsPeersDrains() {
    startNetwork(1, DeadlineScenario.STARTUP_PERIOD);
    SimulatedReplica leader = simulation.findLeader(FRANKFURT);
    leader.setDiskDelayFactor(12);

    scenario.submitTransfers(FRANKFURT, Duration.ofSeconds(6));

    assertThat(simulation.findLeader(FRANKFURT)).isNotEqualTo(leader);
  }

  @Test
  void leaderThatSyncsSlightlySlowerKeepsItsRoles() {
    startNetwork(1, DeadlineScenario.STARTUP_PERIOD);
    SimulatedReplica leader = simulation.findLeader(FRANKFURT);
    for (SimulatedReplica voter : simulation.getReplicas(FRANKFURT)) {
      voter.setDiskDelayFactor(voter.equals(leader) ? 12 : 7);
    }

    scenario.submitTransfers(FRANKFURT, Duration.ofSeconds(10));

    assertNoRoleMoved();
  }

  @Test
  void pauseThatMostVotersShareDrainsNone() {
    startNetwork(1, DeadlineScenario.STARTUP_PERIOD);
    simulation.getReplicas(FRANKFURT).stream()
        .skip(1)
        .forEach(replica -> replica.pausePeriodically(PAUSE, Duration.ofHours(1)));

    simulation.runFor(Duration.ofSeconds(35));

    assertThat(simulation.getLog().getCount("drain_changed")).isZero();
  }

  @Test
  void pausedVoterPassesOnTheLeadershipUntilItHasBeenHealthyFor30Seconds() {
    startNetwork(1, DeadlineScenario.STARTUP_PERIOD);
    List<SimulatedReplica> voters = simulation.getReplicas(FRANKFURT);
    voters.get(1).pausePeriodically(PAUSE, Duration.ofHours(1));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(moveLeader()).isEqualTo(voters.get(2));

    simulation.runFor(Duration.ofSeconds(30));
    assertThat(List.of(moveLeader(), moveLeader(), moveLeader())).endsWith(voters.get(1));
  }

  /** Impairs one voter of each cluster: the leader, or for an odd seed some other voters. */
  private void checkImpairedVoters(long seed, Cause cause, Consumer<SimulatedReplica> impair) {
    startNetwork(seed, cause == Cause.PAUSES ? DeadlineScenario.STARTUP_PERIOD : Duration.ZERO);
    List<SimulatedReplica> impaired =
        IntStream.range(0, REGION_COUNT)
            .mapToObj(
                clusterId ->
                    seed % 2 == 0
                        ? simulation.findLeader(clusterId)
                        : simulation.getReplicas(clusterId).get(simulation.getRandom().nextInt(4)))
            .toList();
    impaired.forEach(impair);
    scenario.submitTransfers(FRANKFURT, Duration.ofSeconds(3));
    scenario.resetMaxLatency();

    assertThat(scenario.measureMaxLatencyMillis(FRANKFURT, Duration.ofSeconds(1))).isLessThan(350);
    simulation.runUntil(
        "each impaired voter has the diagnosis %s, drains and does not lead".formatted(cause),
        () ->
            simulation.getLog().getCount("drain_changed") == REGION_COUNT
                && impaired.stream()
                    .map(replica -> replica.getReplica().getStatus())
                    .allMatch(
                        status ->
                            status.health().diagnosis().cause() == cause
                                && !status.ordering().leading()),
        Duration.ofSeconds(5));
  }

  private SimulatedReplica moveLeader() {
    simulation.findLeader(FRANKFURT).getReplica().handOverLeadership();
    simulation.runFor(Duration.ofMillis(300));
    return simulation.findLeader(FRANKFURT);
  }

  private void assertNoRoleMoved() {
    assertThat(simulation.getLog().getCounts())
        .doesNotContainKeys("view_changed", "term_changed", "drain_changed");
  }

  private void startNetwork(long seed, Duration idlePeriod) {
    scenario = new DeadlineScenario(seed, idlePeriod, Duration.ofMillis(500));
    simulation = scenario.simulation;
  }
}
