package io.kestrel.testkit.campaign;

import java.util.List;
import java.util.Locale;

/** The scenarios that a {@link Campaign} can run. */
public enum ScenarioKind {
  /** Of every five seeds, two run faults, two outages and one rotation. */
  MIXED,
  FAULTS,
  OUTAGES,
  ROTATION,
  HANDOVER,
  IDENTITY;

  Scenario createScenario(long seed) {
    return switch (this) {
      case MIXED ->
          List.of(FAULTS, OUTAGES, FAULTS, OUTAGES, ROTATION)
              .get(Math.floorMod(seed, 5))
              .createScenario(seed);
      case FAULTS -> new RandomScenario(seed);
      case OUTAGES -> new OutageScenario(seed);
      case ROTATION -> new RotationScenario(seed);
      case IDENTITY -> new IdentityScenario(seed);
      case HANDOVER -> new HandoverScenario(seed);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
