package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.admin.ChangeProgress;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.command.RotationPolicy;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** One intact voter and a spare that relies on its backfill would be f + 1 confirmations. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void backfillOfAWarmSpareDoesNotReleaseAVoter(int damagedVoterCount) {
    startWithHistory(4);
    SimulatedReplica spare = addWarmSpare();
    List<SimulatedReplica> voters = simulation.getVoters(FRANKFURT);
    SimulatedReplica leaving = voters.getLast();
    interceptor.blockBackfill();
    runUntil("the retirement", () -> leaving.getReplica().followRetirement(true).isRecorded());
    // The scrub would find earlier damage in so small a ledger.
    runUntil("the promotion", () -> simulation.getVoters(FRANKFURT).contains(spare));

    voters.subList(0, damagedVoterCount).forEach(DiskReadBackTest::damageSegment);
    damageSegment(spare);
    waitUntilVoting(spare);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(canBeSwitchedOff(leaving)).as("released").isFalse();
    interceptor.clearRule();
    switchOff(leaving);
    List<SimulatedReplica> remaining = simulation.getVoters(FRANKFURT);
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void boundRenewsOnlyAfterTheNewAcceptorHasRepairedItsDisks(boolean isPromoted) {
    genesisAcceptorIds = isPromoted ? List.of(SINGAPORE) : List.of(FRANKFURT, SINGAPORE);
    startWithHistory(4, 4);
    List<SimulatedReplica> voters = simulation.getVoters(FRANKFURT);
    var _ = simulation.getOperator().setAcceptors(List.of(FRANKFURT));
    // The scrub would find earlier damage in so small a ledger.
    runUntil("the change", () -> simulation.getNewestLedger().getTopology().networkEpoch() == 1);
    voters.forEach(DiskReadBackTest::damageSegment);

    waitUntilBoundRenewed(1, FRANKFURT);
    simulation.getReplicas(SINGAPORE).forEach(SimulatedReplica::destroy);

    voters.forEach(this::restartReplica);
    voters.forEach(this::waitUntilComplete);
    voters.forEach(this::assertServesAllEntries);
  }

  @Test
  void addedRegionStartsNoReadBack() {
    startWithHistory(4, 4);

    awaitResult(simulation.getOperator().addRegion("nairobi", 4, /* isAcceptor= */ true));
    runUntil(
        "the activation", () -> simulation.getNewestLedger().getTopology().networkEpoch() == 1);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(getEventCount("disk_read_back_finished")).isZero();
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
  void learnerThatIsCancelledDuringAPauseIsNotReleasedByDamagedVotersThatRestarted() {
    assertThat(isPausedLearnerReleasedByDamagedVoters(/* restartsVoters= */ true)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cancelledLearnerThatAsksAgainIsReleasedOnlyIfTheRestartedVotersAreIntact(boolean isDamaged) {
    startWithHistory(4);
    List<SimulatedReplica> voters = simulation.getVoters(FRANKFURT);
    SimulatedReplica learner = addWaitingLearner();
    cancelLearner(learner);
    learner.kill();
    voters.forEach(this::restartReplica);
    simulation.runFor(TIME_TO_VOTE);
    if (isDamaged) {
      voters.forEach(DiskReadBackTest::damageSegment);
    }

    learner.start();
    simulation.runFor(TIME_TO_VOTE.multipliedBy(2));

    assertThat(canBeSwitchedOff(learner)).as("released").isEqualTo(!isDamaged);
  }

  @Test
  void readBackForOneCancelledLearnerDoesNotReleaseTheNext() {
    startWithHistory(4);
    List<SimulatedReplica> voters = simulation.getVoters(FRANKFURT);
    SimulatedReplica first = addWaitingLearner();
    SimulatedReplica second = addMember(FRANKFURT);
    simulation.runFor(TIME_TO_VOTE);
    cancelLearner(first);
    assertThat(canBeSwitchedOff(first)).isTrue();
    voters.forEach(DiskReadBackTest::damageSegment);

    cancelLearner(second);

    assertThat(canBeSwitchedOff(second)).isFalse();
  }

  @Test
  void repeatedRequestsCauseOneReadBackPerVoter() {
    startWithHistory(4);
    SimulatedReplica learner = addWaitingLearner();
    List<SimulatedReplica> confirmingVoters = new ArrayList<>();
    interceptor.setRule(
        transmission -> {
          if (transmission.getMessage() instanceof SyncResponse.Stored) {
            confirmingVoters.add(transmission.sender());
          } else if (!(transmission.getMessage() instanceof SyncResponse.Entries)) {
            transmission.deliver();
          }
        });

    cancelLearner(learner);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(confirmingVoters).hasSizeGreaterThan(40);
    assertThat(getEventCount("disk_read_back_finished")).isEqualTo(4);
  }

  @Test
  void backfillOfANewVoterCountsForAFormerMemberThatAsksLater() {
    startWithHistory(4);
    List<SimulatedReplica> firstVoters = simulation.getVoters(FRANKFURT);
    for (SimulatedReplica voter : firstVoters) {
      waitUntilVoting(replaceMember(voter));
      runUntil("the release", () -> canBeSwitchedOff(voter));
      simulation.runFor(TIME_TO_VOTE);
    }
    long readBackCount = getEventCount("disk_read_back_finished");
    SimulatedReplica former = firstVoters.getFirst();

    restartReplica(former);

    runUntil("the release", () -> canBeSwitchedOff(former));
    assertThat(getEventCount("disk_read_back_finished")).isEqualTo(readBackCount);
  }

  @Test
  void learnerThatWasDownDuringItsCancellationIsReleased() {
    SimulatedReplica learner = cancelStoppedLearner();

    assertThat(canBeSwitchedOff(learner)).isTrue();
    assertThat(learner.getReplica().getStatus().membership().role()).isNull();
    assertThat(learner.getStorage().epochKeys().listPublicKeys()).isEmpty();
  }

  @Test
  void releasedLearnerCanBeAddedAgain() {
    SimulatedReplica learner = cancelStoppedLearner();

    submitChange(new MemberOperation.AddMember(learner.getMember()));

    assertThat(canBeSwitchedOff(learner)).isFalse();
    interceptor.clearRule();
    waitUntilVoting(learner);
  }

  @Test
  void stalledLearnerThatIsStillListedIsNotReleased() {
    startWithHistory(4, 4, 4);
    SimulatedReplica learner = addWaitingLearner();

    simulation.getLinks().cutLinks((from, to) -> !from.region().equals(to.region()));
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(canBeSwitchedOff(learner)).isFalse();
    assertThat(learner.getStorage().epochKeys().listPublicKeys()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "disks", "archive"})
  void absentLearnerIsReleasedOnlyIfAllThatItHoldsIsIntact(String damage) {
    startWithHistory(4);
    List<SimulatedReplica> voters = simulation.getVoters(FRANKFURT);
    SimulatedReplica learner = addWaitingLearner();
    learner.kill();
    cancelLearner(learner);
    if (damage.equals("disks")) {
      voters.forEach(DiskReadBackTest::damageSegment);
    } else {
      interceptor.clearRule();
      SimulatedObjectStore store = setNewArchive(FRANKFURT);
      dropFirstRun(FRANKFURT);
      if (damage.equals("archive")) {
        store.deleteObjects("segment-3.");
      }
    }

    learner.start();
    simulation.runFor(Duration.ofSeconds(40));

    assertThat(canBeSwitchedOff(learner)).isEqualTo(damage.equals("none"));
  }

  /** Returns the learner 20 s after its next start. */
  private SimulatedReplica cancelStoppedLearner() {
    startWithHistory(4);
    SimulatedReplica learner = addWaitingLearner();
    learner.kill();
    cancelLearner(learner);
    learner.start();
    simulation.runFor(Duration.ofSeconds(20));
    return learner;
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

  private SimulatedReplica addWarmSpare() {
    SimulatedReplica spare = simulation.createLearner(FRANKFURT);
    installHooks(spare);
    spare.start();
    submitChange(new RotationOperation.ApproveSpares(List.of(spare.getMember()), Long.MAX_VALUE));
    submitChange(
        new RotationOperation.SetRotationPolicy(
            new RotationPolicy(20, TIMEOUT.toMillis(), RotationPolicy.NO_MAX_AGE, 1)));
    waitUntilComplete(spare);
    return spare;
  }

  private void cancelLearner(SimulatedReplica learner) {
    submitChange(new MemberOperation.CancelChange(learner.getName()));
  }

  private void submitChange(Operation change) {
    assertThat(
            awaitResult(
                simulation.getOperator().submit(new Scope.RegionScope(FRANKFURT), List.of(change))))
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
