package io.kestrel.testkit.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.merge.CutMerge;
import io.kestrel.testkit.agent.AgentInstruction.Impairments;
import io.kestrel.testkit.byzantine.Liar;
import io.kestrel.testkit.emulation.LinkConditions;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import io.kestrel.testkit.workload.Action.Behavior;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplicaAgentTest {
  @Test
  void liarForgesAfterChangeOfEpoch() {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 4));
    Liar liar = new Liar(simulation.getGenesis(), 0);
    ReplicaAgent agent = new ReplicaAgent(0, liar, CutMerge::new, createImpairments(Set.of()));
    simulation.getReplicas(0).getLast().setHooks(agent);
    simulation.start().getOperator().addMember(0);
    simulation.runUntil(
        "the learner votes", () -> simulation.getVoters(0).size() == 5, Duration.ofSeconds(10));
    // The replica erases its key of epoch 0 meanwhile.
    simulation.runFor(Duration.ofSeconds(5));

    agent.updateImpairments(new AgentInstruction(createImpairments(Set.of(Behavior.FORGE)), null));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(liar.getAttemptCounts().get(Behavior.FORGE)).isPositive();
  }

  private static Impairments createImpairments(Set<Behavior> behaviors) {
    return new Impairments(LinkConditions.UNIMPAIRED, 0, 0, behaviors);
  }
}
