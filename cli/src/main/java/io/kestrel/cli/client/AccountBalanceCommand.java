package io.kestrel.cli.client;

import io.kestrel.client.AccountStatement;
import io.kestrel.client.DayStatement;
import io.kestrel.client.Verified;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.Staleness;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.command.view.BalanceView;
import java.io.IOException;
import java.time.LocalDate;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "balance",
    description = "Read an account's balance, which f + 1 voters certify.",
    footer =
        "%nExamples:%n  kestrel account balance 101%n  kestrel account balance 101 --date"
            + " yesterday")
final class AccountBalanceCommand implements Callable<Integer> {
  @Mixin private AccountOptions account;
  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    LocalDate date = account.findDate();
    try (ProfileConnection connection = connectionOptions.openConnection()) {
      if (date == null) {
        Verified<AccountStatement> answer = account.readStatement(connection, 0);
        printBalance(BalanceView.create(answer), "has", answer);
      } else {
        Verified<DayStatement> answer =
            connection.await(account.startDayRead(connection, date, 0, 0));
        printBalance(BalanceView.createClosing(answer), "closed " + date + " with", answer);
      }
      return ExitCode.OK;
    }
  }

  private void printBalance(BalanceView result, String verbPhrase, Verified<?> answer) {
    output.print(
        result,
        "Account %d %s %s %s after the first %d entries"
                .formatted(
                    result.accountId(),
                    verbPhrase,
                    result.balance(),
                    result.currency(),
                    result.endPosition())
            + (result.available().equals(result.balance())
                ? ""
                : ": %s held, %s available".formatted(result.held(), result.available()))
            + Staleness.formatWarning(answer));
  }
}
