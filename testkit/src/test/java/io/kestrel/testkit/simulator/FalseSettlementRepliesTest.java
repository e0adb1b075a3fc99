package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.GroupProposal;
import io.kestrel.client.GroupStatus;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.testkit.byzantine.Liar;
import io.kestrel.testkit.workload.Action.Behavior;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FalseSettlementRepliesTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int VOTER_COUNT = 4;

  @Test
  void noVoterCanReportAPendingGroupAsExpired() {
    for (int liarIndex = 0; liarIndex < VOTER_COUNT; liarIndex++) {
      Simulation simulation = new Simulation(SimulationSettings.create(1, VOTER_COUNT));
      Liar liar = new Liar(simulation.getGenesis(), 0);
      simulation.getReplicas(0).get(liarIndex).setHooks(liar);
      BankClient bank = simulation.start().getBanks().getClient(0);
      GroupProposal group =
          bank.proposeGroup(
              new UUID(1, 1),
              List.of(new Group.Leg(0, 1, 5, "EUR", new byte[0])),
              Instant.ofEpochMilli(Long.MAX_VALUE));

      // A voter that lies in the read's first step is not polled, so the lies start mid-read.
      for (long delayNanos = 20_000_000; delayNanos >= 0; delayNanos -= 100_000) {
        liar.setBehaviors(Set.of());
        var read = bank.getGroupStatus(group);
        simulation.runFor(Duration.ofNanos(delayNanos));
        liar.setBehaviors(Set.of(Behavior.FALSE_REPLY));

        GroupStatus status = simulation.await("the state is read", read, TIMEOUT).value();

        assertThat(status.state()).isEqualTo(GroupStatus.State.PENDING);
      }
    }
  }
}
