package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TransferReceipt;
import io.kestrel.client.admin.ChangeProgress;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The evidence about an archive that the release of a disk needs. */
@Execution(ExecutionMode.CONCURRENT)
class ArchiveReleaseTest extends ArchiveScenarioSteps {
  /** The scrub then needs about a minute for a cycle. */
  private static final Duration SLOW_STORE_DELAY = Duration.ofMillis(700);

  private TransferReceipt oldReceipt;
  private SimulatedObjectStore store;

  @ParameterizedTest
  @ValueSource(strings = {"segment-0.", "run-0-"})
  void unreadableObjectIsReportedAndRepaired(String prefix) {
    startWithDroppedPrefix(4, 4);
    store.setFull(true);

    while (store.listNames(prefix).stream().anyMatch(store::isIntact)) {
      store.makeObjectUnreadable(prefix, simulation.getRandom());
    }

    runUntil("the report", () -> getArchiveStatus(FRANKFURT).damagedRangeCount() > 0);
    store.setFull(false);
    runUntil("the repair", () -> getArchiveStatus(FRANKFURT).damagedRangeCount() == 0);
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    retireSingapore();
    simulation.getReplicas(SINGAPORE).forEach(this::switchOff);
    assertRetryKeepsPosition(oldReceipt);
    assertServesAllEntries(getLeader(FRANKFURT));
  }

  @Test
  void outageOfTheWholeStoreIsNoDamage() {
    startWithDroppedPrefix(4);

    store.setDown(true);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(listDamagedRangeCounts()).containsOnly(0);
  }

  @Test
  void knownDamageSurvivesARestartOfTheRegion() {
    startWithDroppedPrefix(4);
    store.makeObjectUnreadable("segment-0.", simulation.getRandom());
    store.deleteObjects("segment-1.");
    runUntil("the reports", () -> !listDamagedRangeCounts().contains(0));
    simulation.runFor(Duration.ofSeconds(1));

    store.setDown(true);
    restartFrankfurt();

    assertThat(listDamagedRangeCounts()).as("damaged ranges").doesNotContain(0);
  }

  @Test
  void damageEndsOnceTheObjectIsReadableAgain() {
    startWithDroppedPrefix(4);
    store.makeObjectUnreadable("segment-0.", simulation.getRandom());
    runUntil("the reports", () -> !listDamagedRangeCounts().contains(0));

    store.makeObjectsReadable();

    runUntil("no damage", () -> listDamagedRangeCounts().stream().allMatch(count -> count == 0));
  }

  @Test
  void retiredRegionIsReleasedOnlyAfterAFullReadBack() {
    startWithDroppedPrefix(4, 4);
    simulation.getArchives().setDelay(FRANKFURT, SLOW_STORE_DELAY);
    long droppedSize = getArchiveStatus(FRANKFURT).retentionFloor();
    var _ = store.takeReadNames();

    retireSingapore();
    switchOff(simulation.getReplicas(SINGAPORE).getFirst());

    assertSegmentsWereRead(droppedSize);
  }

  @Test
  void boundRenewsOnlyAfterThePromotedRegionHasRepairedItsArchive() {
    genesisAcceptorIds = List.of(SINGAPORE);
    startWithDroppedPrefix(4, 4);
    simulation.getBanks().stopTraffic();
    simulation.getArchives().setDelay(FRANKFURT, SLOW_STORE_DELAY);
    assertThat(awaitResult(simulation.getOperator().setAcceptors(List.of(FRANKFURT))))
        .isEqualTo(ResultCode.OK);
    store.deleteObjects("segment-7.");

    waitUntilBoundRenewed(1, FRANKFURT);

    assertThat(store.listNames("segment-7.")).as("repaired objects").isNotEmpty();
    simulation.getReplicas(SINGAPORE).forEach(SimulatedReplica::destroy);
    simulation.getArchives().setDelay(FRANKFURT, Duration.ZERO);
    assertServesAllEntries(getLeader(FRANKFURT));
  }

