package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.Verified;
import io.kestrel.protocol.entry.EntryKeys;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A region that skipped its own batches marks keys as if it had executed them. */
class SkippedKeysTest extends MembershipScenario {
  private static final String REGION = "sao-paulo";
  private static final int BANK_ID = SimulatedBanks.getFirstBankId(SAO_PAULO);
  private static final UUID TX_ID = new UUID(2, 1);

  SkippedKeysTest() {
    createNetwork(UnaryOperator.identity(), 4, 4, 4);
    simulation.start();
    new SettlementTraffic(simulation, new SettlementChecker()).openAccounts();
    saveTransfer(SAO_PAULO);
  }

  @Test
  void secondUetrTakesTheLinkAfterASkippedOne() {
    submitPayment(TX_ID, null);
    Cancellable fault = cutInboundLinks();
    submitPayment(new UUID(1, 1), TX_ID);
    returnBySnapshot(fault);

    submitPayment(new UUID(1, 2), TX_ID);

    assertThat(listEntries(TX_ID)).map(TransferEntry::uetrLinkIndex).containsExactly(0, 1);
    assertThat(listEntries(TX_ID))
        .flatMap(entry -> EntryKeys.listKeys(entry.toBytes()))
        .doesNotHaveDuplicates();
  }

  @Test
  void settlementsAfterTheGapNeedNoBackfill() {
    returnBySnapshot(cutInboundLinks());
    Transfer payment = new Transfer(TX_ID, 0, BANK_ID, 10, "EUR", new byte[0]);
    long position = submitUntilSaved(0, payment).getPosition();
    long reservationPosition = openReservation(Duration.ofMinutes(10));
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    BankClient payee = simulation.getBanks().getClient(BANK_ID);

    assertThat(awaitRead(payee.getReturnStatus(position)).getReturnableAmount()).isEqualTo(10);
    assertThat(awaitRead(payee.getReservationStatus(reservationPosition)).end()).isEmpty();
    assertThat(awaitRead(payee.findIncomingPayment(0, TX_ID))).isPresent();
  }

  @Test
  void skippedEndOfAReservationIsNotReportedAbsent() {
    long position = openReservation(Duration.ofSeconds(10));
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    returnBySnapshot(cutInboundLinks());

    CompletableFuture<?> read =
        simulation.getBanks().getClient(BANK_ID).getReservationStatus(position);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(read).isNotDone();
  }

  @Test
  void bankThatMovedBeforeTheGapPaysAfterAnotherMove() {
    int earlierBankId = SimulatedBanks.getFirstBankId(SINGAPORE);
    simulation.await(
        "a move", simulation.getOperator().moveBank(earlierBankId, SAO_PAULO), TIMEOUT);
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    returnBySnapshot(cutInboundLinks());

    simulation.getOperator().allowIncompleteHistory();
    simulation.await("a move", simulation.getOperator().moveBank(1, SAO_PAULO), TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(
            simulation.await(
                "an outcome",
                simulation.getBanks().submitNew(earlierBankId),
                Duration.ofSeconds(5)))
        .isInstanceOf(Outcome.Saved.class);
  }

  @Test
  @ExpectedToFail(
      value = "the new home lacks the IDs of its gap, and no other region can vouch for them",
      withExceptions = AssertionError.class)
  void bankThatIsMovedIntoTheGapWithAnOverridePays() {
    returnBySnapshot(cutInboundLinks());
    int bankId = SimulatedBanks.getFirstBankId(SINGAPORE);
    simulation.getOperator().allowIncompleteHistory();
    simulation.await("the move", simulation.getOperator().moveBank(bankId, SAO_PAULO), TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));

    var outcome = simulation.getBanks().submitNew(bankId);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(outcome).isCompletedWithValueMatching(Outcome.Saved.class::isInstance);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToGiveBanksAHomeThatLacksIds(boolean isRetirement) {
    returnBySnapshot(cutInboundLinks());
    int bankId = SimulatedBanks.getFirstBankId(SINGAPORE);

    CompletableFuture<ResultCode> result =
        isRetirement
            ? simulation.getOperator().retireRegion(SINGAPORE, SAO_PAULO)
            : simulation.getOperator().moveBank(bankId, SAO_PAULO);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(result).isNotDone();
    assertThat(simulation.getLog().formatRecentLines()).contains("still fetching skipped entries");
    assertThat(measureTimeToReceipt(SINGAPORE)).isLessThan(Duration.ofSeconds(1));

    interceptor.clearRule();
    assertThat(simulation.await("the command", result, TIMEOUT)).isEqualTo(ResultCode.OK);
    assertThat(simulation.getBanks().awaitReceipts(List.of(SINGAPORE), TIMEOUT))
        .isLessThan(Duration.ofSeconds(5));
  }

  private long openReservation(Duration lifetime) {
    long nowMillis = saveTransfer(FRANKFURT).getEntry().origin().timestampMillis();
    Transfer reservation =
        new Transfer(
                new UUID(2, 2),
                SettlementTraffic.getAccount(0, 0),
                SettlementTraffic.getAccount(BANK_ID, 0),
                10,
                "EUR",
                new byte[0])
            .withAction(new Action.Reservation(nowMillis + lifetime.toMillis()));
    simulation.getBanks().recordSigned(reservation);
    return PaymentScenario.assertSaved(
        simulation.await(
            "the reservation", simulation.getBanks().getClient(0).submit(reservation), TIMEOUT),
        ResultCode.RESERVED);
  }

  private <T> T awaitRead(CompletableFuture<Verified<T>> read) {
    return simulation.await("the read", read, Duration.ofSeconds(5)).value();
  }

  private void returnBySnapshot(Cancellable fault) {
    interceptor.blockBackfillAndRuns();
    simulation.runFor(LONG_OUTAGE);
    saveTransfer(FRANKFURT);
    simulation.runFor(LONG_OUTAGE);
    fault.cancel();
    simulation.runFor(TIME_TO_VOTE);
    assertThat(simulation.getReplicas(SAO_PAULO))
        .allMatch(voter -> getSyncStatus(voter).missingEntryCount() > 0);
  }

  private Cancellable cutInboundLinks() {
    return simulation
        .getLinks()
        .cutLinks((from, to) -> !from.region().equals(REGION) && to.region().equals(REGION));
  }

  /** Submits once, without a client that would resend. */
  private void submitPayment(UUID id, UUID alternateId) {
    Transfer payment =
        new Transfer(id, BANK_ID, 0, 10, "EUR", new byte[0]).withAlternateId(alternateId);
    new FrameClient(simulation, getLeader(SAO_PAULO))
        .authenticateBank(BANK_ID)
        .submit(BANK_ID, List.of(payment));
    simulation.runFor(Duration.ofSeconds(1));
  }

  private List<TransferEntry> listEntries(UUID alternateId) {
    return simulation.getOrderChecker().getEntries().stream()
        .filter(TransferEntry.class::isInstance)
        .map(TransferEntry.class::cast)
        .filter(entry -> alternateId.equals(entry.transfer().alternateId()))
        .toList();
  }
}
