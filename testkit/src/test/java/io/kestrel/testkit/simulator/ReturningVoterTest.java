package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The quorum needs voters that have jumped to a snapshot, and whose backfill does not end. */
class ReturningVoterTest extends MembershipScenario {
  @ParameterizedTest
  @CsvSource({"4, 1", "4, 100", "7, 1", "7, 100"})
  void quorumCommitsUnderEveryLeaderWhileVotersHaveAnIndexGap(int voterCount, int checkCostFactor) {
    startNetwork(voterCount);
    simulation.setCheckCostFactor(checkCostFactor);
    int faultTolerance = voterCount / 3;
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    List<SimulatedReplica> returning = followers.subList(0, faultTolerance);
    returning.forEach(SimulatedReplica::kill);
    var original = saveTransfer(FRANKFURT);
    simulation.runFor(LONG_OUTAGE);
    simulation.getBanks().stopTraffic();
    var backfillFault = simulation.getBackfillFaults().dropResponses(_ -> true);

    followers.subList(faultTolerance, 2 * faultTolerance).forEach(SimulatedReplica::kill);
    returning.forEach(SimulatedReplica::start);
    returning.forEach(this::waitUntilVoting);

    for (int count = 0; count < voterCount; count++) {
      assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(Duration.ofSeconds(3));
      assertRetryKeepsPosition(original);
      simulation.runFor(Duration.ofSeconds(4));
      SimulatedReplica leader = getLeader(FRANKFURT);
      restartReplica(leader);
      waitUntilVoting(leader);
    }
    assertThat(returning).noneMatch(voter -> getSyncStatus(voter).historyComplete());
    backfillFault.cancel();
    simulation.finish(TIMEOUT);
  }

  @Test
  @ExpectedToFail(
      value = "Only f running voters have every ID.",
      withExceptions = AssertionError.class)
  void quorumAcceptsWritesWhileTwoOfItsThreeVotersHaveAnIndexGap() {
    startNetwork(4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    simulation.getBackfillFaults().dropResponses(_ -> true);
    for (SimulatedReplica returning : followers.subList(0, 2)) {
      returning.kill();
      simulation.runFor(LONG_OUTAGE.multipliedBy(2));
      returning.start();
      waitUntilVoting(returning);
    }
    simulation.getBanks().stopTraffic();
    followers.getLast().kill();
    simulation.runFor(Duration.ofSeconds(10));

    Outcome outcome = simulation.await("an outcome", simulation.getBanks().submitNew(0), TIMEOUT);

    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
  }
}
