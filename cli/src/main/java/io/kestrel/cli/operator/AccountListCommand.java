package io.kestrel.cli.operator;

import io.kestrel.command.AccountNumberSerializer;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.Table;
import io.kestrel.protocol.api.ListRegistry;
import io.kestrel.protocol.api.RegisteredAccount;
import java.util.List;
import picocli.CommandLine.Command;
import tools.jackson.databind.annotation.JsonSerialize;

/** {@code kestrel bank accounts}. */
@Command(
    name = "accounts",
    description = "List accounts with their currencies, credit limits and states.",
    footer = "%nExample:%n  kestrel bank accounts 7 --profile operator.toml")
final class AccountListCommand extends RegistryListing {
  private record AccountRow(
      @JsonSerialize(using = AccountNumberSerializer.class) long account,
      int bankId,
      String currency,
      String creditLimit,
      String state) {}

  @Override
  void printListing(OperatorSession session, ListRegistry.Builder query, OutputOptions output) {
    List<AccountRow> rows =
        session.readRegistry(query.setAccounts(true)).getAccountsList().stream()
            .map(AccountListCommand::createRow)
            .toList();
    Table table = new Table("ACCOUNT", "BANK", "CURRENCY", "CREDIT LIMIT", "STATE");
    rows.forEach(
        row -> table.addRow(row.account, row.bankId, row.currency, row.creditLimit, row.state));
    output.print(rows, table.toString());
  }

  private static AccountRow createRow(RegisteredAccount account) {
    return new AccountRow(
        account.getAccountId(),
        account.getBankId(),
        account.getCurrency(),
        Limits.formatLimit(account.getCreditLimit(), account.getCurrency()),
        account.getState());
  }
}
