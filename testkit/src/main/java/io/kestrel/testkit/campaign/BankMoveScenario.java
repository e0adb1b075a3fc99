package io.kestrel.testkit.campaign;

import io.kestrel.testkit.simulator.SimulatedBanks;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.EnumSet;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Moves two banks between random regions, about once a second, under a mix of all faults. */
final class BankMoveScenario implements Scenario {
  private static final int MOVE_COUNT = 10;
  private static final int MIN_CALLS_PER_SECOND = 20;
  private static final long MEAN_FAULT_GAP_MILLIS = 500;

  private final RandomGenerator random;
  private final Simulation simulation;

  BankMoveScenario(long seed) {
    random = new SplittableRandom(seed);
    simulation = new Simulation(SimulationSettings.create(seed, 4, 4, seed % 2 == 0 ? 4 : 7));
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void run() {
    FaultMix faults =
        new FaultMix(simulation, random, EnumSet.allOf(FaultKind.class), MIN_CALLS_PER_SECOND);
    int regionCount = simulation.getGenesis().getClusters().size();
    for (int count = 0; count < MOVE_COUNT; count++) {
      var _ =
          simulation
              .getOperator()
              .moveBank(
                  SimulatedBanks.getFirstBankId(random.nextInt(2)), random.nextInt(regionCount));
      faults.injectFaults(Duration.ofMillis(random.nextLong(1_500)), MEAN_FAULT_GAP_MILLIS);
    }
    faults.endFaults();
    faults.checkCompletion();
  }
}
