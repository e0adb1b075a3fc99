package io.kestrel.command.view;

import io.kestrel.client.AccountStatement;
import io.kestrel.client.Verified;
import io.kestrel.command.AccountNumberSerializer;
import io.kestrel.command.Amounts;
import java.util.List;
import tools.jackson.databind.annotation.JsonSerialize;

/** An account statement as JSON shows it. */
public record StatementView(
    @JsonSerialize(using = AccountNumberSerializer.class) long accountId,
    String currency,
    long firstPosition,
    long endPosition,
    boolean hasEarlierEntries,
    String openingBalance,
    String closingBalance,
    String openingHeld,
    String closingHeld,
    List<TransferView> entries,
    boolean stale,
    long ageMs) {
  public static StatementView create(Verified<AccountStatement> answer) {
    AccountStatement statement = answer.value();
    return new StatementView(
        statement.accountId(),
        statement.currency(),
        statement.getFirstPosition(),
        statement.endPosition(),
        statement.hasEarlierEntries(),
        Amounts.format(statement.openingBalance(), statement.currency()),
        Amounts.format(statement.closingBalance(), statement.currency()),
        Amounts.format(statement.openingHeldAmount(), statement.currency()),
        Amounts.format(statement.closingHeldAmount(), statement.currency()),
        statement.entries().stream().map(TransferView::create).toList(),
        answer.freshness().isStale(),
        answer.freshness().age().toMillis());
  }
}
