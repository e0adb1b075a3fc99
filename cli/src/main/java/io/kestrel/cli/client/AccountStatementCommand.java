package io.kestrel.cli.client;

import io.kestrel.cli.common.Amounts;
import io.kestrel.cli.common.OutputOptions;
import io.kestrel.cli.common.Staleness;
import io.kestrel.cli.common.Table;
import io.kestrel.client.AccountStatement;
import io.kestrel.client.Verified;
import io.kestrel.server.config.InputException;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "statement",
    description = "List an account's latest entries, with proof that none is missing.",
    footer = "%nExample:%n  kestrel account statement 101 --count 50")
final class AccountStatementCommand implements Callable<Integer> {
  @Option(names = "--count", paramLabel = "N", description = "How many entries. Default: 20.")
  private int maxCount = 20;

  @Mixin private AccountOptions account;
  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    if (maxCount < 1 || maxCount > AccountStatement.MAX_ENTRY_COUNT) {
      throw new InputException(
          "--count=%d, expected 1 to %d".formatted(maxCount, AccountStatement.MAX_ENTRY_COUNT));
    }
    try (ProfileConnection connection = connectionOptions.openConnection()) {
      Verified<AccountStatement> answer = account.readStatement(connection, maxCount);
      StatementView result = StatementView.create(answer);
      output.print(
          result,
          formatText(answer.value(), result).stripTrailing() + Staleness.formatWarning(answer));
      return ExitCode.OK;
    }
  }

  private static String formatText(AccountStatement statement, StatementView result) {
    Table table =
        new Table("POSITION", "TIME", "COUNTERPARTY", "CHANGE", "BALANCE", "RESULT", "ID");
    long balance = statement.openingBalance();
    for (int index = 0; index < result.entries().size(); index++) {
      TransferView entry = result.entries().get(index);
      long change = statement.entries().get(index).getBalanceChange(result.accountId());
      balance += change;
      table.addRow(
          entry.position(),
          entry.time(),
          entry.payerAccount() == result.accountId() ? entry.payeeAccount() : entry.payerAccount(),
          Amounts.format(change, result.currency()),
          Amounts.format(balance, result.currency()),
          entry.result(),
          entry.transferId());
    }
    return "Account %d, in %s: opening balance %s, closing balance %s%n%s%s"
        .formatted(
            result.accountId(),
            result.currency(),
            result.openingBalance(),
            result.closingBalance(),
            table,
            result.hasEarlierEntries()
                ? "Earlier entries: --before " + result.firstPosition()
                : "");
  }
}
