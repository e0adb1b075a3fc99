package io.kestrel.ledger;

import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.KeyPolicy;

/** Executes every kind of transfer but payments and groups. */
final class ActionExecutor {
  private final BankTable banks;
  private final TransferRules transferRules;
  private final ReservationRules reservationRules;
  private final EntryChunk chunk;

  ActionExecutor(
      Registry registry,
      TransferRules transferRules,
      ReservationRules reservationRules,
      EntryChunk chunk) {
    this.banks = registry.banks;
    this.transferRules = transferRules;
    this.reservationRules = reservationRules;
    this.chunk = chunk;
  }

  /**
   * Changes the state, and writes the transfer's entry, which the caller finishes.
   *
   * @param priorResult unless it is {@link ResultCode#OK}, the transfer fails with it
   */
  void executeTransfer(RequestContext request, ResolvedTransfer transfer, ResultCode priorResult) {
    ResultCode result = priorResult == ResultCode.OK ? applyAction(request, transfer) : priorResult;
    transferRules.recordOutcome(request, transfer, result, chunk);
  }

  private ResultCode applyAction(RequestContext request, ResolvedTransfer transfer) {
    return switch (transfer.getKind()) {
      case CANCELLATION -> ResultCode.CANCELLED;
      case MIGRATION ->
          migrateBank(
              banks.getBank(request.bankRow()),
              ((Action.Migration) transfer.decodeTransfer().action()).keyPolicy(),
              chunk.getPosition());
      case RESERVATION -> reservationRules.openReservation(request, transfer, chunk.getPosition());
      case COMMIT, REJECTION -> reservationRules.answerReservation(request, transfer);
      case RETURN -> admitReturn(request, transfer);
      case PAYMENT, EXPIRY, LEG, GROUP ->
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

  private ResultCode admitReturn(RequestContext request, ResolvedTransfer transfer) {
    ResultCode result = transferRules.checkFields(request.bankRow(), transfer);
    if (result != ResultCode.OK) {
      return result;
    }
    long amount = transfer.getAmount();
    return amount > ((Action.Return) transfer.decodeTransfer().action()).getReturnableAmount()
        ? ResultCode.RETURN_EXCEEDS_ORIGINAL
        : transferRules.admitAmount(
            request,
            transfer.payerRow(),
            transfer.payeeRow(),
            amount,
            /* isCreditDeferred= */ false);
  }
}
