package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.server.ServerHooks;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CoordinatorBundlingTest {
  private static final int COORDINATOR = 0;
  private static final int OTHER = 1;

  private final int[] bundleCounts = new int[3];

  @Test
  void coordinatorSendsFewerBundlesThanAnotherRegionAtTheSameRate() {
    Simulation simulation =
        new Simulation(SimulationSettings.create(1, 4, 4, 4)).setIdleCores(_ -> true);
    simulation
        .getReplicas()
        .forEach(replica -> replica.setHooks(createCountingHooks(replica.getClusterId())));
    simulation.start().runFor(Duration.ofSeconds(3));

    for (int step = 0; step < 1_000; step++) {
      var _ = simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(COORDINATOR));
      var _ = simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(OTHER));
      simulation.runFor(Duration.ofNanos(500_000));
    }

    assertThat(bundleCounts[COORDINATOR]).isPositive().isLessThan(bundleCounts[OTHER] / 2);
    simulation.finish(Duration.ofSeconds(40));
  }

  private ServerHooks createCountingHooks(int clusterId) {
    return new ServerHooks() {
      @Override
      public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
        return environment.withNetwork(
            new InterceptedNetwork(
                environment.network(),
                (peer, topic, message) -> {
                  bundleCounts[clusterId] += topic == Topic.REQUESTS ? 1 : 0;
                  environment.network().send(peer, topic, message);
                }));
      }
    };
  }
}
