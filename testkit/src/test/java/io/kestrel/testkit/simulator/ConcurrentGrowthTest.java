package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.SnapshotInterval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The default heap holds the accounts of 7 commands. Two voters each admit 4 at the same time. */
class ConcurrentGrowthTest {
  private static final int ACCOUNTS_PER_COMMAND = 1 << 18;

  @Test
  void refusesTheCommandBeyondTheStateLimit() {
    assertRefusesOneCommand(Rules.V5);
  }

  @Test
  @ExpectedToFail(
      value = "Under rules version 4, execution cannot drop a command for the size of the state.",
      withExceptions = AssertionError.class)
  void refusesTheCommandBeyondTheStateLimitUnderRulesVersion4() {
    assertRefusesOneCommand(Rules.V4);
  }

  private static void assertRefusesOneCommand(int rulesVersion) {
    Simulation simulation =
        new Simulation(
                SimulationSettings.create(1, 4).withSnapshotInterval(SnapshotInterval.DEFAULT),
                rulesVersion)
            .start();
    int initialCount = simulation.getNewestLedger().getAccountCount();
    long sequence = simulation.getNewestLedger().findOperatorState(Scope.NETWORK).nextSequence();
    List<FrameClient> operators =
        simulation.getReplicas(0).subList(1, 3).stream()
            .map(voter -> new FrameClient(simulation, voter).authenticateOperator())
            .toList();
    List<Supplier<ServerFrame>> answers = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      Command command =
          new Command(
              Scope.NETWORK,
              sequence,
              Command.MAX_SEQUENCE_COUNT,
              SimulatedProcess.START_MILLIS + Duration.ofHours(1).toMillis(),
              List.of(
                  new RegistryOperation.OpenAccounts(
                      0, (index + 1) * 1_000_000L, ACCOUNTS_PER_COMMAND, "EUR", 0)));
      FrameClient operator = operators.get(index % 2);
      long callId =
          operator.startCall(
              Calls.submitCommand(
                  simulation
                      .getKeys()
                      .createCommandSigner(simulation.getGenesis())
                      .signCommand(command),
                  /* dryRun= */ false));
      answers.add(() -> operator.awaitAnswer(callId));
    }

    assertThat(answers.stream().map(Supplier::get).filter(ServerFrame::hasFailure))
        .extracting(answer -> answer.getFailure().getResultCode())
        .containsExactly(ResultCode.CAPACITY_EXCEEDED.getNumber());
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(simulation.getNewestLedger().getAccountCount())
        .isEqualTo(initialCount + 7 * ACCOUNTS_PER_COMMAND);
  }
}
