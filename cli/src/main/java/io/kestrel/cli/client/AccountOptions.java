package io.kestrel.cli.client;

import io.kestrel.client.AccountStatement;
import io.kestrel.client.DayStatement;
import io.kestrel.client.Verified;
import io.kestrel.command.DateConverter;
import io.kestrel.command.PositionConverter;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.support.InputException;
import java.time.LocalDate;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The account that a command reads, and the point of the ledger at which it does. */
final class AccountOptions {
  @Parameters(paramLabel = "ACCOUNT", description = "The account number.")
  private long accountId;

  @Option(
      names = "--before",
      paramLabel = "POSITION",
      converter = PositionConverter.class,
      description = "Leave out the entries from this position on. Default: none.")
  private long endPosition = Long.MAX_VALUE;

  @Option(
      names = "--date",
      paramLabel = "DATE",
      converter = DateConverter.class,
      description = "A closed day (UTC), such as 2027-01-31 or yesterday.")
  private @Nullable LocalDate date;

  /** Returns {@code --date}, or null. Throws if {@code --before} contradicts it. */
  @Nullable LocalDate findDate() {
    if (date != null && endPosition != Long.MAX_VALUE) {
      throw new InputException("both --date and --before are set, expected at most one");
    }
    return date;
  }

  CompletableFuture<Verified<DayStatement>> startDayRead(
      ProfileConnection connection, LocalDate day, long firstPosition, int maxCount) {
    return connection.getReader().getDayStatement(accountId, day, firstPosition, maxCount);
  }

  Verified<AccountStatement> readStatement(ProfileConnection connection, int maxCount) {
    return connection.await(connection.getReader().getStatement(accountId, endPosition, maxCount));
  }
}
