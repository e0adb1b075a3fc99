package io.kestrel.testkit.campaign;

import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.workload.PacketConditions;
import java.time.Duration;
import java.util.EnumSet;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * One seed of a campaign: a random topology under traffic and a random mix of faults and changes.
 * After the faults end, and while colluding voters still lie, every region must commit again within
 * a bound and every change must complete. Then every member must catch up.
 */
public final class RandomScenario implements Scenario {
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(14);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(40);
  private static final int[] REGION_COUNTS = {1, 2, 3, 3, 3, 3, 3, 4, 4, 5};
  private static final int[] VOTER_COUNTS = {4, 4, 4, 4, 4, 4, 4, 5, 6, 7};

  private final RandomGenerator random;
  private final Simulation simulation;

  public RandomScenario(long seed) {
    random = new SplittableRandom(~seed);
    simulation =
        new Simulation(
            new RandomSettings(random)
                .drawSettings(seed, REGION_COUNTS, VOTER_COUNTS)
                .withSnapshotInterval(
                    new SnapshotInterval(20L << random.nextInt(5), 1_000L << random.nextInt(4))));
    // A third of the seeds have ideal links, a third lose packets, and a third also block UDP.
    int variant = Math.floorMod(seed, 3);
    if (variant > 0) {
      RandomGenerator linkRandom = new SplittableRandom(seed);
      simulation
          .getLinks()
          .setPacketConditions(
              new PacketConditions(
                  linkRandom.nextDouble(0.02), linkRandom.nextInt(1, 5), 0, variant == 2));
    }

    // In every fourth seed, the voters of the busier clusters share the verification of requests.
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
    faults.injectFaults(FAULT_PERIOD, 250L << random.nextInt(4));
    faults.endFaults();
    simulation
        .getBanks()
        .awaitReceipts(simulation.getGenesis().getTopology().clusterIds(), RECOVERY_TIMEOUT);
    faults.checkCompletion();
  }
}
