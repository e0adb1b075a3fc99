package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.exchange.ExchangeMessage.BatchDelivery;
import io.kestrel.core.exchange.ExchangeMessage.Delivery;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.testkit.simulator.ExchangeScenario.Transmission;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What slow regions, thin links and changes of relays cost the other regions, on virtual time. */
class ExchangeSimulationTest {
  private static final int SINGAPORE_ID = 1;
  private static final int LAGOS_ID = 3;
  private static final Duration PHASE = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Their majority moves up to 65 ms farther away without Lagos. */
  private static final long MAX_SLOW_REGION_COST_MILLIS = 75;

  /** One batch interval, and far below any round trip. */
  private static final long MAX_JITTER_MILLIS = 10;

  @Test
  void slowRegionDelaysOthersOnlyByTheDistanceOfTheirMajority() {
    checkCostOfImpairedLagos(
        MAX_SLOW_REGION_COST_MILLIS,
        scenario ->
            scenario
                .simulation
                .getReplicas(LAGOS_ID)
                .forEach(scenario::limitToCpuShareOf15Percent));
  }

  @Test
  void coordinatorRelaysChainWhoseDelayIsBelowTheFetchGrace() {
    checkCostOfImpairedLagos(
        MAX_JITTER_MILLIS,
        scenario -> scenario.delayLink(LAGOS_ID, SINGAPORE_ID, Duration.ofMillis(50)));
  }

  @Test
  void restartedReplicaSendsNoPeerMoreFetchesThanItServes() {
    int[] voterCounts = new int[16];
    Arrays.fill(voterCounts, 4);
    Simulation simulation = new Simulation(SimulationSettings.create(1, voterCounts)).start();
    SimulatedReplica restarted = simulation.getReplicas(LAGOS_ID).getLast();
    restarted.kill();
    simulation.runFor(PHASE);
    long failureCount = simulation.getLog().getCount("batch_fetch_failed");
    long fetchCount = simulation.getLog().getCount("batch_fetch_started");

    restarted.start();
    simulation.runFor(PHASE.multipliedBy(2));

    assertThat(simulation.getLog().getCount("batch_fetch_started"))
        .isGreaterThanOrEqualTo(fetchCount + voterCounts.length);
    assertThat(simulation.getLog().getCount("batch_fetch_failed")).isEqualTo(failureCount);
  }

  @Test
  void regionThatReturnsReceivesItsBacklogOnceAndDoesNotPushIt() {
    ExchangeScenario scenario =
        new ExchangeScenario(SimulationSettings.create(1, 4, 4, 13, 4, 4, 4));
    Simulation simulation = scenario.simulation;
    List<SimulatedReplica> returning = simulation.getReplicas(2);
    long firstHeight = getCoordinatorHeight(simulation);
    returning.forEach(SimulatedReplica::kill);
    simulation.getBanks().startTraffic(150);
    simulation.runFor(Duration.ofSeconds(10));
    long lastHeight = getCoordinatorHeight(simulation);
    Map<Delivery, Integer> copyCounts = new EnumMap<>(Delivery.class);
    for (SimulatedReplica sender : simulation.getReplicas()) {
      scenario.rules.put(
          sender,
          message -> {
            if (ByteReader.decode(message, ExchangeMessage::decode) instanceof BatchDelivery batch
                && batch.clusterId() == 0
                && batch.height() == (firstHeight + lastHeight) / 2
                && (batch.delivery() == Delivery.SPREAD || !returning.contains(sender))) {
              copyCounts.merge(batch.delivery(), 1, Integer::sum);
            }
            return message;
          });
    }

    returning.forEach(SimulatedReplica::start);
    simulation.getBanks().awaitReceipts(List.of(2), TIMEOUT);

    assertThat(copyCounts).isEqualTo(Map.of(Delivery.SUBSCRIPTION, 1));
  }

