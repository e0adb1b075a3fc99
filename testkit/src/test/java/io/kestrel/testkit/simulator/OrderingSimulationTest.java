package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.protocol.runtime.Cancellable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The promises about order and availability, with their deadlines on virtual time. */
@Execution(ExecutionMode.CONCURRENT)
class OrderingSimulationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int FRANKFURT = 0;
  private static final int SINGAPORE = 1;
  private static final int SAO_PAULO = 2;
  private static final int LAGOS = 3;
  private static final int SYDNEY = 4;

  private final Simulation simulation =
      new Simulation(SimulationSettings.create(1, 7, 4, 4, 4, 4)).start();

  @BeforeEach
  void startTraffic() {
    simulation.getBanks().startTraffic(100);
    simulation.runFor(Duration.ofSeconds(2));
  }

  @Test
  void settlesWithinTheRoundTripAndThreeBatchIntervals() {
    for (int clusterId = FRANKFURT; clusterId <= SYDNEY; clusterId++) {
      assertThat(measureTimeToReceipt(clusterId)).isLessThanOrEqualTo(Duration.ofMillis(300));
    }
    simulation.finish(TIMEOUT);
  }

  @Test
  void replacesCrashedLeaderWithinOneSecond() {
    simulation.findLeader(FRANKFURT).kill();

    assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(Duration.ofSeconds(1));
    simulation.finish(TIMEOUT);
  }

  @Test
  void replacesHungLeaderWithinTwoSeconds() {
    SimulatedReplica leader = simulation.findLeader(SINGAPORE);
    leader.setPaused(true);

    assertThat(measureTimeToReceipt(SINGAPORE)).isLessThan(Duration.ofSeconds(2));
    leader.setPaused(false);
    simulation.finish(TIMEOUT);
  }

  @Test
  void otherRegionsResumeWithinThreeSecondsWhenTheCoordinatorLosesItsQuorum() {
    List<SimulatedReplica> lost = simulation.getReplicas(FRANKFURT).subList(0, 3);
    lost.forEach(SimulatedReplica::losePower);

    Duration stall = measureTimeToReceipt(SYDNEY);
    assertThat(stall).isLessThan(Duration.ofMillis(2_500));
    simulation.runFor(Duration.ofMillis(2_500).minus(stall));
    assertThat(simulation.await("an outcome", submit(FRANKFURT), Duration.ofSeconds(1)))
        .isInstanceOf(Outcome.Refused.class);

    simulation.runFor(Duration.ofSeconds(30));
    lost.forEach(SimulatedReplica::start);
    assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(Duration.ofSeconds(10));
    simulation.finish(TIMEOUT);
  }

  @Test
  void idleClustersMakeAboutTwoBatchesPerSecondAndSettleTheNextTransferAtOnce() {
    for (int clusterId = FRANKFURT; clusterId <= SYDNEY; clusterId++) {
      waitUntilIdle();
      long startHeight = getLeaderHeight(clusterId);
      simulation.runFor(Duration.ofSeconds(9));

      assertThat(getLeaderHeight(clusterId) - startHeight).isBetween(19L, 21L);
      assertThat(measureTimeToReceipt(clusterId)).isLessThanOrEqualTo(Duration.ofMillis(300));
    }
  }

  @ParameterizedTest
  @CsvSource({"crash, 1000", "hang, 2000", "lost quorum, 3000"})
  void idleNetworkKeepsTheDeadlinesAfterACoordinatorFault(String fault, int deadlineMillis) {
    waitUntilIdle();
    switch (fault) {
      case "crash" -> simulation.findLeader(FRANKFURT).kill();
      case "hang" -> simulation.findLeader(FRANKFURT).setPaused(true);
      default -> simulation.getReplicas(FRANKFURT).forEach(SimulatedReplica::losePower);
    }

    assertThat(measureTimeToReceipt(SYDNEY)).isLessThan(Duration.ofMillis(deadlineMillis));
  }

  @Test
  void preferredCoordinatorReturnsAfterEightHealthySecondsWhichDoubleWithEachFailure() {
    simulation.getBanks().startTraffic(5);
    for (int expectedSeconds : List.of(8, 16, 32, 64)) {
      assertThat(measureReturnOfPreferredCoordinator())
          .isBetween(Duration.ofSeconds(expectedSeconds), Duration.ofSeconds(expectedSeconds + 4));
    }
    simulation.finish(TIMEOUT);
  }

  @Test
  void minorityRefusesWritesAndRejoinsAfterAPartition() {
    Cancellable cut = cutOff(List.of("singapore", "sydney"));
    simulation.runFor(Duration.ofMillis(3_200));

    assertThat(simulation.await("an outcome", submit(SYDNEY), Duration.ofSeconds(1)))
        .isInstanceOf(Outcome.Refused.class);
    assertThat(measureTimeToReceipt(LAGOS)).isLessThan(Duration.ofMillis(500));

    simulation.runFor(Duration.ofSeconds(20));
    cut.cancel();
    assertThat(measureTimeToReceipt(SYDNEY)).isLessThan(Duration.ofSeconds(10));
    simulation.finish(TIMEOUT);
  }

  @ParameterizedTest
  @CsvSource({"frankfurt, false", "sydney, false", "frankfurt, true", "sydney, true"})
  void regionThatIsCutOffRefusesWritesWithinThreeSeconds(String region, boolean stillReceives) {
    Cancellable cut =
        stillReceives
            ? simulation
                .getLinks()
                .cutLinks(
                    (sender, receiver) ->
                        sender.region().equals(region) && !receiver.region().equals(region))
            : cutOff(List.of(region));
    simulation.runFor(Duration.ofMillis(2_950));

    CompletableFuture<Outcome> outcome = submit(simulation.getRegions().indexOf(region));
    assertThat(simulation.await("an outcome", outcome, Duration.ofMillis(40)))
        .isInstanceOf(Outcome.Refused.class);
    assertThat(simulation.getBanks().getSubmissions())
        .filteredOn(submission -> submission.outcome().getNow(null) instanceof Outcome.Refused)
        .extracting(submission -> submission.bankId() / SimulatedBanks.BANKS_PER_REGION)
        .containsOnly(simulation.getRegions().indexOf(region));
    cut.cancel();
    simulation.finish(TIMEOUT);
  }

  @Test
  void thirdRegionRelaysAroundABrokenLink() {
    simulation
        .getLinks()
        .cutLinks(
            (sender, receiver) ->
                List.of(sender.region(), receiver.region())
                    .containsAll(List.of("frankfurt", "sao-paulo")));
    simulation.runFor(Duration.ofSeconds(8));

    for (int attempt = 0; attempt < 10; attempt++) {
      assertThat(measureTimeToReceipt(SAO_PAULO)).isLessThan(Duration.ofMillis(700));
    }
    assertThat(getCoordinatorId()).isEqualTo(FRANKFURT);
    simulation.finish(TIMEOUT);
  }

  @Test
  void receiptsSurviveAPowerLossOfEveryReplica() {
    simulation.getReplicas().forEach(SimulatedReplica::losePower);
    simulation.getReplicas().forEach(SimulatedReplica::start);

    assertThat(measureTimeToReceipt(LAGOS)).isLessThan(Duration.ofSeconds(10));
    simulation.finish(TIMEOUT);
  }

  @Test
  void clockStepsOfAnHourStallNoRegion() {
    for (long offsetMillis : new long[] {3_600_000, -3_600_000, 0}) {
      simulation.findLeader(FRANKFURT).setClockOffsetMillis(offsetMillis);
      simulation.getReplicas(LAGOS).forEach(replica -> replica.setClockOffsetMillis(offsetMillis));

      assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(Duration.ofSeconds(2));
      assertThat(measureTimeToReceipt(LAGOS)).isLessThan(Duration.ofSeconds(3));
    }
    simulation.finish(TIMEOUT);
  }

  private Cancellable cutOff(List<String> regions) {
    return simulation
        .getLinks()
        .cutLinks(
            (sender, receiver) ->
                regions.contains(sender.region()) != regions.contains(receiver.region()));
  }

  private Duration measureReturnOfPreferredCoordinator() {
    Cancellable cut = cutOff(List.of("frankfurt"));
    simulation.runUntil("another coordinator", () -> getCoordinatorId() != FRANKFURT, TIMEOUT);
    cut.cancel();
    return simulation.runUntil(
        "frankfurt coordinates", () -> getCoordinatorId() == FRANKFURT, TIMEOUT.multipliedBy(2));
  }

  private int getCoordinatorId() {
    return simulation.getReplicas(LAGOS).getFirst().getReplica().getStatus().coordinatorClusterId();
  }

  private CompletableFuture<Outcome> submit(int clusterId) {
    return simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(clusterId));
  }

  private void waitUntilIdle() {
    simulation.getBanks().stopTraffic();
    simulation.runFor(Duration.ofSeconds(5));
  }

  private long getLeaderHeight(int clusterId) {
    return simulation.findLeader(clusterId).getReplica().getStatus().ordering().height();
  }

  private Duration measureTimeToReceipt(int clusterId) {
    return simulation.getBanks().awaitReceipts(List.of(clusterId), TIMEOUT);
  }
}
