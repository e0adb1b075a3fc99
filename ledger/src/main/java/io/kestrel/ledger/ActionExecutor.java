package io.kestrel.ledger;

import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.ReservationRef;
import io.kestrel.protocol.transfer.Transfer;
import java.util.List;

/** Executes every kind of transfer but payments. */
final class ActionExecutor {
  private final BankTable banks;
  private final AccountTable accounts;
  private final TransferRules transferRules;
  private final ReservationRules reservationRules;
  private final Registry registry;

  ActionExecutor(
      Registry registry, TransferRules transferRules, ReservationRules reservationRules) {
    this.banks = registry.banks;
    this.accounts = registry.accounts;
    this.transferRules = transferRules;
    this.reservationRules = reservationRules;
    this.registry = registry;
  }

  /**
   * Changes the state, and returns the entries from {@code position}, without a request signature.
   *
   * @param priorResult unless it is {@link ResultCode#OK}, the transfer fails with it
   */
  List<TransferEntry> executeTransfer(
      RequestContext request, Transfer transfer, ResultCode priorResult, long position) {
    if (transfer.action() instanceof Group group) {
      return new GroupExecution(registry, transferRules, request, transfer, group)
          .executeGroup(priorResult, position);
    }
    ResultCode result =
        priorResult == ResultCode.OK ? applyAction(request, transfer, position) : priorResult;
    return List.of(
        transferRules.recordOutcome(request, transfer, result, TransferEntry.NO_LEG, position));
  }

  private ResultCode applyAction(RequestContext request, Transfer transfer, long position) {
    return switch (transfer.action()) {
      case Action.Cancellation _ -> ResultCode.CANCELLED;
      case Action.Migration(KeyPolicy keyPolicy) ->
          migrateBank(banks.getBank(request.bankRow()), keyPolicy, position);
      case Action.Reservation(long deadlineMillis) ->
          reservationRules.openReservation(request, transfer, deadlineMillis, position);
      case Action.Commit(ReservationRef reservation) ->
          reservationRules.answerReservation(request, transfer, reservation);
      case Action.Rejection(ReservationRef reservation) ->
          reservationRules.answerReservation(request, transfer, reservation);
      case Action.Return action -> admitReturn(request, transfer, action);
      case Action.Payment _, Action.Expiry _, Action.Leg _, Group _ ->
          throw new InvariantViolation(
              "kind=" + transfer.getKind() + " has its own execution path");
    };
  }

  private ResultCode migrateBank(Bank bank, KeyPolicy keyPolicy, long position) {
    if (bank.keyPolicy() != null) {
      return ResultCode.ALREADY_MIGRATED;
    }
    banks.putBank(bank.withKeyPolicy(keyPolicy, position));
    return bank.isMigrated() ? ResultCode.KEY_POLICY_SET : ResultCode.MIGRATED;
  }

  private ResultCode admitReturn(RequestContext request, Transfer transfer, Action.Return action) {
    int payerRow = accounts.rows.findRow(transfer.payerAccount());
    int payeeRow = accounts.rows.findRow(transfer.payeeAccount());
    ResultCode result = transferRules.checkFields(request.bankRow(), payerRow, payeeRow, transfer);
    if (result != ResultCode.OK) {
      return result;
    }
    return transfer.amount() > action.getReturnableAmount()
        ? ResultCode.RETURN_EXCEEDS_ORIGINAL
        : transferRules.admitAmount(
            request, payerRow, payeeRow, transfer.amount(), /* isCreditDeferred= */ false);
  }
}
