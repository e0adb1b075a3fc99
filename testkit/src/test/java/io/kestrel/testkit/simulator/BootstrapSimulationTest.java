package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.ledger.ClusterStatus;
import io.kestrel.protocol.runtime.Cancellable;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BootstrapSimulationTest extends ReviewScenario {
  @Test
  void clientThatMissedItsRetirementAndEveryReplacementRecoversThroughABootstrapAddress() {
    startNetwork(4, 4);
    simulation.getBanks().stopTraffic();
    Cancellable isolation =
        simulation.getLinks().cutLinks((_, receiver) -> receiver.name().equals("banks-1"));
    removeGenesisVoters(SINGAPORE, FRANKFURT);
    isolation.cancel();
    assertThat(isAnyTransferSaved(SINGAPORE, LONG_OUTAGE)).as("saved without an address").isFalse();

    simulation.getBootstrap().enableForwarding();

    assertThat(measureTimeToReceipt(SINGAPORE)).isLessThan(Duration.ofSeconds(10));
    simulation.finish(TIMEOUT);
  }

  @Test
  void addedRegionBecomesActiveAlthoughNoSeedOrGenesisAddressResponds() {
    startNetwork(4, 4);
    simulation.getBanks().stopTraffic();
    // A simulated replica's seed addresses are those of its own cluster and of FRANKFURT.
    removeGenesisVoters(FRANKFURT, SINGAPORE);
    int addedClusterId = simulation.getRegions().size();

    var _ = simulation.getOperator().addRegion("nairobi", 4);

    simulation.getReplicas(addedClusterId).forEach(this::waitUntilVoting);
    assertThat(getClusterState(addedClusterId).getStatus()).isEqualTo(ClusterStatus.ACTIVE);
    simulation.finish(TIMEOUT);
  }

  /** Retires {@code retiredId}, replaces the voters of {@code successorId}, and stops both sets. */
  private void removeGenesisVoters(int retiredId, int successorId) {
    simulation.await(
        "the retirement", simulation.getOperator().retireRegion(retiredId, successorId), TIMEOUT);
    simulation.getReplicas(retiredId).forEach(this::switchOff);
    for (SimulatedReplica voter : simulation.getVoters(successorId)) {
      waitUntilVoting(replaceMember(voter));
      switchOff(voter);
    }
  }
}
