package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.AccountStatement;
import io.kestrel.client.BankClient;
import io.kestrel.client.GroupProposal;
import io.kestrel.client.GroupStatus;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.client.ReservationStatus;
import io.kestrel.client.ReturnStatus;
import io.kestrel.client.Signer;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The SDK's reservations, groups and returns between banks of three regions. */
class SettlementTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int PAYER = SimulatedBanks.getFirstBankId(0);
  private static final int PAYEE = SimulatedBanks.getFirstBankId(1);
  private static final int THIRD = SimulatedBanks.getFirstBankId(2);
  private static final byte[] NO_REFERENCE = new byte[0];

  private final Simulation simulation =
      new Simulation(SimulationSettings.create(1, 4, 4, 4)).start();
  private int idCount;

  SettlementTest() {
    new SettlementTraffic(simulation, new SettlementChecker()).openAccounts();
  }

  @Test
  void commitsPartOfAReservationOnce() {
    TransferReceipt reservation = createReservation(700, 60);
    assertThat(await(getBank(PAYER).getBalance(getAccount(PAYER))).value().getAvailableAmount())
        .isEqualTo(-700);
    assertResult(getBank(PAYER).submit(createPayment(301)), ResultCode.INSUFFICIENT_FUNDS);
    assertThat(readReservation(PAYEE, reservation).getState())
        .isEqualTo(ReservationStatus.State.OPEN);
    assertFailure(
        getBank(THIRD).getReservationStatus(reservation.getPosition()),
        ErrorCode.PERMISSION_DENIED);

    TransferReceipt commit =
        assertResult(getBank(PAYEE).commitReservation(createId(), reservation, 400), ResultCode.OK);

    assertResult(
        getBank(PAYEE).rejectReservation(createId(), reservation), ResultCode.RESERVATION_NOT_OPEN);
    assertThat(readReservation(PAYER, reservation).getPaidAmount()).isEqualTo(400);
    assertFailure(getBank(PAYER).getReservation(commit.getPosition()), ErrorCode.NOT_FOUND);
    assertThat(readStatement(commit.getPosition(), 0).closingHeldAmount()).isEqualTo(700);
    assertThat(readStatement(Long.MAX_VALUE, 1))
        .extracting(
            AccountStatement::openingHeldAmount,
            AccountStatement::closingHeldAmount,
            AccountStatement::closingBalance)
        .containsExactly(700L, 0L, -400L);
  }

  @Test
  void cancellationWithTheReservedPaymentGetsTheReservationsReceipt() {
    BankClient bank = getBank(PAYER);
    for (ResultCode result : List.of(ResultCode.RESERVED, ResultCode.INSUFFICIENT_FUNDS)) {
      Transfer payment = createPayment(700);
      assertResult(bank.createReservation(payment, getTimeIn(60)), result);

      assertResult(bank.cancelTransfer(payment), result);
      assertThat(await(bank.cancelTransfer(createPayment(1).withId(payment.id()))))
          .isInstanceOf(Outcome.Conflict.class);
      assertThat(await(bank.submit(payment))).isInstanceOf(Outcome.Conflict.class);
    }
  }

  @Test
  void readsAReservationOrAPaymentWithinTheRegion() {
    long reservationPosition = createReservation(700, 60).getPosition();
    long paymentPosition =
        assertResult(getBank(PAYER).submit(createPayment(100)), ResultCode.OK).getPosition();
    BankClient payee = getBank(PAYEE);
    await(payee.getLedgerHead());
    long startNanos = simulation.getEvents().getNowNanos();

    assertThat(await(payee.getReservation(reservationPosition)).getTransfer().amount())
        .isEqualTo(700);
    assertThat(await(payee.getSettledTransfer(paymentPosition, 0)).getTransfer().amount())
        .isEqualTo(100);

    assertThat(Duration.ofNanos(simulation.getEvents().getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(50));
    assertFailure(payee.getSettledTransfer(reservationPosition, 0), ErrorCode.NOT_FOUND);
    assertFailure(payee.getSettledTransfer(paymentPosition + 1_000, 0), ErrorCode.NOT_FOUND);
    assertFailure(
        getBank(THIRD).getSettledTransfer(paymentPosition, 0), ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void readsAReservationAsSoonAsAnyBankHasItsReceipt() {
    for (int payerId : List.of(PAYER, PAYEE, THIRD)) {
      int payeeId = payerId == THIRD ? PAYEE : THIRD;
      Transfer payment =
          new Transfer(
              createId(), getAccount(payerId), getAccount(payeeId), 1, "EUR", NO_REFERENCE);
      Outcome outcome = await(getBank(payerId).createReservation(payment, getTimeIn(60)));
      long position = ((Outcome.Saved) outcome).receipt().getPosition();

      assertThat(await(getBank(payeeId).getReservation(position)).getTransfer().id())
          .isEqualTo(payment.id());
    }
  }

  @Test
  void expiresAReservationWhileThePayersRegionIsDown() {
    TransferReceipt reservation = createReservation(700, 7);
    stopPayersRegion();
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(readReservation(PAYEE, reservation).getState())
        .isEqualTo(ReservationStatus.State.EXPIRED);
    assertResult(
        getBank(PAYEE).commitReservation(createId(), reservation, 700),
        ResultCode.RESERVATION_NOT_OPEN);
  }

  @Test
  void pushesEveryExpiryToBothBanksAndNoOther() {
    SimulatedReplica replica = simulation.getReplicas(1).getFirst();
    List<FrameClient> clients = new ArrayList<>();
    List<Long> callIds = new ArrayList<>();
    for (int bankId : List.of(PAYER, PAYEE, THIRD)) {
      clients.add(new FrameClient(simulation, replica).authenticateBank(bankId));
      callIds.add(clients.getLast().startCall(Calls.subscribeToFeed(bankId)));
    }
    Instant deadline = getTimeIn(6);
    List<TransferReceipt> reservations = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      reservations.add(
          assertResult(
              getBank(PAYER).createReservation(createPayment(1), deadline), ResultCode.RESERVED));
    }

    simulation.runFor(Duration.ofSeconds(10));

    List<Long> expectedPositions =
        Stream.concat(
                reservations.stream(),
                reservations.stream()
                    .map(reservation -> readReservation(PAYER, reservation).end().orElseThrow()))
            .map(TransferReceipt::getPosition)
            .sorted()
            .toList();
    List<List<Long>> pushedPositions = new ArrayList<>();
    for (int index = 0; index < clients.size(); index++) {
      pushedPositions.add(
          List.copyOf(
              clients
                  .get(index)
                  .getPushedEntries(ServerFrame::getFeed, callIds.get(index))
                  .keySet()));
    }
    assertThat(pushedPositions).isEqualTo(List.of(expectedPositions, expectedPositions, List.of()));
  }

  @Test
  void idleNetworkExpiresABacklogFasterThanItsHeartbeats() {
    Instant deadline = getTimeIn(4);
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    // Each of ten accounts reserves its whole credit limit.
    for (int index = 0; index < 10_000; index++) {
      int bankId = index % 5;
      int currencyIndex = index % 2;
      Transfer payment =
          new Transfer(
              createId(),
              SettlementTraffic.getAccount(bankId, currencyIndex),
              SettlementTraffic.getAccount(bankId + 1, currencyIndex),
              1,
              currencyIndex == 0 ? "EUR" : "SGD",
              NO_REFERENCE);
      outcomes.add(getBank(bankId).createReservation(payment, deadline));
    }
    outcomes.forEach(this::await);
    var ledger = simulation.getReplicas().getLast().getReplica().getLedger();
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    long startSize = ledger.getSize();

    simulation.runUntil("the first expiry", () -> ledger.getSize() > startSize + 1_000, TIMEOUT);
    simulation.runFor(Duration.ofMillis(1_500));

    assertThat(ledger.getSize()).isGreaterThanOrEqualTo(startSize + 10_000);
    assertThat(await(getBank(PAYER).getBalance(getAccount(PAYER))).value().getAvailableAmount())
        .isZero();
  }

  /** Region 0 coordinates, so no other region's time follows its batch before that executes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void commitAfterTheDeadlineFailsAfterAnOutageOfAllRegions(int payeeClusterId) {
    int payeeId = SimulatedBanks.getFirstBankId(payeeClusterId);
    assertResult(
        getBank(payeeId).rejectReservation(createId(), createReservationFor(payeeId, 20)),
        ResultCode.REJECTED);
    TransferReceipt reservation = createReservationFor(payeeId, 3);
    Cancellable partition =
        simulation.getLinks().cutLinks((from, to) -> !from.region().equals(to.region()));
    simulation.getReplicas().forEach(replica -> replica.setPaused(true));

    // The request waits in a socket, so its region receives it after the deadline.
    CompletableFuture<Outcome> commit =
        getBank(payeeId).commitReservation(createId(), reservation, 1);
    simulation.runFor(Duration.ofMillis(3_500));
    simulation.getReplicas().forEach(replica -> replica.setPaused(false));
    simulation.runFor(Duration.ofMillis(500));
    partition.cancel();

    assertThat(((Outcome.Saved) await(commit)).receipt().getResult())
        .isIn(ResultCode.DEADLINE_PASSED, ResultCode.RESERVATION_NOT_OPEN);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void commitBeforeTheDeadlineSucceedsInARegionWithFastClocks(int payeeClusterId) {
    int payeeId = SimulatedBanks.getFirstBankId(payeeClusterId);
    TransferReceipt reservation = createReservationFor(payeeId, 20);
    simulation
        .getReplicas(payeeClusterId)
        .forEach(voter -> voter.setClockOffsetMillis(Duration.ofHours(1).toMillis()));
    simulation.runFor(Duration.ofSeconds(5));

    TransferReceipt commit =
        assertResult(getBank(payeeId).commitReservation(createId(), reservation, 1), ResultCode.OK);

    assertThat(commit.getEntry().origin().timestampMillis())
        .isGreaterThan(getTimeIn(3000).toEpochMilli());
  }

  private TransferReceipt createReservationFor(int payeeId, int lifetimeSeconds) {
    Transfer payment =
        new Transfer(createId(), getAccount(THIRD), getAccount(payeeId), 1, "EUR", NO_REFERENCE);
    return assertResult(
        getBank(THIRD).createReservation(payment, getTimeIn(lifetimeSeconds)), ResultCode.RESERVED);
  }

  @Test
  void tellsASignerThatAGroupExpiredWhileTheSubmittersRegionIsDown() {
    GroupProposal group = createSignedGroup(List.of(createLeg(PAYEE, PAYER, 5)));
    assertThat(readGroup(PAYEE, group).state()).isEqualTo(GroupStatus.State.PENDING);
    stopPayersRegion();
    simulation.runFor(Duration.ofSeconds(25));

    assertThat(readGroup(PAYEE, group).state()).isEqualTo(GroupStatus.State.EXPIRED);
  }

  @Test
  void refusesToMergeSignaturesOfOneBankUnderTwoKeys() {
    GroupProposal signed = createSignedGroup(List.of(createLeg(PAYEE, PAYER, 5)));
    SigningContext signing = new SigningContext(FastSignatureScheme.INSTANCE, signed.networkId());
    Signer otherKey =
        Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(THIRD));
    GroupProposal signedAgain = signed.addSignature(signing, PAYEE, otherKey);

    assertThatThrownBy(() -> signedAgain.mergeSignatures(signed))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("bankId=" + PAYEE);
    assertThat(signed.mergeSignatures(signed).toBytes()).isEqualTo(signed.toBytes());
  }

  @Test
  void doesNotReportAnotherGroupWithTheSameId() {
    GroupProposal signed = createSignedGroup(List.of(createLeg(PAYER, PAYEE, 500)));
    GroupProposal other =
        getBank(PAYER)
            .proposeGroup(signed.id(), List.of(createLeg(PAYER, PAYEE, 5)), getTimeIn(20));
    assertResult(getBank(PAYER).submitGroup(other), ResultCode.GROUP_SETTLED);

    assertThat(readGroup(PAYEE, signed).state()).isEqualTo(GroupStatus.State.PENDING);
    assertThat(await(getBank(PAYER).submitGroup(signed))).isInstanceOf(Outcome.Conflict.class);
  }

  @Test
  void tellsASignerWhoseSignatureWasLeftOut() {
    GroupProposal unsigned =
        getBank(PAYER).proposeGroup(createId(), List.of(createLeg(PAYEE, PAYER, 5)), getTimeIn(20));
    assertResult(getBank(PAYER).submitGroup(unsigned), ResultCode.MISSING_SIGNATURE);

    assertThat(readGroup(PAYEE, await(getBank(PAYEE).signGroup(unsigned))).state())
        .isEqualTo(GroupStatus.State.FAILED);
    assertFailure(getBank(THIRD).getGroupStatus(unsigned), ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void showsAPayeeOnlyItsOwnLeg() {
    GroupProposal group =
        createSignedGroup(List.of(createLeg(PAYEE, PAYER, 5), createLeg(PAYER, THIRD, 5)));
    long position =
        assertResult(getBank(PAYER).submitGroup(group), ResultCode.GROUP_SETTLED).getPosition();

    assertThat(await(getBank(PAYEE).getEntries(position, 3)).value()).hasSize(2);
    assertFailure(getBank(THIRD).getEntry(position), ErrorCode.PERMISSION_DENIED);
    assertFailure(getBank(THIRD).getEntry(position + 1), ErrorCode.PERMISSION_DENIED);
    assertThat(await(getBank(THIRD).openFeed(0).readNext()))
        .extracting(TransferReceipt::getPosition)
        .containsExactly(position + 2);
  }

  @Test
  void refusesASignatureForOtherLegs() {
    Group signed = createSignedGroup(List.of(createLeg(PAYEE, PAYER, 5))).group();
    Group forged =
        new Group(
            signed.expiryMillis(), List.of(createLeg(PAYEE, PAYER, 500)), signed.coSignatures());

    assertRefusal(
        PAYER, Transfer.createGroup(new UUID(7, idCount), forged), ErrorCode.INVALID_SIGNATURE);
  }

  /** The groups are long enough for the balance index to have samples inside them. */
  @Test
  void neverDividesAGroupInABalanceOrAStatement() {
    List<Group.Leg> legs =
        IntStream.range(0, Group.MAX_LEG_COUNT)
            .mapToObj(
                index ->
                    index % 2 == 0
                        ? createLeg(PAYER, PAYEE, index == 0 ? 5_001 : 5_000)
                        : createLeg(PAYEE, PAYER, 5_000))
            .toList();
    List<Long> positions = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      positions.add(
          assertResult(
                  getBank(PAYER).submitGroup(createSignedGroup(legs)), ResultCode.GROUP_SETTLED)
              .getPosition());
    }

    for (int index = 0; index < positions.size(); index++) {
      long position = positions.get(index);
      assertThat(readStatement(position, 0).closingBalance()).isEqualTo(-index);
      for (int offset : List.of(1, 2, 128, 500, 1_024, 1_025)) {
        AccountStatement balance = readStatement(position + offset, 0);
        assertThat(balance.closingBalance()).isEqualTo(-index - 1);
        assertThat(balance.endPosition()).isEqualTo(position + 1_025);
      }
      AccountStatement page = readStatement(position + 500, 1);
      assertThat(page.entries()).hasSize(Group.MAX_LEG_COUNT);
      assertThat(page.openingBalance()).isEqualTo(-index);
    }
  }

  @Test
  void capsConcurrentReturnsAndAnswersRetriesWithoutAnEntry() {
    long position =
        assertResult(getBank(PAYER).submit(createPayment(100)), ResultCode.OK).getPosition();
    List<CompletableFuture<Outcome>> outcomes =
        Stream.generate(() -> getBank(PAYEE).returnTransfer(createId(), position, 15, NO_REFERENCE))
            .limit(7)
            .toList();

    outcomes.subList(0, 6).forEach(outcome -> assertResult(outcome, ResultCode.OK));
    long lastPosition =
        assertResult(outcomes.getLast(), ResultCode.RETURN_EXCEEDS_ORIGINAL).getPosition();
    TransferReceipt first = assertResult(outcomes.getFirst(), ResultCode.OK);
    UUID id = first.getTransfer().id();
    assertThat(
            assertResult(
                    getBank(PAYEE).returnTransfer(id, position, 15, NO_REFERENCE), ResultCode.OK)
                .getPosition())
        .isEqualTo(first.getPosition());
    assertThat(await(getBank(PAYEE).returnTransfer(id, position, 5, NO_REFERENCE)))
        .isInstanceOf(Outcome.Conflict.class);
    ReturnStatus status = await(getBank(PAYER).getReturnStatus(position)).value();
    assertThat(status.getReturnableAmount()).isEqualTo(10);
    assertThat(status.lastReturn().map(TransferReceipt::getPosition)).contains(lastPosition);
    assertFailure(
        getBank(PAYER).returnTransfer(createId(), position, 5, NO_REFERENCE),
        ErrorCode.PERMISSION_DENIED);
    assertFailure(
        getBank(PAYER).returnTransfer(createId(), first.getPosition(), 5, NO_REFERENCE),
        ErrorCode.NOT_FOUND);
  }

  @Test
  void refusesReturnsThatMisstateEarlierEntries() {
    long position =
        assertResult(getBank(PAYER).submit(createPayment(100)), ResultCode.OK).getPosition();
    assertResult(
        getBank(PAYEE).returnTransfer(createId(), position, 60, NO_REFERENCE), ResultCode.OK);

    for (Action.Return action :
        List.of(
            new Action.Return(position, 100, 1, 0),
            new Action.Return(position, 200, 1, 60),
            new Action.Return(position, 100, 2, 0),
            new Action.Return(0, 100, 0, 0),
            new Action.Return(Long.MAX_VALUE, 100, 0, 0))) {
      assertRefusal(PAYEE, createReturn(action), ErrorCode.MALFORMED);
    }
    assertResult(
        getBank(PAYEE).submit(createReturn(new Action.Return(position, 100, 0, 0))),
        ResultCode.RETURN_CONFLICT);
  }

  @Test
  void settlesPaymentsThatAreSubmittedWithAnInvalidReturn() {
    BankClient bank = getBank(PAYER);
    CompletableFuture<Outcome> earlier = bank.submit(createPayment(1));
    var _ = bank.submit(createPayment(2).withAction(new Action.Return(0, 100, 0, 0)));
    CompletableFuture<Outcome> later = bank.submit(createPayment(3));

    assertResult(earlier, ResultCode.OK);
    assertResult(later, ResultCode.OK);
  }

  private Transfer createReturn(Action.Return action) {
    return new Transfer(createId(), getAccount(PAYEE), getAccount(PAYER), 60, "EUR", NO_REFERENCE)
        .withAction(action);
  }

  private void stopPayersRegion() {
    simulation.getReplicas(0).forEach(SimulatedReplica::kill);
  }

  private TransferReceipt createReservation(long amount, int lifetimeSeconds) {
    return assertResult(
        getBank(PAYER).createReservation(createPayment(amount), getTimeIn(lifetimeSeconds)),
        ResultCode.RESERVED);
  }

  private GroupProposal createSignedGroup(List<Group.Leg> legs) {
    return await(
        getBank(PAYEE).signGroup(getBank(PAYER).proposeGroup(createId(), legs, getTimeIn(20))));
  }

  private Transfer createPayment(long amount) {
    return new Transfer(
        createId(), getAccount(PAYER), getAccount(PAYEE), amount, "EUR", NO_REFERENCE);
  }

  private static Group.Leg createLeg(int payerId, int payeeId, long amount) {
    return new Group.Leg(getAccount(payerId), getAccount(payeeId), amount, "EUR", NO_REFERENCE);
  }

  private ReservationStatus readReservation(int bankId, TransferReceipt reservation) {
    return await(getBank(bankId).getReservationStatus(reservation.getPosition())).value();
  }

  private GroupStatus readGroup(int bankId, GroupProposal group) {
    return await(getBank(bankId).getGroupStatus(group)).value();
  }

  private AccountStatement readStatement(long endPosition, int maxCount) {
    return await(getBank(PAYER).getStatement(getAccount(PAYER), endPosition, maxCount)).value();
  }

  /** Returns once every region has executed the entry. */
  private TransferReceipt assertResult(CompletableFuture<Outcome> submission, ResultCode expected) {
    Outcome outcome = await(submission);
    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
    TransferReceipt receipt = ((Outcome.Saved) outcome).receipt();
    assertThat(receipt.getResult()).isEqualTo(expected);
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    return receipt;
  }

  private void assertRefusal(int bankId, Transfer transfer, ErrorCode expected) {
    assertThat(await(getBank(bankId).submit(transfer)))
        .isInstanceOfSatisfying(
            Outcome.Refused.class, refusal -> assertThat(refusal.code()).isEqualTo(expected));
  }

  private void assertFailure(CompletableFuture<?> call, ErrorCode expected) {
    assertThatThrownBy(() -> await(call))
        .cause()
        .isInstanceOfSatisfying(
            KestrelException.class, failure -> assertThat(failure.getCode()).isEqualTo(expected));
  }

  private <T> T await(CompletableFuture<T> call) {
    return simulation.await("the call ends", call, TIMEOUT);
  }

  private Instant getTimeIn(int seconds) {
    return Instant.ofEpochMilli(SimulatedProcess.START_MILLIS)
        .plusNanos(simulation.getEvents().getNowNanos())
        .plusSeconds(seconds);
  }

  private BankClient getBank(int bankId) {
    return simulation.getBanks().getClient(bankId);
  }

  private static long getAccount(int bankId) {
    return SettlementTraffic.getAccount(bankId, 0);
  }

  private UUID createId() {
    return new UUID(7, ++idCount);
  }
}
