package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.stage.StageId;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.testkit.workload.PacketConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The leadership and the routes avoid slow, cold and leaving voters, and move for nothing else. */
class RolePlacementTest extends MembershipScenario {
  private static final Duration SLOWDOWN_PERIOD = Duration.ofMillis(100);

  @Test
  void latencyRecoversIn3SecondsWhileFVotersOfEachRegionRunAtHalfSpeed() {
    ExchangeScenario scenario =
        new ExchangeScenario(SimulationSettings.create(1, 10, 7, 4), PacketConditions.REFERENCE);
    simulation = scenario.simulation;
    long[] normalMillis = scenario.measureMaxLatencies(Duration.ofSeconds(2));
    for (int clusterId = 0; clusterId < normalMillis.length; clusterId++) {
      List<SimulatedReplica> voters = listVotersFromLeader(clusterId);
      voters.subList(0, (voters.size() - 1) / 3).forEach(voter -> slowDown(voter, 50));
    }

    scenario.submitTransfers(Duration.ofSeconds(3));
    long[] actualMillis = scenario.measureMaxLatencies(Duration.ofSeconds(3));

    for (int clusterId = 0; clusterId < normalMillis.length; clusterId++) {
      assertThat(actualMillis[clusterId])
          .as("highest latency of clusterId=%d", clusterId)
          .isLessThan(normalMillis[clusterId] * 115 / 100);
    }
  }

  @Test
  void slowVotersLeadNoBatchOnTheWayToAFastOne() {
    List<SimulatedReplica> voters = startWarmRegion(10);
    voters.subList(1, 4).forEach(voter -> slowDown(voter, 50));
    simulation.runFor(Duration.ofSeconds(3));

    voters.getFirst().getReplica().handOverLeadership();
    simulation.runFor(Duration.ofMillis(20));

    assertThat(voters.get(4).getReplica().getStatus().ordering().leading())
        .as("the first fast voter leads")
        .isTrue();
  }

  @Test
  void restartedVoterIsSkippedUntilItIsWarm() {
    List<SimulatedReplica> voters = startWarmRegion(4);
    restartReplica(voters.get(1));
    waitUntilVoting(voters.get(1));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(moveLeader()).as("the leader").isEqualTo(voters.get(2));

    simulation.runFor(Duration.ofSeconds(30));
    assertThat(List.of(moveLeader(), moveLeader(), moveLeader())).endsWith(voters.get(1));
  }

  @Test
  void leavingLeaderHandsOverToAFastVoterBeforeItsEpochEnds() {
    List<SimulatedReplica> voters = startWarmRegion(7);
    slowDown(voters.get(1), 50);
    simulation.runFor(Duration.ofSeconds(3));

    SimulatedReplica joiner = replaceMember(voters.getFirst());
    runUntil("another leader", () -> !voters.getFirst().equals(getLeader(FRANKFURT)));

    assertThat(voters.get(2).getReplica().getStatus().ordering().epoch())
        .as("the epoch of the handover")
        .isZero();
    waitUntilVoting(joiner);
    assertThat(getLeader(FRANKFURT)).isEqualTo(voters.get(2));
    assertThat(voters.get(2).getReplica().getStatus().ordering().view()).isZero();
  }

  @Test
  void slowdownThatAllVotersShareMovesNoRole() {
    List<SimulatedReplica> voters = startWarmRegion(4);
    for (SimulatedReplica voter : voters) {
      slowDown(voter, 50);
      simulation.runFor(Duration.ofMillis(130));
    }
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(getEventCount("drain_changed")).as("changes of draining").isZero();
  }

  @Test
  void voterNearTheLimitKeepsItsState() {
    List<SimulatedReplica> voters = startWarmRegion(4);
    slowDown(voters.get(0), 25);
    Cancellable slowdown = slowDown(voters.get(1), 50);
    simulation.runFor(Duration.ofSeconds(3));
    slowdown.cancel();
    simulation.runFor(SLOWDOWN_PERIOD);
    slowDown(voters.get(1), 25);

    simulation.runFor(Duration.ofSeconds(35));

    assertThat(getLeader(FRANKFURT)).isEqualTo(voters.get(0));
    assertThat(getEventCount("drain_changed")).as("changes of draining").isOne();
  }

  @Test
  void leaderWhoseExecutionIsBehindMovesOnlyItsClients() {
    SimulatedReplica leader = startWarmRegion(4).getFirst();
    simulation.getBanks().startTraffic(200);

    // Results arrive in groups up to 250 ms apart, so execution is late but never stops.
    leader.setStageDelay(StageId.EXECUTION, Duration.ofMillis(250));
    simulation.runFor(Duration.ofSeconds(8));

    assertThat(getEventCount("view_changed")).as("changes of view").isZero();
    assertThat(getEventCount("drain_changed")).isOne();
  }

  /** Returns the voters of a network of one region, starting with its leader. */
  private List<SimulatedReplica> startWarmRegion(int voterCount) {
    startNetwork(voterCount);
    simulation.runFor(DeadlineScenario.STARTUP_PERIOD.plusSeconds(1));
    return listVotersFromLeader(FRANKFURT);
  }

  private List<SimulatedReplica> listVotersFromLeader(int clusterId) {
    List<SimulatedReplica> voters = new ArrayList<>(simulation.getVoters(clusterId));
    Collections.rotate(voters, -voters.indexOf(getLeader(clusterId)));
    return voters;
  }

  private SimulatedReplica moveLeader() {
    getLeader(FRANKFURT).getReplica().handOverLeadership();
    simulation.runFor(Duration.ofMillis(300));
    return getLeader(FRANKFURT);
  }

  private static Cancellable slowDown(SimulatedReplica voter, int lostPercent) {
    return voter.pausePeriodically(
        SLOWDOWN_PERIOD.multipliedBy(lostPercent).dividedBy(100), SLOWDOWN_PERIOD);
  }
}
