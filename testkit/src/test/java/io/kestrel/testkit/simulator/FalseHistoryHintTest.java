package io.kestrel.testkit.simulator;

import static io.kestrel.testkit.simulator.PaymentScenario.TIMEOUT;
import static io.kestrel.testkit.simulator.PaymentScenario.assertSaved;
import static io.kestrel.testkit.simulator.PaymentScenario.createPayment;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.PaymentKeys;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.api.call.FrameSink;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.ServerHooks;
import io.kestrel.testkit.forwarding.ForwardingSink;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** One voter says that a bank started migrated, which would turn its history check off. */
final class FalseHistoryHintTest {
  @Test
  void oneVoterCannotHideAnOldPayment() {
    for (int liarIndex = 0; liarIndex < 4; liarIndex++) {
      assertResendIsNotPaid(liarIndex);
    }
  }

  private static void assertResendIsNotPaid(int liarIndex) {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 4), Rules.V3);
    simulation
        .getReplicas()
        .get(liarIndex)
        .setHooks(
            new ServerHooks() {
              @Override
              public SessionAcceptor decorateApi(SessionAcceptor api) {
                return sink -> api.openSession(createLyingSink(sink));
              }
            });
    simulation.start();
    UUID id = new UUID(-1, 1);
    long position = submitPayment(simulation, requireNonNull(PaymentKeys.findFirstReleaseKey(id)));

    assertThat(submitPayment(simulation, id)).as("position of the resend").isEqualTo(position);
  }

  private static long submitPayment(Simulation simulation, UUID id) {
    Transfer payment = createPayment(id, null);
    simulation.getBanks().recordSigned(payment);
    BankClient bank = simulation.getBanks().getClient(0);
    return assertSaved(
        simulation.await("the outcome", bank.submit(payment), TIMEOUT), ResultCode.OK);
  }

  private static FrameSink createLyingSink(FrameSink sink) {
    return new ForwardingSink(sink) {
      @Override
      public void send(ServerFrame frame) {
        ServerFrame.Builder edited = frame.toBuilder();
        if (frame.hasAcknowledgement()) {
          edited.getAcknowledgementBuilder().setBankStartedMigrated(true);
        }
        super.send(edited.build());
      }
    };
  }
}
