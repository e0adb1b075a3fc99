package io.kestrel.cli.operator;

import io.kestrel.protocol.api.ListRegistry;
import io.kestrel.protocol.api.RegistryPage;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.support.InputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel bank credit-limit}. */
@Command(
    name = "credit-limit",
    description = "Change how far an account's balance may fall below zero.",
    footer =
        "%nExample:%n  kestrel bank credit-limit 7001 --credit-limit 1000.00 --profile"
            + " operator.toml")
final class CreditLimitCommand extends GovernanceCommand {
  private static final class LimitOptions {
    @Option(
        names = "--credit-limit",
        paramLabel = "AMOUNT",
        description = "The limit in the account's currency, or 'unlimited'.")
    private @Nullable String amount;

    @Option(
        names = "--minor-units",
        paramLabel = "COUNT",
        description = "The limit in the currency's minor units, such as cents.")
    private long minorUnits;
  }

  @Parameters(paramLabel = "ACCOUNT", description = "The account's number.")
  private long account;

  @ArgGroup(multiplicity = "1")
  private LimitOptions limit = new LimitOptions();

  @Override
  Operation createOperation(OperatorSession session) {
    return new RegistryOperation.SetCreditLimit(
        account,
        limit.amount == null
            ? limit.minorUnits
            : Limits.parseLimit(limit.amount, readCurrency(session)));
  }

  private String readCurrency(OperatorSession session) {
    RegistryPage page = session.readRegistry(ListRegistry.newBuilder().setAccountId(account));
    if (page.getAccountsCount() == 0) {
      throw new InputException("account=" + account + " is unknown; see 'kestrel bank accounts'");
    }
    return page.getAccounts(0).getCurrency();
  }
}
