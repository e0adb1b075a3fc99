package io.kestrel.testkit.runner;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.AgreementEngines;
import io.kestrel.server.local.PortReservations;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.LocalReplica;
import io.kestrel.testkit.network.NetworkPlan;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderLocatorTest {
  @Test
  void namesALeaderWhileNoVoterOfTheRegionRuns(@TempDir Path directory) throws Exception {
    try (PortReservations ports = new PortReservations()) {
      NetworkPlan plan =
          new NetworkPlan(
              new LinkedHashMap<>(Map.of("lagos", 4)),
              1,
              AgreementEngines.DEFAULT_NAME,
              (_, _) -> ports.reserveAddress());
      try (LocalNetwork network = new LocalNetwork(plan, directory, null)) {
        network.createReplicas(plan.getGenesisVoters());
        network.startReplicas(plan.getGenesisVoters());
        network.awaitReadiness(plan.getGenesisVoters(), Duration.ofMinutes(3));
        List<LocalReplica> voters = network.findReplicas(plan.getGenesisVoters());

        voters.forEach(LocalReplica::kill);

        assertThat(LeaderLocator.findLocalLeaderName(voters)).matches("lagos-[1-4]");
      }
    }
  }
}
