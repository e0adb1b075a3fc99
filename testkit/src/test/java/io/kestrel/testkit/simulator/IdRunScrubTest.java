package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.store.IdStore;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bit flips in a final ID run that no look-up, peer or merge reads. */
class IdRunScrubTest extends ArchiveScenarioSteps {
  private IdStore index;
  private IdRun run;
  private int lastPartition;

  @BeforeEach
  void damageRunOfIdleVoter() {
    startSmallNetwork(4);
    growLedger(FINAL_RUN_ENTRY_COUNT + 100);
    simulation.getBanks().stopTraffic();
    simulation.runFor(TIME_TO_VOTE);
    SimulatedReplica voter = listFollowers(FRANKFURT).getFirst();
    index = voter.getStorage().idIndex();
    run = index.listLocalRuns().getFirst();
    assertThat(run.end()).isEqualTo(FINAL_RUN_ENTRY_COUNT);
    lastPartition = requireNonNull(index.findManifest(run)).getHeader().getPartitionCount() - 1;
    assertThat(index.readPartition(run, lastPartition)).isNotNull();

    SimulatedDisk disk = voter.getDisk();
    String path = "id-runs/%019d-%019d.run".formatted(run.start(), run.end());
    disk.flipBit(path, disk.getFileSize(path) - 1, 0);
    simulation.runFor(Duration.ofMinutes(5));
  }

  @Test
  void damagedRunIsRepairedBeforeItsNextRead() {
    assertThat(index.readPartition(run, lastPartition)).as("the damaged partition").isNotNull();
  }
}
