package io.kestrel.ledger;

import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.CurrencyCodes;
import io.kestrel.protocol.transfer.ReservationRef;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;

/**
 * Opens and ends reservations. One ends exactly once, because each end removes its row and needs
 * it. The held amounts follow from the results, in {@link TransferRules#recordOutcome}.
 */
final class ReservationRules {

  private final BankTable banks;
  private final AccountTable accounts;
  private final LimitTable limits;
  private final ReservationTable reservations;
  private final TransferRules transferRules;

  ReservationRules(Registry registry, TransferRules transferRules) {
    this.banks = registry.banks;
    this.accounts = registry.accounts;
    this.limits = registry.limits;
    this.reservations = registry.reservations;
    this.transferRules = transferRules;
  }

  ResultCode openReservation(
      RequestContext request, Transfer transfer, long deadlineMillis, long position) {
    int payerRow = accounts.rows.findRow(transfer.payerAccount());
    int payeeRow = accounts.rows.findRow(transfer.payeeAccount());
    ResultCode result = transferRules.checkFields(request.bankRow(), payerRow, payeeRow, transfer);
    if (result != ResultCode.OK) {
      return result;
    }
    if (request.isAfterDeadline(deadlineMillis)) {
      return ResultCode.DEADLINE_PASSED;
    }
    if (deadlineMillis - request.getTimeMillis() > Action.Reservation.MAX_DURATION_MILLIS) {
      return ResultCode.DEADLINE_TOO_LATE;
    }
    if (!reservations.hasCapacity(request.bankRow())) {
      return ResultCode.TOO_MANY_RESERVATIONS;
    }
    // An unfunded reservation fails below, so that it does not reveal the payee's total.
    if (accounts.canDebit(payerRow, transfer.amount())
        && !accounts.canHold(payerRow, payeeRow, transfer.amount())) {
      return ResultCode.BALANCE_OVERFLOW;
    }
    result =
        transferRules.admitAmount(
            request, payerRow, payeeRow, transfer.amount(), /* isCreditDeferred= */ true);
    if (result != ResultCode.OK) {
      return result;
    }
    long limitDay = limits.getDay(request.bankId(), accounts.getCurrencyCode(payerRow));
    reservations.addReservation(position, transfer, payerRow, payeeRow, deadlineMillis, limitDay);
    return ResultCode.RESERVED;
  }

  /** Executes a commit or a rejection. If it fails, the reservation stays as it is. */
  ResultCode answerReservation(RequestContext request, Transfer answer, ReservationRef named) {
    int row = reservations.rows.findRow(named.position());
    Reservation reservation = row == RowTable.NO_ROW ? null : reservations.getReservation(row);
    // Other banks do not learn whether a reservation is open.
    if (reservation == null || reservation.payeeBankId() != request.bankId()) {
      return reservation != null && reservation.payerBankId() == request.bankId()
          ? ResultCode.PAYEE_ACCOUNT_NOT_OWNED
          : ResultCode.RESERVATION_NOT_OPEN;
    }
    boolean isCommit = answer.getKind() == TransferKind.COMMIT;
    if (!named.equals(reservation.getRef())
        || answer.payerAccount() != reservation.payerAccount()
        || answer.payeeAccount() != reservation.payeeAccount()
        || !answer.currency().equals(reservation.currency())
        || (!isCommit && answer.amount() != reservation.amount())) {
      return ResultCode.RESERVATION_MISMATCH;
    }
    if (request.isAfterDeadline(reservation.deadlineMillis())) {
      return ResultCode.DEADLINE_PASSED;
    }
    ResultCode result =
        isCommit ? checkCommit(row, answer.amount(), reservation.amount()) : ResultCode.REJECTED;
    if (result.isSuccess()) {
      endReservation(row, reservation, isCommit ? answer.amount() : 0);
    }
    return result;
  }

  /** Ends the reservation with the earliest deadline, and returns its entry at {@code position}. */
  TransferEntry expireReservation(
      Rules rules, EntryOrigin origin, long networkTimeMillis, long position) {
    Reservation reservation = reservations.getReservation(0);
    endReservation(0, reservation, 0);
    int bankId = reservation.payerBankId();
    Transfer expiry =
        new Transfer(
                reservation.id(),
                reservation.payerAccount(),
                reservation.payeeAccount(),
                reservation.amount(),
                reservation.currency(),
                new byte[0])
            .withAction(new Action.Expiry(reservation.getRef()));
    return transferRules.recordOutcome(
        new RequestContext(
            rules,
            origin,
            networkTimeMillis,
            networkTimeMillis,
            bankId,
            banks.rows.findRow(bankId),
            /* isLegacy= */ false,
            ResultCode.OK),
        expiry,
        ResultCode.EXPIRED,
        TransferEntry.NO_LEG,
        position);
  }

  private ResultCode checkCommit(int row, long amount, long reservedAmount) {
    if (amount <= 0) {
      return ResultCode.INVALID_AMOUNT;
    }
    return amount > reservedAmount
        ? ResultCode.AMOUNT_EXCEEDS_RESERVATION
        : transferRules.checkStates(reservations.getPayerRow(row), reservations.getPayeeRow(row));
  }

  private void endReservation(int row, Reservation reservation, long paidAmount) {
    limits.releaseAmount(
        reservation.payerBankId(),
        CurrencyCodes.parse(reservation.currency()),
        reservations.getLimitDay(row),
        reservation.amount() - paidAmount);
    reservations.removeReservation(row);
  }
}
