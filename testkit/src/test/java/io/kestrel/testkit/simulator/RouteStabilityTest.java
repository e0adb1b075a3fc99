package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Signer;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.testkit.workload.PacketConditions;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Events after which no batch may cross a link twice, because a thin link could not carry that. */
class RouteStabilityTest {
  private static final Duration PHASE = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final ExchangeScenario scenario =
      new ExchangeScenario(
          SimulationSettings.create(1, 4, 4, 4).withBatchInterval(Duration.ofMillis(20)),
          PacketConditions.REFERENCE);
  private final Simulation simulation = scenario.simulation;

  @Test
  void outageOfALinkChangesNoSender() {
    Set<String> expectedRoutes = recordRoutes(PHASE);
    String region = simulation.getRegions().getLast();

    var outage =
        simulation
            .getLinks()
            .cutLinks((from, to) -> from.region().equals(region) != to.region().equals(region));
    scenario.submitTransfers(Duration.ofSeconds(3));
    outage.cancel();
    scenario.submitTransfers(PHASE);

    assertThat(recordRoutes(PHASE)).containsAll(expectedRoutes);
  }

  @Test
  void changeOfCoordinatorMovesNoRelayOfALinkThatWasFull() {
    scenario.submitTransfers(PHASE);
    for (int clusterId = 0; clusterId < 3; clusterId++) {
      scenario.throttleCluster(clusterId, 0.3);
    }
    scenario.submitTransfers(PHASE);
    for (int clusterId = 0; clusterId < 3; clusterId++) {
      scenario.throttleCluster(clusterId, 0);
    }
    scenario.submitTransfers(Duration.ofSeconds(4));
    Set<String> expectedRoutes = recordRoutes(PHASE);

    moveCoordinator((getCoordinatorId() + 1) % 3);

    assertThat(recordRoutes(Duration.ofSeconds(2))).isEqualTo(expectedRoutes);
  }

  @Test
  void relayClaimsNoBatchBelowOneThatArrivedAboveAGap() {
    long expectedCount = simulation.getLog().getCount("batch_fetch_failed");
    AtomicBoolean dropped = new AtomicBoolean();
    scenario.rules.put(
        simulation.findLeader(1),
        message ->
            ExchangeScenario.hasBatchContent(message)
                    && !ExchangeScenario.isSpread(message)
                    && !dropped.getAndSet(true)
                ? null
                : message);

    scenario.measureMaxLatencies(PHASE);

    assertThat(dropped).isTrue();
    assertThat(simulation.getLog().getCount("batch_fetch_failed")).isEqualTo(expectedCount);
  }

  @Test
  void batchThatWaitsForParityStartsNoBackup() {
    Set<String> expectedRoutes = recordRoutes(PHASE);

    scenario.isDelayedBatch = batch -> batch.height() % 16 == 0;
    scenario.batchDelay = Duration.ofMillis(80);

    assertThat(recordRoutes(PHASE)).isEqualTo(expectedRoutes);
  }

  private Set<String> recordRoutes(Duration duration) {
    scenario.transmissions.clear();
    scenario.submitTransfers(duration);
    return scenario.transmissions.stream()
        .map(sent -> sent.sender().getName() + " to " + sent.receiver().getName())
        .collect(Collectors.toSet());
  }

  private void moveCoordinator(int coordinatorId) {
    PrivateKey key = simulation.getKeys().getOperatorKeys(Scope.NETWORK).getFirst();
    for (int clusterId = 0; clusterId < 3; clusterId++) {
      var _ =
          simulation
              .openConnection("operator-" + clusterId, clusterId)
              .openOperator(Signer.create(FastSignatureScheme.INSTANCE, key))
              .moveCoordinator(coordinatorId, TIMEOUT);
    }
    simulation.runUntil(
        "the coordinator changes", () -> getCoordinatorId() == coordinatorId, TIMEOUT);
  }

  private int getCoordinatorId() {
    return simulation.getReplicas().getFirst().getReplica().getStatus().coordinatorClusterId();
  }
}
