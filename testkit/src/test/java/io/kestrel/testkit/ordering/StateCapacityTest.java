package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.pool.StateCapacity;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.testkit.simulator.EventQueue;
import io.kestrel.testkit.simulator.FastSignatureScheme;
import io.kestrel.testkit.simulator.SimulatedProcess;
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
            ledger,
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
}
