package io.kestrel.ledger;

import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.protocol.transfer.TransferLayout;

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

  ResultCode openReservation(RequestContext request, ResolvedTransfer transfer, long position) {
    int payerRow = transfer.payerRow();
    int payeeRow = transfer.payeeRow();
    long amount = transfer.getAmount();
    long deadlineMillis = TransferLayout.getDeadlineMillis(transfer.buffer(), transfer.offset());
    ResultCode result = transferRules.checkFields(request.bankRow(), transfer);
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
    if (accounts.canDebit(payerRow, amount) && !accounts.canHold(payerRow, payeeRow, amount)) {
      return ResultCode.BALANCE_OVERFLOW;
    }
    result =
        transferRules.admitAmount(
            request, payerRow, payeeRow, amount, /* isCreditDeferred= */ true);
    if (result != ResultCode.OK) {
      return result;
    }
    long limitDay = limits.getDay(request.bankId(), accounts.getCurrencyCode(payerRow));
    reservations.addReservation(position, transfer, deadlineMillis, limitDay);
    return ResultCode.RESERVED;
  }

  /** Executes a commit or a rejection. If it fails, the reservation stays as it is. */
  ResultCode answerReservation(RequestContext request, ResolvedTransfer answer) {
    int row =
        reservations.rows.findRow(
            TransferLayout.getReservationPosition(answer.buffer(), answer.offset()));
    // Other banks do not learn whether a reservation is open.
    if (row == RowTable.NO_ROW
        || accounts.getBankRow(reservations.getPayeeRow(row)) != request.bankRow()) {
      return row != RowTable.NO_ROW
              && accounts.getBankRow(reservations.getPayerRow(row)) == request.bankRow()
          ? ResultCode.PAYEE_ACCOUNT_NOT_OWNED
          : ResultCode.RESERVATION_NOT_OPEN;
    }
    boolean isCommit = answer.getKind() == TransferKind.COMMIT;
    long amount = answer.getAmount();
    long reservedAmount = reservations.getAmount(row);
    if (!reservations.isRepeatedBy(row, answer) || (!isCommit && amount != reservedAmount)) {
      return ResultCode.RESERVATION_MISMATCH;
    }
    if (request.isAfterDeadline(reservations.getDeadlineMillis(row))) {
      return ResultCode.DEADLINE_PASSED;
    }
    ResultCode result = isCommit ? checkCommit(row, amount, reservedAmount) : ResultCode.REJECTED;
    if (result.isSuccess()) {
      endReservation(row, isCommit ? amount : 0);
    }
    return result;
  }

  /** Ends the reservation with the earliest deadline, and adds its entry to {@code chunk}. */
  void expireReservation(
      Rules rules, EntryOrigin origin, long networkTimeMillis, EntryChunk chunk) {
    Reservation reservation = reservations.getReservation(0);
    int payerRow = reservations.getPayerRow(0);
    int payeeRow = reservations.getPayeeRow(0);
    endReservation(0, 0);
    Transfer expiry =
        new Transfer(
                reservation.id(),
                reservation.payerAccount(),
                reservation.payeeAccount(),
                reservation.amount(),
                reservation.currency(),
                new byte[0])
            .withAction(new Action.Expiry(reservation.getRef()));
    transferRules.recordOutcome(
        new RequestContext(
            rules,
            origin,
            networkTimeMillis,
            networkTimeMillis,
            reservation.payerBankId(),
            accounts.getBankRow(payerRow),
            /* isLegacy= */ false,
            ResultCode.OK),
        new ResolvedTransfer(expiry.toBytes(), 0, payerRow, payeeRow),
        ResultCode.EXPIRED,
        chunk);
    chunk.finishEntry(null);
  }

  private ResultCode checkCommit(int row, long amount, long reservedAmount) {
    if (amount <= 0) {
      return ResultCode.INVALID_AMOUNT;
    }
    return amount > reservedAmount
        ? ResultCode.AMOUNT_EXCEEDS_RESERVATION
        : transferRules.checkStates(reservations.getPayerRow(row), reservations.getPayeeRow(row));
  }

  private void endReservation(int row, long paidAmount) {
    int payerRow = reservations.getPayerRow(row);
    limits.releaseAmount(
        banks.getBankId(accounts.getBankRow(payerRow)),
        accounts.getCurrencyCode(payerRow),
        reservations.getLimitDay(row),
        reservations.getAmount(row) - paidAmount);
    reservations.removeReservation(row);
  }
}
