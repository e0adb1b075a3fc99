package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.replica.ReplicaStatus;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.storage.disk.Directory;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No voter is ready, and no margin is positive, while the next loss of a disk is unsafe. */
@Execution(ExecutionMode.CONCURRENT)
class ReadinessTest extends ArchiveScenarioSteps {
  @ParameterizedTest
  @CsvSource({"empty,1", "old,1", "damaged,1", "empty,3", "old,3"})
  void noVoterOfASmallRegionIsReadyUntilTheBackfillEnds(String diskState, int regionCount) {
    startSmallNetwork(regionCount == 1 ? new int[] {4} : new int[] {4, 4, 4});
    SimulatedReplica voter = listFollowers(FRANKFURT).getFirst();
    SimulatedDisk oldDisk = voter.getDisk().copy();
    growHistory();
    voter.kill();
    interceptor.blockBackfill();

    voter.restartOnDisk(
        switch (diskState) {
          case "empty" -> new SimulatedDisk();
          case "old" -> oldDisk;
          default -> deleteSegment(voter.getDisk().copy());
        });

    for (int step = 0; step < 1_000; step++) {
      simulation.runFor(Duration.ofMillis(20));
      assertThat(findProblem(voter)).as("step=%d", step).isNotNull();
    }
    for (SimulatedReplica reporter : simulation.getVoters(FRANKFURT)) {
      assertThat(findProblem(reporter)).isNotNull();
      assertThat(getMargin(reporter)).isZero();
    }
    interceptor.clearRule();
    waitUntilReady(simulation.getVoters(FRANKFURT));
    assertThat(getMargin(voter)).isEqualTo(1);
  }

  @Test
  void oldDiskLacksHistoryBeforeItHasAGap() {
    startSmallNetwork(4);
    SimulatedReplica voter = listFollowers(FRANKFURT).getFirst();
    SimulatedDisk oldDisk = voter.getDisk().copy();
    growHistory();
    interceptor.setRule(
        transmission -> {
          if (!(transmission.getMessage() instanceof SyncResponse.Chunk)) {
            transmission.deliver();
          }
        });

    voter.restartOnDisk(oldDisk);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(getSyncStatus(voter).missingEntryCount()).isZero();
    assertThat(findProblem(getLeader(FRANKFURT))).as("problem").startsWith("HISTORY_AT_RISK");
  }

  @Test
  void reportOfTheEndedProcessDoesNotCountForAnEmptyDisk() {
    startSmallNetwork(4);
    growHistory();
    SimulatedReplica leader = getLeader(FRANKFURT);
    SimulatedReplica voter = listFollowers(FRANKFURT).getFirst();
    voter.kill();
    interceptor.blockBackfill();
    runUntil("no margin", () -> getMargin(leader) == 0);

    voter.restartOnDisk(new SimulatedDisk());

    for (int step = 0; step < 1_000; step++) {
      simulation.runFor(Duration.ofMillis(5));
      assertThat(getMargin(leader)).as("step=%d", step).isZero();
    }
  }

  @Test
  void backfillingVoterServesButIsNotReady() {
    SimulatedReplica voter = startWithBackfillingVoter(4);

    assertThat(findProblem(voter)).startsWith("HISTORY_INCOMPLETE");
    assertThat(findProblem(getLeader(FRANKFURT)))
        .startsWith("HISTORY_AT_RISK")
        .contains(voter.getName());
    saveTransfer(FRANKFURT);
  }

  @Test
  void peersOfAnIncompleteVoterAreReadyOnlyWhileTheyHaveAMargin() {
    SimulatedReplica voter = startWithBackfillingVoter(7);
    List<SimulatedReplica> peers =
        listFollowers(FRANKFURT).stream().filter(peer -> !peer.equals(voter)).toList();
    assertThat(findProblem(peers.getFirst())).isNull();
    assertThat(getMargin(peers.getFirst())).isEqualTo(1);

    peers.getLast().kill();
    simulation.runFor(TIME_TO_VOTE);

    assertThat(findProblem(peers.getFirst())).startsWith("HISTORY_AT_RISK");
  }

