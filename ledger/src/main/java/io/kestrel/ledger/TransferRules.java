package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.command.AccountState;
import io.kestrel.protocol.entry.BalanceChanges;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.entry.TransferLinks;
import io.kestrel.protocol.transfer.TransferLayout;
import java.util.concurrent.TimeUnit;

/**
 * The checks and links that all kinds of transfers share. Accounts and banks are rows of their
 * tables, or {@link RowTable#NO_ROW} if they do not exist.
 */
final class TransferRules {
  private final Registry registry;
  private final BankTable banks;
  private final AccountTable accounts;
  private final LimitTable limits;

  TransferRules(Registry registry) {
    this.registry = registry;
    this.banks = registry.banks;
    this.accounts = registry.accounts;
    this.limits = registry.limits;
  }

  /** Checks all of a payment by {@code bankRow} that does not depend on balances or limits. */
  ResultCode checkFields(int bankRow, int payerRow, int payeeRow, long amount, int currencyCode) {
    if (payerRow == RowTable.NO_ROW) {
      return ResultCode.UNKNOWN_PAYER_ACCOUNT;
    }
    if (accounts.getBankRow(payerRow) != bankRow) {
      return ResultCode.PAYER_ACCOUNT_NOT_OWNED;
    }
    if (amount <= 0) {
      return ResultCode.INVALID_AMOUNT;
    }
    if (payerRow == payeeRow) {
      return ResultCode.SAME_ACCOUNT;
    }
    if (payeeRow == RowTable.NO_ROW) {
      return ResultCode.UNKNOWN_PAYEE_ACCOUNT;
    }
    if (accounts.isOpenIn(payerRow, currencyCode) && accounts.isOpenIn(payeeRow, currencyCode)) {
      return ResultCode.OK;
    }
    boolean isSameCurrency =
        accounts.getCurrencyCode(payerRow) == currencyCode
            && accounts.getCurrencyCode(payeeRow) == currencyCode;
    return isSameCurrency ? checkStates(payerRow, payeeRow) : ResultCode.CURRENCY_MISMATCH;
  }

  /** Does the same for a reservation, a return or a leg, which only a migrated bank may receive. */
  ResultCode checkFields(int bankRow, ResolvedTransfer transfer) {
    int payeeRow = transfer.payeeRow();
    ResultCode result =
        checkFields(
            bankRow,
            transfer.payerRow(),
            payeeRow,
            transfer.getAmount(),
            transfer.getCurrencyCode());
    return result != ResultCode.OK || banks.getBank(accounts.getBankRow(payeeRow)).isMigrated()
        ? result
        : ResultCode.PAYEE_NOT_MIGRATED;
  }

  ResultCode checkStates(int payerRow, int payeeRow) {

    AccountState payerState = accounts.getState(payerRow);
    if (!payerState.allowsDebits()) {
      return payerState == AccountState.CLOSED
          ? ResultCode.PAYER_ACCOUNT_CLOSED
          : ResultCode.PAYER_ACCOUNT_FROZEN;
    }
    AccountState payeeState = accounts.getState(payeeRow);
    if (!payeeState.allowsCredits()) {
      return payeeState == AccountState.CLOSED
          ? ResultCode.PAYEE_ACCOUNT_CLOSED
          : ResultCode.PAYEE_ACCOUNT_FROZEN;
    }
    return ResultCode.OK;
  }

  /**
   * Checks the submitter's limits and both balances. If they allow {@code amount}, it adds that to
   * the daily total, and the caller must move or hold it.
   *
   * @param isCreditDeferred whether the payee is credited by a later entry
   */
  ResultCode admitAmount(
      RequestContext request, int payerRow, int payeeRow, long amount, boolean isCreditDeferred) {
    int limitRow = limits.findRow(request.bankId(), accounts.getCurrencyCode(payerRow));
    if (limitRow != RowTable.NO_ROW) {
      if (request.rules().correctsLimitDays()) {
        // A foreign group can have dated the total by the network time, just past midnight.
        registry.correctLimitDay(
            request.rules(),
            limitRow,
            request.origin().timestampMillis() + TimeUnit.DAYS.toMillis(1));
      }
      ResultCode result =
          limits.checkPayment(limitRow, amount, 0, request.origin().timestampMillis());
      if (result != ResultCode.OK) {
        return result;
      }
    }
    if (!accounts.canDebit(payerRow, amount)) {
      return ResultCode.INSUFFICIENT_FUNDS;
    }
    if (!accounts.canCredit(payeeRow, amount)
        || (isCreditDeferred && !accounts.canAddIncoming(payeeRow, amount))) {
      return ResultCode.BALANCE_OVERFLOW;
    }
    if (limitRow != RowTable.NO_ROW) {
      limits.recordPayment(limitRow, amount, request.origin().timestampMillis());
    }
    return ResultCode.OK;
  }

  /**
   * Appends the entry of {@code bankId} at {@code position} to its statements and feeds. A failed
   * transfer joins no list of another bank, which could otherwise be flooded.
   */
  TransferLinks linkEntry(
      int bankId, int bankRow, int payerRow, int payeeRow, ResultCode result, long position) {
    int payerBankRow = payerRow == RowTable.NO_ROW ? bankRow : accounts.getBankRow(payerRow);
    boolean concernsBoth =
        result == ResultCode.OK || (payerRow != RowTable.NO_ROW && result.isSuccess());
    int otherBankRow = bankRow;
    if (concernsBoth) {
      otherBankRow = payerBankRow == bankRow ? accounts.getBankRow(payeeRow) : payerBankRow;
    }
    boolean linksPayer = concernsBoth || (payerRow != RowTable.NO_ROW && payerBankRow == bankRow);
    boolean isInterbank = otherBankRow != bankRow;
    return new TransferLinks(
        linksPayer ? accounts.linkEntry(payerRow, position) : TransferLinks.UNLINKED,
        result == ResultCode.OK ? accounts.linkEntry(payeeRow, position) : TransferLinks.UNLINKED,
        bankRow != RowTable.NO_ROW ? banks.linkEntry(bankRow, position) : TransferLinks.UNLINKED,
        isInterbank ? banks.linkEntry(otherBankRow, position) : TransferLinks.UNLINKED,
        isInterbank ? banks.getBankId(otherBankRow) : bankId);
  }

  /**
   * Applies the balance changes of {@code result}, links the next entry of {@code chunk}, and
   * writes it as {@link TransferEntry} does, up to the network time.
   */
  void recordOutcome(
      RequestContext request, ResolvedTransfer transfer, ResultCode result, EntryChunk chunk) {
    byte[] buffer = transfer.buffer();
    int offset = transfer.offset();
    int payerRow = transfer.payerRow();
    int payeeRow = transfer.payeeRow();
    accounts.applyChanges(payerRow, payeeRow, BalanceChanges.compute(buffer, offset, result));
    ByteWriter writer = chunk.writer;
    EntryLayout.writeTransferPrefix(writer, request.origin(), request.bankId());
    writer.writeRaw(buffer, offset, TransferLayout.getSize(buffer, offset));
    result.encode(writer);
    linkEntry(request.bankId(), request.bankRow(), payerRow, payeeRow, result, chunk.getPosition())
        .encode(writer);
    if (transfer.getKind().usesNetworkTime()) {
      writer.writeVarLong(request.networkTimeMillis());
    }
  }
}
