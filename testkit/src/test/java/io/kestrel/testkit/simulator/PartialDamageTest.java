package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Every copy of a segment is damaged, each in another block. */
@Execution(ExecutionMode.CONCURRENT)
class PartialDamageTest extends ArchiveScenarioSteps {
  @Test
  void votersRepairASegmentFromEachOthersIntactBlocks() {
    startSmallNetwork(4);
    growLedger(1_000);
    simulation.getBanks().stopTraffic();
    simulation.runFor(TIME_TO_VOTE);
    List<SimulatedReplica> voters = simulation.getVoters(FRANKFURT);
    for (int index = 0; index < voters.size(); index++) {
      SimulatedDisk disk = voters.get(index).getDisk();
      String path =
          disk.listPaths().stream()
              .filter(name -> name.endsWith(".segment"))
              .sorted()
              .toList()
              .get(3);
      disk.flipBit(path, disk.getFileSize(path) * (index + 1) / 8, 0);
      voters.get(index).getStorage().entries().scrubEntries(0, Integer.MAX_VALUE);
      assertThat(voters.get(index).getStorage().entries().getMissingRanges()).hasSize(1);
    }

    runUntil(
        "the repair",
        () ->
            voters.stream()
                .allMatch(voter -> voter.getStorage().entries().getMissingRanges().isEmpty()));

    voters.forEach(this::assertServesAllEntries);
  }

  @Test
  void regionsRepairAnObjectFromEachOthersIntactBlocks() {
    startSmallNetwork(4, 4);
    List<SimulatedObjectStore> stores = List.of(setNewArchive(FRANKFURT), setNewArchive(SINGAPORE));
    dropFirstRun(FRANKFURT);
    dropFirstRun(SINGAPORE);
    for (int index = 0; index < stores.size(); index++) {
      SimulatedObjectStore store = stores.get(index);
      for (String name : store.listNames("segment-1.")) {
        store.flipBit(name, (int) store.getSize(name) * (index + 1) / 4);
      }
    }

    simulation.runUntil(
        "the repair",
        () ->
            simulation.getArchives().isIntact(FRANKFURT)
                && simulation.getArchives().isIntact(SINGAPORE),
        Duration.ofMinutes(3));
  }
}
