package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TransferReceipt;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wall clocks step by an hour on a leader, on f voters, on half of a cluster and on all of it. */
class ClockStepTest extends MembershipScenario {
  private static final long HOUR_MILLIS = 3_600_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 7})
  void duplicateChecksAndRecoveryFromAnOutageDoNotDependOnClocks(int steppedVoterCount) {
    startNetwork(7, 4, 4);
    TransferReceipt original = saveTransfer(FRANKFURT);
    List<SimulatedReplica> voters = simulation.getReplicas(FRANKFURT);

    for (long offsetMillis : new long[] {HOUR_MILLIS, -HOUR_MILLIS, 0}) {
      voters
          .subList(0, steppedVoterCount)
          .forEach(voter -> voter.setClockOffsetMillis(offsetMillis));
      assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(Duration.ofSeconds(3));
      assertRetryKeepsPosition(original);

      voters.subList(4, 7).forEach(SimulatedReplica::losePower);
      assertThat(measureTimeToReceipt(SINGAPORE)).isLessThan(Duration.ofSeconds(3));
      voters.forEach(SimulatedReplica::start);
      assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(Duration.ofSeconds(10));
    }
    simulation.finish(TIMEOUT);
  }

  /** The voter with the wrong clock is incomplete, so it never leads. */
  @ParameterizedTest
  @ValueSource(longs = {-30_000, HOUR_MILLIS})
  void voterWithAWrongClockCompletesTheQuorumWhileAnotherHasLostItsDisk(long offsetMillis) {
    startNetworkWithHistory(4);
    var backfillFault = simulation.getBackfillFaults().dropResponses(_ -> true);
    SimulatedReplica joiner = replaceMember(listFollowers(FRANKFURT).getLast());
    joiner.setClockOffsetMillis(offsetMillis);
    waitUntilVoting(joiner);
    backfillFault.cancel();
    waitUntilComplete(joiner);
    List<SimulatedReplica> followers = new ArrayList<>(listFollowers(FRANKFURT));
    followers.remove(joiner);

    followers.getFirst().restartOnDisk(new SimulatedDisk());
    restartReplica(followers.getLast());

    assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(Duration.ofSeconds(10));
    simulation.finish(TIMEOUT);
  }

  @Test
  void chainTimeKeepsAdvancingWhileItIsAheadOfTheClocks() {
    startNetwork(4);
    simulation.getReplicas().forEach(replica -> replica.setClockOffsetMillis(HOUR_MILLIS));
    simulation.runFor(Duration.ofSeconds(2));
    simulation.getReplicas().forEach(replica -> replica.setClockOffsetMillis(0));
    long startMillis = getChainTimeMillis();
    assertThat(startMillis).isGreaterThan(SimulatedProcess.START_MILLIS + HOUR_MILLIS);

    simulation.runFor(Duration.ofSeconds(20));

    assertThat(getChainTimeMillis() - startMillis).isBetween(12_000L, 16_000L);
    simulation.finish(TIMEOUT);
  }

  /** Slow disks make each batch due before its parent is certified, as a high load does. */
  @Test
  void chainTimeKeepsAdvancingUnderLoadWhileNoQuorumOfClocksAgrees() {
    startNetwork(4);
    simulation.getBanks().startTraffic(300);
    simulation.getReplicas().forEach(replica -> replica.setDiskDelayFactor(8));
    listFollowers(FRANKFURT)
        .subList(0, 2)
        .forEach(voter -> voter.setClockOffsetMillis(-HOUR_MILLIS));
    simulation.runFor(Duration.ofSeconds(1));
    long startMillis = getChainTimeMillis();

    simulation.runFor(Duration.ofSeconds(10));

    assertThat(getChainTimeMillis() - startMillis).isBetween(6_000L, 8_000L);
    simulation.finish(TIMEOUT);
  }

  @Test
  void chainTimeKeepsUpWhileOneVoterIsDownAndAnotherReportsAWrongClock() {
    startNetwork(4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    followers.getFirst().kill();
    followers.getLast().setClockOffsetMillis(-HOUR_MILLIS);
    long startMillis = getChainTimeMillis();

    simulation.runFor(Duration.ofSeconds(60));
    assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(Duration.ofMillis(300));
    simulation.getBanks().stopTraffic();
    simulation.runFor(Duration.ofSeconds(60));

    assertThat(getChainTimeMillis() - startMillis).isBetween(118_000L, 121_000L);
  }

  /** The two clocks could as well be a liar's and a wrong one, and a step cannot be undone. */
  @Test
  void chainTimeStepsAheadOnlyOnceAQuorumOfClocksAgrees() {
    startNetwork(4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    SimulatedReplica absent = followers.getFirst();
    absent.kill();
    long startMillis = getChainTimeMillis();
    List.of(absent, getLeader(FRANKFURT), followers.getLast())
        .forEach(voter -> voter.setClockOffsetMillis(HOUR_MILLIS));

    simulation.runFor(Duration.ofSeconds(30));
    saveTransfer(FRANKFURT);
    assertThat(getChainTimeMillis() - startMillis).isBetween(28_000L, 32_000L);
    absent.start();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(getChainTimeMillis() - startMillis).isGreaterThan(HOUR_MILLIS + 30_000);
  }

  @Test
  void stepOfChainTimePastTheExpiryOfSentRequestsRefusesNoTransfer() {
    startNetwork(4, 4, 4);
    simulation.getBanks().startTraffic(300);
    simulation.runFor(Duration.ofSeconds(1));

    simulation.getReplicas(SINGAPORE).forEach(replica -> replica.setClockOffsetMillis(HOUR_MILLIS));
    simulation.runFor(Duration.ofSeconds(2));

    simulation.finish(Duration.ofSeconds(1));
    assertThat(getEventCount("outcome_refused")).isZero();
    assertThat(getEventCount("view_changed")).isZero();
  }

  /**
   * The leader's step completes the quorum, and makes it forget the reports that would show that.
   */
  @Test
  void clocksThatStepOneAfterAnotherCostNoView() {
    startNetwork(4);
    assertStepsCostNoView(1);
    // Replicas that start together report together. With other phases, the leader learns last.
    for (SimulatedReplica follower : listFollowers(FRANKFURT)) {
      restartReplica(follower);
      simulation.runFor(Duration.ofMillis(2_017));
    }
    assertStepsCostNoView(6);
  }

  private void assertStepsCostNoView(int firstHourCount) {
    simulation.getBanks().startTraffic(300);
    for (int hourCount = firstHourCount; hourCount < firstHourCount + 5; hourCount++) {
      List<SimulatedReplica> voters = new ArrayList<>(listFollowers(FRANKFURT));
      voters.add(2, getLeader(FRANKFURT));
      for (SimulatedReplica voter : voters) {
        voter.setClockOffsetMillis(hourCount * HOUR_MILLIS);
        simulation.runFor(Duration.ofMillis(1_030));
      }
    }

    assertThat(getEventCount("view_changed")).isZero();
  }

  private long getChainTimeMillis() {
    return getLeader(FRANKFURT).getReplica().getStatus().ordering().chainTimeMillis();
  }
}
