package io.kestrel.testkit.byzantine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.Generations;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.simulator.SimulatedOperator;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A leader proposes a valid request of version 1 after its bank's migration. */
class OutdatedRequestTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  enum MigrationState {
    SAME_BATCH,
    CERTIFIED,
    EXECUTED
  }

  private final Simulation simulation =
      new Simulation(SimulationSettings.create(1, 4, 4, 4), Rules.V3);
  private final SimulatedReplica leader = simulation.getReplicas(0).getFirst();
  private final ScriptedLiar liar = new ScriptedLiar(simulation, leader);
  private final Transfer migration = Transfer.createMigration(new UUID(0, 1), KeyPolicy.UETR_ONLY);

  @ParameterizedTest
  @EnumSource
  void noVoterPreparesAnOldRequestAfterAMigration(MigrationState state) {
    startNetwork();
    if (state != MigrationState.SAME_BATCH) {
      var _ = simulation.getBanks().getClient(0).submit(migration);
    }
    if (state == MigrationState.EXECUTED) {
      simulation.runFor(Duration.ofSeconds(2));
    } else if (state == MigrationState.CERTIFIED) {
      // Without the other regions' acceptance, the migration does not execute.
      simulation.getReplicas(1).forEach(SimulatedReplica::kill);
      simulation.getReplicas(2).forEach(SimulatedReplica::kill);
    }

    proposeOldRequest(
        editor -> {
          if (state == MigrationState.SAME_BATCH) {
            addRequest(editor, migration);
            return true;
          }
          return liar.getObserver().findCertifiedRequest() != null;
        });

    assertThat(liar.getSubstituteVoteCount()).as("votes for the old request").isZero();
  }

  @Test
  void votersPrepareTheOldRequestOfAnUnmigratedBank() {
    startNetwork();

    proposeOldRequest(_ -> true);

    assertThat(liar.getSubstituteVoteCount()).isPositive();
  }

  private void startNetwork() {
    SimulatedOperator operator = simulation.start().getOperator();
    simulation.await(
        "the activation",
        operator.submit(
            Scope.NETWORK, List.of(operator.createActivation(Rules.LATEST, List.of(0, 1, 2)))),
        TIMEOUT);
    simulation.runUntilVotersAreCurrent(TIMEOUT);
  }

  /** Adds the request to the first batch for which {@code prepareBatch} gives true. */
  private void proposeOldRequest(Predicate<BatchEditor> prepareBatch) {
    liar.substituteProposal(
        batch -> {
          BatchEditor editor = new BatchEditor(batch);
          if (!prepareBatch.test(editor)) {
            return null;
          }
          addRequest(editor, simulation.getBanks().createTransfer(0));
          return editor.createBatch();
        });
    simulation.runUntil("the proposal", liar::hasSubstituted, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(2));
  }

  private void addRequest(BatchEditor editor, Transfer transfer) {
    simulation.getBanks().recordSigned(transfer);
    SigningContext signing = requireNonNull(liar.getObserver().findVoterKey()).signing();
    Generations generations = transfer.isPlain() ? null : Generations.INITIAL;
    Request request =
        Request.create(
            new RequestHeader(0, 0, 0, editor.timestampMillis + 10_000, 1, generations),
            List.of(transfer),
            message -> signing.sign(simulation.getKeys().getBankKey(0), Domain.REQUEST, message));
    editor.requests.add(new MarkedRequest(request, new BitSet()));
  }
}
