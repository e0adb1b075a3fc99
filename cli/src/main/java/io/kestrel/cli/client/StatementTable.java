package io.kestrel.cli.client;

import io.kestrel.client.TransferReceipt;
import io.kestrel.command.Amounts;
import io.kestrel.command.Table;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.time.Instant;
import java.util.List;

/**
 * Formats consecutive pages of an account's entries, with a running balance, which the legs of a
 * group show only after the last.
 */
final class StatementTable {
  private final long accountId;
  private final String currency;
  private long balance;

  StatementTable(long accountId, String currency, long openingBalance) {
    this.accountId = accountId;
    this.currency = currency;
    this.balance = openingBalance;
  }

  /** {@code hasLaterPage} means that the last group of {@code receipts} may have further legs. */
  String formatPage(List<TransferReceipt> receipts, boolean hasLaterPage) {
    Table table =
        new Table(
            "POSITION",
            "TIME",
            "COUNTERPARTY",
            "CHANGE",
            "BALANCE",
            "RESULT",
            "ID",
            "KIND",
            "HELD CHANGE");
    for (int index = 0; index < receipts.size(); index++) {
      TransferReceipt receipt = receipts.get(index);
      TransferEntry entry = receipt.getEntry();
      Transfer transfer = entry.transfer();
      long change = receipt.getBalanceChange(accountId);
      long heldChange = receipt.getHeldChange(accountId);
      balance += change;
      boolean isInsideGroup =
          index + 1 < receipts.size()
              ? getEffectivePosition(receipts.get(index + 1)) < receipt.getPosition()
              : hasLaterPage && transfer.getKind() == TransferKind.LEG;
      table.addRow(
          receipt.getPosition(),
          Instant.ofEpochMilli(entry.origin().timestampMillis()),
          transfer.payerAccount() == accountId ? transfer.payeeAccount() : transfer.payerAccount(),
          Amounts.format(change, currency),
          isInsideGroup ? "-" : Amounts.format(balance, currency),
          entry.result().getName(),
          transfer.getKind() == TransferKind.LEG ? "-" : transfer.id(),
          transfer.getKind().getName(),
          heldChange == 0 ? "" : Amounts.format(heldChange, currency));
    }
    return table.toString();
  }

  private static long getEffectivePosition(TransferReceipt receipt) {
    return receipt.getEntry().getEffectivePosition(receipt.getPosition());
  }
}
