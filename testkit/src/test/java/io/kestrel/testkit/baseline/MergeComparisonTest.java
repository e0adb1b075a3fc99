package io.kestrel.testkit.baseline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Outcome;
import io.kestrel.core.merge.MergeProtocol;
import io.kestrel.server.ServerHooks;
import io.kestrel.support.InputException;
import io.kestrel.testkit.simulator.SimulatedBanks;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import io.kestrel.testkit.workload.Workload;
import io.kestrel.testkit.workload.WorkloadParser;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The merge protocols on three clusters, on virtual time. */
class MergeComparisonTest {
  private static final int FRANKFURT = 0;
  private static final int SINGAPORE = 1;
  private static final int SAO_PAULO = 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** The simulation compares every replica's root after each cut, and checks each receipt. */
  @ParameterizedTest
  @ValueSource(strings = {"rounds:1", "rounds:8", "timestamps"})
  void allReplicasExecuteOneOrderThroughLossSkewAndARestart(String mergeName) {
    Simulation simulation = startSimulation(mergeName);
    simulation.getLinks().setNoise(Duration.ofMillis(3).toNanos(), 0.002, 0.002);
    simulation.getReplicas(SINGAPORE).forEach(replica -> replica.setClockOffsetMillis(-70));
    simulation.getBanks().startTraffic(100);
    simulation.runFor(Duration.ofSeconds(5));
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::losePower);
    simulation.runFor(Duration.ofMillis(500));
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::start);
    simulation.getBanks().awaitReceipts(List.of(FRANKFURT, SINGAPORE, SAO_PAULO), TIMEOUT);

    simulation.finish(TIMEOUT);
    assertThat(simulation.getOrderChecker().getEntries()).hasSizeGreaterThan(200);
  }

  /** H2. The slow cluster needs about 100 ms for a batch. */
  @ParameterizedTest
  @CsvSource({"cuts, -20, 20", "rounds:8, 400, 2000", "timestamps, 50, 300"})
  void slowClusterDelaysTheOthersOnlyWithoutCuts(
      String mergeName, long minIncreaseMillis, long maxIncreaseMillis) {
    Simulation simulation = startSimulation(mergeName);
    Duration before = measureMeanLatency(simulation);

    simulation.getReplicas(SAO_PAULO).forEach(replica -> replica.setDiskDelayFactor(100));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(measureMeanLatency(simulation).minus(before).toMillis())
        .isBetween(minIncreaseMillis, maxIncreaseMillis);
  }

  /** P6. */
  @ParameterizedTest
  @CsvSource({"cuts, true", "rounds:8, false", "timestamps, false"})
  void otherRegionsCommitAfterTheLossOfAClusterOnlyWithCuts(
      String mergeName, boolean expectsReceipt) {
    Simulation simulation = startSimulation(mergeName);
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::losePower);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(isSavedWithin(simulation, Duration.ofSeconds(2))).isEqualTo(expectsReceipt);
  }

  @ParameterizedTest
  @CsvSource({"cuts, false", "rounds:8, true", "timestamps, false"})
  void onlyRoundsGiveAReceiptForATransferThatNeverLeftItsRegion(
      String mergeName, boolean expectsReceipt) {
    Simulation simulation = startSimulation(mergeName);
    simulation
        .getLinks()
        .cutLinks(
            (sender, receiver) ->
                sender.region().equals("frankfurt") && !receiver.region().equals("frankfurt"));

    assertThat(isSavedWithin(simulation, Duration.ofSeconds(1))).isEqualTo(expectsReceipt);
  }

  @Test
  void rejectsUnknownNamesAndChangesOfRegions() {
    for (String name : List.of("rounds", "rounds:0", "rounds:1000", "paxos")) {
      assertThatThrownBy(() -> MergeProtocols.parseName(name))
          .isInstanceOf(InputException.class)
          .hasMessageContaining("--merge=" + name);
    }
    Workload workload =
        WorkloadParser.parseText(
            "events = [{ at_s = 1, action = 'add_region', region = 'oslo', replicas = 4 }]");
    MergeProtocols.requireSupported("cuts", workload);
    assertThatThrownBy(() -> MergeProtocols.requireSupported("timestamps", workload))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("adds or retires a region");
  }

  private static Simulation startSimulation(String mergeName) {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4));
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public MergeProtocol.Factory getMergeProtocol() {
            return MergeProtocols.parseName(mergeName);
          }
        };
    simulation.getReplicas().forEach(replica -> replica.setHooks(hooks));
    simulation.start().getBanks().awaitReceipts(List.of(FRANKFURT), TIMEOUT);
    return simulation;
  }

  private static Duration measureMeanLatency(Simulation simulation) {
    int sampleCount = 8;
    Duration total = Duration.ZERO;
    for (int sample = 0; sample < sampleCount; sample++) {
      total = total.plus(simulation.getBanks().awaitReceipts(List.of(FRANKFURT), TIMEOUT));
    }
    return total.dividedBy(sampleCount);
  }

  private static boolean isSavedWithin(Simulation simulation, Duration duration) {
    CompletableFuture<Outcome> outcome =
        simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(FRANKFURT));
    simulation.runFor(duration);
    return outcome.getNow(null) instanceof Outcome.Saved;
  }
}