  @Test
  void readBackIsRepeatedNeitherAfterARestartNorByAJoiner() {
    startWithDroppedPrefix(4, 4);
    retireSingapore();
    simulation.getReplicas(SINGAPORE).forEach(this::switchOff);
    simulation.runFor(TIME_TO_VOTE);
    simulation.getArchives().setDelay(FRANKFURT, Duration.ofDays(1));

    restartFrankfurt();

    assertThat(simulation.getVoters(FRANKFURT)).allMatch(voter -> countUnverified(voter) == 0);
    simulation.getArchives().setDelay(FRANKFURT, SLOW_STORE_DELAY);
    restartFrankfurt();
    SimulatedReplica joiner = simulation.getOperator().addMember(FRANKFURT);
    waitUntilVoting(joiner);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(countUnverified(joiner)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void silentVoterIsNotReleasedWhileTheArchiveLacksItsEntries(boolean isStoreDown) {
    startWithDroppedPrefix(4);
    SimulatedReplica silent = listFollowers(FRANKFURT).getFirst();
    silent.kill();
    simulation.getArchives().setDelay(FRANKFURT, SLOW_STORE_DELAY);
    store.setDown(isStoreDown);
    if (!isStoreDown) {
      store.makeObjectUnreadable("segment-1.", simulation.getRandom());
    }

    waitUntilVoting(replaceMember(silent));

    for (int second = 0; second < 30; second++) {
      assertThat(readRemoval(silent)).as("progress").isEqualTo(ChangeProgress.State.WAITING);
      simulation.runFor(Duration.ofSeconds(1));
    }
    store.setDown(false);
    store.makeObjectsReadable();
    simulation.getArchives().setDelay(FRANKFURT, Duration.ZERO);
    runUntil("the release", () -> readRemoval(silent) == ChangeProgress.State.COMPLETED);
  }

  @Test
  void replacementOfARunningVoterDoesNotRestartTheReadBack() {
    startWithDroppedPrefix(4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    SimulatedReplica observed = followers.get(1);
    followers.getFirst().kill();
    simulation.getArchives().setDelay(FRANKFURT, SLOW_STORE_DELAY);
    waitUntilVoting(replaceMember(followers.getFirst()));
    long droppedSize = getArchiveStatus(FRANKFURT).retentionFloor();
    runUntil("the read-back", () -> countUnverified(observed) > 0);
    runUntil("its progress", () -> countUnverified(observed) < droppedSize * 3 / 4);
    simulation.getBanks().stopTraffic();

    waitUntilVoting(replaceMember(followers.getLast()));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(countUnverified(observed)).isLessThan(droppedSize * 3 / 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void silentVoterIsReleasedWhileEachVoterIsReplacedWithinOneReadBack(boolean areOthersSilent) {
    startWithDroppedPrefix(4);
    simulation.getBanks().stopTraffic();
    simulation.runFor(TIME_TO_VOTE);
    SimulatedReplica silent = listFollowers(FRANKFURT).getFirst();
    silent.kill();
    simulation.getArchives().setDelay(FRANKFURT, SLOW_STORE_DELAY);
    waitUntilVoting(replaceMember(silent));
    long droppedSize = getArchiveStatus(FRANKFURT).retentionFloor();
    var _ = store.takeReadNames();

    for (int count = 0;
        count < 16 && readRemoval(silent) == ChangeProgress.State.WAITING;
        count++) {
      SimulatedReplica oldest =
          simulation.getReplicas(FRANKFURT).stream()
              .filter(simulation.getVoters(FRANKFURT)::contains)
              .findFirst()
              .orElseThrow();
      if (areOthersSilent) {
        oldest.kill();
      }
      waitUntilVoting(replaceMember(oldest));
      runUntil(
          "its handover",
          () ->
              areOthersSilent
                  || simulation
                          .getNewestLedger()
                          .findMember(FRANKFURT, oldest.getMember().identityKey())
                      == null);
      oldest.losePower();
      // The first read in an epoch only starts the voters' flush.
      var _ = readRemoval(silent);
      simulation.runFor(Duration.ofSeconds(10));
    }

    assertThat(readRemoval(silent)).as("progress").isEqualTo(ChangeProgress.State.COMPLETED);
    assertSegmentsWereRead(droppedSize);
  }

  @Test
  void silentVoterIsNotReleasedWhileAnotherRegionsStoreIsDown() {
    startWithDroppedPrefix(4, 4);
    SimulatedObjectStore otherStore = setNewArchive(SINGAPORE);
    waitUntilDropped(SINGAPORE, 2_560);
    SimulatedReplica silent = listFollowers(FRANKFURT).getFirst();
    otherStore.setDown(true);
    restartFrankfurt();
    silent.kill();

    waitUntilVoting(replaceMember(silent));
    for (int second = 0; second < 45; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(readRemoval(silent)).as("progress").isEqualTo(ChangeProgress.State.WAITING);
    }

    otherStore.setDown(false);
    runUntil("the release", () -> readRemoval(silent) == ChangeProgress.State.COMPLETED);
  }

  @Test
  void silentVoterIsReleasedOnlyAfterAFullReadBack() {
    startWithDroppedPrefix(4);
    SimulatedReplica silent = listFollowers(FRANKFURT).getFirst();
    silent.kill();
    simulation.getArchives().setDelay(FRANKFURT, SLOW_STORE_DELAY);
    waitUntilVoting(replaceMember(silent));
    long droppedSize = getArchiveStatus(FRANKFURT).retentionFloor();
    var _ = store.takeReadNames();

    runUntil("the release", () -> readRemoval(silent) == ChangeProgress.State.COMPLETED);

    assertSegmentsWereRead(droppedSize);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void releaseNeedsNoArchiveIfTheVoterRunsOrAnotherRegionStoresEverything(boolean isRunning) {
    startWithDroppedPrefix(isRunning ? new int[] {4} : new int[] {4, 4});
    simulation.getBanks().stopTraffic();
    simulation.runFor(TIME_TO_VOTE);
    SimulatedReplica leaving = listFollowers(FRANKFURT).getFirst();
    store.setDown(true);
    if (!isRunning) {
      leaving.kill();
    }

    waitUntilVoting(replaceMember(leaving));

    runUntil("the release", () -> readRemoval(leaving) == ChangeProgress.State.COMPLETED);
  }

  @Test
  void copyOfANonAcceptorReplacesNoReadBack() {
    genesisAcceptorIds = List.of(FRANKFURT);
    startWithDroppedPrefix(4, 4);
    simulation.getBanks().stopTraffic();
    simulation.runFor(TIME_TO_VOTE);
    SimulatedReplica leaving = listFollowers(FRANKFURT).getFirst();
    store.setDown(true);
    leaving.kill();

    waitUntilVoting(replaceMember(leaving));
    for (int second = 0; second < LONG_OUTAGE.toSeconds(); second++) {
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(readRemoval(leaving))
          .as("released by a non-acceptor")
          .isEqualTo(ChangeProgress.State.WAITING);
    }

    store.setDown(false);
    runUntil("the release", () -> readRemoval(leaving) == ChangeProgress.State.COMPLETED);
  }

  private void startWithDroppedPrefix(int... voterCounts) {
    oldReceipt = startSmallNetwork(voterCounts);
    store = setNewArchive(FRANKFURT);
    growLedger(3_000);
    waitUntilDropped(FRANKFURT, 2_560);
  }

  private void retireSingapore() {
    assertThat(awaitResult(simulation.getOperator().retireRegion(SINGAPORE, FRANKFURT)))
        .isEqualTo(ResultCode.OK);
  }

  private void restartFrankfurt() {
    List<SimulatedReplica> voters = simulation.getVoters(FRANKFURT);
    voters.forEach(SimulatedReplica::losePower);
    voters.forEach(SimulatedReplica::start);
    voters.forEach(this::waitUntilVoting);
  }

  private void assertSegmentsWereRead(long droppedSize) {
    Set<String> readNames = store.takeReadNames();
    int segmentEntryCount = getLeader(FRANKFURT).getStorage().entries().getSegmentEntryCount();
    assertThat(readNames.stream().map(name -> name.replaceFirst("\\..*", "")))
        .as("objects that were read back")
        .containsAll(
            LongStream.range(0, droppedSize / segmentEntryCount)
                .mapToObj(index -> "segment-" + index)
                .toList());
  }

  private List<Integer> listDamagedRangeCounts() {
    return simulation.getVoters(FRANKFURT).stream()
        .map(voter -> getSyncStatus(voter).archive().damagedRangeCount())
        .toList();
  }

  private static long countUnverified(SimulatedReplica voter) {
    return getSyncStatus(voter).archive().unverifiedEntryCount();
  }

  private ChangeProgress.State readRemoval(SimulatedReplica voter) {
    var removal = new MemberOperation.RemoveMember(voter.getName(), false);
    return awaitResult(simulation.getOperator().readProgress(FRANKFURT, removal, FRANKFURT))
        .state();
  }
}
