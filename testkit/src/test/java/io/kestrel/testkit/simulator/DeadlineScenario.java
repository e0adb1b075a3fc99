package io.kestrel.testkit.simulator;

import io.kestrel.client.Outcome;
import java.time.Duration;

/** Five regions of four under a light, steady load, and the highest latency of its transfers. */
final class DeadlineScenario {
  static final int FRANKFURT = 0;
  static final int SINGAPORE = 1;
  static final int REGION_COUNT = 5;

  /** A process does not count its pauses for this long after its start. */
  static final Duration STARTUP_PERIOD = Duration.ofSeconds(10);

  private static final Duration SUBMISSION_INTERVAL = Duration.ofMillis(20);

  final Simulation simulation;
  private long maxLatencyMillis;
  private boolean isEveryTransferSaved = true;

  DeadlineScenario(long seed) {
    this(seed, Duration.ZERO, Duration.ofSeconds(3));
  }

  DeadlineScenario(long seed, Duration idlePeriod, Duration warmUp) {
    simulation = new Simulation(SimulationSettings.create(seed, 4, 4, 4, 4, 4)).start();

    simulation.runFor(idlePeriod);
    submitTransfers(FRANKFURT, warmUp.plusMillis(37 * seed));
    resetMaxLatency();
  }

  void resetMaxLatency() {
    maxLatencyMillis = 0;
  }

  /**
   * Includes the transfers that were open at the call. The result is infinite if any transfer since
   * the start was not saved.
   */
  long measureMaxLatencyMillis(int firstClusterId, Duration duration) {
    submitTransfers(firstClusterId, duration);
    simulation.runUntil(
        "every submission has an outcome",
        () -> simulation.getBanks().getOpenSubmissionCount() == 0,
        Duration.ofSeconds(60));
    return isEveryTransferSaved ? maxLatencyMillis : Long.MAX_VALUE;
  }

  /** Submits transfers in the regions from {@code firstClusterId} on. */
  void submitTransfers(int firstClusterId, Duration duration) {
    for (int round = 0; round < duration.dividedBy(SUBMISSION_INTERVAL); round++) {
      for (int clusterId = firstClusterId; clusterId < REGION_COUNT; clusterId++) {
        submitTransfer(
            SimulatedBanks.getFirstBankId(clusterId) + round % SimulatedBanks.BANKS_PER_REGION);
      }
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
                  maxLatencyMillis = Math.max(maxLatencyMillis, millis);
                  isEveryTransferSaved &= outcome instanceof Outcome.Saved;
                });
  }
}
