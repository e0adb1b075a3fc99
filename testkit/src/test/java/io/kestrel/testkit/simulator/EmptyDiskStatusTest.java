package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class EmptyDiskStatusTest extends ArchiveScenarioSteps {
  @Test
  void voterWithAnEmptyDiskIsIncompleteUntilItHasCaughtUp() {
    startSmallNetwork(4);
    List<SimulatedReplica> voters = simulation.getVoters(FRANKFURT);
    simulation.runFor(TIME_TO_VOTE);
    voters.forEach(SimulatedReplica::kill);
    SimulatedReplica emptied = voters.getLast();
    emptied.replaceDisk(new SimulatedDisk());

    emptied.start();
    simulation.runFor(TIME_TO_VOTE);

    assertThat(getSyncStatus(emptied).historyComplete()).as("historyComplete").isFalse();
    voters.subList(0, 3).forEach(SimulatedReplica::start);
    waitUntilComplete(emptied);
  }
}
