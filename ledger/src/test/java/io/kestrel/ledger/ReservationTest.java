package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.ReservationRef;
import io.kestrel.protocol.transfer.Transfer;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReservationTest {
  private final SettlementDriver banks = new SettlementDriver(Rules.LATEST);
  private final LedgerDriver driver = banks.driver;
  private long position;

  @Test
  void commitFailsOnceEitherClockIsPastTheDeadline() {
    TransferEntry reservation = openReservation(60);
    driver.timestampMillis += 1001;
    assertThat(runCommit(1, reservation, 60)).isEqualTo(ResultCode.DEADLINE_PASSED);
    assertThat(banks.executeEmptyCut()).isEmpty();

    // A batch from before the deadline, of a region that returns after it.
    driver.timestampMillis -= 1001;
    driver.networkTimeMillis += 1001;
    assertThat(runCommit(1, reservation, 60)).isEqualTo(ResultCode.DEADLINE_PASSED);
  }

  @Test
  void wrongAnswerLeavesTheReservationOpen() {
    TransferEntry reservation = openReservation(60);
    assertThat(runCommit(0, reservation, 60)).isEqualTo(ResultCode.PAYEE_ACCOUNT_NOT_OWNED);
    assertThat(runCommit(2, reservation, 60)).isEqualTo(ResultCode.RESERVATION_NOT_OPEN);
    assertThat(runCommit(1, reservation, 61)).isEqualTo(ResultCode.AMOUNT_EXCEEDS_RESERVATION);
    assertThat(runCommit(1, reservation, 0)).isEqualTo(ResultCode.INVALID_AMOUNT);
    UUID id = reservation.transfer().id();
    Action commit = new Action.Commit(new ReservationRef(position, id, 60));
    assertThat(
            banks.executeTransfers(
                1,
                banks.createPayment(20, 10, 60).withAction(commit),
                banks.createPayment(0, 11, 60).withAction(commit),
                banks
                    .createPayment(0, 10, 60)
                    .withAction(new Action.Commit(new ReservationRef(position, id, 90)))))
        .allMatch(
            entry ->
                entry.result() == ResultCode.RESERVATION_MISMATCH
                    && !entry.isInFeed(0)
                    && !entry.isInStatement(0));

    assertThat(runCommit(1, reservation, 50)).isEqualTo(ResultCode.OK);
    assertThat(runCommit(1, reservation, 10)).isEqualTo(ResultCode.RESERVATION_NOT_OPEN);
    driver.assertReproducible();
  }

  @Test
  void nothingTakesTheFundsOrTheRoomThatACommitNeeds() {
    TransferEntry reservation = openReservation(60);
    assertThat(banks.runCommand(new RegistryOperation.SetCreditLimit(0, 59)))
        .isEqualTo(ResultCode.CREDIT_LIMIT_BELOW_DEBT);
    banks.runCommand(
        new RegistryOperation.SetCreditLimit(20, Long.MAX_VALUE),
        new RegistryOperation.LimitBank(0, "EUR", 1, 1),
        new RegistryOperation.SuspendBank(0));
    assertThat(banks.runTransfer(2, banks.createPayment(20, 10, Long.MAX_VALUE - 59)))
        .isEqualTo(ResultCode.BALANCE_OVERFLOW);
    assertThat(banks.runTransfer(2, banks.createPayment(20, 10, Long.MAX_VALUE - 60)))
        .isEqualTo(ResultCode.OK);

    assertThat(runCommit(1, reservation, 60)).isEqualTo(ResultCode.OK);
    assertThat(banks.runTransfer(1, banks.createReservation(10, 11, Long.MAX_VALUE, 1)))
        .isEqualTo(ResultCode.RESERVED);
    assertThat(banks.runTransfer(1, banks.createReservation(10, 21, 1, 1)))
        .isEqualTo(ResultCode.BALANCE_OVERFLOW);
  }

  @Test
  void unfundedReservationRevealsNothingOfThePayeesReservations() {
    openReservation(60);
    assertThat(banks.runTransfer(2, banks.createReservation(20, 10, Long.MAX_VALUE - 59, 1)))
        .isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
  }

  @Test
  void refusesADeadlineOutsideTheAllowedRange() {
    long maxMillis = Action.Reservation.MAX_DURATION_MILLIS;
    assertThat(
            banks.executeTransfers(
                0,
                banks.createReservation(0, 10, 1, -1),
                banks.createReservation(0, 10, 1, maxMillis),
                banks.createReservation(0, 10, 1, maxMillis + 1)))
        .map(TransferEntry::result)
        .containsExactly(
            ResultCode.DEADLINE_PASSED, ResultCode.RESERVED, ResultCode.DEADLINE_TOO_LATE);

    Transfer timely = banks.createReservation(0, 10, 1, 2000);
    driver.timestampMillis += TimeUnit.DAYS.toMillis(365);
    assertThat(banks.runTransfer(0, timely))
        .as("under fast clocks of one region")
        .isEqualTo(ResultCode.RESERVED);
    assertThat(banks.runTransfer(0, banks.createReservation(0, 10, 1, 1)))
        .isEqualTo(ResultCode.DEADLINE_TOO_LATE);
  }

  @Test
  void boundsTheReservationsOfABankAndTheExpiriesOfACut() {
    banks.runCommand(new RegistryOperation.SetCreditLimit(0, Long.MAX_VALUE));
    while (banks.ledger.getReservationCount() < Reservation.MAX_COUNT_PER_BANK) {
      List<Transfer> transfers =
          Stream.generate(() -> banks.createReservation(0, 10, 1, 1)).limit(1024).toList();
      assertThat(banks.executeRequest(0, new BitSet(), transfers).getLast().result())
          .isEqualTo(ResultCode.RESERVED);
    }
    assertThat(banks.runTransfer(0, banks.createReservation(1, 10, 1, 1)))
        .isEqualTo(ResultCode.TOO_MANY_RESERVATIONS);
    assertThat(banks.runTransfer(1, banks.createReservation(10, 0, 1, 1)))
        .isEqualTo(ResultCode.RESERVED);
    LedgerSnapshot snapshot = banks.ledger.captureSnapshot();
    byte[] snapshotBytes = snapshot.toBytes();

    banks.advanceTime(2);
    driver.executeBatch(2, Payload.EMPTY);
    assertThat(banks.ledger.getSize()).isEqualTo(snapshot.getSize() + Ledger.MAX_EXPIRIES_PER_CUT);
    assertThat(banks.executeEmptyCut()).as("a further batch of the same cut").isEmpty();
    assertThat(banks.executeEmptyCut())
        .hasSize(Ledger.MAX_EXPIRIES_PER_CUT)
        .allMatch(entry -> entry.isInFeed(0) && entry.isInFeed(1));
    assertThat(banks.runTransfer(0, banks.createReservation(1, 10, 1, 1)))
        .isEqualTo(ResultCode.RESERVED);
    assertThat(snapshot.toBytes()).isEqualTo(snapshotBytes);
  }

  @Test
  @ExpectedToFail(
      value = "A cut has at most 512 expiries; see journal/mass-expiry.md.",
      withExceptions = AssertionError.class)
  void fundsOfManyReservationsAreAvailableInTheCutAfterTheirDeadline() {
    int reservationCount = 2_048;
    banks.runCommand(new RegistryOperation.SetCreditLimit(0, reservationCount));
    for (int index = 0; index < reservationCount; index++) {
      banks.runTransfer(0, banks.createReservation(0, 10, 1, 1));
    }

    banks.advanceTime(2);
    banks.executeEmptyCut();

    assertThat(banks.runTransfer(0, banks.createPayment(0, 10, reservationCount)))
        .isEqualTo(ResultCode.OK);
  }

  private TransferEntry openReservation(long amount) {
    position = banks.ledger.getSize();
    return banks.executeTransfers(0, banks.createReservation(0, 10, amount, 1000)).getFirst();
  }

  private ResultCode runCommit(int bankId, TransferEntry reservation, long amount) {
    return banks.runTransfer(bankId, reservation.createCommit(position, banks.createId(), amount));
  }
}
