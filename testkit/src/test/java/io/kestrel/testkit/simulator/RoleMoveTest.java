package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.OperatorClient;
import io.kestrel.client.Signer;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PrivateKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoleMoveTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(12);

  private final Simulation simulation =
      new Simulation(SimulationSettings.create(1, 4, 4, 4)).start();
  private int connectionCount;

  @Test
  void onlyTheNamedLeaderHandsOverAndEachOnlyOnceIn30Seconds() {
    simulation.runFor(Duration.ofSeconds(2));
    OperatorClient operator = openOperator(new Scope.RegionScope(1), 1);
    List<String> leaders = new ArrayList<>();
    for (int count = 0; count < 6; count++) {
      leaders.add(simulation.findLeader(1).getName());
      assertThat(awaitCall(operator.moveLeader(leaders.getLast()))).isPositive();
      simulation.runFor(Duration.ofMillis(500));
      awaitCall(operator.moveLeader(leaders.getLast()));
    }

    assertThat(leaders.subList(0, 4)).doesNotHaveDuplicates();
    assertThat(leaders.subList(4, 6)).containsOnly(leaders.getFirst());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coordinatorStaysInTheChosenRegionForTheDuration(boolean hasTraffic) {
    if (hasTraffic) {
      simulation.getBanks().startTraffic(10);
    }
    for (int clusterId = 0; clusterId < 3; clusterId++) {
      awaitCall(openOperator(Scope.NETWORK, clusterId).moveCoordinator(2, Duration.ofSeconds(30)));
    }

    simulation.runUntil("the move", () -> getCoordinatorId() == 2, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(getCoordinatorId()).isEqualTo(2);
    simulation.runUntil("the return", () -> getCoordinatorId() == 0, TIMEOUT.multipliedBy(2));
    simulation.finish(TIMEOUT);
  }

  @Test
  void regionsOperatorMovesNeitherTheCoordinatorNorAnotherRegionsLeader() {
    Scope scope = new Scope.RegionScope(1);

    assertThatThrownBy(() -> awaitCall(openOperator(scope, 0).moveLeader("frankfurt-1")))
        .hasStackTraceContaining("expected an operator of this region or the network");
    assertThatThrownBy(() -> awaitCall(openOperator(scope, 1).moveCoordinator(1, TIMEOUT)))
        .hasStackTraceContaining("expected an operator of the network");
  }

  private OperatorClient openOperator(Scope scope, int clusterId) {
    PrivateKey key = simulation.getKeys().getOperatorKeys(scope).getFirst();
    return simulation
        .openConnection("mover-" + connectionCount++, clusterId)
        .openOperator(Signer.create(FastSignatureScheme.INSTANCE, key));
  }

  private int awaitCall(CompletableFuture<Integer> call) {
    return simulation.await("the voters answer", call, TIMEOUT);
  }

  private int getCoordinatorId() {
    return simulation.getReplicas().getFirst().getReplica().getStatus().coordinatorClusterId();
  }
}
