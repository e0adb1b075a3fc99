package io.kestrel.testkit.campaign;

import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.storage.index.RunLayout;
import io.kestrel.testkit.simulator.IndexChecker;
import io.kestrel.testkit.simulator.OldEntryChecker;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * One seed of a campaign on archives. Regions drop their history under the faults of {@link
 * RandomScenario} and {@link ArchiveFaults}, while voters miss more than the log retains. After the
 * faults, every archive must become intact, and every voter must serve each entry and ID.
 */
public final class ArchiveScenario implements Scenario {
  private static final Duration PHASE = Duration.ofSeconds(3);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);
  private static final int[] REGION_COUNTS = {1, 2, 2, 3, 3};
  private static final int[] VOTER_COUNTS = {4, 4, 4, 5, 7};

  private final long seed;
  private final RandomGenerator random;
  private final Simulation simulation;

  public ArchiveScenario(long seed) {
    this.seed = seed;
    random = new SplittableRandom(~seed);
    simulation =
        new Simulation(
            new RandomSettings(random)
                .drawSettings(seed, REGION_COUNTS, VOTER_COUNTS)
                .withSnapshotInterval(new SnapshotInterval(20L << random.nextInt(3), 500)));
    simulation.setRunLayout(
        new RunLayout(
            1 + random.nextInt(2), random.nextBoolean() ? List.of(3, 5, 6) : List.of(3, 5, 7, 8)));
    if (seed % 4 == 3) {
      simulation.getBanks().enableSettlementTraffic();
    }
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void run() {
    // A region that is destroyed may have the only intact copy.
    boolean losesData = random.nextInt(4) > 0;
    Set<FaultKind> kinds = EnumSet.allOf(FaultKind.class);
    if (losesData) {
      kinds.remove(FaultKind.REGION_CHANGE);
    }
    FaultMix faults = new FaultMix(simulation, random, kinds, /* minCallsPerSecond= */ 8);
    ArchiveFaults archiveFaults = new ArchiveFaults(simulation, random);
    simulation.runFor(PHASE.multipliedBy(random.nextInt(4)));
    for (int count = 2 + random.nextInt(2); count > 0; count--) {
      List<SimulatedReplica> replicas = simulation.getReplicas(0);
      SimulatedReplica absent = replicas.get(random.nextInt(replicas.size()));
      absent.kill();
      for (int phase = 0; phase < 2; phase++) {
        faults.injectFaults(PHASE, 1_000L << random.nextInt(2));
        archiveFaults.injectFault(losesData);
      }
      absent.start();
      simulation.runFor(PHASE);
    }
    faults.endFaults();
    IndexChecker.checkResolvedIds(simulation, RECOVERY_TIMEOUT);
    archiveFaults.restoreStores();
    faults.checkCompletion();
    checkArchives();
    new LastCopyFaults(simulation, RECOVERY_TIMEOUT).injectFault(seed);
    checkArchives();
  }

  private void checkArchives() {
    simulation.runUntil(
        "every archive is intact",
        () ->
            simulation.getOperator().isIdle()
                && simulation.getNewestLedger().getTopology().clusterIds().stream()
                    .allMatch(simulation.getArchives()::isIntact),
        RECOVERY_TIMEOUT);
    simulation.finish(RECOVERY_TIMEOUT);
    OldEntryChecker.checkVoters(simulation, RECOVERY_TIMEOUT);
  }
}
