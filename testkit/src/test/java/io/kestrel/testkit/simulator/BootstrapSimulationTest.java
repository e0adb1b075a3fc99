package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.runtime.Cancellable;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BootstrapSimulationTest extends DefaultSnapshotScenario {
  @Test
  void clientThatMissedItsRetirementAndEveryReplacementRecoversThroughABootstrapAddress() {
    startNetwork(4, 4);
    simulation.getBanks().stopTraffic();
    Cancellable isolation =
        simulation.getLinks().cutLinks((_, receiver) -> receiver.name().equals("banks-1"));
    simulation.await(
        "the retirement", simulation.getOperator().retireRegion(SINGAPORE, FRANKFURT), TIMEOUT);
    simulation.getReplicas(SINGAPORE).forEach(this::switchOff);
    for (SimulatedReplica voter : simulation.getVoters(FRANKFURT)) {
      waitUntilVoting(replaceMember(voter));
      switchOff(voter);
    }
    isolation.cancel();
    assertThat(isAnyTransferSaved(SINGAPORE, LONG_OUTAGE)).as("saved without an address").isFalse();

    simulation.getBootstrap().enableForwarding();

    assertThat(measureTimeToReceipt(SINGAPORE)).isLessThan(Duration.ofSeconds(10));
    simulation.finish(TIMEOUT);
  }
}
