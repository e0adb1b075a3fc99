package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.command.ControlMessage;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.testkit.fixture.CommandSigner;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Operators have signed a command that exceeds the state's share of the default heap. */
class StateLimitTest {
  private static final int ACCOUNTS_PER_OPERATION = 1 << 18;

  private final Simulation simulation =
      new Simulation(
          SimulationSettings.create(1, 4).withSnapshotInterval(SnapshotInterval.DEFAULT));
  private final List<SimulatedReplica> voters = simulation.getReplicas(0);

  @Test
  void noVoterPreparesItWithoutALimit() {
    ScriptedLiar liar = new ScriptedLiar(simulation, voters.getFirst());
    simulation.start();

    liar.substituteProposal(
        batch -> {
          BatchEditor editor = new BatchEditor(batch);
          editor.commands.add(createCommand());
          return editor.createBatch();
        });
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(liar.hasSubstituted()).isTrue();
    assertThat(liar.getSubstituteVoteCount()).isZero();
  }

  /** The first voter leads, and the last one sends the command again and again. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, 0, false",
    "0, 1, 1, false",
    "0, 2, 1, false",
    "1, 3, 1, false",
    "0, 3, 0, true"
  })
  void unequalHeapsCostAtMostOneView(
      int firstLargeIndex, int endLargeIndex, long viewCount, boolean isExecuted) {
    ScriptedLiar sender = new ScriptedLiar(simulation, voters.getLast());
    voters
        .subList(firstLargeIndex, endLargeIndex)
        .forEach(voter -> voter.setMaxHeapBytes(8L << 30));
    simulation.start().runFor(Duration.ofSeconds(1));
    long sequence = getNextSequence();

    sendCommand(sender, 10);

    assertThat(voters.getFirst().getReplica().getStatus().ordering().view()).isEqualTo(viewCount);
    assertThat(getNextSequence() > sequence).isEqualTo(isExecuted);
  }

  /**
   * A leader with a small heap drops the command by its limit, exactly as a liar can. Its successor
   * orders it once the command's reservation of 20 s has ended.
   */
  @Test
  void commandExecutesAlthoughALeaderCensorsItByALowLimit() {
    ScriptedLiar sender = new ScriptedLiar(simulation, voters.getLast());
    voters.subList(1, 4).forEach(voter -> voter.setMaxHeapBytes(8L << 30));
    simulation.start().runFor(Duration.ofSeconds(1));
    long sequence = getNextSequence();

    sendCommand(sender, 44);

    assertThat(voters.getFirst().getReplica().getStatus().ordering().view()).isEqualTo(1);
    assertThat(getNextSequence()).isEqualTo(sequence + 1);
  }

  private void sendCommand(ScriptedLiar sender, int attemptCount) {
    byte[] message = new ControlMessage(List.of(createCommand()), List.of(), List.of()).toBytes();
    for (int count = 0; count < attemptCount; count++) {
      for (SimulatedReplica voter : voters.subList(0, 3)) {
        sender.send(voter.getMember().identityKey(), Topic.CONTROL_RECORDS, message);
      }
      simulation.runFor(Duration.ofMillis(500));
    }
  }

  private EncodedCommand createCommand() {
    List<Operation> operations = new ArrayList<>();
    for (int index = 1; index <= 8; index++) {
      operations.add(
          new RegistryOperation.OpenAccounts(
              0, index * 1_000_000L, ACCOUNTS_PER_OPERATION, "EUR", 0));
    }

    return simulation
        .getKeys()
        .createCommandSigner(simulation.getGenesis())
        .signCommand(
            CommandSigner.addRequiredExpiry(
                new Command(Scope.NETWORK, getNextSequence(), operations), Rules.LATEST))
        .toEncodedCommand();
  }

  private long getNextSequence() {
    return simulation.getNewestLedger().findOperatorState(Scope.NETWORK).nextSequence();
  }
}
