package io.kestrel.cli.client;

import io.kestrel.client.TransferReceipt;
import io.kestrel.command.Amounts;
import io.kestrel.command.Table;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Instant;
import java.util.List;

/** Formats consecutive pages of an account's entries, with a running balance. */
final class StatementTable {
  private final long accountId;
  private final String currency;
  private long balance;

  StatementTable(long accountId, String currency, long openingBalance) {
    this.accountId = accountId;
    this.currency = currency;
    this.balance = openingBalance;
  }

  String formatPage(List<TransferReceipt> receipts) {
    Table table =
        new Table("POSITION", "TIME", "COUNTERPARTY", "CHANGE", "BALANCE", "RESULT", "ID");
    for (TransferReceipt receipt : receipts) {
      TransferEntry entry = receipt.getEntry();
      Transfer transfer = entry.transfer();
      long change = receipt.getBalanceChange(accountId);
      balance += change;
      table.addRow(
          receipt.getPosition(),
          Instant.ofEpochMilli(entry.origin().timestampMillis()),
          transfer.payerAccount() == accountId ? transfer.payeeAccount() : transfer.payerAccount(),
          Amounts.format(change, currency),
          Amounts.format(balance, currency),
          entry.result().getName(),
          transfer.id());
    }
    return table.toString();
  }
}
