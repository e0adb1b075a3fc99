package io.kestrel.testkit.campaign;

import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.storage.index.RunLayout;
import io.kestrel.testkit.simulator.IndexChecker;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * One seed of a campaign on certified ID runs. Voters are down in turn for longer than the log's
 * retention, under the faults of {@link RandomScenario}. No peer serves the entries that certified
 * runs cover, as if the history were endless. After the faults, every region must commit all the
 * same, and no replica may find a recorded ID absent.
 */
public final class IdRunScenario implements Scenario {
  private static final Duration OUTAGE = Duration.ofSeconds(7);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);
  private static final int[] REGION_COUNTS = {1, 1, 1, 2, 3, 3};
  private static final int[] VOTER_COUNTS = {4, 4, 4, 5, 7};

  private final RandomGenerator random;
  private final Simulation simulation;

  public IdRunScenario(long seed) {
    random = new SplittableRandom(~seed);
    simulation =
        new Simulation(
            new RandomSettings(random)
                .drawSettings(seed, REGION_COUNTS, VOTER_COUNTS)
                .withSnapshotInterval(new SnapshotInterval(20L << random.nextInt(3), 500)));
    simulation.setRunLayout(
        new RunLayout(1 + random.nextInt(2), List.of(3 + random.nextInt(2), 5, 6)));
    simulation.setCheckCostFactor(seed % 4 == 3 ? 2_000 : 1);
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void run() {
    FaultMix faults =
        new FaultMix(
            simulation, random, EnumSet.allOf(FaultKind.class), /* minCallsPerSecond= */ 4);
    Cancellable withholding =
        simulation.getBackfillFaults().withholdEntriesBelow(this::getCertifiedEnd);
    for (int count = 2 + random.nextInt(3); count > 0; count--) {
      List<SimulatedReplica> replicas = simulation.getReplicas(0);
      SimulatedReplica absent = replicas.get(random.nextInt(replicas.size()));
      absent.kill();
      faults.injectFaults(OUTAGE, 1_000L << random.nextInt(3));
      absent.start();
      simulation.runFor(Duration.ofSeconds(3));
    }
    faults.endFaults();
    simulation
        .getBanks()
        .awaitReceipts(simulation.getGenesis().getTopology().clusterIds(), RECOVERY_TIMEOUT);
    IndexChecker.checkResolvedIds(simulation, RECOVERY_TIMEOUT);
    withholding.cancel();
    faults.checkCompletion();
  }

  private long getCertifiedEnd() {
    return simulation.getReplicas().stream()
        .filter(SimulatedReplica::isRunning)
        .mapToLong(replica -> replica.getReplica().getLedger().getCertifiedRuns().getEnd())
        .max()
        .orElse(0);
  }
}
