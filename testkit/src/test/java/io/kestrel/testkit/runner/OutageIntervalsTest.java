package io.kestrel.testkit.runner;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.history.AvailabilityInterval;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OutageIntervalsTest {
  private static final Availability HEALTHY = new Availability(Set.of(), Set.of("a", "b", "c"));
  private static final Availability OUTAGE = new Availability(Set.of("a"), Set.of("b", "c"));

  private final OutageIntervals outages = new OutageIntervals(HEALTHY);

  @Test
  void outageLastsFromTheEffectOfAFaultToTheFirstStepThatUndoesIt() {
    runTransition(6_000_000, OUTAGE, 8_800_000);
    runTransition(20_000_000, HEALTHY, 22_000_000);

    assertOutage(9_050_000, 19_750_000);
  }

  @Test
  void outageWaitsForAnEarlierFaultThatHasNotTakenEffect() {
    outages.beginTransition(5_000_000);
    outages.recordAvailability(HEALTHY);
    runTransition(6_000_000, OUTAGE, 6_100_000);
    outages.endTransition(5_000_000, 8_000_000);
    runTransition(20_000_000, HEALTHY, 20_000_000);

    assertOutage(8_250_000, 19_750_000);
  }

  @Test
  void unrelatedFaultDoesNotDivideAnOutage() {
    runTransition(6_000_000, OUTAGE, 6_000_000);
    runTransition(10_000_000, OUTAGE, 13_000_000);
    runTransition(20_000_000, HEALTHY, 20_000_000);

    assertOutage(6_250_000, 19_750_000);
  }

  private void runTransition(long startMicros, Availability availability, long endMicros) {
    outages.beginTransition(startMicros);
    outages.recordAvailability(availability);
    outages.endTransition(startMicros, endMicros);
  }

  private void assertOutage(long startMicros, long endMicros) {
    assertThat(outages.listIntervals())
        .containsExactly(
            new AvailabilityInterval(
                startMicros, endMicros, OUTAGE.lostRegions(), OUTAGE.healthyRegions()));
  }
}
