package io.kestrel.ledger;

import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The execution of one group. It checks everything before it changes anything: the signers, the
 * expiry, each leg's fields and limits, and then each account's net change.
 */
final class GroupExecution {
  private final BankTable banks;
  private final AccountTable accounts;
  private final LimitTable limits;
  private final TransferRules transferRules;
  private final RequestContext request;
  private final ResolvedTransfer transfer;
  private final Group group;
  private final List<ResolvedTransfer> legs = new ArrayList<>();

  /** The rows of the submitter and of each bank with a valid signature. */
  private final Set<Integer> signerRows = new HashSet<>();

  // What the legs so far would do, by the row of the account and of the limit.
  private final Map<Integer, Long> netChanges = new HashMap<>();
  private final Map<Integer, Long> balances = new HashMap<>();
  private final Map<Integer, Long> limitTotals = new HashMap<>();

  private int failedLegIndex = TransferEntry.NO_LEG;

  GroupExecution(
      Registry registry,
      TransferRules transferRules,
      RequestContext request,
      ResolvedTransfer transfer,
      RowLoader rows,
      int firstLegEntryIndex) {
    this.banks = registry.banks;
    this.accounts = registry.accounts;
    this.limits = registry.limits;
    this.transferRules = transferRules;
    this.request = request;
    this.transfer = transfer;
    Transfer decoded = transfer.decodeTransfer();
    this.group = (Group) decoded.action();
    for (int legIndex = 0; legIndex < group.legs().size(); legIndex++) {
      Transfer leg = group.createLegTransfer(request.bankId(), decoded.id(), legIndex);
      legs.add(
          new ResolvedTransfer(
              leg.toBytes(),
              0,
              rows.getPayerRow(firstLegEntryIndex + legIndex),
              rows.getPayeeRow(firstLegEntryIndex + legIndex)));
    }
  }

  /**
   * Adds the group's entry to {@code chunk}, and then one for each leg, whatever the result.
   *
   * @param priorResult unless it is {@link ResultCode#OK}, the group fails with it
   */
  void executeGroup(ResultCode priorResult, @Nullable Encodable signature, EntryChunk chunk) {
    ResultCode result = checkGroup(priorResult);
    boolean isSettled = result == ResultCode.OK;
    transferRules.recordOutcome(
        request, transfer, isSettled ? ResultCode.GROUP_SETTLED : result, chunk);
    chunk.writer.writeShort(failedLegIndex + 1);
    chunk.finishEntry(signature);
    for (int legIndex = 0; legIndex < legs.size(); legIndex++) {
      ResolvedTransfer leg = legs.get(legIndex);
      int limitRow = isSettled ? findLimitRow(leg) : RowTable.NO_ROW;
      if (limitRow != RowTable.NO_ROW) {
        limits.recordPayment(limitRow, leg.getAmount(), getLimitTimeMillis(leg));
      }
      ResultCode legResult =
          isSettled || legIndex == failedLegIndex ? result : ResultCode.GROUP_FAILED;
      transferRules.recordOutcome(getLegContext(leg), leg, legResult, chunk);
      chunk.finishEntry(null);
    }
  }

  private ResultCode checkGroup(ResultCode priorResult) {
    ResultCode signerResult = collectSigners();
    ResultCode result = priorResult == ResultCode.OK ? signerResult : priorResult;
    if (result == ResultCode.OK && request.isAfterDeadline(group.expiryMillis())) {
      return ResultCode.DEADLINE_PASSED;
    }
    for (Function<ResolvedTransfer, ResultCode> check :
        List.<Function<ResolvedTransfer, ResultCode>>of(
            this::checkFields,
            this::addToLimitTotal,
            this::addToNetChanges,
            this::checkFunds,
            this::addToBalances,
            this::checkFinalBalance)) {
      for (int legIndex = 0; legIndex < legs.size() && result == ResultCode.OK; legIndex++) {
        result = check.apply(legs.get(legIndex));
        failedLegIndex = result == ResultCode.OK ? TransferEntry.NO_LEG : legIndex;
      }
    }
    return result;
  }

  /**
   * Fills {@link #signerRows} even after a failure, so that each signer's feed gets the outcome.
   */
  private ResultCode collectSigners() {
    signerRows.add(request.bankRow());
    ResultCode firstResult = ResultCode.OK;
    for (Group.CoSignature signer : group.coSignatures()) {
      ResultCode result = checkSigner(signer);
      if (result == ResultCode.OK || result == ResultCode.SIGNER_SUSPENDED) {
        signerRows.add(banks.rows.findRow(signer.bankId()));
      }
      firstResult = firstResult == ResultCode.OK ? result : firstResult;
    }
    return firstResult;
  }

