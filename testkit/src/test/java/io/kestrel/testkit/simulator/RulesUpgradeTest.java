package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change that waits under rules version 1 takes effect under version 2 without an operator. */
class RulesUpgradeTest extends ReviewScenario {
  private SimulatedReplica decidedLearner;

  @BeforeEach
  void decideAnUnreachableLearner() {
    genesisRulesVersion = Rules.V1;
    startNetwork(4);
    decidedLearner = addMember(FRANKFURT);
    decidedLearner.setApiReachable(false);
    runUntil("a decision", () -> getClusterState(FRANKFURT).findDecidedConfiguration() != null);
  }

  @Test
  void queuedLearnerIsPromoted() {
    SimulatedReplica queued = addMember(FRANKFURT);
    runUntil(
        "it is ready",
        () ->
            getClusterState(FRANKFURT).getMembers().stream().filter(MemberState::isReady).count()
                == 6);

    activateRules();

    assertThat(waitUntilVoting(queued)).isLessThan(TIME_TO_VOTE);
  }

  @Test
  void voterThatLostItsDiskGetsANewKey() {
    SimulatedReplica voter = listFollowers(FRANKFURT).getFirst();
    replaceDisk(voter);

    activateRules();

    assertThat(waitUntilVoting(voter)).isLessThan(TIME_TO_VOTE);
  }

  @Test
  void decidedLearnerThatLostItsDiskIsPromoted() {
    replaceDisk(decidedLearner);
    decidedLearner.setApiReachable(true);

    activateRules();

    assertThat(waitUntilVoting(decidedLearner)).isLessThan(TIME_TO_VOTE);
    simulation.finish(TIMEOUT);
  }

  private void replaceDisk(SimulatedReplica replica) {
    replica.restartOnDisk(new SimulatedDisk());
    runUntil(
        "it has replaced its keys",
        () ->
            replica
                .getStorage()
                .epochKeys()
                .listPublicKeys()
                .containsAll(getMemberState(replica).getEpochKeys()));
  }

  /** Waits for the members' last reports first, since any command of the region decides. */
  private void activateRules() {
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(getEpoch(FRANKFURT)).isZero();
    SimulatedOperator operator = simulation.getOperator();
    var result =
        operator.submit(Scope.NETWORK, List.of(operator.createActivation(List.of(FRANKFURT))));
    assertThat(simulation.await("the activation", result, TIMEOUT)).isEqualTo(ResultCode.OK);
  }
}