  @Test
  void regionWithManyGapsRecoversSoonAfterThrottleEnds() {
    ExchangeScenario scenario = new ExchangeScenario(SimulationSettings.create(1, 4, 4, 4));
    scenario.throttleCluster(2, 0.2);
    scenario.submitTransfers(Duration.ofSeconds(15));

    scenario.throttleCluster(2, 0);

    // The emulated link first delivers its queue of 2 s.
    assertThat(scenario.simulation.getBanks().awaitReceipts(List.of(2), TIMEOUT))
        .isLessThan(Duration.ofSeconds(4));
  }

  @Test
  void repairsDoNotKeepLinkOfTwiceTheChainsRateCongested() {
    ExchangeScenario scenario = new ExchangeScenario(SimulationSettings.create(1, 4, 4, 4));
    long[] normalMillis = scenario.measureMaxLatencies(PHASE);
    scenario.throttleCluster(2, 0.05);
    scenario.submitTransfers(PHASE);

    scenario.throttleCluster(2, 0.9);
    scenario.submitTransfers(Duration.ofSeconds(30));
    long[] actualMillis = scenario.measureMaxLatencies(PHASE);

    assertLatencies(actualMillis, normalMillis, MAX_SLOW_REGION_COST_MILLIS, List.of(0, 1, 2));
  }

