package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.OperatorClient;
import io.kestrel.client.Signer;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.entry.ResultCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters refuse a valid command that would halt the network or a pending change. */
class CommandRefusalTest extends ReviewScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retirementDoesNotCountARegionThatHasJustFailed(boolean isDryRun) {
    createNetwork(4, 4, 4);
    simulation.start();
    SignedCommand retirement =
        simulation
            .getKeys()
            .createCommandSigner(simulation.getGenesis())
            .signCommand(
                new Command(
                    Scope.NETWORK,
                    1,
                    List.of(new RegionOperation.RetireRegion(SINGAPORE, FRANKFURT))));
    OperatorClient operator =
        simulation
            .openConnection("operator", FRANKFURT)
            .openOperator(
                Signer.create(
                    FastSignatureScheme.INSTANCE,
                    simulation.getKeys().getOperatorKeys(Scope.NETWORK).getFirst()));
    simulation.await("the check with all regions live", operator.checkCommand(retirement), TIMEOUT);
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::destroy);

    CompletableFuture<?> outcome =
        isDryRun ? operator.checkCommand(retirement) : operator.submitCommand(retirement);

    runUntil("the outcome", outcome::isDone);
    assertThat(outcome).isCompletedExceptionally();
    assertThat(outcome.exceptionNow()).hasMessageContaining("liveClusterCount=1");
    assertThat(isAnyTransferSaved(FRANKFURT, TIMEOUT)).isTrue();
  }

  @Test
  void cancellationThatALaterRemovalDependsOnIsRefused() {
    startNetworkWithoutReadinessProofs(7);
    assertResult(new MemberOperation.RemoveMember("frankfurt-5", true), ResultCode.OK);
    assertResult(new MemberOperation.RemoveMember("frankfurt-6", false), ResultCode.OK);

    assertResult(
        new MemberOperation.CancelChange("frankfurt-5"), ResultCode.LOWERS_FAULT_TOLERANCE);

    assertResult(new MemberOperation.CancelChange("frankfurt-6"), ResultCode.OK);
    assertResult(new MemberOperation.CancelChange("frankfurt-5"), ResultCode.OK);
  }

  @Test
  void additionThatWouldMakeAPendingRemovalLowerFaultToleranceIsRefused() {
    startNetworkWithoutReadinessProofs(6);
    var addition = new MemberOperation.AddMember(simulation.createLearner(FRANKFURT).getMember());
    assertResult(new MemberOperation.RemoveMember("frankfurt-5", false), ResultCode.OK);

    assertResult(addition, ResultCode.LOWERS_FAULT_TOLERANCE);

    assertResult(new MemberOperation.CancelChange("frankfurt-5"), ResultCode.OK);
    assertResult(addition, ResultCode.OK);
  }

  @Test
  void removalThatCouldOvertakeOneThatMayNotLowerFaultToleranceIsRefused() {
    startNetworkWithoutReadinessProofs(9);
    assertResult(new MemberOperation.RemoveMember("frankfurt-8", false), ResultCode.OK);
    assertResult(new MemberOperation.RemoveMember("frankfurt-7", false), ResultCode.OK);

    assertResult(
        new MemberOperation.RemoveMember("frankfurt-6", true), ResultCode.LOWERS_FAULT_TOLERANCE);
  }

  /** Every change stays pending. */
  private void startNetworkWithoutReadinessProofs(int voterCount) {
    createNetwork(voterCount);
    for (SimulatedReplica replica : simulation.getReplicas()) {
      liars.put(
          replica,
          (environment, _) ->
              new InterceptedNetwork(
                  environment.network(),
                  (peer, topic, message) -> {
                    if (topic != Topic.READINESS) {
                      environment.network().send(peer, topic, message);
                    }
                  }));
    }
    simulation.start();
  }

  private void assertResult(MemberOperation operation, ResultCode expected) {
    var result =
        simulation.getOperator().submit(new Scope.RegionScope(FRANKFURT), List.of(operation));
    assertThat(simulation.await("the result", result, TIMEOUT)).isEqualTo(expected);
  }
}
