package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.AgreementEngines;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.testkit.byzantine.KeptEpochKeys;
import io.kestrel.testkit.byzantine.Liar;
import io.kestrel.testkit.workload.Action.Behavior;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader and a follower of seven voters turn Byzantine, in a network of three regions. */
class LyingLeaderTest {
  private static final List<Integer> CLUSTER_IDS = List.of(0, 1, 2);
  private static final Duration NORMAL_LATENCY = Duration.ofMillis(400);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The others leave ordering alone, or lag at most f voters, which fetch from their peers. */
  private static final Set<Behavior> BEHAVIORS_THAT_END_A_VIEW =
      EnumSet.of(Behavior.EQUIVOCATE, Behavior.CENSOR, Behavior.DELAY, Behavior.FORGE);

  static Stream<Arguments> listAttacks() {
    return AgreementEngines.NAMES.stream()
        .flatMap(
            engineName ->
                Stream.of(Behavior.values()).map(behavior -> Arguments.of(engineName, behavior)));
  }

  @ParameterizedTest
  @MethodSource("listAttacks")
  void latencyReturnsToNormalWhileTheLiesContinue(String engineName, Behavior behavior) {
    assertLatencyReturnsToNormal(engineName, behavior, _ -> {});
  }

  static Stream<String> listEngineNames() {
    return AgreementEngines.NAMES.stream();
  }

  @ParameterizedTest
  @MethodSource("listEngineNames")
  void latencyReturnsToNormalWhileEveryStatusIsForged(String engineName) {
    assertLatencyReturnsToNormal(engineName, Behavior.FORGE, Liar::enableForgeryOfEveryStatus);
  }

  private static void assertLatencyReturnsToNormal(
      String engineName, Behavior behavior, Consumer<Liar> configureLiar) {
    Simulation simulation =
        new Simulation(
            SimulationSettings.create(1, 7, 4, 4)
                .withEngineName(engineName)
                .withSnapshotInterval(new SnapshotInterval(10, 1_000)));
    KeptEpochKeys keptKeys = new KeptEpochKeys();
    SimulatedReplica leader = simulation.getReplicas(0).getFirst();
    List<Liar> liars = new ArrayList<>();
    for (SimulatedReplica replica : List.of(leader, simulation.getReplicas(0).getLast())) {
      liars.add(new Liar(simulation.getGenesis(), 0, keptKeys));
      replica.setHooks(liars.getLast());
    }
    simulation.start().getBanks().startTraffic(40);
    assertThat(simulation.findLeader(0)).isSameAs(leader);

    liars.forEach(configureLiar);
    liars.forEach(liar -> liar.setBehaviors(Set.of(behavior)));
    simulation.getBanks().awaitReceipts(CLUSTER_IDS, TIMEOUT);
    if (BEHAVIORS_THAT_END_A_VIEW.contains(behavior)) {
      simulation.runUntil(
          "the leader is replaced", () -> simulation.findLeader(0) != leader, TIMEOUT);
    }
    simulation.runFor(Duration.ofSeconds(5));
    // A join gives the liars a snapshot to corrupt and an ended epoch to sign for.
    simulation.getOperator().addMember(0);
    simulation.runUntil("the learner votes", () -> simulation.getVoters(0).size() == 8, TIMEOUT);
    simulation.runFor(TIMEOUT);

    for (int round = 0; round < 20; round++) {
      assertThat(simulation.getBanks().awaitReceipts(CLUSTER_IDS, TIMEOUT))
          .isLessThan(NORMAL_LATENCY);
    }
    assertThat(liars).anyMatch(liar -> liar.getAttemptCounts().get(behavior) > 0);
    liars.forEach(liar -> liar.setBehaviors(Set.of()));
    simulation.finish(TIMEOUT);
  }

  @Test
  void correctVoterLeadsWithinTenSecondsAfterFourLateLeadersInARow() {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 13));
    List<SimulatedReplica> lateVoters = simulation.getReplicas().subList(0, 4);
    List<Liar> liars = new ArrayList<>();
    for (SimulatedReplica replica : lateVoters) {
      liars.add(new Liar(simulation.getGenesis(), 0));
      replica.setHooks(liars.getLast());
    }
    simulation.start().getBanks().startTraffic(40);
    simulation.runFor(Duration.ofSeconds(1));

    liars.forEach(liar -> liar.setBehaviors(Set.of(Behavior.DELAY)));

    simulation.runUntil(
        "a correct voter leads",
        () -> simulation.findLeader(0) == simulation.getReplicas().get(lateVoters.size()),
        TIMEOUT);
  }

  /** A forger is replaced after one proposal, so it is given the leadership again and again. */
  @ParameterizedTest
  @ValueSource(ints = {4, 7})
  void colludingForgersGetNoInvalidBatchCertified(int voterCount) {
    Simulation simulation = new Simulation(SimulationSettings.create(1, voterCount));
    List<SimulatedReplica> forgers =
        simulation.getReplicas().subList(0, Configuration.computeFaultTolerance(voterCount));
    List<Liar> liars = new ArrayList<>();
    for (SimulatedReplica replica : forgers) {
      liars.add(new Liar(simulation.getGenesis(), 0));
      replica.setHooks(liars.getLast());
    }
    simulation.start().getBanks().startTraffic(100);
    simulation.runFor(Duration.ofSeconds(1));
    liars.forEach(liar -> liar.setBehaviors(Set.of(Behavior.FORGE)));

    for (int step = 0; step < 400; step++) {
      simulation.getReplicas().stream()
          .filter(replica -> !forgers.contains(replica))
          .forEach(replica -> replica.getReplica().handOverLeadership());
      simulation.runFor(Duration.ofMillis(100));
    }

    assertThat(simulation.getLog().getCount("agreement_proposal_rejected")).isGreaterThan(100);
    liars.forEach(liar -> liar.setBehaviors(Set.of()));
    simulation.finish(TIMEOUT);
  }
}
