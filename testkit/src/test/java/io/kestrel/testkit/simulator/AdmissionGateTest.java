package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.stage.AdmissionStatus;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.ReservationRef;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** One voter's admission, while a bank sends it twice the signatures that the region checks. */
class AdmissionGateTest {
  private static final int SIGNATURES_PER_SECOND = 500;
  private static final int HEAVY_BANK = 0;
  private static final int LIGHT_BANK = 1;

  private final Simulation simulation = new Simulation(SimulationSettings.create(1, 4));
  private final SimulatedReplica voter = simulation.getReplicas(0).get(1);
  private final FrameClient heavy;
  private final FrameClient light;

  AdmissionGateTest() {
    Duration signatureTime = Duration.ofSeconds(1).dividedBy(SIGNATURES_PER_SECOND);
    simulation
        .getReplicas(0)
        .forEach(replica -> replica.setHooks(new SlowVerification(signatureTime)));
    simulation.start();
    heavy = new FrameClient(simulation, voter).authenticateBank(HEAVY_BANK);
    light = new FrameClient(simulation, voter).authenticateBank(LIGHT_BANK);
  }

  @Test
  void announcesAShareOnlyToTheSessionThatNeedsItAndEndsIt() {
    FrameClient idle = new FrameClient(simulation, voter).authenticateBank(HEAVY_BANK);

    runOverload(600, /* acceptsShare= */ true);
    assertThat(heavy.listFrames(ServerFrame::hasShare).getFirst().getShare().getCredit())
        .isPositive();
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(heavy.listFrames(ServerFrame::hasShare).getLast().getShare().hasCredit())
        .as("a credit in the last share")
        .isFalse();
    assertThat(idle.listFrames(ServerFrame::hasShare)).isEmpty();
  }

  @Test
  void stopsReadingOnlyTheSessionThatIgnoresItsShare() {
    runOverload(1_000, /* acceptsShare= */ false);

    assertThat(heavy.getPauseNanos()).as("the pause").isPositive();
    assertThat(heavy.listFrames(ServerFrame::hasShare)).as("shares").isEmpty();
    light.awaitReceipts(light.submit(LIGHT_BANK, List.of(createTransfer(LIGHT_BANK))), 1);
    assertThat(light.getPauseNanos()).isZero();
  }

  @Test
  void dropsTheWaitingRequestsOfAClosedSession() {
    long firstSize = voter.getReplica().getStatus().ledgerSize();
    for (int count = 0; count < SIGNATURES_PER_SECOND; count++) {
      heavy.submit(HEAVY_BANK, List.of(createTransfer(HEAVY_BANK)));
    }

    heavy.disconnect();
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(voter.getReplica().getStatus().ledgerSize() - firstSize)
        .isLessThan(SIGNATURES_PER_SECOND * 2 / 3);
  }

  @Test
  void answerToAReservationOvertakesThePaymentsOfItsBank() {
    for (int count = 0; count < SIGNATURES_PER_SECOND * 3 / 2; count++) {
      heavy.submit(HEAVY_BANK, List.of(createTransfer(HEAVY_BANK)));
    }
    Transfer payment = createTransfer(HEAVY_BANK);
    Transfer commit =
        new Transfer(
            payment.id(),
            payment.payeeAccount(),
            payment.payerAccount(),
            1,
            payment.currency(),
            new byte[0],
            null,
            null,
            null,
            false,
            new Action.Commit(new ReservationRef(0, new UUID(7, 7), 1)));

    long callId = heavy.submit(HEAVY_BANK, List.of(commit));
    simulation.runFor(Duration.ofMillis(599));

    assertThat(heavy.getPushedEntries(ServerFrame::getReceipts, callId))
        .as(
            "the commit's receipts in less than 600 ms, with failures=%s",
            heavy.listFrames(frame -> frame.hasFailure() && frame.getCallId() == callId))
        .hasSize(1);
  }

  @Test
  void lastingOverloadLimitsACatchUpBeforeLookups() {
    assertThat(countFailures(Calls.scanFeed(LIGHT_BANK, 0, 1), 700)).isZero();
    runOverload(3_000, /* acceptsShare= */ true);

    assertThat(countFailures(Calls.findTransfer(LIGHT_BANK, new UUID(1, 1), 0), 700)).isZero();
    assertThat(countFailures(Calls.scanFeed(LIGHT_BANK, 0, 1), 700)).isBetween(100L, 600L);
  }

  @Test
  void reportsTheRateTheHeadroomAndTheThrottledBank() {
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(voter.getReplica().getStatus().admission().utilization()).isZero();

    runOverload(3_000, /* acceptsShare= */ true);

    AdmissionStatus status = voter.getReplica().getStatus().admission();
    assertThat(status.settledPerSecond())
        .isBetween(SIGNATURES_PER_SECOND * 8L / 10, SIGNATURES_PER_SECOND * 12L / 10);
    assertThat(status.utilization()).isGreaterThan(0.9);
    assertThat(status.limitedBy()).isEqualTo("certification");
    assertThat(status.throttledBankIds()).containsExactly(HEAVY_BANK);
  }

  private long countFailures(ClientFrame.Builder call, int callCount) {
    Set<Long> callIds = new HashSet<>();
    for (int count = 0; count < callCount; count++) {
      callIds.add(light.startCall(call));
    }
    simulation.runFor(Duration.ofMillis(50));
    return light
        .listFrames(frame -> frame.hasFailure() && callIds.contains(frame.getCallId()))
        .size();
  }

  private void runOverload(int durationMillis, boolean acceptsShare) {
    long expiryMillis = heavy.getChainTimeMillis() + 60_000;
    for (int millis = 0; millis < durationMillis; millis++) {
      ClientFrame.Builder call =
          heavy.createSubmit(HEAVY_BANK, expiryMillis, List.of(createTransfer(HEAVY_BANK)));
      heavy.startCall(call.setSubmit(call.getSubmit().toBuilder().setAcceptsShare(acceptsShare)));
      simulation.runFor(Duration.ofMillis(1));
    }
  }

  private Transfer createTransfer(int bankId) {
    return simulation.getBanks().createTransfer(bankId);
  }
}
