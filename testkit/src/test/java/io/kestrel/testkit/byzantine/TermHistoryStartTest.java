package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.genesis.Rules;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import org.junit.jupiter.api.Test;

class TermHistoryStartTest {
  @Test
  void leaderThatDoesNotStartTheTermHistoryIsReplaced() {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 4), Rules.V1);
    ScriptedLiar liar = new ScriptedLiar(simulation, simulation.getReplicas(0).getFirst());
    liar.substituteProposal(
        batch -> {
          BatchEditor editor = new BatchEditor(batch);
          editor.startsTermHistory = false;
          return editor.createBatch();
        });

    simulation.start();

    assertThat(liar.hasSubstituted()).isTrue();
    assertThat(liar.getSubstituteVoteCount()).as("votes for the batch").isZero();
    assertThat(simulation.findLeader(0)).isSameAs(simulation.getReplicas(0).get(1));
  }
}
