package io.kestrel.cli.client;

import io.kestrel.client.AccountStatement;
import io.kestrel.client.DayStatement;
import io.kestrel.client.Verified;
import io.kestrel.command.Amounts;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.Staleness;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.command.view.DayStatementView;
import io.kestrel.command.view.StatementView;
import io.kestrel.paymentfiles.iso20022.AccountReportWriter;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.time.LocalDate;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "statement",
    description = {
      "List an account's latest entries, or all of one day, with proof that none is missing.",
      "A long day is printed in pages, with --json one a line."
    },
    footer =
        "%nExamples:%n  kestrel account statement 101 --count 50%n  kestrel account statement 101"
            + " --date yesterday")
final class AccountStatementCommand implements Callable<Integer> {
  private static final int DEFAULT_ENTRY_COUNT = 20;
  private static final int DAY_PAGE_ENTRY_COUNT = 10_000;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "How many entries. Default: 20, or with --date 10,000 per page.")
  private @Nullable Integer maxCount;

  @Option(
      names = "--camt053",
      description = "With --date: print the day as one ISO 20022 camt.053.")
  private boolean printsCamt053;

  @Mixin private AccountOptions account;
  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    LocalDate date = account.findDate();
    int entryCount =
        Objects.requireNonNullElse(
            maxCount, date == null ? DEFAULT_ENTRY_COUNT : DAY_PAGE_ENTRY_COUNT);
    if (entryCount < 1 || entryCount > AccountStatement.MAX_ENTRY_COUNT) {
      throw new InputException(
          "--count=%d, expected 1 to %d".formatted(entryCount, AccountStatement.MAX_ENTRY_COUNT));
    }
    if (printsCamt053 && date == null) {
      throw new InputException("--camt053 needs --date with a closed day");
    }
    try (ProfileConnection connection = connectionOptions.openConnection()) {
      if (date == null) {
        printLatestEntries(account.readStatement(connection, entryCount));
      } else {
        printDay(connection, date, entryCount);
      }
      return ExitCode.OK;
    }
  }

  private void printLatestEntries(Verified<AccountStatement> answer) {
    output.printLazily(
        () -> StatementView.create(answer),
        () -> formatLatestEntries(answer.value()) + Staleness.formatWarning(answer));
  }

  private static String formatLatestEntries(AccountStatement statement) {
    String currency = statement.currency();
    StatementTable table =
        new StatementTable(statement.accountId(), currency, statement.openingBalance());
    return "Account %d, in %s: opening balance %s, closing balance %s%n%s%s"
        .formatted(
            statement.accountId(),
            currency,
            Amounts.format(statement.openingBalance(), currency),
            Amounts.format(statement.closingBalance(), currency),
            table.formatPage(statement.entries(), /* hasLaterPage= */ false),
            statement.hasEarlierEntries()
                ? "Earlier entries: --before " + statement.getFirstPosition()
                : "")
        .stripTrailing();
  }

  /** Reads each page while it prints the one before. */
  private void printDay(ProfileConnection connection, LocalDate date, int pageEntryCount)
      throws IOException {
    CompletableFuture<Verified<DayStatement>> nextRead =
        account.startDayRead(connection, date, 0, pageEntryCount);
    DayStatement first = connection.await(nextRead).value();
    StatementTable table =
        new StatementTable(first.accountId(), first.currency(), first.openingBalance());
    AccountReportWriter report =
        printsCamt053
            ? AccountReportWriter.startStatement(
                output.getWriter("--camt053"), first, 1, /* isLastPage= */ true)
            : null;
    while (nextRead != null) {
      Verified<DayStatement> answer = connection.await(nextRead);
      DayStatement page = answer.value();
      nextRead =
          page.hasLaterEntries()
              ? account.startDayRead(connection, date, page.nextPosition(), pageEntryCount)
              : null;
      if (report == null) {
        output.printLazily(
            () -> DayStatementView.create(answer),
            () -> formatDayPage(page, table) + Staleness.formatWarning(answer));
      } else {
        report.writeStatementEntries(page, connection::readReservation);
        if (nextRead == null) {
          report.endReport();
        }
      }
      output.requireNoWriteError();
    }
  }

  private static String formatDayPage(DayStatement page, StatementTable table) {
    return "Account %d on %s (UTC), in %s: opening balance %s, closing balance %s%n%s"
        .formatted(
            page.accountId(),
            page.day().date(),
            page.currency(),
            Amounts.format(page.openingBalance(), page.currency()),
            Amounts.format(page.closingBalance(), page.currency()),
            table.formatPage(page.entries(), page.hasLaterEntries()).stripTrailing());
  }
}
