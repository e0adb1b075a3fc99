package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.disk.SimulatedObjectStore;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowArchiveRepairTest extends ArchiveScenarioSteps {
  private static final Duration STORE_DELAY = Duration.ofMillis(1_500);

  @Test
  void repairCopiesEachIntactGroupOfAnIdRunInOneRead() {
    startSmallNetwork(4, 4);
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    setNewArchive(SINGAPORE);
    dropFirstRun(FRANKFURT);
    simulation.getBanks().stopTraffic();
    store.setFull(true);
    store.deleteObjects("run-0.");
    runUntil("the report", () -> getArchiveStatus(FRANKFURT).damagedRangeCount() > 0);
    simulation.getArchives().setDelay(FRANKFURT, STORE_DELAY);
    store.setFull(false);

    simulation.runUntil(
        "the repair",
        () -> getArchiveStatus(FRANKFURT).damagedRangeCount() == 0,
        Duration.ofSeconds(90));

    assertThat(simulation.getArchives().isIntact(FRANKFURT)).isTrue();
  }
}
