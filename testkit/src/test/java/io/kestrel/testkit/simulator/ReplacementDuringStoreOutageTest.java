package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Singapore replaces all its voters while Frankfurt's store is down. */
class ReplacementDuringStoreOutageTest extends ArchiveScenarioSteps {
  private long firstPositionAtOutage;

  @BeforeEach
  void replaceVotersDuringOutage() {
    startSmallNetwork(4, 4);
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    ArchiveLocation other = simulation.getArchives().createStore(SINGAPORE);
    var _ = simulation.getArchives().setArchive(SINGAPORE, other, 1_000);
    dropFirstRun(FRANKFURT);
    store.setDown(true);
    simulation.runFor(TIME_TO_VOTE);
    firstPositionAtOutage = findFirstStoredPosition();
    assertThat(firstPositionAtOutage).isLessThan(FINAL_RUN_ENTRY_COUNT);
    growLedger(2_500);
    simulation.runFor(TIME_TO_VOTE);
    assertThat(findFirstStoredPosition()).isEqualTo(firstPositionAtOutage);

    for (SimulatedReplica voter : simulation.getVoters(SINGAPORE)) {
      waitUntilVoting(replaceMember(voter));
      simulation.runFor(TIME_TO_VOTE);
      if (voter.getReplica().getStatus().membership().canBeSwitchedOff()) {
        switchOff(voter);
      }
    }
  }

  @Test
  void regionKeepsEntriesThatAnotherRegionCannotServe() {
    assertThat(findFirstStoredPosition())
        .as("first position on Singapore's unreleased disks")
        .isEqualTo(firstPositionAtOutage);
  }

  private long findFirstStoredPosition() {
    return simulation.getReplicas(SINGAPORE).stream()
        .filter(SimulatedReplica::isRunning)
        .mapToLong(replica -> replica.getStorage().entries().getFirstFilePosition())
        .min()
        .orElseThrow();
  }
}