  private ResultCode checkSigner(Group.CoSignature signer) {
    Bank bank = banks.findBank(signer.bankId());
    if (bank == null || !bank.keys().contains(new BankKey(signer.key(), false))) {
      return bank != null && bank.keys().contains(new BankKey(signer.key(), true))
          ? ResultCode.SIGNER_KEY_REVOKED
          : ResultCode.UNKNOWN_SIGNER;
    }
    if (!bank.isMigrated()) {
      return ResultCode.SIGNER_NOT_MIGRATED;
    }
    return bank.suspended() ? ResultCode.SIGNER_SUSPENDED : ResultCode.OK;
  }

  private ResultCode checkFields(ResolvedTransfer leg) {
    ResultCode result = transferRules.checkFields(getLegContext(leg).bankRow(), leg);
    return result == ResultCode.PAYER_ACCOUNT_NOT_OWNED ? ResultCode.MISSING_SIGNATURE : result;
  }

  /** Limits apply to the gross debits. */
  private ResultCode addToLimitTotal(ResolvedTransfer leg) {
    int limitRow = findLimitRow(leg);
    if (limitRow == RowTable.NO_ROW) {
      return ResultCode.OK;
    }
    long amount = leg.getAmount();
    long pendingAmount = limitTotals.getOrDefault(limitRow, 0L);
    limitTotals.put(limitRow, LimitTable.addSaturated(pendingAmount, amount));
    return limits.checkPayment(limitRow, amount, pendingAmount, getLimitTimeMillis(leg));
  }

  private ResultCode addToNetChanges(ResolvedTransfer leg) {
    return moveAmount(leg, netChanges, _ -> 0);
  }

  /** Precedes the checks of payees' balances, so that an unfunded group reveals none of them. */
  private ResultCode checkFunds(ResolvedTransfer leg) {
    long netChange = netChanges.getOrDefault(leg.payerRow(), 0L);
    return netChange >= 0 || accounts.canDebit(leg.payerRow(), -netChange)
        ? ResultCode.OK
        : ResultCode.INSUFFICIENT_FUNDS;
  }

  /** A balance may pass its credit limit between two legs, but it must always fit 64 bits. */
  private ResultCode addToBalances(ResolvedTransfer leg) {
    return moveAmount(leg, balances, accounts::getBalance);
  }

  /** Applies {@code leg} to {@code totals}, by account row, unless one would overflow. */
  private static ResultCode moveAmount(
      ResolvedTransfer leg, Map<Integer, Long> totals, IntToLongFunction initialTotal) {
    long amount = leg.getAmount();
    long payerTotal = totals.computeIfAbsent(leg.payerRow(), initialTotal::applyAsLong);
    long payeeTotal = totals.computeIfAbsent(leg.payeeRow(), initialTotal::applyAsLong);
    if (payerTotal < Long.MIN_VALUE + amount || payeeTotal > Long.MAX_VALUE - amount) {
      return ResultCode.BALANCE_OVERFLOW;
    }
    totals.put(leg.payerRow(), payerTotal - amount);
    totals.put(leg.payeeRow(), payeeTotal + amount);
    return ResultCode.OK;
  }

  private ResultCode checkFinalBalance(ResolvedTransfer leg) {
    return getBalance(leg.payeeRow()) > accounts.getMaxBalance(leg.payeeRow())
        ? ResultCode.BALANCE_OVERFLOW
        : ResultCode.OK;
  }

  private long getBalance(int accountRow) {
    return balances.getOrDefault(accountRow, accounts.getBalance(accountRow));
  }

  /** A leg belongs to the debited bank if that signed, and otherwise to the submitter. */
  private RequestContext getLegContext(ResolvedTransfer leg) {
    if (leg.payerRow() == RowTable.NO_ROW) {
      return request;
    }
    int bankRow = accounts.getBankRow(leg.payerRow());
    return signerRows.contains(bankRow)
        ? request.withBank(banks.getBankId(bankRow), bankRow)
        : request;
  }

  private int findLimitRow(ResolvedTransfer leg) {
    return limits.findRow(getDebitedBank(leg).bankId(), accounts.getCurrencyCode(leg.payerRow()));
  }

  /** The clocks of the submitter's region must not start a new day for a bank of another region. */
  private long getLimitTimeMillis(ResolvedTransfer leg) {
    return getDebitedBank(leg).homeClusterId() == request.origin().clusterId()
        ? request.origin().timestampMillis()
        : request.networkTimeMillis();
  }

  private Bank getDebitedBank(ResolvedTransfer leg) {
    return banks.getBank(accounts.getBankRow(leg.payerRow()));
  }
}
