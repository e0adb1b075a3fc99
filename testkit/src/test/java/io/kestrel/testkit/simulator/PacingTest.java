package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.BatchHeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The batch rate of three regions whose voters report CPU pressure. */
class PacingTest {
  private static final long SATURATED_PERCENT = 1_000;

  private Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4)).start();

  @Test
  void batchRateFallsToItsMinimumUnderPressureAndRecovers() {
    simulation.getBanks().startTraffic(900);
    assertThat(measureBatchesPerSecond(2)).isBetween(40L, 52L);

    simulation.getReplicas().forEach(replica -> replica.setCpuPressurePercent(SATURATED_PERCENT));
    assertThat(measureBatchesPerSecond(0)).isBetween(9L, 11L);
    assertThat(measureBatchesPerSecond(2)).isBetween(9L, 11L);

    simulation.getReplicas().forEach(replica -> replica.setCpuPressurePercent(0));
    assertThat(measureBatchesPerSecond(2)).isBetween(40L, 52L);
    assertThat(simulation.getLog().getCounts())
        .doesNotContainKeys("term_changed", "view_changed", "outcome_refused");
  }

  @Test
  void changeOfCoordinatorWaitsForNoStretchedInterval() {
    simulation.getBanks().startTraffic(90);
    simulation.getReplicas().forEach(replica -> replica.setCpuPressurePercent(SATURATED_PERCENT));
    simulation.runFor(Duration.ofSeconds(4));
    simulation.getReplicas(0).forEach(SimulatedReplica::losePower);
    List<BatchHeader> headers = new ArrayList<>();
    simulation
        .findLeader(1)
        .getReplica()
        .addChainListener((_, batch, _) -> headers.add(batch.getHeader()));

    simulation.runUntil(
        "cluster 2 has joined term 1",
        () ->
            headers.stream()
                .anyMatch(header -> header.clusterId() == 2 && header.merge().term() == 1),
        Duration.ofSeconds(10));
    simulation.runFor(Duration.ofMillis(10));

    assertThat(headers).anyMatch(header -> header.clusterId() == 1 && header.isCut());
  }

  @Test
  void moderatePressureHalvesTheBatchRate() {
    simulation.getBanks().startTraffic(900);
    simulation.getReplicas().forEach(replica -> replica.setCpuPressurePercent(40));

    assertThat(measureBatchesPerSecond(0)).isBetween(24L, 27L);
  }

  @Test
  void neitherLyingLeadersNorASlowRegionLowerAnotherRegionsRate() {
    simulation.getBanks().startTraffic(900);
    simulation.getReplicas(1).forEach(replica -> replica.setCpuPressurePercent(SATURATED_PERCENT));
    for (int clusterId = 0; clusterId < 3; clusterId++) {
      simulation.findLeader(clusterId).setCpuPressurePercent(Long.MAX_VALUE);
    }

    assertThat(measureBatchesPerSecond(0)).isGreaterThanOrEqualTo(40);
    assertThat(measureBatchesPerSecond(2)).isGreaterThanOrEqualTo(40);
  }

  @Test
  void slowSyncsMoveNoRoleInASaturatedRegion() {
    simulation.getBanks().startTraffic(90);
    simulation.getReplicas().forEach(replica -> replica.setCpuPressurePercent(SATURATED_PERCENT));
    simulation.runFor(Duration.ofSeconds(3));
    simulation.findLeader(0).setSyncDuration(Duration.ofMillis(70));
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(simulation.getLog().getCounts()).doesNotContainKeys("drain_changed", "view_changed");

    simulation.getReplicas().forEach(replica -> replica.setCpuPressurePercent(0));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(simulation.getLog().getCounts()).containsKeys("drain_changed", "view_changed");
  }

  @Test
  void onlyTheCoordinatorsBanksLingerLongerAndOnlyUnderPressure() {
    assertThat(measureRequestsPerSecond(0)).isGreaterThan(60);

    simulation.getReplicas().forEach(replica -> replica.setCpuPressurePercent(SATURATED_PERCENT));
    simulation.runFor(Duration.ofSeconds(6));

    assertThat(measureRequestsPerSecond(0)).isBetween(7L, 10L);
    assertThat(measureRequestsPerSecond(2)).isBetween(15L, 22L);
  }

  private long measureRequestsPerSecond(int clusterId) {
    SimulatedBanks banks = simulation.getBanks();
    var _ = banks.awaitReceipts(List.of(clusterId), Duration.ofSeconds(10));
    long startCount = banks.countRequests();
    for (int index = 0; index < 500; index++) {
      var _ = banks.submitNew(SimulatedBanks.getFirstBankId(clusterId));
      simulation.runFor(Duration.ofMillis(2));
    }
    return banks.countRequests() - startCount;
  }

  @Test
  void pressureGivesALargeNetworkTheSameIntervalAboveItsHigherFloor() {
    simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4)).start();
    simulation.getBanks().startTraffic(100);
    simulation.getReplicas().forEach(replica -> replica.setCpuPressurePercent(60));

    // The floor is 30 ms, and the interval 60 ms.
    assertThat(measureBatchesPerSecond(0)).isBetween(16L, 17L);
  }

  @Test
  void lingerDoesNotGrowWithTheFloorOfALargeNetwork() {
    int[] voterCounts = new int[15];
    Arrays.fill(voterCounts, 4);
    simulation = new Simulation(SimulationSettings.create(1, voterCounts)).start();

    // Half the floor of 50 ms would allow 40 requests.
    assertThat(measureRequestsPerSecond(2)).isGreaterThan(60);
  }

  /** First lets the interval settle. */
  private long measureBatchesPerSecond(int clusterId) {
    simulation.runFor(Duration.ofSeconds(6));
    long startHeight = getHeight(clusterId);
    simulation.runFor(Duration.ofSeconds(1));
    return getHeight(clusterId) - startHeight;
  }

  private long getHeight(int clusterId) {
    return simulation
        .getReplicas(clusterId)
        .getFirst()
        .getReplica()
        .getStatus()
        .ordering()
        .height();
  }
}
