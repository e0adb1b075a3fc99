package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.command.ControlRecordPool;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.testkit.fixture.CommandSigner;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A liar offers validly signed commands, of which at most one can become an entry. */
final class CommandPaddingTest extends ApiScenario {
  private static final int OPERATION_COUNT = 2_000;

  private final SimulatedReplica leader = requireNonNull(simulation.findLeader(HOME));
  private final List<EncodedCommand> certifiedCommands = new ArrayList<>();

  @BeforeEach
  void recordCertifiedCommands() {
    simulation
        .getReplicas(REMOTE)
        .getFirst()
        .getReplica()
        .addChainListener((_, _, payload) -> certifiedCommands.addAll(payload.commands()));
  }

  @Test
  void leaderThatRepeatsACommandIsReplacedWithinItsBudget() throws ReflectiveOperationException {
    EncodedCommand command = createVariant(0);
    Object queue =
        ReviewScenario.readField(
            leader.getReplica(), "ordering", "ownChain", "controlRecords", "commands");
    Method add =
        queue.getClass().getDeclaredMethod("add", Object.class, PublicKey.class, long.class);
    add.setAccessible(true);

    for (int count = 0; count < 300; count++) {
      add.invoke(
          queue, command, leader.getMember().identityKey(), simulation.getEvents().getNowNanos());
      simulation.runFor(Duration.ofMillis(20));
    }

    assertThat(Collections.frequency(certifiedCommands, command) * command.bytes().length)
        .isBetween(1, 600 << 10);
    assertThat(simulation.findLeader(HOME)).isNotSameAs(leader);
    assertThat(settleTransfer(createTransfer(1, 5))).isPositive();
  }

  @Test
  void correctLeaderOrdersOneOfAFollowersVariants() throws ReflectiveOperationException {
    SimulatedReplica follower = simulation.getReplicas(HOME).getLast();
    ControlRecordPool pool =
        (ControlRecordPool)
            ReviewScenario.readField(
                follower.getReplica(), "ordering", "ownChain", "controlRecords");
    List<EncodedCommand> variants = IntStream.range(0, 100).mapToObj(this::createVariant).toList();

    for (EncodedCommand variant : variants) {
      requireNonNull(follower.findProcess()).runTask(() -> pool.submitCommand(variant));
      simulation.runFor(Duration.ofMillis(2));
    }
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(certifiedCommands).filteredOn(variants::contains).hasSize(1);
    assertThat(simulation.findLeader(HOME)).isSameAs(leader);
  }

  /** Returns one of many commands of 10 KB with the next sequence number of the network. */
  private EncodedCommand createVariant(int index) {
    long sequence =
        requireNonNull(simulation.getNewestLedger().findOperatorState(Scope.NETWORK))
            .nextSequence();
    List<Operation> operations =
        Collections.nCopies(OPERATION_COUNT, new RegistryOperation.ResumeBank(1_000 + index));
    return SignedCommand.createSigned(
            new SigningContext(
                FastSignatureScheme.INSTANCE, simulation.getGenesis().getNetworkId()),
            CommandSigner.addRequiredExpiry(
                new Command(Scope.NETWORK, sequence, operations),
                simulation.getGenesis().getRulesVersion()),
            simulation.getKeys().getOperatorKeys(Scope.NETWORK))
        .toEncodedCommand();
  }
}
