package io.kestrel.cli.client;

import io.kestrel.cli.common.OutputOptions;
import io.kestrel.cli.common.Staleness;
import io.kestrel.client.AccountStatement;
import io.kestrel.client.Verified;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "balance",
    description = "Read an account's balance, which f + 1 voters certify.",
    footer = "%nExample:%n  kestrel account balance 101")
final class AccountBalanceCommand implements Callable<Integer> {
  @Mixin private AccountOptions account;
  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    try (ProfileConnection connection = connectionOptions.openConnection()) {
      Verified<AccountStatement> answer = account.readStatement(connection, 0);
      BalanceView result = BalanceView.create(answer);
      output.print(
          result,
          "Account %d has %s %s after the first %d entries"
                  .formatted(
                      result.accountId(), result.balance(), result.currency(), result.endPosition())
              + Staleness.formatWarning(answer));
      return ExitCode.OK;
    }
  }
}