  @ParameterizedTest
  @EnumSource(names = {"SUBSCRIPTION", "SPREAD"})
  void relayThatSkipsOccasionalBatchesIsBypassed(Delivery route) {
    ExchangeScenario scenario = new ExchangeScenario(SimulationSettings.create(1, 4, 4));
    long[] normalMillis = scenario.measureMaxLatencies(PHASE);
    Transmission stream =
        scenario.transmissions.reversed().stream()
            .filter(sent -> sent.sender().getClusterId() == 0)
            .findFirst()
            .orElseThrow();

    scenario.rules.put(
        route == Delivery.SPREAD ? stream.receiver() : stream.sender(),
        message ->
            ByteReader.decode(message, ExchangeMessage::decode) instanceof BatchDelivery batch
                    && batch.height() % 50 == 0
                ? null
                : message);
    scenario.submitTransfers(Duration.ofSeconds(3));
    long[] actualMillis = scenario.measureMaxLatencies(Duration.ofSeconds(6));

    assertLatencies(actualMillis, normalMillis, MAX_JITTER_MILLIS, List.of(0, 1));
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 20})
  void replacingEveryFollowerInterruptsNoStream(long intervalMillis) {
    ExchangeScenario scenario =
        new ExchangeScenario(
            SimulationSettings.create(1, 4, 4, 4)
                .withBatchInterval(Duration.ofMillis(intervalMillis)));
    Simulation simulation = scenario.simulation;
    long[] normalMillis = scenario.measureMaxLatencies(PHASE);

    for (int index = 1; index < 4; index++) {
      for (int clusterId = 0; clusterId < 2; clusterId++) {
        SimulatedReplica voter = simulation.getReplicas(clusterId).get(index);
        simulation.getOperator().replaceMember(voter);
        scenario.killOnceReleased(voter);
      }
      long[] actualMillis = scenario.measureMaxLatencies(Duration.ofSeconds(4));

      assertThat(simulation.getReplicas(0).get(index).isRunning()).isFalse();
      assertThat(simulation.getReplicas(1).get(index).isRunning()).isFalse();
      assertLatencies(actualMillis, normalMillis, intervalMillis, List.of(0, 1, 2));
    }
  }

  @Test
  void batchesThatOvertakeAChangeOfEpochAreNotSentAgain() {
    ExchangeScenario scenario = new ExchangeScenario(SimulationSettings.create(1, 4, 4));
    long[] normalMillis = scenario.measureMaxLatencies(PHASE);
    scenario.batchDelay = Duration.ofMillis(25);

    scenario.simulation.getOperator().addMember(0);
    long[] actualMillis = scenario.measureMaxLatencies(Duration.ofSeconds(5));

    assertThat(scenario.simulation.getVoters(0)).hasSize(5);
    assertLatencies(
        actualMillis,
        normalMillis,
        scenario.batchDelay.toMillis() + MAX_JITTER_MILLIS,
        List.of(0, 1));
  }

  @Test
  void newVoterRelaysOnlyAfterItsWarmUp() {
    ExchangeScenario scenario = new ExchangeScenario(SimulationSettings.create(1, 4, 4, 4));
    Simulation simulation = scenario.simulation;
    simulation.runFor(Duration.ofSeconds(30));
    SimulatedReplica joiner = simulation.getOperator().addMember(0);
    scenario.observeReplica(joiner);
    simulation.runUntil("the learner votes", () -> simulation.getVoters(0).size() == 5, TIMEOUT);
    simulation.getOperator().addMember(0);
    simulation.runUntil("the next one votes", () -> simulation.getVoters(0).size() == 6, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(5));

    // The last voter but one is first in line for the chain of clusterId=1.
    assertThat(recordTransmissions(scenario)).noneMatch(sent -> sent.involves(joiner));
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(recordTransmissions(scenario)).anyMatch(sent -> sent.involves(joiner));
  }

  @Test
  void cutsTravelFromLeaderToLeaderAlsoAfterLeaderChanges() {
    ExchangeScenario scenario = new ExchangeScenario(SimulationSettings.create(1, 4, 4));
    Simulation simulation = scenario.simulation;
    for (int clusterId = 0; clusterId < 2; clusterId++) {
      simulation.findLeader(clusterId).kill();
      simulation.runFor(Duration.ofSeconds(8));

      assertThat(recordTransmissions(scenario))
          .allMatch(
              sent -> sent.sender().equals(simulation.findLeader(sent.sender().getClusterId())))
          .filteredOn(sent -> sent.sender().getClusterId() == 0)
          .extracting(Transmission::receiver)
          .containsOnly(simulation.findLeader(1));
    }
  }

  @Test
  void restartedVoterIsReplacedAsSenderUntilItIsWarm() {
    ExchangeScenario scenario = new ExchangeScenario(SimulationSettings.create(1, 4, 4, 4));
    scenario.simulation.runFor(Duration.ofSeconds(30));
    SimulatedReplica sender = recordTransmissions(scenario).getFirst().sender();

    // Its subscribers see no disconnection, and renew their leases with the new process.
    sender.losePower();
    sender.start();
    scenario.simulation.runFor(Duration.ofSeconds(6));

    assertThat(recordTransmissions(scenario)).noneMatch(sent -> sent.involves(sender));
  }

  private static long getCoordinatorHeight(Simulation simulation) {
    return simulation
        .getReplicas(0)
        .getFirst()
        .getReplica()
        .getStatus()
        .chains()
        .getFirst()
        .height();
  }

  private static void checkCostOfImpairedLagos(
      long maxCostMillis, Consumer<ExchangeScenario> impairment) {
    ExchangeScenario scenario = new ExchangeScenario(SimulationSettings.create(1, 4, 4, 4, 4, 4));
    long[] normalMillis = scenario.measureMaxLatencies(PHASE);

    impairment.accept(scenario);
    scenario.submitTransfers(PHASE);
    long[] actualMillis = scenario.submitTransfers(PHASE);
    scenario.submitTransfers(Duration.ofSeconds(1));

    assertLatencies(actualMillis, normalMillis, maxCostMillis, List.of(0, 1, 2, 4));
  }

  private static void assertLatencies(
      long[] actualMillis, long[] normalMillis, long maxCostMillis, List<Integer> clusterIds) {
    for (int clusterId : clusterIds) {
      assertThat(actualMillis[clusterId])
          .as("highest latency of clusterId=%d", clusterId)
          .isLessThanOrEqualTo(normalMillis[clusterId] + maxCostMillis);
    }
  }

  private static List<Transmission> recordTransmissions(ExchangeScenario scenario) {
    scenario.transmissions.clear();
    scenario.simulation.runFor(PHASE);
    assertThat(scenario.transmissions).isNotEmpty();
    return List.copyOf(scenario.transmissions);
  }
}
