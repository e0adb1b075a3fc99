package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.admin.ChangeProgress;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The only intact copy of a segment is on the disks that leave, and no read has noticed. */
@Execution(ExecutionMode.CONCURRENT)
class DiskReadBackTest extends ArchiveScenarioSteps {
  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void removedVoterIsReleasedOnlyAfterTheRepair(boolean isReplaced, boolean isRunning) {
    startWithHistory(5);
    SimulatedReplica leaving = listFollowers(FRANKFURT).getFirst();
    List<SimulatedReplica> remaining =
        simulation.getVoters(FRANKFURT).stream().filter(voter -> !voter.equals(leaving)).toList();
    if (!isRunning) {
      leaving.kill();
    }
    remaining.forEach(DiskReadBackTest::damageSegment);
    var removal = new MemberOperation.RemoveMember(leaving.getName(), false);
    if (isReplaced) {
      interceptor.blockBackfill();
      waitUntilVoting(replaceMember(leaving));
    } else {
      interceptor.blockBackfill();
      awaitResult(
          simulation.getOperator().submit(new Scope.RegionScope(FRANKFURT), List.of(removal)));
    }

    for (int second = 0; second < 15; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(readProgress(removal)).as("progress").isEqualTo(ChangeProgress.State.WAITING);
      assertThat(isRunning && canBeSwitchedOff(leaving)).as("released").isFalse();
    }
    interceptor.clearRule();
    if (!isRunning) {
      leaving.start();
    }
    switchOff(leaving);
    runUntil("the release", () -> readProgress(removal) == ChangeProgress.State.COMPLETED);
    remaining.forEach(this::restartReplica);
    remaining.forEach(this::waitUntilComplete);
    remaining.forEach(this::assertServesAllEntries);
  }

  @Test
  void retiredRegionIsReleasedOnlyAfterTheRepair() {
    startWithHistory(4, 4);
    simulation.getVoters(FRANKFURT).forEach(DiskReadBackTest::damageSegment);

    assertThat(awaitResult(simulation.getOperator().retireRegion(SINGAPORE, FRANKFURT)))
        .isEqualTo(ResultCode.OK);
    simulation.getReplicas(SINGAPORE).forEach(this::switchOff);

    simulation.getVoters(FRANKFURT).forEach(this::restartReplica);
    simulation.getVoters(FRANKFURT).forEach(this::waitUntilComplete);
    simulation.getVoters(FRANKFURT).forEach(this::assertServesAllEntries);
  }

  /** These fields are what {@code kestrel status --wait} waits for. */
  @Test
  void statusReleasesARetiredRegionOnlyAfterTheRepair() {
    startWithHistory(4, 4);
    List<SimulatedReplica> voters = simulation.getVoters(FRANKFURT);
    voters.forEach(DiskReadBackTest::damageSegment);

    var _ = simulation.getOperator().retireRegion(SINGAPORE, FRANKFURT);
    runUntil(
        "a healthy status",
        () ->
            voters.stream()
                .map(voter -> voter.getReplica().getStatus())
                .allMatch(
                    status ->
                        status.networkEpoch() > 0
                            && status.sync().historyComplete()
                            && status.sync().unverifiedEntryCount() == 0));
    simulation.getReplicas(SINGAPORE).forEach(SimulatedReplica::losePower);

    voters.forEach(this::restartReplica);
    voters.forEach(this::waitUntilComplete);
    voters.forEach(this::assertServesAllEntries);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cancelledLearnerIsReleasedOnlyIfTheVotersDisksAreIntact(boolean isDamaged) {
    startWithHistory(4);
    List<SimulatedReplica> voters = simulation.getVoters(FRANKFURT);
    SimulatedReplica learner = addWaitingLearner();
    if (isDamaged) {
      voters.forEach(DiskReadBackTest::damageSegment);
    }

    cancelLearner(learner);

    assertThat(canBeSwitchedOff(learner)).as("released").isEqualTo(!isDamaged);
  }

  @Test
  void learnerThatIsCancelledDuringAPauseIsNotReleasedByDamagedVoters() {
    assertThat(isPausedLearnerReleasedByDamagedVoters(/* restartsVoters= */ false)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value =
          "A restart forgets the cancellation; see"
              + " journal/bugs/restart-forgets-cancelled-learner.md.",
      withExceptions = AssertionError.class)
  void learnerThatIsCancelledDuringAPauseIsNotReleasedByDamagedVotersThatRestarted() {
    assertThat(isPausedLearnerReleasedByDamagedVoters(/* restartsVoters= */ true)).isFalse();
  }

  private boolean isPausedLearnerReleasedByDamagedVoters(boolean restartsVoters) {
    startWithHistory(4);
    List<SimulatedReplica> voters = simulation.getVoters(FRANKFURT);
    SimulatedReplica learner = addWaitingLearner();
    learner.setPaused(true);
    cancelLearner(learner);
    if (restartsVoters) {
      voters.forEach(this::restartReplica);
    }
    simulation.runFor(TIME_TO_VOTE);
    voters.forEach(DiskReadBackTest::damageSegment);

    learner.setPaused(false);
    simulation.runFor(TIME_TO_VOTE.multipliedBy(2));

    return canBeSwitchedOff(learner);
  }

  /** Returns a learner that is not promoted, since the previous new voter cannot backfill. */
  private SimulatedReplica addWaitingLearner() {
    interceptor.blockBackfill();
    waitUntilVoting(addMember(FRANKFURT));
    SimulatedReplica learner = addMember(FRANKFURT);
    simulation.runFor(TIME_TO_VOTE);
    return learner;
  }

  private void cancelLearner(SimulatedReplica learner) {
    var cancellation = new MemberOperation.CancelChange(learner.getName());
    assertThat(
            awaitResult(
                simulation
                    .getOperator()
                    .submit(new Scope.RegionScope(FRANKFURT), List.of(cancellation))))
        .isEqualTo(ResultCode.OK);
    simulation.runFor(TIME_TO_VOTE);
  }

  private void startWithHistory(int... voterCounts) {
    startSmallNetwork(voterCounts);
    growLedger(1_000);
    simulation.getBanks().stopTraffic();
    simulation.runFor(TIME_TO_VOTE);
  }

  private static void damageSegment(SimulatedReplica voter) {
    SimulatedDisk disk = voter.getDisk();
    String path =
        disk.listPaths().stream()
            .filter(name -> name.endsWith(".segment"))
            .sorted()
            .toList()
            .get(3);
    disk.flipBit(path, disk.getFileSize(path) / 4, 0);
  }

  private static boolean canBeSwitchedOff(SimulatedReplica replica) {
    return replica.getReplica().getStatus().membership().canBeSwitchedOff();
  }

  private ChangeProgress.State readProgress(MemberOperation removal) {
    return awaitResult(simulation.getOperator().readProgress(FRANKFURT, removal, FRANKFURT))
        .state();
  }
}
