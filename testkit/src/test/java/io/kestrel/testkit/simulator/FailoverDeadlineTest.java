package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The highest latency of the healthy regions while a machine or a region fails under load. */
@Execution(ExecutionMode.CONCURRENT)
class FailoverDeadlineTest {
  private static final int FRANKFURT = 0;
  private static final int SINGAPORE = 1;
  private static final int REGION_COUNT = 5;
  private static final Duration SUBMISSION_INTERVAL = Duration.ofMillis(20);

  /** A sync is two disk operations of up to this many milliseconds each. */
  private static final int SLOW_DISK_FACTOR = 100;

  private Simulation simulation;
  private long maxLatencyMillis;

  static LongStream listSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void coordinatingLeaderGoesSilent(long seed) {
    startNetwork(seed);
    simulation.findLeader(FRANKFURT).setPaused(true);

    assertThat(measureMaxLatencyMillis(SINGAPORE, Duration.ofSeconds(1))).isLessThan(700);
    assertThat(simulation.getLog().getCount("term_changed")).isZero();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void anyMachineGoesSilent(long seed) {
    startNetwork(seed);
    simulation.getReplicas().get((int) seed).setPaused(true);

    assertThat(measureMaxLatencyMillis(FRANKFURT, Duration.ofSeconds(1))).isLessThan(700);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void leaderHandsOver(long seed) {
    startNetwork(seed);
    simulation.findLeader((int) seed % REGION_COUNT).getReplica().handOverLeadership();

    assertThat(measureMaxLatencyMillis(FRANKFURT, Duration.ofMillis(500))).isLessThan(380);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void coordinatingRegionIsLost(long seed) {
    startNetwork(seed);
    submitTransfers(SINGAPORE, Duration.ofMillis(400));
    simulation.getReplicas(FRANKFURT).forEach(SimulatedReplica::losePower);

    assertThat(measureMaxLatencyMillis(SINGAPORE, Duration.ofSeconds(1))).isLessThan(1_300);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void degradedOrFlappingCoordinatorLosesTheRoleAndDoesNotRegainIt(long seed) {
    startNetwork(seed);
    submitTransfers(SINGAPORE, Duration.ofMillis(400));
    List<SimulatedReplica> replicas = simulation.getReplicas(FRANKFURT);
    if (seed % 2 == 0) {
      replicas.forEach(replica -> replica.setDiskDelayFactor(2 * SLOW_DISK_FACTOR));
    } else {
      alternatePauses(replicas, true);
    }
    submitTransfers(SINGAPORE, Duration.ofSeconds(5));
    maxLatencyMillis = 0;

    assertThat(measureMaxLatencyMillis(SINGAPORE, Duration.ofSeconds(9))).isLessThan(450);
  }

  @Test
  void noRoleMovesWhileEveryDiskIsSlow() {
    startNetwork(1);
    simulation.getReplicas().forEach(replica -> replica.setDiskDelayFactor(SLOW_DISK_FACTOR));
    submitTransfers(FRANKFURT, Duration.ofSeconds(20));
    long viewChangeCount = simulation.getLog().getCount("view_changed");

    submitTransfers(FRANKFURT, Duration.ofSeconds(10));

    assertThat(simulation.getLog().getCount("term_changed")).isZero();
    assertThat(simulation.getLog().getCount("view_changed")).isEqualTo(viewChangeCount);
  }

  @Test
  void leaderWithAHungDiskHandsOver() {
    startNetwork(1);
    SimulatedReplica leader = simulation.findLeader(FRANKFURT);
    leader.setDiskDelayFactor(1_000_000);

    assertThat(measureMaxLatencyMillis(FRANKFURT, Duration.ofSeconds(2))).isLessThan(380);
    assertThat(simulation.findLeader(FRANKFURT)).isNotEqualTo(leader);
  }

  private void startNetwork(long seed) {
    simulation =
        new Simulation(SimulationSettings.create(seed, 4, 4, 4, 4, 4))
            .setIdleCores(_ -> seed % 4 < 2)
            .start();
    submitTransfers(FRANKFURT, Duration.ofMillis(3_000 + 37 * seed));
    maxLatencyMillis = 0;
  }

  private void alternatePauses(List<SimulatedReplica> replicas, boolean paused) {
    replicas.forEach(replica -> replica.setPaused(paused));
    simulation
        .getEvents()
        .schedule(Duration.ofSeconds(1).toNanos(), () -> alternatePauses(replicas, !paused));
  }

  /**
   * Includes the transfers that were open at the call. A transfer that is not saved is infinite.
   */
  private long measureMaxLatencyMillis(int firstClusterId, Duration duration) {
    submitTransfers(firstClusterId, duration);
    simulation.runUntil(
        "every submission has an outcome",
        () -> simulation.getBanks().getOpenSubmissionCount() == 0,
        Duration.ofSeconds(60));
    return maxLatencyMillis;
  }

  /** Submits transfers in the regions from {@code firstClusterId} on. */
  private void submitTransfers(int firstClusterId, Duration duration) {
    for (int round = 0; round < duration.dividedBy(SUBMISSION_INTERVAL); round++) {
      int bankIndex = round % SimulatedBanks.BANKS_PER_REGION;
      IntStream.range(firstClusterId, REGION_COUNT)
          .forEach(
              clusterId -> submitTransfer(SimulatedBanks.getFirstBankId(clusterId) + bankIndex));
      simulation.runFor(SUBMISSION_INTERVAL);
    }
  }

  private void submitTransfer(int bankId) {
    long startNanos = simulation.getEvents().getNowNanos();
    var _ =
        simulation
            .getBanks()
            .submitNew(bankId)
            .thenAccept(
                outcome -> {
                  long millis = (simulation.getEvents().getNowNanos() - startNanos) / 1_000_000;
                  maxLatencyMillis =
                      Math.max(
                          maxLatencyMillis,
                          outcome instanceof Outcome.Saved ? millis : Long.MAX_VALUE);
                });
  }
}
