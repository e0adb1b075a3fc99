package io.kestrel.command.view;

import io.kestrel.client.DayStatement;
import io.kestrel.client.Verified;
import io.kestrel.command.AccountNumberSerializer;
import io.kestrel.command.Amounts;
import java.util.List;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * One page of a day's statement as JSON shows it. The positions and balances are the whole day's.
 */
public record DayStatementView(
    @JsonSerialize(using = AccountNumberSerializer.class) long accountId,
    String currency,
    String date,
    long firstPosition,
    long endPosition,
    String openingBalance,
    String closingBalance,
    String openingHeld,
    String closingHeld,
    List<TransferView> entries,
    boolean hasLaterEntries,
    long nextPosition,
    boolean stale,
    long ageMs) {
  public static DayStatementView create(Verified<DayStatement> answer) {
    DayStatement statement = answer.value();
    return new DayStatementView(
        statement.accountId(),
        statement.currency(),
        statement.day().date().toString(),
        statement.day().firstPosition(),
        statement.day().endPosition(),
        Amounts.format(statement.openingBalance(), statement.currency()),
        Amounts.format(statement.closingBalance(), statement.currency()),
        Amounts.format(statement.openingHeldAmount(), statement.currency()),
        Amounts.format(statement.closingHeldAmount(), statement.currency()),
        statement.entries().stream().map(TransferView::create).toList(),
        statement.hasLaterEntries(),
        statement.nextPosition(),
        answer.freshness().isStale(),
        answer.freshness().age().toMillis());
  }
}
