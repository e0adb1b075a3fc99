package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.transfer.Generations;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a bank's move, a leader proposes an unsigned request of the bank's old generation. */
class VoidRequestTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int BANK_ID = 0;

  private final Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4));
  private final SimulatedReplica leader = simulation.getReplicas(0).getFirst();
  private final ScriptedLiar liar = new ScriptedLiar(simulation, leader);

  VoidRequestTest() {
    simulation.start();
    moveBank(BANK_ID);
  }

  @Test
  void votersPrepareAVoidRequestJustAfterTheMove() {
    proposeVoidRequest(List.of(createTransfer(), createTransfer()));

    assertThat(liar.getSubstituteVoteCount()).isPositive();
  }

  @Test
  void noVoterPreparesAVoidRequestThatRepeatsAnUnmarkedKey() {
    Transfer transfer = createTransfer();

    proposeVoidRequest(List.of(transfer, transfer));

    assertThat(liar.getSubstituteVoteCount()).isZero();
  }

  @Test
  void commandAfterARestartAllowsNoVoidRequest() {
    simulation.runFor(Duration.ofSeconds(40));
    for (SimulatedReplica voter : simulation.getReplicas(0).subList(1, 4)) {
      voter.kill();
      voter.start();
      simulation.runFor(Duration.ofSeconds(3));
    }
    var _ =
        simulation.await(
            "a command",
            simulation
                .getOperator()
                .submit(Scope.NETWORK, List.of(new RegistryOperation.SuspendBank(1))),
            TIMEOUT);
    simulation.runUntilVotersAreCurrent(TIMEOUT);

    proposeVoidRequest(List.of(createTransfer()));

    assertThat(liar.getSubstituteVoteCount()).isZero();
  }

  private void moveBank(int bankId) {
    var _ = simulation.await("the move", simulation.getOperator().moveBank(bankId, 1), TIMEOUT);
    simulation.runUntilVotersAreCurrent(TIMEOUT);
  }

  private Transfer createTransfer() {
    return simulation.getBanks().createTransfer(BANK_ID);
  }

  private void proposeVoidRequest(List<Transfer> transfers) {
    liar.substituteProposal(
        batch -> {
          BatchEditor editor = new BatchEditor(batch);
          RequestHeader header =
              new RequestHeader(
                  0,
                  BANK_ID,
                  0,
                  editor.timestampMillis + 10_000,
                  transfers.size(),
                  Generations.INITIAL);
          Request request =
              Request.create(header, transfers, _ -> Signature.fromBytes(new byte[Signature.SIZE]));
          editor.requests.add(new MarkedRequest(request, new BitSet()));
          return editor.createBatch();
        });
    simulation.runUntil("the proposal", liar::hasSubstituted, TIMEOUT);
    simulation.runFor(Duration.ofMillis(300));
  }
}
