package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.genesis.SnapshotInterval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The signatures that a replica verifies per round, with five acceptors and records in every batch.
 * The properties {@code cost.voters}, {@code cost.regions} and {@code cost.acceptors} select
 * another size; journal/acceptors.md has the results.
 */
class AcceptorRoundCostTest {
  /** The goal is 150 signatures with quorums of 27. */
  private static final double MAX_CERTIFICATES_PER_ROUND = 150.0 / 27;

  private static final int VOTER_COUNT = Integer.getInteger("cost.voters", 10);
  private static final int REGION_COUNT = Integer.getInteger("cost.regions", 15);
  private static final int ACCEPTOR_COUNT = Integer.getInteger("cost.acceptors", 5);

  @Test
  void replicaOutsideTheCoordinatorVerifiesFewCertificatesPerRound() {
    SimulationSettings settings =
        SimulationSettings.create(
                1, IntStream.generate(() -> VOTER_COUNT).limit(REGION_COUNT).toArray())
            .withSnapshotInterval(new SnapshotInterval(1_000_000, 86_400_000));
    List<Integer> acceptorIds = IntStream.range(0, ACCEPTOR_COUNT).boxed().toList();
    Simulation simulation = new Simulation(settings, acceptorIds, null);
    WorkCounters counters = new WorkCounters(simulation);
    simulation.start().getBanks().startTraffic(40.0 * REGION_COUNT);
    simulation.runFor(Duration.ofSeconds(3));

    long roundCount = counters.measureWork(Duration.ofSeconds(2));

    Map<String, Double> coordinator = counters.computeMeans(replica -> replica.getClusterId() == 0);
    Map<String, Double> acceptors =
        counters.computeMeans(
            replica -> replica.getClusterId() > 0 && replica.getClusterId() < ACCEPTOR_COUNT);
    Map<String, Double> others =
        counters.computeMeans(replica -> replica.getClusterId() >= ACCEPTOR_COUNT);
    System.out.printf(
        "rounds=%d%ncoordinator=%s%nacceptors=%s%nothers=%s%n",
        roundCount, coordinator, acceptors, others);
    int quorumSize = simulation.getGenesis().getConfigurations().getFirst().getQuorumSize();
    assertThat(List.of(acceptors.get("verifications"), others.get("verifications")))
        .allSatisfy(
            count ->
                assertThat(count / quorumSize).isLessThanOrEqualTo(MAX_CERTIFICATES_PER_ROUND));
  }
}
