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
  /** Replacements by a rotation policy, with liars. */
  SPARES,
  HANDOVER,
  IDENTITY,
  ARCHIVE,
  RUNS,
  MOVES,
  COMBINED,
  ACCEPTORS,
  /** {@link #FAULTS} while one region gets more requests than it can check. */
  OVERLOAD,
  /** {@link #COMBINED} with uniform draws of absences, which may follow a move closely, or none. */
  ABSENCES,
  /** {@link #MIXED} with reservations, groups, returns and freezes in its traffic. */
  SETTLEMENT;

  Scenario createScenario(long seed) {
    return switch (this) {
      case MIXED ->
          List.of(FAULTS, OUTAGES, FAULTS, OUTAGES, ROTATION)
              .get(Math.floorMod(seed, 5))
              .createScenario(seed);
      case SETTLEMENT -> {
        Scenario scenario = MIXED.createScenario(seed);
        scenario.getSimulation().getBanks().enableSettlementTraffic();
        yield scenario;
      }
      case FAULTS -> new RandomScenario(seed);
      case OUTAGES -> new OutageScenario(seed);
      case ROTATION -> new RotationScenario(seed);
      case SPARES -> new SpareScenario(seed);
      case IDENTITY -> new IdentityScenario(seed);
      case HANDOVER -> new HandoverScenario(seed);
      case ARCHIVE -> new ArchiveScenario(seed);
      case MOVES -> new BankMoveScenario(seed);
      case COMBINED -> new CombinedScenario(seed);
      case ABSENCES -> new CombinedScenario(seed, /* hasUniformAbsences= */ true);
      case ACCEPTORS -> new AcceptorScenario(seed);
      case OVERLOAD -> new OverloadFaultScenario(seed);
      case RUNS -> new IdRunScenario(seed);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
