package io.kestrel.testkit.campaign;

import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.testkit.simulator.IdentityTraffic;
import io.kestrel.testkit.simulator.SimulatedOperator;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * {@link IdentityTraffic} under a random mix of faults, lies and changes. In every second seed the
 * banks were admitted under rules version 3, and migrate while their other clients keep paying.
 */
final class IdentityScenario implements Scenario {
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(12);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(40);
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(2);
  private static final int[] REGION_COUNTS = {1, 1, 2, 3, 3};
  private static final int[] VOTER_COUNTS = {4, 4, 4, 5, 7};

  private final RandomGenerator random;
  private final Simulation simulation;
  private final boolean isUpgrade;

  IdentityScenario(long seed) {
    random = new SplittableRandom(~seed);
    isUpgrade = seed % 2 == 0;
    SimulationSettings settings =
        new RandomSettings(random)
            .drawSettings(seed, REGION_COUNTS, VOTER_COUNTS)
            .withSnapshotInterval(
                new SnapshotInterval(20L << random.nextInt(5), 1_000L << random.nextInt(4)));
    simulation = new Simulation(settings, isUpgrade ? Rules.V3 : Rules.LATEST);
    // A high cost makes the voters share the verification of requests.
    simulation.setCheckCostFactor(random.nextInt(4) == 0 ? 2_000 : 1);
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void run() {
    FaultMix faults =
        new FaultMix(
            simulation, random, EnumSet.allOf(FaultKind.class), /* minCallsPerSecond= */ 8);
    List<Integer> clusterIds = simulation.getGenesis().getTopology().clusterIds();
    if (isUpgrade) {
      SimulatedOperator operator = simulation.getOperator();
      simulation.await(
          "the activation",
          operator.submit(
              Scope.NETWORK, List.of(operator.createActivation(Rules.LATEST, clusterIds))),
          RECOVERY_TIMEOUT);
    }
    IdentityTraffic traffic = new IdentityTraffic(simulation);
    traffic.startTraffic(20 << random.nextInt(3));
    faults.injectFaults(FAULT_PERIOD, 250L << random.nextInt(4));

    faults.endFaults();
    simulation.getBanks().awaitReceipts(clusterIds, RECOVERY_TIMEOUT);
    // Payments from before the faults are repeated after the recovery too.
    simulation.runFor(Duration.ofSeconds(2));
    traffic.stopTraffic();
    traffic.checkCompletion(COMPLETION_TIMEOUT);
    faults.checkCompletion();
  }
}
