package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.execution.sync.StateSync;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.runtime.Cancellable;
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
  private static final int NEW_HOME = 2;

  private final Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4));
  private final SimulatedReplica leader = simulation.getReplicas(NEW_HOME).getFirst();
  private final ScriptedLiar liar = new ScriptedLiar(simulation, leader);

  VoidRequestTest() {
    simulation.start();
    moveBank();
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
    for (SimulatedReplica voter : simulation.getReplicas(NEW_HOME).subList(1, 4)) {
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

  @Test
  void keyOfAVoidRequestThatASnapshotSkippedIsAbsent() {
    String region = simulation.getRegions().get(NEW_HOME);
    simulation.getBackfillFaults().dropResponses(_ -> true);
    Cancellable partition =
        simulation
            .getLinks()
            .cutLinks((from, to) -> !from.region().equals(region) && to.region().equals(region));
    Transfer transfer = createTransfer();
    proposeVoidRequest(List.of(transfer));
    simulation.runFor(Duration.ofSeconds(5));
    simulation.getBanks().awaitReceipts(List.of(1), TIMEOUT);
    simulation.runFor(Duration.ofSeconds(60));
    partition.cancel();
    simulation.runFor(Duration.ofSeconds(10));

    for (SimulatedReplica voter : simulation.getReplicas(NEW_HOME).subList(1, 4)) {
      StateSync sync = voter.getReplica().getStateSync();
      assertThat(sync.getStatus().missingEntryCount()).isPositive();
      assertThat(
              sync.getIndexCoverage().isComplete(voter.getReplica().getLedger().findBank(BANK_ID)))
          .isTrue();
      assertThat(sync.getIdIndex().findPositions(transfer.listKeys(BANK_ID)))
          .containsExactly(TransferIdIndex.ABSENT);
    }
  }

  private void moveBank() {
    var _ =
        simulation.await("the move", simulation.getOperator().moveBank(BANK_ID, NEW_HOME), TIMEOUT);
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
                  NEW_HOME,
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
