package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.GroupProposal;
import io.kestrel.client.GroupStatus;
import io.kestrel.client.Outcome;
import io.kestrel.client.Verified;
import io.kestrel.core.api.Session;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.server.ServerHooks;
import io.kestrel.testkit.forwarding.ForwardingSession;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ExpiredGroupTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Simulation simulation = new Simulation(SimulationSettings.create(1, 4));
  private boolean dropsStatusCalls;

  @Test
  void staysExpiredIfItsFailureIsRecordedDuringARead() {
    for (SimulatedReplica replica : simulation.getReplicas()) {
      replica.setHooks(
          new ServerHooks() {
            @Override
            public SessionAcceptor decorateApi(SessionAcceptor api) {
              return sink -> createDroppingSession(api.openSession(sink));
            }
          });
    }
    simulation.start();
    new SettlementTraffic(simulation, new SettlementChecker()).openAccounts();
    BankClient bank = simulation.getBanks().getClient(0);
    Group.Leg leg =
        new Group.Leg(
            SettlementTraffic.getAccount(0, 0),
            SettlementTraffic.getAccount(1, 0),
            5,
            "EUR",
            new byte[0]);
    GroupProposal group =
        bank.proposeGroup(
            new UUID(7, 1), List.of(leg), Instant.ofEpochMilli(SimulatedProcess.START_MILLIS));
    assertThat(await(bank.getGroupStatus(group)).value().state())
        .isEqualTo(GroupStatus.State.EXPIRED);

    dropsStatusCalls = true;
    CompletableFuture<Verified<GroupStatus>> read = bank.getGroupStatus(group);
    simulation.runFor(Duration.ofMillis(500));
    assertThat(await(bank.submitGroup(group))).isInstanceOf(Outcome.Saved.class);
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    dropsStatusCalls = false;

    assertThat(await(read).value().state()).isEqualTo(GroupStatus.State.EXPIRED);
    assertThat(await(bank.getGroupStatus(group)).value().state())
        .isEqualTo(GroupStatus.State.FAILED);
  }

  private Session createDroppingSession(Session session) {
    return new ForwardingSession(session) {
      @Override
      public void onFrame(ClientFrame frame) {
        if (!dropsStatusCalls || !frame.hasFindSettlement()) {
          super.onFrame(frame);
        }
      }
    };
  }

  private <T> T await(CompletableFuture<T> call) {
    return simulation.await("the call's end", call, TIMEOUT);
  }
}
