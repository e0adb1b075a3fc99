package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.health.Cause;
import io.kestrel.core.health.HealthStatus;
import io.kestrel.core.health.HostProbe;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What the replicas report about gray failures, and how soon. */
class HealthTest {
  /** Leaves {@code kestrel status} 3 of its 10 s. */
  private static final Duration DEADLINE = Duration.ofSeconds(7);

  private Simulation simulation;
  private SimulatedReplica lossyReplica;
  private PublicKey laggingKey;
  private long collectorPauseNanos;

  static Stream<Arguments> listFaults() {
    List<Cause> causes =
        List.of(
            Cause.SLOW_DISK,
            Cause.HUNG_DISK,
            Cause.PAUSES,
            Cause.PACKET_LOSS,
            Cause.LAGGING,
            Cause.SILENT);
    return IntStream.range(0, 24).mapToObj(seed -> Arguments.of(causes.get(seed / 4), seed));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void everyPeerNamesTheReplicaAndTheCauseUntilTheFaultEnds(Cause cause, int seed) {
    startNetwork(seed, 4);
    SimulatedReplica faulty = simulation.getReplicas().get(seed % 4);
    List<SimulatedReplica> peers =
        simulation.getReplicas().stream().filter(replica -> !replica.equals(faulty)).toList();

    Cancellable fault = injectFault(cause, faulty);
    simulation.runFor(DEADLINE);

    boolean votes = List.of(Cause.SLOW_DISK, Cause.PAUSES, Cause.PACKET_LOSS).contains(cause);
    for (int count = 0; count < 10; count++) {
      for (SimulatedReplica peer : peers) {
        assertThat(listProblems(peer)).isEqualTo(Map.of(faulty.getName(), cause));
        assertThat(getHealth(peer).computeFailureMargin().value()).isEqualTo(votes ? 1 : 0);
      }
      assertThat(faulty.getReplica().getStatus().findReadinessProblem() == null).isEqualTo(votes);
      simulation.runFor(Duration.ofMillis(500));
    }

    fault.cancel();
    simulation.runUntil(
        "no problem is reported",
        () -> peers.stream().allMatch(peer -> listProblems(peer).isEmpty()),
        Duration.ofSeconds(15));
  }

  @Test
  void joinAndSinglePauseAreNoProblem() {
    startNetwork(1, 4);
    SimulatedReplica observer = simulation.getReplicas().getFirst();
    pauseReplicas(List.of(simulation.getReplicas().getLast()), 800);
    simulation.getOperator().addMember(0);

    for (int count = 0; count < 100; count++) {
      simulation.runFor(Duration.ofMillis(100));
      assertThat(listProblems(observer).values()).isSubsetOf(Cause.RECOVERING);
    }
    assertThat(getHealth(observer).voters())
        .hasSize(5)
        .allMatch(voter -> voter.diagnosis().voting());
    assertThat(getHealth(observer).voters().getLast().roundTripMicros()).isBetween(300L, 2_000L);
    assertThat(getHealth(observer).voters().getLast().diagnosis().voteDelayMicros()).isPositive();
  }

  @Test
  void pausesOfAStartingProcessAreNoProblem() {
    startNetwork(1, 4);
    SimulatedReplica restarted = simulation.getReplicas().getLast();
    restarted.kill();
    restarted.start();
    restarted.pausePeriodically(Duration.ofMillis(400), Duration.ofSeconds(1));
    simulation.runFor(DEADLINE);

    assertThat(listProblems(restarted)).isEmpty();
  }

  @Test
  void slowSecondNamesItsCause() {
    startNetwork(1, 4, 4, 4);
    SimulatedReplica follower = simulation.getReplicas(1).getLast();
    long slowCount = simulation.getLog().getCount("slow_second");
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(simulation.getLog().getCount("slow_second")).isEqualTo(slowCount);

    pauseReplicas(List.of(follower), 400);
    assertThat(awaitExplanation(follower)).startsWith("cause=event_loop_lag ");

    follower
        .getReplica()
        .setHostProbe(new HostProbe(() -> collectorPauseNanos, _ -> HostProbe.PacketCounts.ZERO));
    pauseReplicas(List.of(follower), 400);
    collectorPauseNanos += Duration.ofMillis(400).toNanos();
    assertThat(awaitExplanation(follower)).startsWith("cause=collector_pause ");

    follower.setDiskHung(true);
    simulation.runFor(Duration.ofMillis(500));
    follower.setDiskHung(false);
    assertThat(awaitExplanation(follower)).startsWith("cause=sync ");

    pauseReplicas(simulation.getReplicas(0), 400);
    assertThat(awaitExplanation(follower))
        .startsWith("cause=chain_wait ")
        .endsWith("chain=frankfurt");

    pauseReplicas(List.of(simulation.findLeader(1)), 1_500);
    assertThat(awaitExplanation(follower)).startsWith("cause=leader_change ");
  }

  private void startNetwork(long seed, int... voterCounts) {
    simulation = new Simulation(SimulationSettings.create(seed, voterCounts));
    for (SimulatedReplica replica : simulation.getReplicas()) {
      new ScriptedLiar(simulation, replica)
          .setMessageRule(
              (peer, topic, message) ->
                  peer.equals(laggingKey) && topic != Topic.HEALTH ? List.of() : List.of(message));
    }
    simulation.start();
    for (SimulatedReplica replica : simulation.getReplicas()) {
      replica
          .getReplica()
          .setHostProbe(
              new HostProbe(
                  () -> 0,
                  peer -> countPackets(seed % 2 == 0 ? peer : replica.getMember().identityKey())));
    }
    simulation.runFor(Duration.ofSeconds(8));
    simulation.getBanks().startTraffic(40 * voterCounts.length);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(simulation.getReplicas()).allMatch(replica -> listProblems(replica).isEmpty());
  }

  private HostProbe.PacketCounts countPackets(PublicKey endpoint) {
    boolean isLossy =
        lossyReplica != null && lossyReplica.getMember().identityKey().equals(endpoint);
    return new HostProbe.PacketCounts(200, isLossy ? 4 : 0);
  }

  private Cancellable injectFault(Cause cause, SimulatedReplica replica) {
    switch (cause) {
      case SLOW_DISK -> replica.setDiskDelayFactor(100);
      case HUNG_DISK -> replica.setDiskHung(true);
      case PACKET_LOSS -> lossyReplica = replica;
      case LAGGING -> laggingKey = replica.getMember().identityKey();
      case PAUSES -> {
        return replica.pausePeriodically(Duration.ofMillis(600), Duration.ofMillis(2_600));
      }
      default -> {
        return simulation
            .getLinks()
            .cutLinks((sender, receiver) -> List.of(sender, receiver).contains(replica.getHost()));
      }
    }
    return () -> {
      replica.setDiskDelayFactor(1);
      replica.setDiskHung(false);
      lossyReplica = null;
      laggingKey = null;
    };
  }

  private void pauseReplicas(List<SimulatedReplica> replicas, long millis) {
    replicas.forEach(replica -> replica.setPaused(true));
    simulation.runFor(Duration.ofMillis(millis));
    replicas.forEach(replica -> replica.setPaused(false));
  }

  private String awaitExplanation(SimulatedReplica replica) {
    simulation.runFor(Duration.ofSeconds(4));
    return getHealth(replica).lastSlowSecond();
  }

  private static HealthStatus getHealth(SimulatedReplica replica) {
    return replica.getReplica().getStatus().health();
  }

  private static Map<String, Cause> listProblems(SimulatedReplica observer) {
    return getHealth(observer).voters().stream()
        .filter(voter -> voter.diagnosis().cause() != Cause.NONE)
        .collect(
            Collectors.toMap(HealthStatus.VoterHealth::name, voter -> voter.diagnosis().cause()));
  }
}
