package io.kestrel.testkit.check;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.testkit.check.Violation.Promise;
import io.kestrel.testkit.history.AccountRules;
import io.kestrel.testkit.history.AnsweredRead;
import io.kestrel.testkit.history.LedgerTable;
import io.kestrel.testkit.history.RunRecord;
import io.kestrel.testkit.history.TransferFields;
import java.util.Comparator;
import java.util.List;

/**
 * P7: replays the ledger by double entry. A transfer must succeed exactly when its payer can cover
 * it in the payee's currency, so each currency sums to zero and no account passes its limit. Every
 * balance that a bank read must equal the replayed one.
 */
final class BalanceCheck {
  private final RunRecord run;
  private final AccountRules accounts;
  private final ViolationList violations;
  private final long[] balances;
  private final long[] heldAmounts;

  BalanceCheck(RunRecord run, ViolationList violations) {
    this.run = run;
    this.accounts = run.accounts();
    this.violations = violations;
    balances = new long[accounts.getAccountCount() + 1];
    heldAmounts = new long[balances.length];
  }

  void replayLedger() {
    LedgerTable ledger = run.ledger();
    List<AnsweredRead> reads =
        run.reads().stream()
            .filter(read -> read.balance() != null)
            .sorted(Comparator.comparingLong(AnsweredRead::ledgerSize))
            .toList();
    int nextRead = 0;
    for (int size = 0; size <= ledger.getRowCount(); size++) {
      while (nextRead < reads.size() && reads.get(nextRead).ledgerSize() == size) {
        checkBalanceRead(reads.get(nextRead++));
      }
      if (size < ledger.getRowCount() && ledger.isTransfer(size)) {
        applyTransfer(size, ledger.getTransfer(size), ledger.getResult(size));
      }
    }
  }

  private void applyTransfer(int position, TransferFields transfer, ResultCode result) {
    if (transfer.amount() <= 0
        || !holdsCurrency(transfer.payerAccount(), transfer.currencyCode())
        || !holdsCurrency(transfer.payeeAccount(), transfer.currencyCode())) {
      if (result == ResultCode.OK) {
        violations.addViolation(
            Promise.P7, "position=%d: invalid %s succeeded", position, transfer);
      }
      return;
    }
    int payer = (int) transfer.payerAccount();
    long availableAmount = balances[payer] - heldAmounts[payer] + accounts.getCreditLimit(payer);
    boolean isCovered = transfer.amount() <= availableAmount;
    ResultCode expected =
        switch (transfer.kind()) {
          case PAYMENT -> isCovered ? ResultCode.OK : ResultCode.INSUFFICIENT_FUNDS;
          case GROUP -> isCovered ? ResultCode.GROUP_SETTLED : ResultCode.INSUFFICIENT_FUNDS;
          case RESERVATION ->
              result == ResultCode.DEADLINE_PASSED
                  ? result
                  : isCovered ? ResultCode.RESERVED : ResultCode.INSUFFICIENT_FUNDS;
          case RETURN ->
              result != ResultCode.OK && result != ResultCode.INSUFFICIENT_FUNDS
                  ? result // SettlementCheck has the other failures.
                  : isCovered ? ResultCode.OK : ResultCode.INSUFFICIENT_FUNDS;
          default -> result; // SettlementCheck has these.
        };
    if (result != expected) {
      violations.addViolation(
          Promise.P7,
          "position=%d has result=%s, expected %s: amount=%d, and account=%d has %d available",
          position,
          result,
          expected,
          transfer.amount(),
          payer,
          availableAmount);
    }
    if (result == ResultCode.RESERVED) {
      heldAmounts[payer] += transfer.amount();
    } else if (transfer.kind().endsReservation() && result.isSuccess()) {
      heldAmounts[payer] -=
          run.ledger().getTransfer(run.ledger().getRelatedPosition(position)).amount();
    }
    if (result == ResultCode.OK) {
      balances[payer] -= transfer.amount();
      balances[(int) transfer.payeeAccount()] += transfer.amount();
    }
  }

  private boolean holdsCurrency(long accountId, int currencyCode) {
    return accountId >= 1
        && accountId < balances.length
        && accounts.getCurrencyCode(accountId) == currencyCode;
  }

  private void checkBalanceRead(AnsweredRead read) {
    AnsweredRead.Balance balance = requireNonNull(read.balance());
    long expected = balances[(int) balance.accountId()];
    if (balance.amount() != expected) {
      violations.addViolation(
          Promise.P7,
          "account=%d has balance=%d at ledger_size=%d, but its entries sum to %d",
          balance.accountId(),
          balance.amount(),
          read.ledgerSize(),
          expected);
    }
  }
}
