package io.kestrel.testkit.byzantine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Generations;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.simulator.SimulatedBanks;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A region certifies a request that no other region receives, while its bank moves away and back.
 * Execution will drop that request, so its keys must mark no retry as a duplicate.
 */
class RetryAfterMoveTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int HOME_ID = 2;
  private static final int BANK_ID = SimulatedBanks.getFirstBankId(HOME_ID);

  private final Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4));
  private final ScriptedLiar liar =
      new ScriptedLiar(simulation, simulation.getReplicas(HOME_ID).getFirst());

  @Test
  void noVoterPreparesARetryThatAVoidRequestMarks() {
    simulation.start();
    SimulatedBanks banks = simulation.getBanks();
    banks.awaitReceipts(List.of(HOME_ID), TIMEOUT);
    String region = simulation.getRegions().get(HOME_ID);
    simulation
        .getLinks()
        .cutLinks((from, to) -> from.region().equals(region) && !to.region().equals(region));
    Transfer transfer = banks.createTransfer(BANK_ID);
    var _ = banks.submit(BANK_ID, transfer);
    simulation.runFor(Duration.ofMillis(100));
    List<Operation> moves =
        List.of(
            new RegistryOperation.MoveBank(BANK_ID, 1),
            new RegistryOperation.MoveBank(BANK_ID, HOME_ID));
    assertThat(
            simulation.await(
                "the moves", simulation.getOperator().submit(Scope.NETWORK, moves), TIMEOUT))
        .isEqualTo(ResultCode.OK);
    simulation.runUntilVotersAreCurrent(TIMEOUT);

    liar.substituteProposal(batch -> addMarkedRetry(batch, transfer));
    simulation.runUntil("the proposal", liar::hasSubstituted, TIMEOUT);
    simulation.runFor(Duration.ofMillis(300));

    assertThat(liar.getSubstituteVoteCount()).as("votes for the marked retry").isZero();
  }

  private Batch addMarkedRetry(Batch batch, Transfer retry) {
    BatchEditor editor = new BatchEditor(batch);
    SigningContext signing = requireNonNull(liar.getObserver().findVoterKey()).signing();
    RequestHeader header =
        new RequestHeader(
            HOME_ID, BANK_ID, 0, editor.timestampMillis + 10_000, 2, Generations.create(2, 0));
    Request request =
        Request.create(
            header,
            List.of(retry, simulation.getBanks().createTransfer(BANK_ID)),
            message ->
                signing.sign(simulation.getKeys().getBankKey(BANK_ID), Domain.REQUEST, message));
    BitSet marks = new BitSet();
    marks.set(0);
    editor.requests.clear();
    editor.requests.add(new MarkedRequest(request, marks));
    return editor.createBatch();
  }
}
