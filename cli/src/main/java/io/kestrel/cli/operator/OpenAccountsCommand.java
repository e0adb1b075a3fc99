package io.kestrel.cli.operator;

import io.kestrel.command.Amounts;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kestrel bank open-account}. */
@Command(
    name = "open-account",
    description = {
      "Open accounts for a bank.",
      "An account with a credit limit issues its currency: its transfers fund the others."
    },
    footer =
        "%nExample:%n  kestrel bank open-account 7 --account 7001 --currency EUR --profile"
            + " operator.toml")
final class OpenAccountsCommand extends BankChange {
  @Option(
      names = "--account",
      required = true,
      paramLabel = "NUMBER",
      description = "The number of the first account.")
  private long firstAccount;

  @Option(
      names = "--currency",
      required = true,
      paramLabel = "CODE",
      description = "An ISO 4217 code.")
  private String currency;

  @Option(
      names = "--count",
      paramLabel = "COUNT",
      defaultValue = "1",
      description = "How many accounts with consecutive numbers. Default: ${DEFAULT-VALUE}.")
  private int accountCount;

  @Option(
      names = "--credit-limit",
      paramLabel = "AMOUNT",
      defaultValue = "0",
      description =
          "How far the balance may fall below zero, or 'unlimited'. Default: ${DEFAULT-VALUE}.")
  private String creditLimit;

  @Override
  Operation createOperation(OperatorSession session) {
    Amounts.requireDecimalCount(currency);
    return new RegistryOperation.OpenAccounts(
        bankId, firstAccount, accountCount, currency, Limits.parseLimit(creditLimit, currency));
  }
}
