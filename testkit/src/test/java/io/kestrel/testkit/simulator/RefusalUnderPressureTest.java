package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batch interval that CPU pressure has stretched does not delay the refusal of writes. */
class RefusalUnderPressureTest {
  private static final int CLUSTER_ID = 1;

  private Simulation simulation;

  @BeforeEach
  void startNetworkUnderPressure() {
    simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4)).start();
    simulation.getReplicas().forEach(replica -> replica.setCpuPressurePercent(1_000));
    simulation.getBanks().startTraffic(30);
    simulation.runFor(Duration.ofSeconds(10));
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void regionThatIsCutOffRefusesWithinThreeSeconds(boolean isInboundCut, boolean isOutboundCut) {
    String region = simulation.getRegions().get(CLUSTER_ID);

    var _ =
        simulation
            .getLinks()
            .cutLinks(
                (sender, receiver) ->
                    !sender.region().equals(receiver.region())
                        && ((isInboundCut && receiver.region().equals(region))
                            || (isOutboundCut && sender.region().equals(region))));

    assertRefusedWithinThreeSeconds();
  }

  @Test
  void votersWithoutAQuorumRefuseAfterTheirUnextendedTimeout() {
    List<SimulatedReplica> voters = simulation.getReplicas(CLUSTER_ID);

    voters.subList(0, 2).forEach(voter -> voter.setPaused(true));
    simulation.runFor(Duration.ofMillis(2_200));

    assertThat(voters.subList(2, 4))
        .allMatch(voter -> voter.getReplica().getStatus().writeRefusal() != null);
  }

  private void assertRefusedWithinThreeSeconds() {
    simulation.runFor(Duration.ofMillis(2_950));
    int bankId = SimulatedBanks.getFirstBankId(CLUSTER_ID);
    var outcome =
        simulation.getBanks().submit(bankId, simulation.getBanks().createTransfer(bankId));

    assertThat(simulation.await("an outcome", outcome, Duration.ofMillis(40)))
        .isInstanceOf(Outcome.Refused.class);
  }
}
