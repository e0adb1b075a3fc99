package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.server.config.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** P6 holds under every timeout that a configuration file may set, and after a failed term. */
class FailoverTimeoutTest {
  private static final int FRANKFURT = 0;
  private static final int SINGAPORE = 1;
  private static final int SAO_PAULO = 2;
  private static final int LAGOS = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void healthyRegionRefusesNothingWhileTheCoordinatorChangesAtTheLongestTimeouts() {
    Simulation simulation =
        new Simulation(SimulationSettings.create(1, 4, 4, 4))
            .setFailoverTimeout(Duration.ofMillis(Tuning.MAX_TIMEOUT_MILLIS))
            .start();
    simulation.getBanks().awaitReceipts(List.of(SAO_PAULO), TIMEOUT);

    simulation.getReplicas(FRANKFURT).forEach(SimulatedReplica::losePower);
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int step = 0; step < 90; step++) {
      outcomes.add(simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(SAO_PAULO)));
      simulation.runFor(Duration.ofMillis(100));
    }
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(outcomes).allMatch(outcome -> outcome.getNow(null) instanceof Outcome.Saved);
  }

  @Test
  void backoffAfterAFailedTermEndsOnceTheNextTermOrdersACut() {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4, 4, 4)).start();
    simulation.getBanks().startTraffic(50);
    simulation.getReplicas(FRANKFURT).forEach(replica -> replica.setPaused(true));
    simulation.runUntil(
        "a voter complains", () -> simulation.getLog().getCount("complaint_sent") > 0, TIMEOUT);
    simulation.getReplicas(SINGAPORE).forEach(replica -> replica.setPaused(true));
    simulation.getBanks().awaitReceipts(List.of(LAGOS), TIMEOUT);
    assertThat(simulation.findLeader(LAGOS).getReplica().getStatus().ordering().term())
        .isEqualTo(SAO_PAULO);

    simulation.getReplicas().forEach(replica -> replica.setPaused(false));
    simulation.runFor(Duration.ofSeconds(5));
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::losePower);

    assertThat(simulation.getBanks().awaitReceipts(List.of(LAGOS), TIMEOUT))
        .isLessThan(Duration.ofMillis(2_700));
  }
}
