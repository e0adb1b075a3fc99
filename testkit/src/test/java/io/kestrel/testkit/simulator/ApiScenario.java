package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Three regions of 5, 4 and 4 voters. Banks 0 and 1 live in the first; bank N owns account N. */
abstract class ApiScenario {
  static final int HOME = 0;
  static final int REMOTE = 1;
  static final int REMOTE_BANK = SimulatedBanks.getFirstBankId(REMOTE);

  final Simulation simulation = new Simulation(SimulationSettings.create(1, 5, 4, 4)).start();
  final FrameClient bank = connect(HOME, 1).authenticateBank(0);
  private long transferCount;

  final FrameClient connect(int clusterId, int replicaIndex) {
    return new FrameClient(simulation, simulation.getReplicas(clusterId).get(replicaIndex));
  }

  /** Returns a transfer from bank 0 with a new ID. */
  final Transfer createTransfer(long payeeAccount, long amount) {
    return new Transfer(new UUID(0, ++transferCount), 0, payeeAccount, amount, "EUR", new byte[0]);
  }

  /** Records {@code transfer}, lets every region execute it, and returns its position. */
  final long settleTransfer(Transfer transfer) {
    long position =
        bank.awaitReceipts(bank.submit(0, List.of(transfer)), 1).keySet().iterator().next();
    simulation.runFor(Duration.ofMillis(300));
    return position;
  }

  final void executeOperation(Scope scope, Operation operation) {
    CompletableFuture<ResultCode> result =
        simulation.getOperator().submit(scope, List.of(operation));
    assertThat(simulation.await("the command's entry", result, FrameClient.TIMEOUT))
        .isEqualTo(ResultCode.OK);
    simulation.runFor(Duration.ofMillis(500));
  }

  /** Returns the call that submits, or only checks, the network's next command. */
  final ClientFrame.Builder createCommandCall(
      List<? extends Operation> operations, boolean dryRun) {
    long sequence = simulation.getNewestLedger().findOperatorState(Scope.NETWORK).nextSequence();
    Command command =
        new Command(
            Scope.NETWORK,
            sequence,
            Command.MAX_SEQUENCE_COUNT,
            bank.getChainTimeMillis() + 60_000,
            List.copyOf(operations));
    return Calls.submitCommand(
        simulation.getKeys().createCommandSigner(simulation.getGenesis()).signCommand(command),
        dryRun);
  }
}
