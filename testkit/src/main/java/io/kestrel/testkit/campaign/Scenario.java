package io.kestrel.testkit.campaign;

import io.kestrel.testkit.simulator.Simulation;

/** One seed of a {@link Campaign}. */
public interface Scenario {
  Simulation getSimulation();

  /**
   * Runs the scenario, and throws {@link SimulationFailure} if a promise or a deadline is broken.
   */
  void run();
}
