package io.kestrel.testkit.campaign;

import java.util.List;
import java.util.Locale;

/** The scenarios that a {@link Campaign} can run. */
public enum ScenarioKind {
  /** Of every ten seeds, four run faults, four outages, one rotation and one handover. */
  MIXED,
  FAULTS,
  OUTAGES,
  ROTATION,
  HANDOVER;

  Scenario createScenario(long seed) {
    return switch (this) {
      case MIXED ->
          List.of(FAULTS, OUTAGES, FAULTS, OUTAGES, seed % 2 == 0 ? ROTATION : HANDOVER)
              .get(Math.floorMod(seed, 5))
              .createScenario(seed);
      case FAULTS -> new RandomScenario(seed);
      case OUTAGES -> new OutageScenario(seed);
      case ROTATION -> new RotationScenario(seed);
      case HANDOVER -> new HandoverScenario(seed);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