  @Test
  void incompleteVoterThatStopsStillCounts() {
    startWithBackfillingVoter(4).kill();
    simulation.runFor(TIME_TO_VOTE);

    assertThat(findProblem(getLeader(FRANKFURT))).startsWith("HISTORY_AT_RISK");
  }

  @Test
  void completeVoterThatStopsOnlyLowersTheMargin() {
    startSmallNetwork(4);
    growHistory();

    listFollowers(FRANKFURT).getFirst().kill();
    simulation.runFor(TIME_TO_VOTE);

    assertThat(findProblem(getLeader(FRANKFURT))).isNull();
    assertThat(getMargin(getLeader(FRANKFURT))).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rolloutOfEmptyDisksSurvivesAPowerLossAtEachFirstReadiness(boolean hasArchive) {
    startSmallNetwork(4);
    if (hasArchive) {
      setNewArchive(FRANKFURT);
      dropFirstRun(FRANKFURT);
    }
    growHistory();
    simulation.getBanks().stopTraffic();

    for (SimulatedReplica voter : simulation.getVoters(FRANKFURT)) {
      interceptor.blockBackfill();
      voter.restartOnDisk(new SimulatedDisk());
      simulation.runFor(TIME_TO_VOTE);
      interceptor.clearRule();
      waitUntilReady(List.of(voter));

      interceptor.blockBackfill();
      voter.losePower();
      voter.start();
      waitUntilReady(List.of(voter));
    }

    interceptor.clearRule();
    simulation.getVoters(FRANKFURT).forEach(this::assertServesAllEntries);
  }

  @Test
  void votersAreNotReadyWhileTheyKeepEntriesThatTheirArchiveMayLack() {
    startSmallNetwork(4, 4);
    setNewArchive(SINGAPORE);
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    // Without the other region's confirmation, the floor rises and no file is deleted.
    interceptor.setRule(
        transmission -> {
          if (!(transmission.getMessage() instanceof SyncResponse.Stored)) {
            transmission.deliver();
          }
        });
    growLedger(2 * FINAL_RUN_ENTRY_COUNT);
    waitUntilDropped(FRANKFURT, FINAL_RUN_ENTRY_COUNT);
    List<SimulatedReplica> voters = simulation.getVoters(FRANKFURT);
    waitUntilReady(voters);

    store.setDown(true);

    runUntil("no readiness", () -> voters.stream().allMatch(voter -> findProblem(voter) != null));
    assertThat(voters).allMatch(voter -> getStatus(voter).findServingProblem() == null);
    store.setDown(false);
    waitUntilReady(voters);
  }

  /** Returns a voter that knows every ID by certified runs, and cannot fetch the first entries. */
  private SimulatedReplica startWithBackfillingVoter(int voterCount) {
    startSmallNetwork(voterCount);
    growHistory();
    SimulatedReplica voter = listFollowers(FRANKFURT).getFirst();
    voter.kill();
    interceptor.blockBackfill();
    voter.restartOnDisk(deleteSegment(voter.getDisk().copy()));
    runUntil("the voter serves", () -> getStatus(voter).findServingProblem() == null);
    simulation.runFor(TIME_TO_VOTE);
    assertThat(getStatus(voter).findServingProblem()).isNull();
    return voter;
  }

  private void growHistory() {
    growLedger(3 * FINAL_RUN_ENTRY_COUNT);
    simulation.runFor(LONG_OUTAGE);
    waitUntilReady(simulation.getVoters(FRANKFURT));
  }

  private static SimulatedDisk deleteSegment(SimulatedDisk disk) {
    Directory entries = disk.getRoot().openSubdirectory("entries");
    entries.delete(entries.listFiles(".segment").get(3));
    return disk;
  }

  private void waitUntilReady(List<SimulatedReplica> voters) {
    runUntil("readiness", () -> voters.stream().allMatch(voter -> findProblem(voter) == null));
  }

  private static @Nullable String findProblem(SimulatedReplica voter) {
    return getStatus(voter).findReadinessProblem();
  }

  private static int getMargin(SimulatedReplica voter) {
    return getStatus(voter).health().computeFailureMargin().value();
  }

  private static ReplicaStatus getStatus(SimulatedReplica voter) {
    return voter.getReplica().getStatus();
  }
}
