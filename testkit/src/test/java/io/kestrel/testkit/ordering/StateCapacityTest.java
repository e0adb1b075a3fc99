package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.command.StateCapacity;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.testkit.simulator.EventQueue;
import io.kestrel.testkit.simulator.FastSignatureScheme;
import io.kestrel.testkit.simulator.SimulatedProcess;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StateCapacityTest {
  @Test
  void stateAboveTheLimitStillTakesSmallCommands() {
    Ledger ledger =
        new Ledger(ChainHarness.createGenesis(1), FastSignatureScheme.INSTANCE, (_, _, _) -> {});
    StateCapacity capacity =
        new StateCapacity(
            ledger::createView,
            new SimulatedProcess(new EventQueue(), new SplittableRandom(1), _ -> {}),
            /* maxHeapBytes= */ 0);
    Operation addKey =
        new RegistryOperation.AddBankKey(
            1, FastSignatureScheme.INSTANCE.derivePublicKey(ChainHarness.KEYS.getBankKey(1)));
    Operation openAccounts = new RegistryOperation.OpenAccounts(1, 0, 100, "EUR", 0);

    assertThat(capacity.findRefusal(new Command(Scope.NETWORK, 0, List.of(addKey)))).isNull();
    assertThat(capacity.findRefusal(new Command(Scope.NETWORK, 0, List.of(openAccounts))))
        .contains("stateBytes");
  }

  /** One command of 8 full operations exceeds the default limit by itself. */
  @Test
  void votesForNoBatchLimitAboveItsOwn() {
    Ledger ledger =
        new Ledger(ChainHarness.createGenesis(1), FastSignatureScheme.INSTANCE, (_, _, _) -> {});
    SimulatedProcess process =
        new SimulatedProcess(new EventQueue(), new SplittableRandom(1), _ -> {});
    StateCapacity small = new StateCapacity(ledger::createView, process, /* maxHeapBytes= */ 0);
    StateCapacity large =
        new StateCapacity(ledger::createView, process, /* maxHeapBytes= */ 8L << 30);

    assertThat(small.acceptsBatchLimit(createPayload(large, 7))).isTrue();
    assertThat(small.acceptsBatchLimit(createPayload(large, 8))).isFalse();
    assertThat(large.acceptsBatchLimit(createPayload(large, 8))).isTrue();
    assertThat(large.acceptsBatchLimit(createPayload(small, 8))).isTrue();
  }

  private static Payload createPayload(StateCapacity leader, int operationCount) {
    Operation open = new RegistryOperation.OpenAccounts(1, 0, 1 << 18, "EUR", 0);
    Command command = new Command(Scope.NETWORK, 0, Collections.nCopies(operationCount, open));
    List<EncodedCommand> commands =
        List.of(new SignedCommand(command, List.of()).toEncodedCommand());
    return new Payload(
        List.of(),
        commands,
        List.of(),
        List.of(),
        null,
        List.of(),
        List.of(),
        false,
        false,
        leader.selectBatchLimit(commands));
  }
}
