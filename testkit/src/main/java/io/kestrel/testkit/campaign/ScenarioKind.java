package io.kestrel.testkit.campaign;

import java.util.Locale;

/** The scenarios that a {@link Campaign} can run. */
public enum ScenarioKind {
  FAULTS,
  ROTATION;

  Scenario createScenario(long seed) {
    return switch (this) {
      case FAULTS -> new RandomScenario(seed);
      case ROTATION -> new RotationScenario(seed);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
