package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A lying leader of a non-acceptor tries to take part in the order, or to change the acceptors. */
class AcceptorRuleTest {
  private static final int LIAR_CLUSTER_ID = 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Simulation simulation =
      new Simulation(SimulationSettings.create(1, 4, 4, 4, 4), List.of(0, 1), null);
  private final ScriptedLiar liar =
      new ScriptedLiar(simulation, simulation.getReplicas(LIAR_CLUSTER_ID).getFirst());

  enum Edit {
    NONE,
    IMPORTS,
    TERM,
    ACCEPTED_CUT
  }

  @ParameterizedTest
  @EnumSource
  void votersPrepareOnlyTheConstantFields(Edit edit) {
    simulation.start();

    proposeBatch(
        editor -> {
          editor.timestampMillis++;
          switch (edit) {
            case NONE -> {}
            case IMPORTS -> {
              editor.imports = ChainHeights.create(new TreeMap<>(Map.of(0, 0L)));
              editor.importHashes.add(
                  BatchHeader.createOrigin(
                          simulation.getGenesis().getNetworkId(),
                          simulation.getGenesis().getConfigurations().getFirst())
                      .computeHash());
            }
            case TERM -> editor.merge = new MergeFields(0, 1, 1, CutId.GENESIS, CutId.GENESIS);
            case ACCEPTED_CUT ->
                editor.merge = new MergeFields(0, 0, 0, new CutId(0, 0, 0, 1), CutId.GENESIS);
          }
        });

    assertThat(liar.getSubstituteVoteCount() > 0).as("prepared").isEqualTo(edit == Edit.NONE);
  }

  @Test
  void votersPrepareNoChangeThatLeavesNoLiveMajority() {
    simulation.start();
    simulation.getReplicas(3).forEach(SimulatedReplica::destroy);
    simulation.runFor(Duration.ofSeconds(6));

    proposeCommand(List.of(new RegionOperation.SetAcceptors(0, List.of(0, 3))));

    assertThat(liar.getSubstituteVoteCount()).isZero();
  }

  /** The region is live, but none of its confirmations reaches the liar's cluster. */
  @Test
  void votersPrepareNoPromotionThatTheyCannotConfirm() {
    simulation.start();
    simulation
        .getLinks()
        .cutLinks((from, to) -> from.region().equals("lagos") && to.region().equals("sao-paulo"));
    simulation.runFor(Duration.ofSeconds(3));

    proposeCommand(List.of(new RegionOperation.SetAcceptors(0, List.of(0, 1, 3))));

    assertThat(liar.getSubstituteVoteCount()).as("votes for the promotion").isZero();
  }

  private void proposeCommand(List<Operation> operations) {
    long sequence = simulation.getNewestLedger().findOperatorState(Scope.NETWORK).nextSequence();
    var command =
        simulation
            .getKeys()
            .createCommandSigner(simulation.getGenesis())
            .signCommand(new Command(Scope.NETWORK, sequence, operations));
    proposeBatch(editor -> editor.commands.add(command.toEncodedCommand()));
  }

  private void proposeBatch(Consumer<BatchEditor> edit) {
    liar.substituteProposal(
        batch -> {
          BatchEditor editor = new BatchEditor(batch);
          edit.accept(editor);
          return editor.createBatch();
        });
    simulation.runUntil("the proposal", liar::hasSubstituted, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(5));
  }
}
