package io.kestrel.testkit.campaign;

import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.testkit.simulator.IdentityTraffic;
import io.kestrel.testkit.simulator.IndexChecker;
import io.kestrel.testkit.simulator.SimulatedBanks;
import io.kestrel.testkit.simulator.SimulatedOperator;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Combines the features that decide which keys a batch records. Banks move, and regions skip their
 * own batches by snapshots and then take writes during a blocked backfill. The traffic has second
 * IDs, and either reservations, groups and returns, or banks that have yet to migrate.
 */
final class CombinedScenario implements Scenario {
  private static final int REGION_COUNT = 3;
  private static final int ABSENCE_COUNT = 2;
  private static final long MEAN_FAULT_GAP_MILLIS = 2_000;

  /** The log is retained for eight intervals. */
  private static final SnapshotInterval SNAPSHOT_INTERVAL = new SnapshotInterval(40, 500);

  private static final Duration ABSENCE = Duration.ofSeconds(7);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final RandomGenerator random;
  private final Simulation simulation;
  private final boolean isUpgrade;

  CombinedScenario(long seed) {
    random = new SplittableRandom(~seed);
    isUpgrade = seed % 4 == 0;
    simulation =
        new Simulation(
            SimulationSettings.create(seed, 4, 4, 4).withSnapshotInterval(SNAPSHOT_INTERVAL),
            isUpgrade ? Rules.V3 : Rules.LATEST);
    if (!isUpgrade) {
      simulation.getBanks().enableSettlementTraffic();
    }
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void run() {
    Set<FaultKind> kinds = EnumSet.allOf(FaultKind.class);
    // An absent region leaves no majority for a change of regions.
    kinds.remove(FaultKind.REGION_CHANGE);
    FaultMix faults = new FaultMix(simulation, random, kinds, /* minCallsPerSecond= */ 2);
    List<Integer> clusterIds = simulation.getGenesis().getTopology().clusterIds();
    if (isUpgrade) {
      SimulatedOperator operator = simulation.getOperator();
      simulation.await(
          "the activation",
          operator.submit(
              Scope.NETWORK, List.of(operator.createActivation(Rules.LATEST, clusterIds))),
          TIMEOUT);
    }
    IdentityTraffic traffic = new IdentityTraffic(simulation);
    traffic.startTraffic(20);
    Cancellable backfillFault = simulation.getBackfillFaults().dropResponses(_ -> true);
    for (int count = 0; count < ABSENCE_COUNT; count++) {
      runAbsence(faults, random.nextInt(REGION_COUNT));
    }
    IndexChecker.checkResolvedIds(simulation, TIMEOUT);

    backfillFault.cancel();
    faults.endFaults();
    simulation.getBanks().awaitReceipts(clusterIds, TIMEOUT);
    traffic.stopTraffic();
    traffic.checkCompletion(TIMEOUT);
    faults.checkCompletion();
    IndexChecker.checkResolvedIds(simulation, TIMEOUT);
  }

  /** The region's batches are ordered while it receives nothing, so its snapshot skips them. */
  private void runAbsence(FaultMix faults, int clusterId) {
    String region = simulation.getRegions().get(clusterId);
    faults.injectFaults(Duration.ofSeconds(1), MEAN_FAULT_GAP_MILLIS);
    for (int count = random.nextInt(3); count > 0; count--) {
      int bankId = SimulatedBanks.getFirstBankId(random.nextInt(REGION_COUNT));
      var _ =
          simulation
              .getOperator()
              .moveBank(bankId, random.nextBoolean() ? clusterId : random.nextInt(REGION_COUNT));
      simulation.runFor(Duration.ofMillis(random.nextLong(600)));
    }
    Cancellable partition =
        simulation
            .getLinks()
            .cutLinks((from, to) -> !from.region().equals(region) && to.region().equals(region));
    faults.injectFaults(ABSENCE, MEAN_FAULT_GAP_MILLIS);
    partition.cancel();
    simulation.runFor(Duration.ofSeconds(6));
  }
}
