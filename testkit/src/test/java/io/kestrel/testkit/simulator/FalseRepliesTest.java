package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.testkit.byzantine.Liar;
import io.kestrel.testkit.workload.Action.Behavior;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The simulation's checkers compare every outcome and read of the SDK with the ledger. */
final class FalseRepliesTest {
  /** A connection avoids a liar after its first exposed lie, so one seed tries few kinds of lie. */
  private static final int SEED_COUNT = 10;

  @Test
  void banksGetOnlyTrueAnswersFromClustersWithLiars() {
    LongStream.rangeClosed(1, SEED_COUNT).forEach(FalseRepliesTest::runScenario);
  }

  private static void runScenario(long seed) {
    Simulation simulation = new Simulation(SimulationSettings.create(seed, 7, 4, 4));
    List<Liar> liars = new ArrayList<>();
    for (int clusterId = 0; clusterId < 3; clusterId++) {
      List<SimulatedReplica> replicas = new ArrayList<>(simulation.getReplicas(clusterId));
      Collections.shuffle(replicas, simulation.getRandom());
      for (SimulatedReplica replica :
          replicas.subList(0, Configuration.computeFaultTolerance(replicas.size()))) {
        liars.add(new Liar(simulation.getGenesis(), clusterId));
        liars.getLast().setBehaviors(Set.of(Behavior.FALSE_REPLY));
        replica.setHooks(liars.getLast());
      }
    }

    simulation.start().getBanks().startTraffic(100);
    simulation.runFor(Duration.ofSeconds(3));
    simulation.getOperator().addMember(0);
    simulation.runFor(Duration.ofSeconds(7));
    simulation.finish(Duration.ofSeconds(10));

    assertThat(simulation.getVoters(0)).hasSize(8);
    assertThat(simulation.getLog().getCount("read_current")).isPositive();
    assertThat(simulation.getLog().getCount("read_stale")).isZero();
    assertThat(simulation.getBanks().getSubmissions())
        .noneMatch(submission -> submission.outcome().join() instanceof Outcome.Refused);
    assertThat(liars).allMatch(liar -> liar.getAttemptCounts().get(Behavior.FALSE_REPLY) > 0);
  }
}
