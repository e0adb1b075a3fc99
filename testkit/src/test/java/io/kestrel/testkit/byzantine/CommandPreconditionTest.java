package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.command.ActivateRules;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lying leader proposes signed commands that correct replicas refuse. */
class CommandPreconditionTest {
  private static final int FRANKFURT = 0;
  private static final int SINGAPORE = 1;
  private static final int SAO_PAULO = 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private Simulation simulation;
  private ScriptedLiar liar;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderRetiresARegionOnlyIfALiveMajorityRemains(boolean isSafe) {
    startNetwork(Rules.LATEST, 4, FRANKFURT);
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::destroy);
    simulation.runFor(Duration.ofSeconds(10));

    forceProposal(
        Scope.NETWORK, new RegionOperation.RetireRegion(isSafe ? SAO_PAULO : SINGAPORE, FRANKFURT));

    assertThat(simulation.getNewestLedger().getTopology().networkEpoch()).isEqualTo(isSafe ? 1 : 0);
    simulation.getBanks().awaitReceipts(List.of(FRANKFURT), TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(ints = {FRANKFURT, SINGAPORE})
  void noClusterOrdersARemovalThatLeavesNoLiveQuorum(int clusterId) {
    startNetwork(Rules.LATEST, 7, clusterId);
    List<SimulatedReplica> followers = simulation.getReplicas(FRANKFURT).subList(1, 7);
    followers.subList(0, 2).forEach(SimulatedReplica::kill);
    simulation.runFor(Duration.ofSeconds(10));

    forceProposal(
        new Scope.RegionScope(FRANKFURT),
        new MemberOperation.RemoveMember(followers.getLast().getName(), true));

    assertThat(
            simulation.getNewestLedger().findCluster(FRANKFURT).getOperatorState().nextSequence())
        .isZero();
    simulation.getBanks().awaitReceipts(List.of(clusterId), TIMEOUT);
  }

  @Test
  void rulesStartWithoutARegionOnlyWhileItIsDown() {
    startNetwork(Rules.V1, 4, FRANKFURT);
    ActivateRules activation = createActivation(FRANKFURT, SINGAPORE);
    forceProposal(Scope.NETWORK, activation);
    assertThat(simulation.getNewestLedger().getRulesVersion()).isEqualTo(1);

    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::kill);
    simulation.await(
        "the activation",
        simulation.getOperator().submit(Scope.NETWORK, List.of(activation)),
        TIMEOUT);
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::start);

    finishUnderRules2();
  }

  @Test
  void changeOfRulesUnderLoadAndDuringAReplacementRefusesNoTransfer() {
    startNetwork(Rules.V1, 4, FRANKFURT);
    simulation.getBanks().startTraffic(300);
    SimulatedReplica learner =
        simulation.getOperator().replaceMember(simulation.getReplicas(SINGAPORE).getLast());

    simulation.await(
        "the activation",
        simulation
            .getOperator()
            .submit(Scope.NETWORK, List.of(createActivation(FRANKFURT, SINGAPORE, SAO_PAULO))),
        TIMEOUT);
    simulation.runUntil(
        "the replacement", () -> simulation.getVoters(SINGAPORE).contains(learner), TIMEOUT);

    finishUnderRules2();
    assertThat(simulation.getLog().getCount("outcome_refused")).isZero();
  }

  private void startNetwork(int rulesVersion, int frankfurtVoterCount, int liarClusterId) {
    simulation =
        new Simulation(SimulationSettings.create(1, frankfurtVoterCount, 4, 4), rulesVersion);
    liar = new ScriptedLiar(simulation, simulation.getReplicas(liarClusterId).getFirst());
    simulation.start();
  }

  private void finishUnderRules2() {
    simulation.finish(TIMEOUT);
    assertThat(simulation.getVoters(SAO_PAULO))
        .allMatch(voter -> voter.getReplica().getStatus().rulesVersion() == 2);
  }

  private ActivateRules createActivation(Integer... clusterIds) {
    return simulation.getOperator().createActivation(List.of(clusterIds));
  }

  private void forceProposal(Scope scope, Operation operation) {
    long sequence = simulation.getNewestLedger().findOperatorState(scope).nextSequence();
    var command =
        simulation
            .getKeys()
            .createCommandSigner(simulation.getGenesis())
            .signCommand(new Command(scope, sequence, List.of(operation)));
    liar.substituteProposal(
        batch -> {
          BatchEditor editor = new BatchEditor(batch);
          editor.commands.add(command.toEncodedCommand());
          return editor.createBatch();
        });
    simulation.runUntil("the proposal", liar::hasSubstituted, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(10));
  }
}
