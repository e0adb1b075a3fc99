package io.kestrel.ledger;

import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.entry.TransferLinks;
import io.kestrel.protocol.transfer.Transfer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Settles a payment in two entries, if the payee's bank has not migrated and programs of Kestrel
 * 0.3.0 could not decode the payer's entry. That entry debits the payer. A plain copy, after the
 * batch's requests, credits the payee. The requests' own positions thus depend on no state.
 */
final class CreditCopies {
  private final BankTable banks;
  private final AccountTable accounts;
  private final Deque<PendingCredit> pendingCredits = new ArrayDeque<>();

  private record PendingCredit(RequestContext request, Transfer payment, int payeeRow) {}

  CreditCopies(Registry registry) {
    this.banks = registry.banks;
    this.accounts = registry.accounts;
  }

  /**
   * Debits the payer of an admitted payment, and returns the links of its entry at {@code
   * position}.
   */
  TransferLinks debitPayer(
      RequestContext request, Transfer payment, int payerRow, int payeeRow, long position) {
    accounts.beginMove(payerRow, payeeRow, payment.amount());
    pendingCredits.addLast(new PendingCredit(request, payment, payeeRow));
    return new TransferLinks(
        accounts.linkEntry(payerRow, position),
        TransferLinks.UNLINKED,
        banks.linkEntry(request.bankRow(), position),
        TransferLinks.UNLINKED,
        request.bankId());
  }

  boolean hasPendingCredit() {
    return !pendingCredits.isEmpty();
  }

  /** Credits the payee of the oldest pending payment, and returns the copy at {@code position}. */
  TransferEntry creditNextPayee(long position) {
    PendingCredit credit = pendingCredits.removeFirst();
    Transfer payment = credit.payment();
    accounts.finishMove(credit.payeeRow(), payment.amount());
    int payeeBankRow = accounts.getBankRow(credit.payeeRow());
    return new TransferEntry(
        credit.request().origin(),
        credit.request().bankId(),
        new Transfer(
            payment.id(),
            payment.payerAccount(),
            payment.payeeAccount(),
            payment.amount(),
            payment.currency(),
            payment.reference()),
        ResultCode.OK,
        new TransferLinks(
            TransferLinks.UNLINKED,
            accounts.linkEntry(credit.payeeRow(), position),
            TransferLinks.UNLINKED,
            banks.linkEntry(payeeBankRow, position),
            banks.getBankId(payeeBankRow)),
        null);
  }
}
