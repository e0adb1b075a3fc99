package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.core.replica.Replica;
import io.kestrel.protocol.transfer.Transfer;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** The latency of the other banks while one bank submits far more than they do. */
@Execution(ExecutionMode.CONCURRENT)
class BackPressureDeadlineTest {
  private static final int FRANKFURT = 0;
  private static final int SINGAPORE = 1;
  private static final int REGION_COUNT = 3;
  private static final int BANK_COUNT = REGION_COUNT * SimulatedBanks.BANKS_PER_REGION;
  private static final int ROUNDS_PER_SECOND = 50;
  private static final int REFERENCE_BYTES = 140;
  private static final double LINK_MEGABITS_PER_SECOND = 3;

  /** Twice what a link carries. */
  private static final int OVERLOAD_PER_SECOND = 4_000;

  /** About the bytes of 40,000 transfers with the usual references. */
  private static final int PEAK_PER_SECOND = 16_000;

  private ExchangeScenario scenario;
  private Simulation simulation;
  private int heavyBankId;
  private MaxLatency heavyLatency = new MaxLatency();
  private MaxLatency otherLatency = new MaxLatency();

  static LongStream listSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void overloadDelaysOnlyItsSource(long seed) {
    startNetwork(seed);
    throttleOtherRegions();
    MaxLatency onsetLatency = otherLatency;
    submitTransfers(OVERLOAD_PER_SECOND, 2.5);
    otherLatency = new MaxLatency();

    submitTransfers(OVERLOAD_PER_SECOND, 0.8);

    assertThat(onsetLatency.awaitMaxMillis()).isLessThan(850);
    assertThat(otherLatency.awaitMaxMillis()).isLessThan(500);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3})
  void overloadDelaysOnlyItsSourceAlthoughTheLeaderIgnoresTheWindows(long seed)
      throws ReflectiveOperationException {
    startNetwork(seed);
    Replica leader = simulation.findLeader((int) (seed % REGION_COUNT)).getReplica();
    Object throttle =
        ReviewScenario.readField(leader, "ordering", "ownChain", "requests", "throttle");
    Method clearBatches = throttle.getClass().getDeclaredMethod("clearBatches");
    leader.addChainListener((_, _, _) -> ReflectionSupport.invokeMethod(clearBatches, throttle));
    throttleOtherRegions();
    submitTransfers(OVERLOAD_PER_SECOND, 2.5);
    otherLatency = new MaxLatency();

    submitTransfers(OVERLOAD_PER_SECOND, 0.8);

    assertThat(otherLatency.awaitMaxMillis()).isLessThan(500);
  }

  @Test
  void lastingOverloadIsRefusedAtItsSourceAndMovesNoRole() {
    startNetwork(SINGAPORE);
    throttleOtherRegions();
    submitTransfers(OVERLOAD_PER_SECOND, 3);
    otherLatency = new MaxLatency();

    submitTransfers(OVERLOAD_PER_SECOND, 11);
    simulation.runUntil(
        "the excess is refused without waiting for an expiry",
        () -> simulation.getBanks().getOpenSubmissionCount() == 0,
        Duration.ofSeconds(3));

    assertThat(heavyLatency.awaitMaxMillis()).isEqualTo(Long.MAX_VALUE);
    assertThat(otherLatency.awaitMaxMillis()).isLessThan(500);
    assertThat(simulation.getOrderChecker().getEntries().size())
        .as("three quarters of the capacity")
        .isGreaterThan(14 * OVERLOAD_PER_SECOND * 3 / 8);
    assertThat(simulation.getLog().getCount("view_changed")).isZero();
    assertThat(simulation.getLog().getCount("term_changed")).isZero();
  }

  @Test
  void stepFromIdleAndBacklogOfALeaderChangePassAtOnce() {
    startNetwork(SINGAPORE);
    submitTransfers(PEAK_PER_SECOND, 1);
    assertThat(heavyLatency.maxMillis).isBetween(160L, 220L);

    simulation.findLeader(SINGAPORE).setPaused(true);
    submitTransfers(PEAK_PER_SECOND, 1);

    assertThat(heavyLatency.awaitMaxMillis()).isLessThan(700);
  }

  @Test
  void delaysOfACpuShortageThrottleNoBank() {
    startNetwork(SINGAPORE);
    simulation.getReplicas().forEach(replica -> replica.setCpuPressurePercent(1_000));
    simulation.runFor(Duration.ofSeconds(4));
    submitTransfers(PEAK_PER_SECOND / 2, 1);
    simulation.getReplicas().forEach(replica -> replica.starveCpu(Duration.ofMillis(80)));

    submitTransfers(PEAK_PER_SECOND / 2, 4);

    assertThat(heavyLatency.awaitMaxMillis()).isLessThan(otherLatency.awaitMaxMillis() + 400);
  }

  @Test
  void backlogOfACoordinatorChangeMeetsTheFailoverDeadline() {
    startNetwork(SINGAPORE);
    submitTransfers(PEAK_PER_SECOND, 1);

    simulation.getReplicas(FRANKFURT).forEach(SimulatedReplica::losePower);
    submitTransfers(PEAK_PER_SECOND, 1.5);

    assertThat(heavyLatency.awaitMaxMillis()).isLessThan(1_300);
  }

  /** The seed also selects the region of the heavy bank. */
  private void startNetwork(long seed) {
    scenario = new ExchangeScenario(SimulationSettings.create(seed, 4, 4, 4));
    simulation = scenario.simulation;
    heavyBankId = SimulatedBanks.getFirstBankId((int) (seed % REGION_COUNT));
  }

  private void throttleOtherRegions() {
    for (int clusterId = 0; clusterId < REGION_COUNT; clusterId++) {
      if (SimulatedBanks.getFirstBankId(clusterId) != heavyBankId) {
        scenario.throttleCluster(clusterId, LINK_MEGABITS_PER_SECOND);
      }
    }
  }

  private void submitTransfers(int heavyPerSecond, double durationSeconds) {
    SimulatedBanks banks = simulation.getBanks();
    for (int round = 0; round < durationSeconds * ROUNDS_PER_SECOND; round++) {
      for (int count = 0; count < heavyPerSecond / ROUNDS_PER_SECOND; count++) {
        heavyLatency.recordOutcome(banks.submit(heavyBankId, createLargeTransfer()));
      }
      if (round % BANK_COUNT != heavyBankId) {
        otherLatency.recordOutcome(banks.submitNew(round % BANK_COUNT));
      }
      simulation.runFor(Duration.ofSeconds(1).dividedBy(ROUNDS_PER_SECOND));
    }
  }

  private Transfer createLargeTransfer() {
    Transfer small = simulation.getBanks().createTransfer(heavyBankId);
    return new Transfer(
        small.id(),
        small.payerAccount(),
        small.payeeAccount(),
        small.amount(),
        small.currency(),
        new byte[REFERENCE_BYTES]);
  }

  private final class MaxLatency {
    private long maxMillis;
    private int openCount;

    void recordOutcome(CompletableFuture<Outcome> future) {
      long startNanos = simulation.getEvents().getNowNanos();
      openCount++;
      var _ =
          future.thenAccept(
              outcome -> {
                long millis = (simulation.getEvents().getNowNanos() - startNanos) / 1_000_000;
                maxMillis =
                    Math.max(maxMillis, outcome instanceof Outcome.Saved ? millis : Long.MAX_VALUE);
                openCount--;
              });
    }

    /** Returns the highest latency, which is infinite for a transfer that is not saved. */
    long awaitMaxMillis() {
      simulation.runUntil(
          "every submission has an outcome", () -> openCount == 0, Duration.ofSeconds(60));
      return maxMillis;
    }
  }
}
