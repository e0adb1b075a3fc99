package io.kestrel.testkit.simulator;

import static io.kestrel.testkit.simulator.DeadlineScenario.FRANKFURT;
import static io.kestrel.testkit.simulator.DeadlineScenario.REGION_COUNT;
import static io.kestrel.testkit.simulator.DeadlineScenario.SINGAPORE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The highest latency of the healthy regions while a machine or a region fails under load. */
@Execution(ExecutionMode.CONCURRENT)
class FailoverDeadlineTest {
  /** A sync is two disk operations of up to this many milliseconds each. */
  private static final int SLOW_DISK_FACTOR = 100;

  private Simulation simulation;
  private DeadlineScenario scenario;

  static LongStream listSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void coordinatingLeaderGoesSilent(long seed) {
    startNetwork(seed);
    simulation.findLeader(FRANKFURT).setPaused(true);

    assertThat(scenario.measureMaxLatencyMillis(SINGAPORE, Duration.ofSeconds(1))).isLessThan(700);
    assertThat(simulation.getLog().getCount("term_changed")).isZero();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void anyMachineGoesSilent(long seed) {
    startNetwork(seed);
    simulation.getReplicas().get((int) seed).setPaused(true);

    assertThat(scenario.measureMaxLatencyMillis(FRANKFURT, Duration.ofSeconds(1))).isLessThan(700);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void leaderHandsOver(long seed) {
    startNetwork(seed);
    simulation.findLeader((int) seed % REGION_COUNT).getReplica().handOverLeadership();

    assertThat(scenario.measureMaxLatencyMillis(FRANKFURT, Duration.ofMillis(500))).isLessThan(380);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void leaderStopsWithoutAResend(long seed) {
    startNetwork(seed);
    SimulatedReplica leader = simulation.findLeader((int) seed % REGION_COUNT);
    leader.getReplica().handOverRoles();
    for (int step = 0; leader.getReplica().holdsRoles(); step++) {
      assertThat(step).as("steps of 20 ms until the roles have moved").isLessThan(200);
      scenario.submitTransfers(FRANKFURT, Duration.ofMillis(20));
    }
    leader.kill();

    assertThat(scenario.measureMaxLatencyMillis(FRANKFURT, Duration.ofMillis(500))).isLessThan(380);
    assertThat(simulation.getBanks().countFailovers()).isZero();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void leaderIsReplacedWithoutAResend(long seed) {
    scenario = new DeadlineScenario(seed, Duration.ZERO, Duration.ZERO);
    simulation = scenario.simulation;
    int clusterId = (int) seed % REGION_COUNT;
    SimulatedReplica leader = simulation.findLeader(clusterId);
    simulation.getOperator().replaceMember(leader);
    for (int step = 0; simulation.getVoters(clusterId).contains(leader); step++) {
      assertThat(step).as("steps of 100 ms until the replacement").isLessThan(300);
      scenario.submitTransfers(FRANKFURT, Duration.ofMillis(100));
    }

    assertThat(scenario.measureMaxLatencyMillis(FRANKFURT, Duration.ofMillis(500))).isLessThan(380);
    assertThat(simulation.getBanks().countFailovers()).isZero();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void coordinatingRegionIsLost(long seed) {
    startNetwork(seed);
    scenario.submitTransfers(SINGAPORE, Duration.ofMillis(400));
    simulation.getReplicas(FRANKFURT).forEach(SimulatedReplica::losePower);

    assertThat(scenario.measureMaxLatencyMillis(SINGAPORE, Duration.ofSeconds(1)))
        .isLessThan(1_300);
  }

  @Test
  void lastBatchesThatReachOnlyTheCoordinatorCostNoRoundTrip() {
    startNetwork(1);
    scenario.submitTransfers(SINGAPORE + 1, Duration.ofMillis(400));
    List<String> regions = simulation.getRegions();
    List<String> distantRegions = regions.subList(SINGAPORE + 1, REGION_COUNT);
    simulation
        .getLinks()
        .cutLinks(
            (from, to) ->
                from.region().equals(regions.get(SINGAPORE))
                    && distantRegions.contains(to.region()));
    scenario.submitTransfers(SINGAPORE + 1, Duration.ofMillis(20));
    simulation.getReplicas(SINGAPORE).forEach(replica -> replica.setPaused(true));

    assertThat(scenario.measureMaxLatencyMillis(SINGAPORE + 1, Duration.ofSeconds(1)))
        .isLessThan(450);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void degradedOrFlappingCoordinatorLosesTheRoleAndDoesNotRegainIt(long seed) {
    startNetwork(seed);
    scenario.submitTransfers(SINGAPORE, Duration.ofMillis(400));
    List<SimulatedReplica> replicas = simulation.getReplicas(FRANKFURT);
    if (seed % 2 == 0) {
      replicas.forEach(replica -> replica.setDiskDelayFactor(2 * SLOW_DISK_FACTOR));
    } else {
      alternatePauses(replicas, true);
    }
    scenario.submitTransfers(SINGAPORE, Duration.ofSeconds(5));
    scenario.resetMaxLatency();

    assertThat(scenario.measureMaxLatencyMillis(SINGAPORE, Duration.ofSeconds(9))).isLessThan(450);
  }

  /** The other regions' batches wait for the slow cuts from the first sample on. */
  @Test
  void coordinatorThatDegradedWhileIdleLosesTheRole() {
    startNetwork(1);
    simulation
        .getReplicas(FRANKFURT)
        .forEach(replica -> replica.setDiskDelayFactor(2 * SLOW_DISK_FACTOR));
    simulation.runFor(Duration.ofSeconds(5));

    scenario.submitTransfers(SINGAPORE, Duration.ofSeconds(5));

    assertThat(simulation.getLog().getCount("term_changed")).as("changes of term").isPositive();
  }

  @Test
  void noRoleMovesWhileEveryDiskIsSlow() {
    startNetwork(1);
    simulation.getReplicas().forEach(replica -> replica.setDiskDelayFactor(SLOW_DISK_FACTOR));
    scenario.submitTransfers(FRANKFURT, Duration.ofSeconds(20));
    long viewChangeCount = simulation.getLog().getCount("view_changed");

    scenario.submitTransfers(FRANKFURT, Duration.ofSeconds(10));

    assertThat(simulation.getLog().getCount("term_changed")).isZero();
    assertThat(simulation.getLog().getCount("view_changed")).isEqualTo(viewChangeCount);
  }

  @Test
  void silentLeaderOutsideTheCoordinatorIsReplacedWithin160Millis() {
    startNetwork(1);
    simulation.findLeader(SINGAPORE).setPaused(true);

    scenario.submitTransfers(FRANKFURT, Duration.ofMillis(160));

    assertThat(simulation.getLog().getCount("view_changed")).isEqualTo(3);
  }

  @Test
  void newLeaderDoesNotWaitForTheReportOfTheSilentOne() {
    startNetwork(1);
    simulation.findLeader(FRANKFURT).setPaused(true);
    SimulatedReplica follower = simulation.getReplicas(FRANKFURT).getLast();
    while (simulation.getLog().getCount("view_changed") == 0) {
      scenario.submitTransfers(FRANKFURT, Duration.ofMillis(20));
    }
    long height = follower.getReplica().getStatus().ordering().height();

    simulation.runFor(Duration.ofMillis(30));

    assertThat(follower.getReplica().getStatus().ordering().height()).isGreaterThan(height);
  }

  @Test
  void leaderWithAHungDiskHandsOver() {
    startNetwork(1);
    SimulatedReplica leader = simulation.findLeader(FRANKFURT);
    leader.setDiskDelayFactor(1_000_000);

    assertThat(scenario.measureMaxLatencyMillis(FRANKFURT, Duration.ofSeconds(2))).isLessThan(380);
    assertThat(simulation.findLeader(FRANKFURT)).isNotEqualTo(leader);
  }

  private void startNetwork(long seed) {
    scenario = new DeadlineScenario(seed);
    simulation = scenario.simulation;
  }

  private void alternatePauses(List<SimulatedReplica> replicas, boolean paused) {
    replicas.forEach(replica -> replica.setPaused(paused));
    simulation
        .getEvents()
        .schedule(Duration.ofSeconds(1).toNanos(), () -> alternatePauses(replicas, !paused));
  }
}
